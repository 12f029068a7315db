package home

import (
	"slices"
	"time"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/wire"
)

// A key remembers the destroys whose callers chose the idempotency key, so that a repeat of one spares its later actors.
// Every datacenter stores that list, so it has a limit. A destroy that finds it full is refused: none is forgotten early.

const (
	// destroyMemory is how long a destroy is remembered at least, as a call is.
	destroyMemory = 10 * time.Minute
	// A key remembers its last minDestroys however old they are. Each takes about 50 bytes of its binding.
	minDestroys, maxDestroys = 16, 128
)

// recentDestroys returns those that a key must still remember after one more.
//
// Wall clocks may be wrong, so only a datacenter's own entries tell it of time. An entry is dated when it is proposed, and may
// have been decided much later, so its date speaks only for the entries before it.
func (h *Home) recentDestroys(b *wire.Binding) []*wire.Destroy {
	for i := len(b.Destroys) - 1; i > 0; i-- {
		if h.proposedLongAgo(b.Destroys[i]) {
			return b.Destroys[min(i, max(0, len(b.Destroys)+1-minDestroys)):]
		}
	}
	return b.Destroys
}

func (h *Home) proposedLongAgo(d *wire.Destroy) bool {
	switch {
	case d.Datacenter != h.t.DC():
		return false
	case d.Life == h.t.Life(h.t.DC()) && d.Term == h.t.Number():
		return h.t.Now >= time.Duration(d.ProposedAt+1)*time.Second+clock.Outlast(destroyMemory)
	}
	return h.t.Now >= h.t.Inherited(destroyMemory)
}

// mayRememberDestroy refuses a destroy for which its key has no room. A datacenter that has no entry to tell the time by may
// go over the limit, or it would be refused for ever. That adds at most one entry for each datacenter.
func (h *Home) mayRememberDestroy(c Change) *wire.Error {
	if c.Op != wire.Op_DESTROY || !c.KeepToken {
		return nil
	}
	recent := h.recentDestroys(c.Binding)
	if len(recent) < maxDestroys || !slices.ContainsFunc(recent[1:], func(d *wire.Destroy) bool { return d.Datacenter == h.t.DC() }) {
		return nil
	}
	return wire.Errorf(wire.CodeOverloaded, "the key cannot remember more than %d recent destroys that had an idempotency key: send none, or try again in 11 minutes", maxDestroys)
}

// destroysAfter returns what a key remembers once a destroy has been decided.
func (h *Home) destroysAfter(c Change) []*wire.Destroy {
	return append(slices.Clip(h.recentDestroys(c.Binding)), &wire.Destroy{
		Token: c.Token, Id: c.Binding.Id,
		Datacenter: h.t.DC(), Life: h.t.Life(h.t.DC()), Term: h.t.Number(), ProposedAt: int64(h.t.Now / time.Second),
	})
}
