package home

import (
	"berth.dev/berth/internal/shard/states"
	"berth.dev/berth/internal/wire"
)

// A replica that was set aside may have an acknowledged write of an actor that seems intact, or that has written since.
// Only an operator can choose between the two states, so a restore overwrites one only if it is told to, for a named actor.
// From then on that actor counts as one that has lost state, which keeps it from running on a restore that was interrupted.
//
// A restore to a time names the state that it has archived, and overwrites no other. An actor that writes all the time would
// never have that state, so the restore claims it: it is stopped as for a first page, and stays so while it is archived again.
// A claim lapses as any stage of a change does, unless it is repeated. Nothing rests on it but progress.

// findsAnotherState reports whether the actor has another state than the one that is to be replaced. Only once it has
// stopped is a "no" final.
func (r *Restore) findsAnotherState(h *Home) bool {
	named := r.Replaces
	return named != nil && (named.Version != r.Binding.Version || h.states.Last(r.Binding.Id) != states.SaveNumber{Generation: named.Generation, Seq: named.Seq})
}

// mayOverwrite is false once that very restore has finished, or a late repeat would undo what the actor has written since.
func (h *Home) mayOverwrite(r *Restore) bool {
	return r.Overwrite && !restoredBy(h.states.Note(states.Of(r.Binding)), r.Token)
}

// beginOverwrite comes before the actor's state is erased.
func (h *Home) beginOverwrite(b *wire.Binding, in *incoming) {
	h.t.Note("overwrote an actor's state on an operator's word")
	in.partial.Replacing, in.partial.WrittenUntil, in.partial.Revision = true, in.offered.time, in.offered.revision
	if !h.stateLost(b) && !h.losses.AnyOverwritten {
		h.changeLosses(func(all *wire.Losses) { all.AnyOverwritten = true })
	}
}

// overwritten goes by the restore's note, which an actor that has lost nothing has for no other reason.
// A shard in which no such actor was ever overwritten is spared the read. In any other, each wake asks a dozen times, and each Save
// once. So an actor that runs remembers the answer: it must stop before it can be overwritten.
func (h *Home) overwritten(b *wire.Binding) bool {
	if !h.losses.AnyOverwritten {
		return false
	}
	a := h.awake[b.Key]
	runs := a != nil && states.Of(a.binding) == states.Of(b)
	if runs && a.lacksNote {
		return false
	}
	lacks, lasting := h.states.LacksNote(states.Of(b))
	if runs {
		a.lacksNote = lasting
	}
	return !lacks
}
