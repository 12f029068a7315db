//go:build linux

package main

import (
	"compress/gzip"
	"encoding/json"
	"math"
	"os"
	"slices"
	"syscall"
	"time"
	"unsafe"
)

// T is a reading of the machine's monotonic clock, which the hosts read too.
type T = time.Duration

const (
	never T = math.MaxInt64
	ms      = time.Millisecond
	sec     = time.Second
)

func now() T {
	var t syscall.Timespec
	_, _, _ = syscall.Syscall(syscall.SYS_CLOCK_GETTIME, 1, uintptr(unsafe.Pointer(&t)), 0)
	return T(t.Nano())
}

// An Order is the body of a call or of a socket's message.
type Order struct {
	Op             int64  `json:",omitempty"`
	Pad, Fat, Seq  int    `json:",omitempty"` // bytes to add to the reply, and to the state; a message's number, or a stream's parts
	Work, In       T      `json:",omitempty"` // how long the handler takes; when an alarm is due, or how long a relay's inner call reads
	Name, Relation string `json:",omitempty"` // an alarm's or a socket's; the key that a relay calls, or those that a chain calls in turn
	Noise          int    `json:",omitempty"` // random bytes to keep in the state
	Bulk           int    `json:",omitempty"` // values of 256 KiB to write, in place of the last such
	Watch          T      `json:",omitempty"` // the handler reads no other keys than those, but again and again for so long
	Cargo          int    `json:",omitempty"` // bytes to add to the request
	Cursor         bool   `json:",omitempty"` // the hook for this message writes nothing, and sends an ephemeral one
	Fails          bool   `json:",omitempty"` // the hook fails for this message, this stream kills its host, or this relay fails after its call
	Varies         bool   `json:",omitempty"` // each run of this relay sends another body
	Attaches       bool   `json:",omitempty"` // this message changes its connection's attachment
	Closes         bool   `json:",omitempty"` // the actor closes the socket on this message
	Until          T      `json:",omitempty"` // the handler takes until then, so a later run of it is quick
}

// An Attempt is one HTTP request, or one request of the Go client. Repeats under one Idempotency-Key share an Op.
type Attempt struct {
	Order
	Kind            string // create, lookup, auth, inspect, destroy, move, reschedule, connect, or one of methods
	Class           string // which part of the load sent it
	Key             string // name/key
	Pin, To         string `json:",omitempty"` // To is a move's target, or the home that a probe expects
	Place           string `json:",omitempty"` // the home that a create asks for
	Keyed, NoCreate bool   `json:",omitempty"`
	Reuses          int64  `json:",omitempty"` // the Op whose Idempotency-Key it misuses
	Replicated      bool   `json:",omitempty"` // it asks for a second datacenter
	Unstreamed      bool   `json:",omitempty"` // a stream that asks only for its result
	Try             string `json:",omitempty"` // its Berth-Attempt
	Timeout         T      `json:",omitempty"`
	DC, Node        string // Node is "sdk" for the Go client
	Sent, Wrote     T
	Done            T
	Began, Ended    T `json:",omitempty"` // when the TypeScript client was given a slow request, and answered it

	Outcome        string // ok, no or maybe
	Code, Detail   string `json:",omitempty"`
	Status         int    `json:",omitempty"`
	Retryable      bool   `json:",omitempty"`
	ID, Home, Host string `json:",omitempty"`
	Gen            uint64 `json:",omitempty"`
	Durability     string `json:",omitempty"` // what its answer said that it got
	Reply          *Exec  `json:",omitempty"`
	Run            string `json:",omitempty"` // the write that a stream's first part names
	Garbled        string `json:",omitempty"` // what was wrong with a reply's bytes, or a stream's parts
}

var methods = []string{"add", "get", "fail", "set", "cancel", "relay", "stream", "take", "release", "push", "hang", "late", "unsavable", "start", "abort", "signal"}

func (a *Attempt) ok() bool   { return a.Outcome == "ok" }
func (a *Attempt) call() bool { return slices.Contains(methods, a.Kind) }
func (a *Attempt) change() bool {
	return a.Kind == "destroy" || a.Kind == "move" || a.Kind == "reschedule"
}
func (a *Attempt) creates() bool {
	return a.Kind == "create" || (a.call() || a.Kind == "connect") && a.Pin == "" && !a.NoCreate
}

// An Exec is one run of a handler or hook, as its host logged it. It is also a call's reply, and what sockets are sent.
type Exec struct {
	At, Turn, Due            T     `json:",omitempty"` // it got its turn no earlier than Turn. Due is an alarm's time, StateAsOf, or how long a task sleeps.
	Wall                     int64 `json:",omitempty"` // an alarm's time on the wall clock, in ms
	Op, N                    int64 `json:",omitempty"` // the Op of a relay's inner call is negative
	What, ID, Key, Host, DC  string
	Head, Parent, Name, Torn string  `json:",omitempty"`
	Outcome                  string  `json:",omitempty"` // of a task, or whether a cancel or an event found it unfinished
	Gen, Version             uint64  `json:",omitempty"`
	Pid, Seq, Pad            int     `json:",omitempty"`
	Backup                   bool    `json:",omitempty"`
	Batch                    []int64 `json:",omitempty"` // the pushes that a flush sends, or that its target was sent
	Inner                    *Exec   `json:",omitempty"`

	// Only the Go host logs these, and the last three only beside stories.
	Conn           string            `json:",omitempty"` // the ID of a hook's connection
	Code, Failures int               `json:",omitempty"` // what a close hook, or an alarm's, was given
	Ended          T                 `json:",omitempty"` // when it was logged, which is after a relay's inner call
	Owes           bool              `json:",omitempty"` // an alarm or a close hook has yet to run
	Found, Changes map[string]string `json:",omitzero"`  // the payloads of alarms and the attachments of connections; an empty change removes one

	up          *Exec // the write that it follows
	enter, exit int   // its place in a walk of its actor's tree of writes
}

// A Socket is one WebSocket that opened.
type Socket struct {
	Name, Key, ID, DC, Node string
	Opened, Closed          T
	Sent                    int
	SentAt                  []T // of each numbered message
	Got                     []Heard
	Asides                  []Aside
	Drained                 bool // the client waited for the echo of its last message, and then closed it
	Starved                 bool // it stayed open, and that echo never came
	Code                    int  // with which the node closed it first
	Reason                  string
}

type Heard struct {
	At           T
	Head, Parent string
}

// An Aside is a message that tells of no write of its own: it is ephemeral, from a timer, or garbled.
type Aside struct {
	At          T
	What, Head  string
	Seq         int
	After, Tick int // how many ordinary messages came before it, and the last transaction of a timer among them
}

// A Phase is a time in which the faults did not change, or (if Owed is empty) in which no progress is owed.
type Phase struct {
	Name       string
	Start, End T
	Owed       string   // the promise under which requests must be served
	Grace      T        // how long recovery may take
	Minority   []string // datacenters that can reach no majority
	Off        []string // datacenters of which nothing is asked
	Resumes    bool     // a task whose host dies must resume in time
	Waits      string   // a datacenter that must refuse its own actors' calls
}

// A Fault lasts until it is undone. Its Name is a process, "links", or a datacenter.
type Fault struct {
	Verb, Name string
	From, To   T
}

// A Loss is the end of a datacenter's state, in a namespace that is copied. Local writes that were acknowledged from Since on may be lost with it.
// If the copies were still being seeded, an actor with none waits for an operator, and may start afresh from Released on.
type Loss struct {
	DC                  string
	Since, At, Released T
	Shown               T // the status said that its state was copied up to then
}

type Record struct {
	Scenario     string
	Seed         uint64
	TypeScript   bool                      // of the hosts, and of the client that is called "sdk"
	Untimed      bool                      // what a slow machine can break is only noted
	Stalls       [][2]T                    // when the machine itself held everything up
	Lags         [][4]T                    // from when to when the event loop of a process with TypeScript clients did not turn, how long it ran, and how long it waited for a core
	Load         []float64                 // the machine's load average, every 5 s
	RTT          map[string]map[string]int // ms
	Attempts     []*Attempt
	Execs        []*Exec
	Sockets      []*Socket
	Deeds        []*Deed
	Readings     []*Reading
	Phases       []*Phase
	Faults       []*Fault
	Lost         map[string]T // when a datacenter first lost more than one disk
	Losses       []*Loss      // if a scenario bounds what they may cost
	Imports      []*Import
	Overwrites   []*Overwrite
	Passes       []*Pass
	Rewinds      []*Rewind
	Rewound      T       // when the first of them began
	RewoundExecs []*Exec // the runs since
	Outages      []*Outage
	Evacuations  []*Evacuation
	Copied       bool     // the standby was on when disks were lost
	Allowed      []string // the datacenters that the namespace names, if any
	Declared     bool     // some were declared lost
	Lie          [2]T     // from a false vouch until a witness was back in reach
	Round        [2]T     // the last whole round of backups, if it was restored under a hold
	Held         [2]T     // from the loss of all of a datacenter's state until an operator released its actors
	Mended       T        // from then on, at most one disk of a datacenter was bad
	Quiet        T        // when the load had stopped, and the sweep began
	Listings     map[string][]string
	Problems     []string            // what `berth status` said at the end
	Seen         map[string][]string // violations that a scenario saw for itself, by promise
}

func (r *Record) save(path string) error {
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	defer f.Close()
	z, _ := gzip.NewWriterLevel(f, gzip.BestSpeed)
	if err := json.NewEncoder(z).Encode(r); err != nil {
		return err
	}
	return z.Close()
}

func load(path string) (r *Record, _ error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	z, err := gzip.NewReader(f)
	if err != nil {
		return nil, err
	}
	err = json.NewDecoder(z).Decode(&r)
	return r, err
}

func groupBy[K comparable, V any](all []V, key func(V) (K, bool)) map[K][]V {
	m := map[K][]V{}
	for _, v := range all {
		if k, ok := key(v); ok {
			m[k] = append(m[k], v)
		}
	}
	return m
}
