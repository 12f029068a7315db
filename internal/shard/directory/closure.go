package directory

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/wire"
)

// Each shard decides which datacenters are closed for an evacuation, under a key that no actor can have. As with a namespace's
// list, only proposers obey that. See journal/evacuation.md.
const closedKey = "/closed"

// Closure is one shard's record of the closed datacenters. In one of those, it also tells when no more actors can come.
type Closure struct {
	d      *Directory
	record *wire.Closure // replaced, and never changed; nil before the first

	// earlier has the versions that were in flight when this leader took up the record. Any of them may name a closed home.
	earlier map[string]*version
	obeyed  uint64 // the record's version, once those have all been decided

	obeyedBy    [quorum.MaxDatacenters]uint64 // what each peer last said of that
	obeyedSince time.Duration                 // by all who are not lost, or 0
}

func (c *Closure) adopt(record *wire.Closure) {
	c.record, c.earlier, c.obeyedSince = record, nil, 0
	c.declareRetired()
}

// Record returns the last version that is known here, or nil.
func (c *Closure) Record() *wire.Closure { return c.record }

// OnceCurrent calls answer with the refusal, if there is one, or else once a majority has confirmed Record, or cannot.
func (c *Closure) OnceCurrent(refusal *wire.Error, answer func(*wire.Error)) {
	c.d.onceCurrent(closedKey, refusal, answer)
}

// Any reports whether some datacenter is closed.
func (c *Closure) Any() bool { return c.record.GetClosed() != 0 }

// Closed reports whether a datacenter may be given no actors.
func (c *Closure) Closed(dc wire.DC) bool { return quorum.Set(c.record.GetClosed()).Has(dc) }

// Emptied reports whether a datacenter is closed, and is home to no actor.
func (c *Closure) Emptied(dc wire.DC) bool { return quorum.Set(c.record.GetEmptied()).Has(dc) }

// NeedOpen returns an error if a datacenter is closed.
func (c *Closure) NeedOpen(dc wire.DC) *wire.Error {
	if !c.Closed(dc) {
		return nil
	}
	c.d.t.Note("refused a home that is evacuated")
	if c.Leaving(dc) {
		return wire.Errorf(wire.CodeUnknownHome, "%s takes no actors, since an operator has retired it, or begun to", c.d.name(dc))
	}
	return wire.Errorf(wire.CodeUnknownHome, "%s takes no actors until `berth dc evacuate %[1]s --cancel`", c.d.name(dc))
}

// Standbys returns the datacenters that may hold a home's copies. Closed ones are left out unless there is no other, since
// the state would then have one copy, and replicated calls would fail. Of those, one that is being retired comes last.
func (c *Closure) Standbys(home wire.DC, within wire.Within) quorum.Set {
	allowed := c.d.t.Cluster.Those(within.Allows) &^ quorum.Set(c.d.Lost()).With(home)
	return cmp.Or(allowed&^quorum.Set(c.record.GetClosed()), allowed&^c.leaving(), allowed)
}

// Change proposes what an operator asks, if that names the record's version. The asker sees the outcome when it asks again.
func (c *Closure) Change(m *wire.Evacuate) *wire.Error {
	closed := (c.record.GetClosed() | m.Close) &^ m.Open
	switch everyone := c.d.t.Cluster.Everyone(); {
	case m.Version != c.record.GetVersion() || closed == c.record.GetClosed() && !m.Renew:
		return nil
	case m.Open&c.record.Retired() != 0:
		return wire.Errorf(wire.CodeBadRequest, "that datacenter has been retired, at least in shard %d: finish that with `berth dc retire`", c.d.t.Shard)
	case closed&^c.record.GetClosed() != 0 && everyone&^quorum.Set(closed|c.d.Lost()) == 0:
		return wire.Errorf(wire.CodeBadRequest, "no other datacenter is left to take the actors")
	}
	return c.propose(func(next *wire.Closure) {
		next.Closed, next.Emptied, next.Leaving = closed, next.Emptied&closed, next.Leaving&closed
	})
}

// ProposeEmptied follows a search that began while Sealed was true of this version of the record, and found no actor here.
func (c *Closure) ProposeEmptied(version uint64) {
	if version == c.record.GetVersion() && c.Sealed() {
		_ = c.propose(func(next *wire.Closure) { next.Emptied |= 1 << c.d.t.DC() }) // the next search tries again
	}
}

func (c *Closure) propose(change func(next *wire.Closure)) *wire.Error {
	err := c.d.NeedMajority()
	if err == nil && !c.d.InFlight(closedKey) {
		next := cmp.Or(c.record.CloneVT(), new(wire.Closure))
		next.Version++
		change(next)
		c.d.Propose(&wire.Binding{Key: closedKey, Version: next.Version, Destroyed: true, Closure: next})
	}
	return err
}

// advance runs twice a second while the shard serves.
func (c *Closure) advance() {
	d := c.d
	if !c.Any() {
		return
	}
	if c.earlier == nil {
		c.earlier = maps.Clone(d.open)
	}
	if maps.DeleteFunc(c.earlier, func(key string, v *version) bool { return d.open[key] != v }); len(c.earlier) == 0 {
		c.obeyed = c.record.Version
	}
	if c.Awaited() != 0 {
		c.obeyedSince = 0
	} else if c.obeyedSince == 0 {
		c.obeyedSince = d.t.Now
	}
}

// Awaited returns the datacenters that may yet have a claim decided that names a closed home, or know of such a decision by one that is lost.
func (c *Closure) Awaited() quorum.Set {
	d, version := c.d, c.record.GetVersion()
	awaited := d.peersThat(func(p *peer) bool { return !d.lost(p) && c.obeyedBy[p.dc] != version || d.owedSurvey(p) })
	if c.obeyed != version {
		return awaited.With(d.t.DC())
	}
	return awaited | d.silent()
}

// Sealed reports whether this shard has every binding that will ever name a closed home. Any datacenter may have finished
// another's claim after it had said that it obeyed, so each feed must have been read to its end after the last had said so.
func (c *Closure) Sealed() bool {
	d := c.d
	return c.obeyedSince != 0 && !slices.ContainsFunc(d.peers, func(p *peer) bool { return !d.lost(p) && p.feed.completeAt < c.obeyedSince })
}
