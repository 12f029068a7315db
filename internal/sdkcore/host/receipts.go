package host

import (
	"crypto/sha256"
	"slices"
	"time"

	"berth.dev/berth/internal/wire"
)

// A receipt is the idempotency key and reply of a call that wrote. It is saved with
// the writes, among the actor's state, so it goes wherever they go. One entry, a slot,
// holds one Save's receipts of one class. Repeats are rare, so memory has only which slot.
//
// Receipts expire by the actor's age: the time that it has spent awake, on any host.
// An age runs no faster than time does, and needs no wall clock.

// The classes of receipt, and how long each lasts.
const (
	brief = wire.BriefReceipts
	kept  = brief + 1 // for a call with keep_receipt
)

var receiptLife = [...]time.Duration{brief: wire.BriefReceiptLife, kept: 10 * time.Minute}

const (
	slotHeader = wire.ReceiptHeader // class (1) | the age when it was saved (8), before the batch

	spareSlots = 8       // expired slots are left to be overwritten, up to this many
	maxDeletes = 4 << 10 // of slots, in one Save

	// An actor with no more receipts than this has no index of them, and no timer for their expiry.
	fewReceipts = 32
)

// receipts is what an actor remembers of its slots.
type receipts struct {
	born  time.Duration               // when, on this host's clock, the actor's age was 0
	live  [len(receiptLife)][]receipt // oldest first, and a slot's together
	index map[digest]receipt          // of those, if they are many
	spent []spentSlot                 // slots that have expired, and are still on disk
	next  uint64                      // higher than any slot's number

	memory *memoryFences // nil unless room has been short, or state was lost
}

// receipt has no pointers, so the garbage collector skips it.
type receipt struct {
	key     digest
	slot    uint64
	expires time.Duration
	size    int64 // of its slot
}

type spentSlot struct {
	number uint64
	size   int64
}

// digest stands for an idempotency key without its fingerprint. No caller can find two with the same.
type digest [16]byte

func digestOf(idempotencyKey string) digest {
	sum := sha256.Sum256([]byte(wire.WithoutFingerprint(idempotencyKey)))
	return digest(sum[:])
}

func (r *receipts) count() int {
	if r == nil {
		return 0
	}
	return len(r.live[brief]) + len(r.live[kept])
}

func (r *receipts) any() bool { return r != nil && r.count()+len(r.spent) > 0 }

func (r *receipts) find(idempotencyKey string, now time.Duration) (receipt, bool) {
	if r.count() == 0 {
		return receipt{}, false
	}
	key := digestOf(idempotencyKey)
	if r.index != nil {
		found, ok := r.index[key]
		return found, ok && now < found.expires
	}
	for _, live := range r.live {
		for _, found := range slices.Backward(live) { // a call may have several fences, and the latest counts
			if found.key == key && now < found.expires {
				return found, true
			}
		}
	}
	return receipt{}, false
}

// nextExpiry is when it is worth freeing some. A few can wait for the next call, or for sleep.
func (r *receipts) nextExpiry() time.Duration {
	next := never
	if r != nil && r.index != nil {
		for _, live := range r.live {
			if len(live) > 0 {
				next = min(next, live[0].expires)
			}
		}
	}
	return next
}

func (s *Shard) addReceipt(r *receipts, class int, added receipt) {
	r.live[class] = append(r.live[class], added)
	s.receipts++
	switch {
	case r.index != nil:
		r.enter(added)
	case r.count() > fewReceipts:
		r.index = make(map[digest]receipt)
		for _, old := range slices.Concat(r.live[:]...) {
			r.enter(old)
		}
	}
}

// enter keeps the later of two, since an expired receipt and a live one may share a key.
func (r *receipts) enter(added receipt) {
	if old, ok := r.index[added.key]; !ok || old.expires < added.expires {
		r.index[added.key] = added
	}
}

// dropReceipts frees the memory of those that expire by the given time.
func (s *Shard) dropReceipts(a *actor, by time.Duration) {
	r := a.receipts
	if r == nil {
		return
	}
	r.memory.expire(by)
	for class, live := range r.live {
		for ; len(live) > 0 && live[0].expires <= by; live = live[1:] {
			if s.receipts--; r.index[live[0].key] == live[0] {
				delete(r.index, live[0].key)
			}
			if len(live) == 1 || live[1].slot != live[0].slot {
				r.spent = append(r.spent, spentSlot{live[0].slot, live[0].size})
			}
		}
		if len(live) == 0 {
			live = nil
		}
		r.live[class] = live
	}
	if r.count() <= fewReceipts/2 {
		r.index = nil
	}
}

// ShareReceipts returns how many receipts the shard has, and takes how many the whole host had at the last tick.
// The shards share one bound, and so need no lock in common.
func (s *Shard) ShareReceipts(inAll int) (own int) {
	s.receiptsElsewhere, s.receiptsShared = inAll-s.receiptsShared, s.receipts
	return s.receipts
}
