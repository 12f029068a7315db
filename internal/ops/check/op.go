package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"berth.dev/berth/internal/wire"
)

// Op is one operation as its caller saw it, from before the first attempt to after the final answer.
// It is 72 bytes without pointers, so that tens of millions cost the garbage collector nothing.
//
// All times in a history count from one instant, the start of the run. Every operation that was sent must be
// recorded, even if the caller gave up on it: that is a Timeout with Maybe.
type Op struct {
	Number         uint64 // unique in the run, over all generators
	Sent, Answered time.Duration
	Pin            ID     // the actor that the caller asked for, if any
	ID             ID     // the actor that the answer named, if any; an error may name one too
	Generation     uint64 // of a call that succeeded
	Key            Key
	Count          uint32 // the counter, after a call that succeeded
	HostVersion    uint32 // of a call that succeeded
	Host           uint16 // of a call that succeeded, in any numbering that all generators share
	Kind           Kind
	Origin         DC
	To             DC // where a Move is to go, or a Placed operation is to create
	Home           DC // of a call, get-or-create or lookup that succeeded
	Code           Code
	Flags          Flags
}

// Has reports whether the operation has any of the flags.
func (o *Op) Has(f Flags) bool { return o.Flags&f != 0 }

// Failed reports whether the caller went without an answer. "There is no such actor" is an answer
// to those who do not create, and "that actor is dead" to those who pinned it.
func (o *Op) Failed() bool {
	switch o.Code {
	case OK:
		return false
	case NotFound:
		return o.creates()
	case StaleActor:
		return o.Pin == 0
	default:
		return true
	}
}

// creates reports whether the operation makes an actor when the key has none.
func (o *Op) creates() bool {
	return o.Kind == GetOrCreate || o.Kind == Call && o.Pin == 0 && !o.Has(NoCreate)
}

// actor is the ID that a successful operation is about, if that is known.
func (o *Op) actor() ID { return cmp.Or(o.ID, o.Pin) }

// ran reports whether the operation shows a generation running on a host.
func (o *Op) ran() bool {
	return o.Code == OK && (o.Kind == Call || o.Kind == admitted || o.Kind == released)
}

// located reports whether the operation vouches for its actor's Home. A routine lookup may be stale.
func (o *Op) located() bool {
	return o.ran() || o.Code == OK && (o.Kind == GetOrCreate || o.Kind == LookupAuth || o.Kind == setUp)
}

// pending reports whether the operation failed, yet may have taken effect or may do so at any later time.
func (o *Op) pending() bool { return o.Code != OK && o.Has(Maybe) }

// Attempt is one try at an operation. Operations that took only one need not record it.
type Attempt struct {
	Op             uint64 // the operation's Number
	Sent, Answered time.Duration
	ID             ID // the actor that the answer named, if any
	Key            Key
	Code           Code
	Flags          Flags // only Maybe and OutcomeQuery matter
	Separate       bool  // sent over HTTP with no Berth-Attempt, so that Berth takes it for a request of its own
}

// Execution is one run of a handler, whether or not anything came of it. Only a simulator can record these.
// Start is when the host admitted the call. End is when the host released its result, if it did.
type Execution struct {
	Op         uint64 // the call's Number
	Start, End time.Duration
	ID         ID
	Generation uint64
	Key        Key
	Wrote      uint32 // the count that it made, saved or not; 0 if it only read, or failed
	Host       uint16
	Home       DC
	// Released says that the handler succeeded and its result left the host.
	// That is not so when a frozen host thaws without its lease. Answering a retry from its receipt is no execution.
	Released bool
}

// Actor is an actor that setup left in place before the first operation. Every other key starts with none.
type Actor struct {
	ID    ID
	Key   Key
	Count uint32
	Home  DC
}

// Key numbers the keys of a run.
type Key uint32

// ID is a 64-bit digest of an actor ID. Zero is no actor.
type ID uint64

// IDOf digests an actor ID. Among ten million IDs, two share a digest once in 370,000 runs.
func IDOf(id string) ID {
	if id == "" {
		return 0
	}
	return ID(max(xxhash.Sum64String(id), 1))
}

// Kind says what an operation asked for.
type Kind uint8

// A call by ID is a Call with a Pin.
const (
	Call Kind = iota
	GetOrCreate
	Lookup
	LookupAuth
	Destroy
	Reschedule
	Move

	// Check turns the other records into instantaneous operations, so that one rule covers them all.
	setUp    // an Actor
	admitted // the Start of an Execution
	released // its End
)

var kindNames = []string{
	"call", "get_or_create", "lookup", "lookup_auth", "destroy", "reschedule", "move",
	"setup", "handler admitted", "result released",
}

func (k Kind) String() string { return kindNames[k] }

// Flags are the yes-or-no facts of an operation.
type Flags uint16

const (
	// Write marks a call that asked to add 1 to the counter, whatever came of it.
	Write Flags = 1 << iota
	// NoCreate marks a call by key that asked not to create.
	NoCreate
	// Created marks an answer that claims to have created the actor.
	Created
	// Maybe marks an error with executed "maybe".
	Maybe
	// Lost marks a reply from an actor that has lost its state and counted again from 0, at any time in its life.
	Lost
	// Sweep marks an operation of the final sweep.
	Sweep
	// Placed marks a call or get-or-create that asked for any new actor to be homed in To.
	Placed
	// OutcomeQuery marks an attempt that asked whether a destroyed actor had saved the call.
	OutcomeQuery
	// WantsReplicated marks a call that asked to be answered only once its state was in two datacenters,
	// or a call or reschedule of a kind that always waits for that.
	WantsReplicated
	// Replicated marks an answer which said that its state was.
	Replicated
	// Background marks a move that Berth began by itself. No caller was told how it ended, so P5 does not judge it.
	Background
	// HomeRefused marks an operation that failed as unknown_home, for the home that it named in To.
	HomeRefused
	// MetReceiptWait marks one during which the disks showed that its actor's copy lacked receipts that had yet to expire.
	MetReceiptWait
	// FailsOver marks an operation on a key whose kind fails over by itself.
	FailsOver
	// Replayed marks a call that wrote nothing in an earlier generation, and whose repeat got that run's saved reply.
	Replayed
)

// Code is OK, or the code of an error.
type Code uint8

// The codes that the checkers tell apart. A lookup that finds nothing is NotFound.
const (
	OK Code = iota
	NotFound
	StaleActor
	StateLost
	Held
	Unavailable
	NoMajority
	NoHost
	Overloaded
	Timeout
	ActorError
	ActorPanic
	ActorTimeout
	DiskFull
	Quarantined // unavailable, because hosts really died during the actor's trials; only the simulator can tell
	Recovering  // unavailable, while the actor's state awaited its recovery from a copy; likewise
	NotReplicated
	Other // any other error; none of them is retryable
)

var codeNames = []string{
	"ok", wire.CodeNotFound, wire.CodeStaleActor, wire.CodeStateLost, wire.CodeHeld,
	wire.CodeUnavailable, wire.CodeNoMajority, wire.CodeNoHost, wire.CodeOverloaded, wire.CodeTimeout,
	wire.CodeActorError, wire.CodeActorPanic, wire.CodeActorTimeout, wire.CodeDiskFull, "quarantined", "recovering", wire.CodeNotReplicated, "other",
}

// CodeOf translates the code of an error. The empty string is OK.
func CodeOf(code string) Code {
	if code == "" {
		return OK
	}
	if i := slices.Index(codeNames, code); i > 0 {
		return Code(i)
	}
	return Other
}

func (c Code) String() string { return codeNames[c] }
