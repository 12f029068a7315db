package directory

import (
	"slices"
	"time"

	"berth.dev/berth/internal/wire"
)

// An actor whose home was declared lost, or came back with nothing, waits for a restore: if it started afresh, its first write
// would shut its backup out. That hold is no message or record that could come too late. It follows from the loss itself, and what
// the datacenters decide is its release, under a key that no actor can have. So a shard that is behind holds too much, and never
// too little.
//
// A loss is named by its datacenter and a life: the first that is not lost, or the one that began with nothing. Lives only rise,
// so a release of the lives so far covers no later loss.
//
// A shard that has lost all of its disks does not come back with nothing if a node that it has moved from still has a copy. That node
// need not know of the move, so its copy looks like a voter's, and two such copies look like a whole quorum. So wherever a shard may
// have moved, any loss that a rejoin finds holds its actors in the same way, even those that have older state.
//
// An operator may also set a hold by hand, which covers the actors that any loss has left with older state.
const holdKey = "/hold"

// Holds says which actors wait for a restore, as of one moment. It may be used aside.
type Holds struct {
	// Decided is the last decision on holds and releases, or nil.
	Decided *wire.Binding

	here       wire.DC
	firstLife  []uint32
	reported   []uint32 // see Bulletins.Losses
	emptiedIn  uint32   // the last life that began after the loss of all of the shard's disks
	leftoverIn uint32   // the last of those that began from a copy
}

// Holds returns those that are in force.
func (d *Directory) Holds() Holds {
	return Holds{
		Decided: d.hold, here: d.t.DC(), firstLife: d.Closure.lostLives(), reported: d.Bulletins.Losses(),
		emptiedIn: d.emptiedIn(), leftoverIn: d.t.Progress.LeftoverUntilLife,
	}
}

func (d *Directory) emptiedIn() uint32 {
	return max(d.t.Progress.EmptyUntilLife, d.t.Progress.LeftoverUntilLife)
}

// Orphan reports whether an actor's home has been declared lost.
func (h Holds) Orphan(b *wire.Binding) bool {
	return int(b.Home) < len(h.firstLife) && b.HomeLife < h.firstLife[b.Home]
}

// Losses names the last loss that took all of an actor's state, and the earlier ones unless those are released.
// Otherwise a release that names the last would not start the actor afresh, for a loss that was dealt with long ago.
func (h Holds) Losses(b *wire.Binding) []uint32 {
	// The recovery of an actor that has failed over may have waited for a former home, until that was declared lost.
	known := wire.MergeLives(b.LostLives, behindFailovers(b, h.firstLife))
	earlier := known
	if h.Decided.Releases(earlier) {
		earlier = nil
	}
	if h.Orphan(b) {
		return wire.WithLife(earlier, b.Home, h.firstLife[b.Home])
	}
	if b.Home == h.here && b.HomeLife < h.emptiedIn {
		return wire.WithLife(earlier, b.Home, h.emptiedIn)
	}
	return known
}

// ReportedBehind names the losses that were reported by the homes which an actor has failed over from.
func (h Holds) ReportedBehind(b *wire.Binding) []uint32 { return behindFailovers(b, h.reported) }

// behindFailovers returns those of some losses that may have befallen an actor in a home which it has failed over from.
func behindFailovers(b *wire.Binding, losses []uint32) (met []uint32) {
	last := Adoption(b)
	if last == nil {
		return nil
	}
	homes := FormerHomes(last)
	for i, life := range losses {
		dc := wire.DC(i)
		listed := slices.ContainsFunc(homes, func(a *wire.FormerHome) bool { return a.Home == dc && a.Undeclared && a.HomeLife < life })
		// A full list may have dropped any home that the actor has ever left.
		if listed || life > 0 && len(last.Earlier) == MaxEarlierAdoptions && wire.OfDC(b.LeftAt, dc) != 0 {
			met = wire.WithLife(met, dc, life)
		}
	}
	return met
}

// Unreleased reports whether an operator has yet to release one of an actor's Losses.
func (h Holds) Unreleased(b *wire.Binding) bool { return !h.Decided.Releases(h.Losses(b)) }

// Cover reports whether an actor that has lost its state must not start afresh.
func (h Holds) Cover(b *wire.Binding) bool { return h.Decided.GetHolds() || h.Unreleased(b) }

// Leftover reports whether an actor may have been left with a former replica's state, by a loss that is not released.
func (h Holds) Leftover(b *wire.Binding) bool {
	return (b.Leftover || b.Home == h.here && b.HomeLife < h.leftoverIn) && h.Unreleased(b)
}

// CoverOlder reports whether an actor must not go on with the older state that a loss has left it.
func (h Holds) CoverOlder(b *wire.Binding) bool { return h.Decided.GetHolds() || h.Leftover(b) }

// Holding reports whether there is a hold that an operator has yet to release.
func (d *Directory) Holding() bool {
	emptiedIn := d.emptiedIn()
	unreleased := !d.hold.Releases(d.firstLife) && !d.hold.Releases(d.Closure.lostLives())
	return d.hold.GetHolds() || unreleased || emptiedIn > 0 && !d.hold.Releases(wire.WithLife(nil, d.t.DC(), emptiedIn))
}

// livesSoFar names every loss that has been declared or reported, as far as this shard has heard.
//
// It goes by beats, which reach a life only once that life serves. A shard takes its new life when its rejoin begins, and
// reports a loss when it ends. A release of that life in between would cover a loss that no operator can have seen.
// A loss that has been released has been seen. Without it, a later release here could not start its actors afresh, and would not say so.
func (d *Directory) livesSoFar() []uint32 {
	lives := wire.MergeLives(slices.Clone(d.firstLife), d.hold.GetReleasedLives())
	for dc, seat := range d.t.Progress.Seats {
		lives[dc] = max(lives[dc], lifeOf(seat.Beat))
	}
	return lives
}

// UnreleasedSkips returns the beats that this shard has left out, less those of the losses that an operator has released.
// A release alone is not enough, since it also covers lives in which no loss has shown yet.
func (d *Directory) UnreleasedSkips(losses []*wire.Loss) []*wire.SkippedBeats {
	return unexplained(d.t.SkippedBeats(), slices.DeleteFunc(slices.Clone(losses), func(loss *wire.Loss) bool {
		return !d.hold.Releases(wire.WithLife(nil, loss.Datacenter, loss.FoundIn))
	}))
}

// unexplained returns the skips of beats that none of the losses accounts for.
func unexplained(skips []*wire.SkippedBeats, losses []*wire.Loss) []*wire.SkippedBeats {
	return slices.DeleteFunc(slices.Clone(skips), func(s *wire.SkippedBeats) bool {
		// A vouch skips within a life. Its loss is that of the next life to serve, which need not be the next number.
		before, after := lifeOf(s.From), lifeOf(s.From)+1
		if i := slices.IndexFunc(skips, func(next *wire.SkippedBeats) bool { return lifeOf(next.To) > before }); i >= 0 {
			after = lifeOf(skips[i].To)
		}
		return slices.ContainsFunc(losses, func(loss *wire.Loss) bool { return before < loss.Life && loss.EarliestLife <= after })
	})
}

// Hold answers with the latest decision on holds. If m names that version and wants otherwise, it also proposes
// the next, which the asker sees when it asks again. If m brings a decision, it only learns that.
func (d *Directory) Hold(m *wire.Hold, expires time.Duration, answer func(*wire.Held)) {
	if m.Decided != nil {
		if m.Decided.Key == holdKey {
			d.Learn(m.Decided)
		}
		answer(&wire.Held{Decided: d.Binding(holdKey), Lives: d.livesSoFar()})
		return
	}
	if waiting := d.Waiting(); waiting != nil {
		answer(&wire.Held{Error: wire.Errorf(wire.CodeUnavailable, "shard %d %v", d.t.Shard, waiting)})
		return
	}
	d.Resolve(&Query{Key: holdKey, Need: Authoritative, Expires: expires, Done: func(r Result) {
		// The datacenter that was to take the orphans may be gone, and nobody else would wake them.
		elsewhere := m.Afresh && len(r.Binding.GetAfreshLives()) > 0 && r.Binding.AfreshIn != d.t.DC()
		answer(&wire.Held{Error: r.Err, Decided: r.Binding, Lives: d.livesSoFar(), AfreshElsewhere: elsewhere, Renews: true})
		if r.Err == nil && (elsewhere || m.Renew || !m.MetBy(r.Binding)) && r.Binding.GetVersion() == m.Version && !d.InFlight(holdKey) {
			d.Propose(d.nextHold(r.Binding, m))
		}
	}})
}

func (d *Directory) nextHold(last *wire.Binding, m *wire.Hold) *wire.Binding {
	next := &wire.Binding{
		Key: holdKey, Version: m.Version + 1, Destroyed: true, Holds: m.On,
		ReleasedLives: wire.MergeLives(last.GetReleasedLives(), m.Lives), AfreshLives: last.GetAfreshLives(), AfreshIn: last.GetAfreshIn(),
	}
	if m.Afresh {
		next.AfreshLives, next.AfreshIn = wire.MergeLives(next.AfreshLives, m.Lives), d.t.DC()
	}
	return next
}
