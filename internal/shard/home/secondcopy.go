package home

import (
	"slices"

	"berth.dev/berth/internal/wire"
)

// If an operator vouches for disks that are old, an actor that had moved away runs in its old home too. That second copy is
// dropped when the home hears of the move, with writes that were acknowledged. The true copy is elsewhere, and must be told.
//
// So the record of an actor's last Save says whether that was made on an operator's word. If such an actor turns out to have left,
// the home reports a late loss that names it.

const (
	// maxSecondCopies is how many actors the late losses name, since every Grant lists them. Beyond that, one covers allThatLeft.
	maxSecondCopies = 256
	allThatLeft     = "*"
)

// reportSecondCopy comes before this home drops its copy of an actor whose next binding is not here.
func (h *Home) reportSecondCopy(old, next *wire.Binding) {
	if !next.Live() || next.Id != old.Id || next.Home == old.Home || !h.states.SavedOnAVouch(old.Id) {
		return
	}
	loss := &wire.Loss{
		SecondCopyOf: old.Id, Datacenter: h.t.DC(), FoundIn: h.t.Life(h.t.DC()), FoundAt: wire.Millis(h.t.Wall()),
		CompleteUntil: h.t.Progress.CompleteUntil, WrittenUntil: h.t.Progress.WrittenUntil,
	}
	named := 0
	for _, known := range h.losses.Late {
		if known.SecondCopyOf == allThatLeft && known.Datacenter == loss.Datacenter && known.FoundIn == loss.FoundIn && isSecondCopyOf(known, next) {
			return
		}
		if known.SecondCopyOf != "" {
			named++
		}
	}
	if named >= maxSecondCopies && leftBy(next, loss) { // which it has, unless a clock has gone back
		loss.SecondCopyOf = allThatLeft
	}
	h.OnLateLosses([]*wire.Loss{loss})
}

// isSecondCopyOf reports whether a loss is that of a second copy of an actor.
func isSecondCopyOf(loss *wire.Loss, b *wire.Binding) bool {
	return loss.SecondCopyOf != "" && loss.SecondCopyOf == b.Id || loss.SecondCopyOf == allThatLeft && leftBy(b, loss)
}

// leftBy reports whether an actor had left the datacenter of a loss when that was found.
func leftBy(b *wire.Binding, loss *wire.Loss) bool {
	return int(loss.Datacenter) < len(b.LeftAt) && b.LeftAt[loss.Datacenter] != 0 && b.LeftAt[loss.Datacenter] <= loss.FoundAt
}

// secondCopiesAfterLeaving is as staysAfterLeaving. Without it the next home would tell the actor again.
func secondCopiesAfterLeaving(b *wire.Binding, marked *wire.Losses) []uint64 {
	told := slices.Clone(b.SecondCopies)
	for _, loss := range marked.Late {
		if isSecondCopyOf(loss, b) && !slices.Contains(told, loss.FoundAt) {
			told = append(told, loss.FoundAt)
		}
	}
	return told
}
