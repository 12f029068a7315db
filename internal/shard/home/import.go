package home

import (
	"berth.dev/berth/internal/shard/states"
	"berth.dev/berth/internal/wire"
)

// An import makes a new actor, and then restores another's state to it. The binding says so from its first version, so no
// caller can get in between and find the actor empty: it is held until its last page has been written.
// Like an overwritten actor, it counts from then on as one that has lost state. See journal/importing.md.

// awaitsImport reports whether an actor has yet to get the state that it was made for. After a loss, a blank state says
// nothing of that, and the loss's own hold applies instead, which an operator can release. A failover is no loss.
func awaitsImport(h *Home, b *wire.Binding) bool {
	return b.Import != nil && (b.Adoption.GetUndeclared() || !everLostState(b, h.t.Progress.IntactSince, h.losses)) && h.states.Blank(states.Of(b))
}

// importVerdict returns why an import must leave its actor as it is, or startAgain if it need not.
// It compares no revisions, since those of the backup are another actor's.
func importVerdict(h *Home, r *Restore) wire.Verdict_Kind {
	switch note := h.states.Note(states.Of(r.Binding)); {
	case h.states.Blank(states.Of(r.Binding)) && !note.Replacing, note.Afresh && unchanged(note):
		return startAgain
	case note.Afresh:
		return wire.Verdict_WRITTEN_SINCE
	case restoredBy(note, r.Token):
		return wire.Verdict_RESTORED
	}
	return wire.Verdict_RESTORED_BEFORE
}

func errAwaitsImport() *wire.Error {
	return wire.Errorf(wire.CodeHeld, "the actor is being imported; if that was interrupted, run the command again, or destroy the actor")
}
