package home

import (
	"slices"

	"berth.dev/berth/internal/wire"
)

// A replica that was set aside may have an acknowledged write of an actor that seems intact, or that has written since.
// Only an operator can choose between the two states, so a restore overwrites one only if it is told to, for a named actor.
// From then on that actor counts as one that has lost state, which keeps it from running on a restore that was interrupted.

// maxOverwritten is about how many intact actors a shard lets be overwritten, since it lists them in one record.
const maxOverwritten = 1000

// mayOverwrite is false once that very restore has finished, or a late repeat would undo what the actor has written since.
func (h *Home) mayOverwrite(r *Restore) bool {
	if r == nil || !r.Overwrite {
		return false
	}
	if !h.stateLost(r.Binding) {
		return len(h.losses.Overwritten) < maxOverwritten
	}
	note := h.restoration(r.Binding)
	return note.Token != r.Token || note.Partial
}

// beginOverwrite belongs in the batch that erases the actor's state.
func (h *Home) beginOverwrite(b *wire.Binding, in *incoming) {
	h.t.Note("overwrote an actor's state on an operator's word")
	in.partial.Replacing, in.partial.WrittenUntil = true, in.writtenUntil
	if h.stateLost(b) {
		return
	}
	h.changeLosses(func(all *wire.Losses) {
		i, _ := slices.BinarySearch(all.Overwritten, b.Id)
		all.Overwritten = slices.Insert(all.Overwritten, i, b.Id)
	})
}
