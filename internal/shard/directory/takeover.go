package directory

import (
	"slices"
	"time"

	"berth.dev/berth/internal/wire"
)

// A lost home may have had millions of actors. A takeover decides the next version of them all at once: each goes to the *heir*, which
// is the datacenter that has its copy. That version follows from the orphan's binding and the takeover alone, so a shard learns it
// when it first needs it, and sends nothing. It is a version like any other from then on.
//
// Each shard decides its takeovers under a key that no actor can have, in two versions.
//
//  1. The first makes one *pending*. Whoever knows that votes no more on the actors that it covers. Each datacenter that is not lost
//     then takes a census (census.go), after which it has every decision on them that there will ever be, but for some keys.
//  2. Once all have said so, the second decides it, and leaves those keys out. Or else it calls it off, and the votes go on.
//
// So no vote can have decided a version that a takeover gives, and a shard that knows of a takeover has the bindings that it applies to.
// Whatever none covers is adopted by itself (lost.go). See journal/takeover.md.
const takeoversKey = "/takeovers"

// Takeovers is one shard's record of its takeovers, and its part in deciding them.
type Takeovers struct {
	d       *Directory
	record  *wire.Takeovers // replaced, and never changed; nil before the first
	version uint64

	pendingSince time.Duration // as far as this leader knows
	census       *census       // nil unless one is pending, and this leader has begun on that
	heir         heir
}

func newTakeovers(d *Directory) *Takeovers {
	b := d.Binding(takeoversKey)
	return &Takeovers{d: d, record: b.GetTakeovers(), version: b.GetVersion(), pendingSince: d.t.Now}
}

// adopt is part of the batch that saves the record.
func (t *Takeovers) adopt(b *wire.Binding) {
	t.record, t.version, t.pendingSince, t.census = b.Takeovers.CloneVT(), b.Version, t.d.t.Now, nil
	t.heir.censuses = nil
	t.advanceSoon()
}

// Version returns that of the record, or 0.
func (t *Takeovers) Version() uint64 { return t.version }

// Decided returns the takeovers that have been.
func (t *Takeovers) Decided() Inheritance { return t.record.GetDecided() }

// Inherit learns the version that a takeover has decided after b, which must be its key's last. It reports whether there was one.
// It may end the batch.
//
// A shard that is rejoining may have heard of the takeover, and not yet of a vote that had replaced b before it.
func (t *Takeovers) Inherit(b *wire.Binding) bool {
	next := t.Decided().next(b)
	if next == nil || !t.d.Serving() {
		return false
	}
	t.d.t.Note("learned a version from a takeover")
	t.d.learn(next, false)
	return true
}

// closes reports whether this shard may take no part in a vote on the version after b.
func (t *Takeovers) closes(b *wire.Binding) bool {
	return covered(t.record.GetPending(), b) != nil || t.Decided().Covers(b)
}

// LastFor returns the latest takeover that names an heir, even one that is pending, or nil.
func (t *Takeovers) LastFor(heir wire.DC) *wire.Takeover {
	if pending := t.record.GetPending(); pending != nil && pending.Heir == heir {
		return pending
	}
	for _, takeover := range slices.Backward(t.Decided()) {
		if takeover.Heir == heir {
			return takeover
		}
	}
	return nil
}

// UnderWay reports whether a takeover is being proposed, or is pending.
func (t *Takeovers) UnderWay() bool {
	return t.record.GetPending() != nil || t.d.InFlight(takeoversKey)
}

// awaited reports whether a takeover that is being proposed may cover an orphan. To adopt that now would only make it an exception.
func (t *Takeovers) awaited(b *wire.Binding) bool {
	v := t.d.open[takeoversKey]
	return v != nil && covered(v.instance.Claim().GetTakeovers().GetPending(), b) != nil
}

// resolve takes a query a step further, for an actor of which closes is true.
//
// While a takeover is pending here, it may have been decided elsewhere. No majority need know of the version that its heir
// has learned since, so a read could not show that b is current.
func (t *Takeovers) resolve(q *Query, b *wire.Binding) {
	d := t.d
	takeover, _ := t.Decided().find(b)
	switch {
	case takeover == nil || !d.Serving():
		if err := d.NeedMajority(); err != nil {
			q.fail(err)
			return
		}
		if q.Adoptions != nil {
			q.Adoptions.AwaitsTakeover()
		}
		q.waitsItsTurn(b)
		return
	case q.Adoptions != nil && !q.Adoptions.MayInherit(q.Crowded, takeover.Heir == d.t.DC()):
		q.waitsItsTurn(b)
		return
	}
	t.Inherit(b)
	d.advance(q)
}
