package home

import (
	"bytes"
	"time"

	"berth.dev/berth/internal/base/timer"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/shard/states"
	"berth.dev/berth/internal/wire"
)

const (
	// remainsLife outlasts every request that began before the destroy.
	remainsLife = wire.MaxTimeout + wire.MaxFrameAge
	// receiptsCover is how far back the lack of a receipt shows that a call saved nothing. Hosts keep them for 30 s or more.
	receiptsCover = 2 * wire.MaxTimeout
	// maxOutcomeQueryBytes bounds how long one outcome query holds up its shard.
	maxOutcomeQueryBytes = 4 << 20
	// largeState is the least that is always worth an erasure of its own.
	largeState = 16 << 10
)

// remains is the state of a destroyed actor. It is kept for a while, since
// its receipts are the only record of which unanswered calls took effect.
type remains struct {
	*wire.Remains
	expiry timer.Timer
}

func (h *Home) loadRemains() {
	h.t.Scan(lead.Remains, "", nil, func(key, value []byte) bool {
		stored := new(wire.Remains)
		lead.Decode(value, stored)
		h.watchRemains(string(key), stored)
		return true
	})
}

// keepRemains takes the place of any that the key has.
func (h *Home) keepRemains(b *wire.Binding, generation, vacatedAt uint64, size wire.Size) {
	h.eraseRemains(b.Key)
	stored := &wire.Remains{
		Id: b.Id, Copy: b.Generation, Generation: generation, Tombstone: b.Version + 1,
		VacatedAt: vacatedAt, Expires: int64(h.t.Age() + remainsLife), LastLoss: lastLoss(h.losses),
	}
	h.t.Put(lead.Remains, b.Key, stored)
	h.watchRemains(b.Key, stored)
	// Only the receipts are still needed. A second erasure is worth its cost if writes may be waiting for the space, or the state
	// is large: lead.Weigh no longer counts it, so a replica that filled up with it would never be found stale.
	if space := h.t.DiskSpace(); size.State >= largeState || space != nil && space.GrowRoom <= space.Reserve {
		h.states.ErasePrefix(states.Of(b), wire.UserPrefix)
		h.states.ErasePrefix(states.Of(b), wire.JournalPrefix)
	}
}

func (h *Home) watchRemains(key string, stored *wire.Remains) {
	r := &remains{Remains: stored}
	r.expiry.Fire = func() { h.eraseRemains(key) }
	h.remains[key] = r
	at := h.t.Now + time.Duration(r.Expires) - h.t.Age()
	h.t.Timers.Set(&r.expiry, at.Truncate(time.Second)+time.Second) // in a commit that the term makes anyway
}

func (h *Home) eraseRemains(key string) {
	if r := h.remains[key]; r != nil {
		delete(h.remains, key)
		h.t.Timers.Stop(&r.expiry)
		h.t.Delete(lead.Remains, key)
		h.states.Erase(states.Copy{ID: r.Id, Number: r.Copy})
	}
}

// OutcomeQuery looks for a call among the receipts of the last actor to have ended, where b is the key's binding.
// It returns the call's reply, or else for how long no ended actor can have saved the call, which is 0 if it cannot tell.
// Neither may leave before the lead is confirmed: a deposed leader lacks the last receipts.
func (h *Home) OutcomeQuery(b *wire.Binding, idempotencyKey string) (receipt *wire.Reply, clearMs uint32) {
	r := h.remains[b.GetKey()]
	if r == nil || b.Version > r.Tombstone+1 { // a later actor may have ended elsewhere
		return nil, 0
	}
	if r.LastLoss != lastLoss(h.losses) { // the call's receipt may have been lost, and it would seem to have done nothing
		return nil, 0
	}
	size, whole := 0, true
	h.states.Scan(states.Copy{ID: r.Id, Number: r.Copy}, string(wire.ReceiptPrefix), nil, func(_, slot []byte) bool {
		err := wire.EachReceipt(slot, func(key, reply []byte) {
			if string(key) == idempotencyKey {
				// No host sends it, so it has a generation that no host had.
				receipt = &wire.Reply{Id: r.Id, Generation: r.Generation + 1, Body: bytes.Clone(reply)}
			}
		})
		size += len(slot)
		whole = err == nil && size < maxOutcomeQueryBytes
		return whole && receipt == nil
	})
	if receipt != nil && h.Replicated.Includes(b.Key) { // its Save may never have been copied, and now never will be
		return nil, 0
	}
	if receipt != nil || !whole {
		return receipt, 0
	}
	return nil, min(h.dir.Since(r.VacatedAt), uint32(receiptsCover.Milliseconds()))
}
