package home

import (
	"slices"

	"berth.dev/berth/internal/shard/directory"
	"berth.dev/berth/internal/wire"
)

// countTakenOver follows the charge for a recovered state. If that has failed over, the home that saved it may be silent for
// days, and its last report still counts it. This lets every node's ledger count it once.
func (h *Home) countTakenOver(b *wire.Binding, saved *wire.Revision, was, is wire.Size) {
	adoption := directory.Adoption(b)
	if adoption == nil {
		return
	}
	for _, former := range directory.FormerHomes(adoption) {
		if former.Generation != saved.GetArrival() || !former.Undeclared || former.Home == h.t.DC() {
			continue
		}
		u := h.t.ChangeUsage(wire.NamespaceOf(b.Key))
		i := slices.IndexFunc(u.TakenOver, func(t *wire.TakenOver) bool { return t.Home == former.Home })
		if i < 0 {
			i, u.TakenOver = len(u.TakenOver), append(u.TakenOver, nil)
		}
		if u.TakenOver[i].GetFailoverLease() < former.FailoverLease {
			u.TakenOver[i] = &wire.TakenOver{Home: former.Home, FailoverLease: former.FailoverLease}
		}
		if taken := u.TakenOver[i]; taken.FailoverLease == former.FailoverLease {
			taken.StateBytes += is.State - was.State
			taken.ReceiptBytes += is.Receipts - was.Receipts
		}
	}
}
