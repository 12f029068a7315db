package standby

import (
	"slices"
	"time"

	"berth.dev/berth/internal/wire"
)

// A holder refuses copies long before its disk is full, and a caller who waits for one then goes by a detour. If no datacenter takes
// that either, the actor could answer nothing more, and not even run its hook for a destroy. So the sender marks its frames to the
// standby as a last resort, for which that has more room. What it still refuses fails at once. See journal/bugs/full-standbys-wedge-replicated-actors.md.
const (
	// The detours are tried again in the second half of this, so that no call need wait for that.
	lastResortFor = 10 * time.Second
	// An actor whose last resort was refused is not woken for this long.
	refusedFor = 2 * time.Second
	smallDelta = 16 << 10
)

func (o *outbound) lastResort() bool {
	return o == o.s.main && o.noRoom && o.s.t.Now < o.s.waits.lastResortUntil
}

// mayTake reports whether it is worth reading an actor's state for the holder.
func (o *outbound) mayTake(a *queued) bool { return !o.noRoom || o.lastResort() && a.awaited() }

// makeWay gives up an upload that waits for room, if a last resort needs its place. It begins again once there is room.
func (o *outbound) makeWay() {
	if len(o.uploads) < maxUploads || !o.lastResort() || !slices.ContainsFunc(o.larges, o.mayTake) {
		return
	}
	if i := slices.IndexFunc(o.uploads, func(u *upload) bool { return !o.mayTake(u.actor) }); i >= 0 {
		a := o.uploads[i].actor
		o.endUpload(a)
		o.list(a)
	}
}

// refuseForRoom ends the waits for an actor that the holder has refused as a last resort.
func (o *outbound) refuseForRoom(a *queued) {
	o.s.t.Note("found no room for an awaited copy in any datacenter")
	a.lacksRoomUntil = o.s.t.Now + refusedFor
	o.s.waits.refuse(a.waiters)
}

// LacksRoom reports whether no datacenter had room for the state of a key's actor, a moment ago.
func (g *Senders) LacksRoom(key string) bool {
	a := g.of(key).main.actors[key]
	return a != nil && g.t.Now < a.lacksRoomUntil
}

// hasRoom keeps a reserve's worth of room for this datacenter's own actors even from a last resort. Below that it takes only what
// does not grow the copy, or belongs to an actor that is being destroyed or moved.
func (h *Holder) hasRoom(o offer, r *wire.CopyRecord) bool {
	space := h.t.DiskSpace()
	switch {
	case !space.RefusesCopies() || !slices.ContainsFunc(o.Entries, func(e *wire.Entry) bool { return !e.Deleted }):
		return true
	case !o.frame.LastResort:
		return false
	case space.GrowRoom > space.Reserve:
		return true
	}
	small := weigh(o.Entries) <= smallDelta
	marked := h.dir.MarkedBy(o.from, o.Key)
	if o.Transfer != 0 { // a state in pages may be of any size, and must leave room for this datacenter's own actors to grow
		return marked && !space.RefusesGrowth() && o.Traits.GetStateBytes() < space.GrowRoom/2
	}
	if marked {
		return small || !space.RefusesWrites()
	}
	return small && o.Base != nil && o.Traits.GetStateBytes() <= r.Traits.GetStateBytes() && !space.RefusesWrites()
}
