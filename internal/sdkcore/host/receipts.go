package host

import (
	"bytes"
	"container/heap"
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
	// An actor may have millions, and one step holds up its whole shard. So none copies or frees many more than this.
	receiptsPerStep = 4 << 10
)

// receipts is what an actor remembers of its slots.
type receipts struct {
	born  time.Duration         // when, on this host's clock, the actor's age was 0
	live  [len(receiptLife)]run // the newest of each class
	many  *manyReceipts         // nil if those are all, and few
	spent []spentSlot           // slots that have expired, and are still on disk
	next  uint64                // higher than any slot's number

	fencedUntil time.Duration // the age at which its last saved fence expires. Most actors have none to look for.

	memory  *memoryFences // nil unless room has been short, or state was lost
	lasting *lasting      // nil unless it has receipts of work that Berth repeats
}

// receipt has no pointers, so the garbage collector skips it.
type receipt struct {
	key digest
	slotUse
	size int64 // of its slot
}

// slotUse is where a receipt is, and until when.
type slotUse struct {
	slot    uint64
	expires time.Duration // an age, except as find returns it
}

// run is some receipts in the order of their expiry. It has all that are left of each of their slots, together.
type run []receipt

// manyReceipts lets an actor have any number. They are kept in runs, and never sorted or copied as a whole.
type manyReceipts struct {
	index   map[digest]slotUse // of all the actor's receipts
	earlier runs               // those that are not in receipts.live
	count   int                // of the receipts in those
}

// runs is a heap, by the first expiry of each. None is empty.
type runs []run

func (h runs) Len() int           { return len(h) }
func (h runs) Less(i, j int) bool { return h[i][0].expires < h[j][0].expires }
func (h runs) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *runs) Push(x any)        { *h = append(*h, x.(run)) }

func (h *runs) Pop() any {
	*h = slices.Delete(*h, len(*h)-1, len(*h))
	return nil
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
	count := len(r.live[brief]) + len(r.live[kept])
	if r.many != nil {
		count += r.many.count
	}
	if r.lasting != nil {
		count += r.lasting.count
	}
	return count
}

func (r *receipts) any() bool { return r != nil && r.count()+len(r.spent) > 0 }

// find returns a call's receipt, with its expiry on this host's clock. For one that lasts, that may be past.
func (r *receipts) find(idempotencyKey string, now time.Duration) (slotUse, bool) {
	if r.count() == 0 {
		return slotUse{}, false
	}
	key, age := digestOf(idempotencyKey), now-r.born
	if found, ok := r.lasting.find(key); ok {
		return slotUse{found.slot, r.born + found.expires}, true
	}
	if r.many != nil {
		found, ok := r.many.index[key]
		return slotUse{found.slot, r.born + found.expires}, ok && age < found.expires
	}
	for _, live := range r.live {
		for _, found := range slices.Backward(live) { // a call may have several fences, and the latest counts
			if found.key == key && age < found.expires {
				return slotUse{found.slot, r.born + found.expires}, true
			}
		}
	}
	return slotUse{}, false
}

// nextExpiry is when it is worth freeing some. A few can wait for the next call, or for sleep.
func (r *receipts) nextExpiry() time.Duration {
	next := never
	if r == nil || r.many == nil {
		return next
	}
	for _, live := range r.live {
		if len(live) > 0 {
			next = min(next, r.born+live[0].expires)
		}
	}
	if earlier := r.many.earlier; len(earlier) > 0 {
		next = min(next, r.born+earlier[0][0].expires)
	}
	return next
}

// addSlot takes slots in any order, but is cheapest if each expires after the last of its class.
func (r *receipts) addSlot(sl slot) {
	use, live := slotUse{sl.number, sl.savedAt + receiptLife[sl.class]}, &r.live[sl.class]
	if r.next = max(r.next, sl.number+1); sl.class == kept && r.addLasting(sl, use) {
		return
	}
	if n := len(*live); n >= receiptsPerStep || n > 0 && (*live)[n-1].expires > use.expires {
		r.ensureIndex()
		heap.Push(&r.many.earlier, *live)
		r.many.count, *live = r.many.count+n, nil
	}
	sl.each(func(key, _ []byte) {
		if bytes.HasPrefix(key, []byte(fencePrefix)) {
			r.fencedUntil = max(r.fencedUntil, use.expires)
		}
		added := receipt{digestOf(string(key)), use, sl.size()}
		if *live = append(*live, added); r.many != nil {
			r.many.enter(added)
		} else if r.count() > fewReceipts {
			r.ensureIndex()
		}
	})
}

func (r *receipts) ensureIndex() {
	if r.many == nil {
		r.many = &manyReceipts{index: make(map[digest]slotUse)}
		for _, old := range slices.Concat(r.live[:]...) {
			r.many.enter(old)
		}
	}
}

// enter keeps the later of two, since an expired receipt and a live one may share a key.
func (m *manyReceipts) enter(added receipt) {
	if old, ok := m.index[added.key]; !ok || old.expires < added.expires {
		m.index[added.key] = added.slotUse
	}
}

// dropReceipts frees the memory of those that have expired, or of as many as one step may.
func (s *Shard) dropReceipts(a *actor) {
	r := a.receipts
	if r == nil {
		return
	}
	r.memory.expire(s.now)
	age, left := s.now-r.born, receiptsPerStep
	for m := r.many; m != nil && len(m.earlier) > 0 && m.earlier[0][0].expires <= age && left > 0; {
		dropped := r.dropFrom(&m.earlier[0], age, left)
		if m.count, left = m.count-dropped, left-dropped; m.earlier[0] == nil {
			heap.Pop(&m.earlier)
		} else {
			heap.Fix(&m.earlier, 0)
		}
	}
	for class := range r.live {
		left -= r.dropFrom(&r.live[class], age, left)
	}
	s.receipts -= receiptsPerStep - left
	if r.many != nil && r.many.count == 0 && r.count() <= fewReceipts/2 {
		r.many = nil
	}
}

// dropFrom drops up to so many of a run's receipts that have expired at an age. A slot is spent with its last receipt.
func (r *receipts) dropFrom(from *run, age time.Duration, most int) (dropped int) {
	live := *from
	for ; dropped < most && len(live) > 0 && live[0].expires <= age; live, dropped = live[1:], dropped+1 {
		if r.many != nil && r.many.index[live[0].key] == live[0].slotUse {
			delete(r.many.index, live[0].key)
		}
		if len(live) == 1 || live[1].slot != live[0].slot {
			r.spent = append(r.spent, spentSlot{live[0].slot, live[0].size})
		}
	}
	if *from = live; len(live) == 0 {
		*from = nil
	}
	return dropped
}

// ShareReceipts returns how many receipts the shard has, and takes how many the whole host had at the last tick.
// The shards share one bound, and so need no lock in common.
func (s *Shard) ShareReceipts(inAll int) (own int) {
	s.receiptsElsewhere, s.receiptsShared = inAll-s.receiptsShared, s.receipts
	return s.receipts
}

// receiptRoom returns about how much of the room for an actor's receipts is left, in percent, by the nearest of its limits.
func (s *Shard) receiptRoom(a *actor) int {
	room := 100 - (s.receipts+s.receiptsElsewhere+a.receipts.count())/(maxReceipts/100)
	if q := s.quotas.of(a); q != nil {
		return min(room, int(q.receiptRoom))
	}
	return room
}

// receiptsAreTooMany reports whether an actor may have no more. It can so take only half of what the others leave.
func (s *Shard) receiptsAreTooMany(a *actor) bool {
	return s.receipts+s.receiptsElsewhere+a.receipts.count() >= maxReceipts
}
