package home

import (
	"time"

	"berth.dev/berth/internal/wire"
)

// A key that is changed many times a second is shared among those who wait for it. When it moves, they all race to its next home,
// and the nearest would always win. But marking takes a round trip to every datacenter, by when the others have arrived too.
// So until a change is marked it gives way to any that is due sooner, and before it stops the actor it lets a starved call run.
// Neither rule is needed for safety: a change that waits has done nothing yet.
const (
	// leastTimeLeft is what a change needs to take another's place. In an overload, each would otherwise begin just as its caller gave up.
	leastTimeLeft = 1500 * time.Millisecond
	// turnLength lets a call reach its host, and a replicated actor wait for its copy after the load.
	turnLength = 500 * time.Millisecond
)

func (c *change) givesWayTo(request Change, now time.Duration) bool {
	return c.stage == marking && c.Token != request.Token && now+leastTimeLeft < request.Due && request.Due < c.Due
}

// giveWay puts a request that has passed all checks in the change's place. A mark is the same for any destroy or move.
func (c *change) giveWay(h *Home, request Change) {
	h.t.Note("let a change that is due sooner go first")
	c.hold(c.Retry, c.Expires)
	if c.Change = request; c.Op == wire.Op_RESCHEDULE {
		h.dir.Unmark(c.Binding.Key)
		c.stopAfterTurn(h)
	}
}

// GiveTurn keeps changes from stopping an actor, which has just been woken for a starved call, until that can have begun.
func (h *Home) GiveTurn(key string) { h.awake[key].turnEndsAt = h.t.Now + turnLength }

// stopAfterTurn waits for only the turn that is running, so that calls cannot starve a change.
func (c *change) stopAfterTurn(h *Home) {
	a := h.awake[c.Binding.Key]
	if a == nil || a.turnEndsAt <= h.t.Now {
		h.stop(c)
		return
	}
	h.t.Note("let a starved call run before a change")
	h.enter(c, yielding)
	h.t.Timers.Set(&c.resend, a.turnEndsAt)
}
