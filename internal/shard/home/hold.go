package home

import (
	"berth.dev/berth/internal/shard/directory"
	"berth.dev/berth/internal/shard/states"
	"berth.dev/berth/internal/wire"
)

// An actor that a loss has left with nothing is held until an operator has released every loss that may have done that, of any
// sort and in any home. Otherwise its first write would shut its backup out. See directory/hold.go.

// lossesMet names those losses.
func lossesMet(holds directory.Holds, all *wire.Losses, b *wire.Binding) []uint32 {
	return wire.MergeLives(wire.MergeLives(holds.Losses(b), holds.ReportedBehind(b)), livesOfLosses(all, b))
}

// awaitsRelease reports whether an actor that has lost its state, and has none, must not start afresh.
func awaitsRelease(holds directory.Holds, all *wire.Losses, b *wire.Binding) bool {
	return holds.Decided.GetHolds() || !holds.Decided.Releases(lossesMet(holds, all, b))
}

// lossesToCarry returns wire.Binding.LostLives for an actor that moves, so that it is held in its next home if it is here.
func lossesToCarry(h *Home, b *wire.Binding) []uint32 {
	holds := h.dir.Holds()
	if met := lossesMet(holds, h.losses, b); !holds.Decided.Releases(met) && h.states.Blank(states.Of(b)) {
		return met
	}
	return holds.Losses(b)
}

// HeldActors names the losses for which this leader has held an actor. A rollback seldom holds any, so it shows as a hold only then.
type HeldActors struct{ losses []uint32 }

// Unreleased reports whether an operator has yet to release one of them.
func (a *HeldActors) Unreleased(dir *directory.Directory) bool {
	return len(a.losses) > 0 && !dir.Holds().Decided.Releases(a.losses)
}

func (a *HeldActors) add(losses []uint32) { a.losses = wire.MergeLives(a.losses, losses) }

// heldForRestore reports whether an actor must not go on before a restore has reached it.
func (h *Home) heldForRestore(b *wire.Binding) bool {
	if h.halfReplaced(b) || awaitsImport(h, b) {
		return true
	}
	if !h.stateLost(b) {
		return false
	}
	holds := h.dir.Holds()
	if note := h.states.Note(states.Of(b)); !holds.Decided.GetHolds() && note.NewestCopy { // it is no former replica's leftover
		// But a copy that has outlasted an "off" may be of any age, and must not shut out last night's backup.
		return note.OutlastedOff && holds.Unreleased(b) && h.leftByLoss(b)
	}
	return awaitsRelease(holds, h.losses, b) && h.states.Blank(states.Of(b)) || holds.CoverOlder(b) && h.leftByLoss(b)
}

func (h *Home) errHeld(b *wire.Binding) *wire.Error {
	if awaitsImport(h, b) {
		return errAwaitsImport()
	}
	if h.halfReplaced(b) { // no release ends this
		return wire.Errorf(wire.CodeHeld, "a restore of the actor was interrupted, and it waits for an operator to run that `berth restore` again")
	}
	return wire.Errorf(wire.CodeHeld, "%s", wire.AwaitsRestore)
}
