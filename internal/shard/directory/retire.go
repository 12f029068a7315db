package directory

import (
	"math/bits"
	"slices"

	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/wire"
)

// To retire a datacenter is to declare it lost once that can lose nothing, and to keep its seat empty for good.
//
// A shard first decides that the datacenter is leaving, which closes it and keeps it from being given a vote. Once it has
// neither actors nor a vote, the shard decides that it is retired, and whoever learns that saves the declaration.
// Unlike an operator's, this one need not wait for the datacenter to be off. See journal/retiring.md.

// Retire proposes the next of those steps, if m names the record's version. It returns what keeps it from that.
func (c *Closure) Retire(m *wire.Evacuate) *wire.Error {
	d, dc := c.d, wire.DC(bits.TrailingZeros32(m.Close))
	p := d.peer(dc)
	switch {
	case p == nil:
		return wire.Errorf(wire.CodeBadRequest, "only another datacenter can retire this one")
	case m.Version != c.record.GetVersion() || c.Retired(dc):
		return nil
	case !c.Leaving(dc):
		return c.proposeLeaving(dc)
	case d.consensus.Voters.All().Has(dc):
		return wire.Errorf(wire.CodeConflict, "%s has a vote in shard %d", d.name(dc), d.t.Shard)
	case !c.Emptied(dc) && !d.lost(p):
		return wire.Errorf(wire.CodeConflict, "%s may have actors of shard %d", d.name(dc), d.t.Shard)
	case d.silent() != 0:
		return wire.Errorf(wire.CodeConflict, "%s", d.needEveryone().Detail)
	case !c.Sealed(): // it may have been given a vote by a datacenter that had yet to hear that it is leaving
		return wire.Errorf(wire.CodeConflict, "shard %d has yet to hear from every datacenter", d.t.Shard)
	}
	r := &wire.Retirement{Datacenter: dc, DeclaredLife: d.firstLife[dc], FirstLife: d.firstLife[dc]}
	if !d.lost(p) {
		r.FirstLife = p.seat.Life + unmetLives
	}
	return c.propose(func(next *wire.Closure) { next.Retirements = append(next.Retirements, r) })
}

// proposeLeaving keeps two datacenters, since one of them could not be the only voter.
func (c *Closure) proposeLeaving(dc wire.DC) *wire.Error {
	if staying := c.d.t.Cluster.Everyone() &^ (c.leaving() | quorum.Set(c.d.Lost())).With(dc); staying.Len() < 2 {
		return wire.Errorf(wire.CodeBadRequest, "at least two datacenters must be left that are not lost: add another first")
	}
	return c.propose(func(next *wire.Closure) {
		next.Closed, next.Leaving = next.Closed|1<<dc, next.Leaving|1<<dc
		next.Emptied &^= 1 << dc // an earlier evacuation may have left it the only second copy of some state
	})
}

func (c *Closure) leaving() quorum.Set { return quorum.Set(c.record.GetLeaving()) }

// Leaving reports whether a datacenter's retirement has begun.
func (c *Closure) Leaving(dc wire.DC) bool { return c.leaving().Has(dc) }

// MayGo reports whether this datacenter may be retired with no further search of it. A version in flight may be the one that says so.
func (c *Closure) MayGo() bool {
	here := c.d.t.DC()
	return c.Leaving(here) && (c.Emptied(here) || c.d.InFlight(closedKey))
}

// Retired reports whether a datacenter has been taken out for good.
func (c *Closure) Retired(dc wire.DC) bool { return quorum.Set(c.record.Retired()).Has(dc) }

// declareRetired is part of the batch that saves the record.
func (c *Closure) declareRetired() {
	for _, r := range c.record.GetRetirements() {
		c.d.learnLoss(r.Datacenter, r.FirstLife)
	}
	c.d.countLosses()
}

// lostLives is Directory.declarations without the retirements. Those lost nothing, and so hold no actor for a restore.
func (c *Closure) lostLives() []uint32 {
	lives := slices.Clone(c.d.firstLife)
	for _, r := range c.record.GetRetirements() {
		if lives[r.Datacenter] == r.FirstLife {
			lives[r.Datacenter] = r.DeclaredLife
		}
	}
	return lives
}
