package home

import (
	"slices"
	"time"

	"berth.dev/berth/internal/wire"
)

// Every write takes disk space until a compaction frees what it replaced. So a namespace may write to a shard only at a
// rate that is proportional to the space left. With a large disk that rate is never reached. As the disk fills, the rate
// settles at what compactions free, and if they free nothing it falls to zero before the space does.
//
// As with quotas, hosts refuse the calls, since only they can fail one call and keep the rest. The home counts what they
// write, tells them how long to pause, and refuses the Saves of a namespace whose hosts do not.

const (
	// spaceHorizon is how long the space that is left would last if all shards wrote at their full rate. It is much
	// longer than the second that it may take for a leader to hear of a replica's space, and for a host to hear of it.
	spaceHorizon = 10 * time.Second
	// ampleReserves is how many reserves must be free, beyond the first, before any one shard may use the rest. That is
	// more than a disk can write in the same second.
	ampleReserves = 4
	// writeBurst is how far ahead of its rate a namespace may get before its hosts must pause.
	writeBurst = time.Second
	// minWriteRate, in bytes a second, is for what hosts never refuse, such as hooks. A read may have to wait for those.
	minWriteRate = 32 << 10
	// minTolerance is the least that a namespace may write to a shard after it should have stopped.
	minTolerance = 4 << 20
	// Once a tolerance is used up, Saves of up to smallSave get minTolerance more. So large hooks, and writes that were
	// under way, do not take the room that a read needs for an ordinary hook for waking.
	smallSave = 16 << 10
	// A repeated read must save a fence, and no rate for a whole namespace covers the reads of any number of actors. So each
	// actor that is awake may save fenceRate bytes of receipts a second at no cost, and fenceBurst at once. That is about
	// what the home itself writes for an actor that sleeps and wakes as often.
	fenceRate, fenceBurst = 32, 512
)

// spaceUse is one namespace's use of a shard's disk space.
type spaceUse struct {
	debt   float64       // bytes written and not yet paid for at the allowed rate
	paidAt time.Duration // when the debt was last brought up to date
	grown  int64         // bytes by which it has grown since the disk became full
}

// writeRate returns the bytes a second that a namespace may write to this shard.
func writeRate(space *wire.Space, shards int) float64 {
	// What is far above the reserve is not divided among the shards, or one busy actor would be refused on a disk with gigabytes free.
	room := float64(space.WriteRoom)/float64(shards) + float64(max(0, space.GrowRoom-ampleReserves*space.Reserve))
	return max(minWriteRate, room/spaceHorizon.Seconds())
}

// excess brings the debt up to date, and returns how much of it is more than a burst.
func (u *spaceUse) excess(now time.Duration, rate float64) float64 {
	u.debt, u.paidAt = max(0, u.debt-rate*(now-u.paidAt).Seconds()), now
	return max(0, u.debt-rate*writeBurst.Seconds())
}

// limitsDisk reports whether a namespace's hosts must refuse anything for lack of space.
func (h *Home) limitsDisk(use *spaceUse) bool {
	space := h.t.DiskSpace()
	return space != nil && (use.excess(h.t.Now, writeRate(space, h.t.Cluster.Shards)) > 0 || space.RefusesGrowth())
}

// diskLimit returns what a namespace's hosts must refuse for lack of space, or nil.
func (h *Home) diskLimit(use *spaceUse) *wire.DiskLimit {
	space := h.t.DiskSpace()
	if space == nil {
		return nil
	}
	rate := writeRate(space, h.t.Cluster.Shards)
	excess := use.excess(h.t.Now, rate)
	if excess == 0 && !space.RefusesGrowth() {
		return nil
	}
	limit := &wire.DiskLimit{
		NoGrowth: space.RefusesGrowth(), NoWrites: space.RefusesWrites(),
		Pause: int64(excess / rate * float64(time.Second)), Detail: space.Refusal().Detail,
	}
	if tolerance := h.tolerance(space); int64(excess) > tolerance {
		limit.HookPause = int64((excess - float64(tolerance)) / rate * float64(time.Second))
		limit.HookWrites = roomWithin(tolerance, int64(excess))
	}
	return limit
}

// hasSpace reports whether to take a Save that gives an actor a new size. It refuses only what is far past the limits that
// hosts were told. Saves that were made before their host heard are within the tolerance.
func (h *Home) hasSpace(a *actor, m *wire.Save, size wire.Size) bool {
	space := h.t.DiskSpace()
	if space == nil {
		return true
	}
	use := &a.tenant.space
	if !space.RefusesGrowth() {
		use.grown = 0
	}
	tolerance, growth := h.tolerance(space), refusedGrowth(space, a.size, size)
	overGrown := growth > roomToGrow(tolerance, use.grown, a.size, size)
	excess := int64(use.excess(h.t.Now, writeRate(space, h.t.Cluster.Shards)))
	overWritten := excess > tolerance && spaceCost(h, a, m, size)-h.fenceCredit(a, m) > roomWithin(tolerance, excess)
	if overGrown || overWritten {
		h.t.Note("refused a Save for lack of disk space")
		return false
	}
	return true
}

// tolerance is how much a namespace may grow in this shard, or write ahead of its rate, after it should have stopped.
func (h *Home) tolerance(space *wire.Space) int64 {
	return max(minTolerance, space.Reserve/int64(8*h.t.Cluster.Shards))
}

// roomWithin returns the most that one Save may take of a tolerance, of which some is used.
func roomWithin(tolerance, used int64) int64 {
	return max(0, tolerance-used, min(smallSave, tolerance+minTolerance-used))
}

// roomToGrow is roomWithin for a change of size. A Save that adds only receipts, as a delete or a read's fence does, has
// minTolerance more, which no hook can take. That too must have an end, or a host could fill the disk by deleting a byte at a time.
func roomToGrow(tolerance, used int64, before, after wire.Size) int64 {
	if after.State > before.State {
		return roomWithin(tolerance, used)
	}
	return max(roomWithin(tolerance, used), min(smallSave, tolerance+2*minTolerance-used))
}

// chargeSpace counts a Save that is being taken.
func (h *Home) chargeSpace(a *actor, m *wire.Save, size wire.Size) {
	if space := h.t.DiskSpace(); space != nil {
		use, cost := &a.tenant.space, spaceCost(h, a, m, size)
		if credit := min(cost, h.fenceCredit(a, m)); credit > 0 {
			cost -= credit
			a.creditFullAt = max(a.creditFullAt, h.t.Now) + time.Duration(credit)*time.Second/fenceRate
		}
		a.tenant.marks.charge(space, m)
		use.debt += float64(cost)
		use.grown = max(0, use.grown+refusedGrowth(space, a.size, size))
	}
}

// fenceCredit returns how many bytes of a Save its namespace need not pay for. One that changes the actor's state gets none.
func (h *Home) fenceCredit(a *actor, m *wire.Save) int64 {
	if !onlyReceipts(m) {
		return 0
	}
	return fenceBurst - int64(max(0, a.creditFullAt-h.t.Now)*fenceRate/time.Second)
}

func onlyReceipts(m *wire.Save) bool {
	isState := func(e *wire.Entry) bool { return e.Key[0] != wire.ReceiptPrefix && e.Key[0] != wire.AgeKey }
	return m.Outbox == nil && !slices.ContainsFunc(m.Entries, isState)
}

// spaceCost returns the bytes that a Save writes, less a credit for shrinking its actor, so that deletes cost nothing.
// A host gains little by pretending to shrink an actor: it is charged again for the writes that make the actor larger.
//
// Moving a journal's part into place costs nothing either, since it frees as much as it writes. The actor's deletes and fences
// wait for that, and its reads for those: at the least rate, for half an hour. Only a short disk is worth the read of the part.
func spaceCost(h *Home, a *actor, m *wire.Save, size wire.Size) int64 {
	if slices.ContainsFunc(m.Entries, wire.IsJournalPart) && h.limitsDisk(&a.tenant.space) && movesPartIntoPlace(h.states, a.binding, m) {
		return 0
	}
	return max(0, writtenBytes(m)-wire.ShrinkCredit*max(0, a.size.State-size.State))
}

func writtenBytes(m *wire.Save) int64 {
	written := int64(m.Outbox.StoredSize())
	for _, e := range m.Entries {
		written += wire.EntrySize(len(e.Key), len(e.Value))
	}
	return written
}

// refusedGrowth returns the part of a change in size that hosts were told to refuse.
func refusedGrowth(space *wire.Space, before, after wire.Size) (growth int64) {
	if space.RefusesGrowth() {
		growth += after.State - before.State
	}
	if space.RefusesWrites() {
		growth += after.Receipts - before.Receipts
	}
	return growth
}
