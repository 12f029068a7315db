package directory

import (
	"cmp"
	"math"
	"time"

	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/wire"
)

// Need says how fresh an answer must be.
type Need int

const (
	// Routine is whatever the local copy says.
	Routine Need = iota
	// Routable is good enough to send a call by, since the host will check it: any live
	// binding that fits the query. That there is none is only ever said authoritatively.
	Routable
	// Current was the key's binding at some moment after the query arrived.
	Current
	// Authoritative is Current, without trust in a lease from another datacenter.
	Authoritative
)

// Query is one question about a key.
type Query struct {
	Key  string
	Need Need
	// For Routable: the actor that is meant, and a version that the asker has seen. Either may be zero.
	ID      string
	Version uint64
	// Create claims the key for Home if it has no actor, provided that Home runs Method, or any method if that is empty.
	// After a destroy, Version must be the tombstone's. If it is not, the result is that tombstone, to ask again with.
	Create bool
	Home   wire.DC
	Method string
	// NamedHome says that the caller chose Home. Otherwise one that is outside the namespace's datacenters gives way to one inside.
	NamedHome bool
	// Import goes in the claim of a Create.
	Import *wire.Import
	// HostVersion is the lowest that may run the state which a Create is for.
	HostVersion uint64
	// Destroys lets an orphan have a home that cannot run it.
	Destroys bool
	// AdoptHere refuses an orphan that this datacenter cannot run, which would otherwise be given to one that can.
	AdoptHere bool
	// Adoptions is optional. An orphan that it has no room for is the Binding of a Result with a retryable error.
	Adoptions AdoptionLimit
	// NoRoomToCreate is as in wire.Ask.
	NoRoomToCreate bool
	// These are as in wire.Ask, and need Adoptions.
	Crowded, LacksTurn bool
	// Repeat says that an earlier attempt at the same create may be on its way.
	Repeat bool
	// Fence is the number of the last fence that the create has met.
	Fence uint64
	// Done is called at most once, and perhaps not at all after Expires. The binding
	// may not be durable yet, so nothing about it may leave before its record has committed.
	Done    func(Result)
	Expires time.Duration
	// Candidates is optional. It hears of claims while the query waits for the key's first version.
	Candidates CandidateListener

	verified bool   // a majority has been asked
	atLeast  uint64 // and showed this version to be decided or in flight
	claimed  string // the ID that was proposed for this query

	heard quorum.Set // the datacenters that have answered its reads
}

// AdoptionLimit paces the adoptions that queries cause.
type AdoptionLimit interface {
	// MayAdopt reports whether there is room for an orphan, and if so takes it.
	MayAdopt(orphan *wire.Binding) bool
	// MayInherit is the same for an orphan that a takeover has given to an heir, which may be this datacenter.
	MayInherit(crowded, heir bool) bool
	// AwaitsTakeover is told of each query that is put off until a takeover has been decided.
	AwaitsTakeover()
	// LacksTurn is told of each that is put off until its gateway gives it a turn.
	LacksTurn()
}

// Result is the answer to a Query.
type Result struct {
	Err     *wire.Error
	Binding *wire.Binding // nil if the key has never had an actor
	Created bool
	// The key has had no other actor for at least this long.
	SettledMs uint32
}

// Resolve answers a query, now or later.
func (d *Directory) Resolve(q *Query) { d.advance(q) }

// advance takes a query one step further. It runs again whenever what it waited for has happened.
func (d *Directory) advance(q *Query) {
	if d.expired(q) {
		return
	}
	record := d.record(q.Key)
	b, next := record.Binding, d.open[q.Key]
	switch {
	case b.Erased():
		q.fail(wire.DeletedNamespace(wire.NamespaceOf(q.Key)))
	case q.LacksTurn && q.Need != Routine && b.GetFailoverLease() == 0 && (d.Takeovers.closes(b) || next == nil && d.adopts(q, b)):
		q.Adoptions.LacksTurn()
		q.waitsItsTurn(b)
	case q.Need != Routine && d.Takeovers.closes(b):
		d.Takeovers.resolve(q, b)
	case next != nil && d.mustAwait(q, b):
		next.waiting = append(next.waiting, q)
		q.hear(next.candidates...)
	case b.GetVersion() < q.atLeast:
		panic("directory: a read found a version in flight, and nobody is waiting for it")
	case q.Create && b.GetDestroyed() && b.Version != q.Version:
		// The query may be a late copy of one that was answered with the actor that has ended.
		q.Done(Result{Binding: b})
	case q.Create && !b.Live():
		d.claim(q, record)
	case d.adopts(q, b):
		d.adopt(q, record)
	case q.verified || d.suffices(q, b):
		q.Done(Result{Binding: b, Created: b.Live() && b.Id == q.claimed, SettledMs: d.Since(record.VacatedAt)})
	case d.Owns(b) && d.Failover.Covers(b):
		d.t.Note("confirmed its lead before answering")
		d.t.Confirm(func() { d.advance(q) }) // only this leader's own lease is missing
	default:
		d.read(q)
	}
}

func (d *Directory) expired(q *Query) bool { return d.t.Now > q.Expires }

// mustAwait reports whether the answer hangs on the version in flight after b.
func (d *Directory) mustAwait(q *Query, b *wire.Binding) bool {
	return b.GetVersion() < max(q.atLeast, q.Version) ||
		q.Create && !b.Live() || d.adopts(q, b) ||
		q.Need != Routine && d.Owns(b) // the actor stays stopped until its fate is known
}

// suffices reports whether the local copy answers a query by itself.
func (d *Directory) suffices(q *Query, b *wire.Binding) bool {
	switch {
	case q.Need == Routine:
		return true
	case q.Need == Routable && b.GetVersion() >= q.Version && (q.ID == "" && b.Live() || q.ID != "" && q.ID == b.GetId()):
		return true
	case !b.Live():
		return false
	case q.Need == Routable && q.Version == 1 && b.Version == 1:
		// The query names a candidate that lost, and no fresher answer could change that.
		return true
	case d.Owns(b):
		// Only the home proposes a successor, and a later leader of it first waits out this lease.
		return d.t.Lease(leaseLength) > 0 && d.Failover.Covers(b)
	}
	return q.Need == Current && d.peer(b.Home).held.covers(b, d.t.Now)
}

// claim proposes a new actor for a key that has none. The query waits for the decision, and is answered with whichever claim
// wins.
func (d *Directory) claim(q *Query, record *wire.Record) {
	if q.NoRoomToCreate { // first, since the other refusals may cost a read abroad
		q.fail(wire.Errorf(wire.CodeOverloaded, "the key's shard is behind with its creates"))
		return
	}
	home, err := d.mayClaim(q)
	if err := cmp.Or(err, d.needRoom(q.Key, record.Binding), d.fences.needNone(q)); err != nil {
		// These refuse only a create. The key may have an actor that this datacenter has missed, which the claim would have shown.
		if q.verified {
			d.fences.refuse(q, record, err)
		} else {
			d.read(q)
		}
		return
	}
	if err := d.fences.needPassed(q); err != nil {
		q.fail(err)
		return
	}
	if d.t.OutOfMemory != nil && d.t.OutOfMemory() { // a claim stays in memory until it is decided, however long that takes
		q.fail(wire.Errorf(wire.CodeOverloaded, "the node that leads the key's shard is short of memory, and creates no actors for now"))
		return
	}
	if err := d.MayPropose(q.Key); err != nil {
		q.fail(err)
		return
	}
	if home != q.Home && home != d.t.DC() && !q.heard.Has(home) {
		// It may have been cut off too lately to be missed. Nobody asked for that home, and the key would be tied to it until the heal.
		d.readWith(q, quorum.Of(home))
		return
	}
	q.claimed = wire.NewID(d.t.Random)
	claim := &wire.Binding{
		Key: q.Key, Version: record.Binding.GetVersion() + 1, Id: q.claimed, Home: home, HomeLife: d.t.Life(home),
		Token: record.Binding.GetToken(), Destroys: record.Binding.GetDestroys(), Import: q.Import, FailoverLease: d.Failover.leaseForNew(home, q.Key),
	}
	d.propose(record, claim, []*Query{q})
}

// mayClaim refuses a claim that could not be decided, or whose home could not run or hold its actor. It returns that home.
func (d *Directory) mayClaim(q *Query) (wire.DC, *wire.Error) {
	if err := d.NeedMajority(); err != nil {
		return 0, err
	}
	return d.homeForClaim(q)
}

// fail says "maybe" once a claim has been made for the query, since others may yet finish that.
func (q *Query) fail(err *wire.Error) {
	q.Done(Result{Err: &wire.Error{Code: err.Code, Detail: err.Detail, Maybe: err.Maybe || q.claimed != "", Fence: err.Fence}})
}

// Since returns how many milliseconds have passed, at least, since a Record's VacatedAt.
func (d *Directory) Since(vacatedAt uint64) uint32 {
	if vacatedAt == 0 {
		return math.MaxUint32
	}
	// A new leader's age may start a little behind the last one's, and the stamp was rounded down.
	return uint32(min(max(0, d.t.Age().Milliseconds()-int64(vacatedAt)-1), math.MaxUint32))
}
