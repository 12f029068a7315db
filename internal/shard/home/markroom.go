package home

import (
	"slices"

	"berth.dev/berth/internal/wire"
)

// A keyed call that changes nothing saves a mark, so that its repeat cannot write on another host. On a short disk such Saves
// draw on the room that fences have. But marks are as many as the reads and last ten minutes, and a Save that is refused ends
// its generation. So hosts are told to stop well before that, and before marks could take the room of writes, hooks or deletes.

// maxMarkBytes is how much of them a namespace may save in a shard for as long as even overwrites are refused: about 15,000.
// Expiry gives nothing back, since the marks of an actor that sleeps do not expire.
const maxMarkBytes = minTolerance / 2

// markUse is the part of a namespace's use of disk space that is for marks.
type markUse struct {
	rate      spaceUse
	whileFull int64 // bytes since overwrites were last taken
}

// charge counts a Save that has only receipts, if one of those is kept. A fence is brief, and a write's receipt comes with its write.
func (u *markUse) charge(space *wire.Space, m *wire.Save) {
	isKept := func(e *wire.Entry) bool {
		return e.Key[0] == wire.ReceiptPrefix && len(e.Value) > 0 && e.Value[0] != wire.BriefReceipts
	}
	if !space.RefusesWrites() {
		u.whileFull = 0
	}
	if !onlyReceipts(m) || !slices.ContainsFunc(m.Entries, isKept) {
		return
	}
	written := writtenBytes(m)
	if space.RefusesWrites() {
		u.whileFull += written
	} else {
		u.rate.debt += float64(written)
	}
}

// takesMarks reports whether a namespace's hosts should go on saving marks, though its disk is short.
func (h *Home) takesMarks(tenant *audited, space *wire.Space) bool {
	rate, tolerance := writeRate(space, h.t.Cluster.Shards), h.tolerance(space)
	// Half of the last room that the home gives to small Saves stays for fences, deletes, and the marks that are on their way.
	if tenant.space.grown >= tolerance+3*minTolerance/2 || int64(tenant.space.excess(h.t.Now, rate)) >= tolerance+minTolerance/2 {
		return false
	}
	if space.RefusesWrites() {
		return tenant.marks.whileFull < maxMarkBytes
	}
	return tenant.marks.rate.excess(h.t.Now, rate/2) == 0 // writes keep the other half
}
