package home

import (
	"slices"

	"berth.dev/berth/internal/shard/states"
	"berth.dev/berth/internal/wire"
)

// An actor's history is the tokens of its last moves and reschedules, so that a repeat of one does nothing. It lies among
// the actor's state under the empty key, which no host may use, and so moves with it. It is lost with the state too, so the
// token of a move whose caller chose its idempotency key is also kept in the binding's Moves.
const historyLength = 256

func withToken(tokens []uint64, token uint64) []uint64 {
	return append(tokens[max(0, len(tokens)+1-historyLength):], token)
}

func (h *Home) history(b *wire.Binding) *wire.History {
	history := new(wire.History)
	h.states.Get(states.Of(b), "", history)
	return history
}

// historyAfter returns what an actor's history will be once a change is made.
func (h *Home) historyAfter(c Change) *wire.History {
	return &wire.History{Tokens: withToken(h.history(c.Binding).Tokens, c.Token)}
}

func (h *Home) remember(c Change) {
	h.states.Put(states.Of(c.Binding), "", wire.Marshal(h.historyAfter(c)))
}

// reusesKey reports whether the idempotency key of a change is that of a different one which the actor remembers.
func (h *Home) reusesKey(c Change) bool {
	if c.Fresh {
		return false
	}
	differs := func(token uint64) bool { return wire.ReusesKey(token, c.Token) }
	return slices.ContainsFunc(c.Binding.Moves, differs) || slices.ContainsFunc(h.history(c.Binding).Tokens, differs)
}

// needless ends a change that has been made already, or that would move an actor to where it is.
func (h *Home) needless(c Change) bool {
	switch {
	case slices.Contains(c.Binding.Moves, c.Token), !c.Fresh && slices.Contains(h.history(c.Binding).Tokens, c.Token):
		h.t.Note("recognised a repeated change")
	case c.Op == wire.Op_MOVE && c.Target == h.t.DC() && !c.KeepToken && !c.NewVersion:
		h.remember(c) // its commit also shows that no later leader has moved the actor
	default:
		return false
	}
	var generation uint64
	if c.Op == wire.Op_RESCHEDULE {
		_, last := h.placement(c.Binding)
		generation = last.generation
	}
	c.Done(generation)
	return true
}
