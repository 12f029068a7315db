package loop

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"berth.dev/berth/internal/base/clock"
)

// turnsPerCore is how many goroutines may pass for each core before all that were already runnable have had a turn.
const turnsPerCore = 16

// turnstile keeps a flood of goroutines from starving the loop, and measures how long work waits for a processor.
//
// Go's scheduler gives each runnable goroutine a turn, and each HTTP request has a goroutine. A few thousand of them
// would leave a worker one turn in a second, so commits, heartbeats and leases would stop while the node refused requests.
type turnstile struct {
	mu      sync.Mutex
	passed  int      // since the last rotation of the scheduler's queue
	waiting []waiter // oldest first

	// These are read without the lock.
	oldest    atomic.Int64 // when the first of those waiting came, or 0
	yieldedAt atomic.Int64 // while MeasureRunWait is waiting, or else 0
	measured  atomic.Int64 // the average of its last few waits
}

type waiter struct {
	since time.Duration
	pass  chan struct{}
}

var outside turnstile

// AwaitTurn is called by a goroutine outside the loop before it starts on a request. It returns at once unless many others have just done so.
func AwaitTurn() { outside.await(turnsPerCore * process().cores) }

func (t *turnstile) await(turns int) {
	t.mu.Lock()
	if t.passed < turns {
		t.passed++
		if t.passed == turns {
			go t.rotate(turns)
		}
		t.mu.Unlock()
		return
	}
	w := waiter{clock.Now(), make(chan struct{})}
	t.waiting = append(t.waiting, w)
	t.oldest.Store(int64(t.waiting[0].since))
	t.mu.Unlock()
	<-w.pass
}

// rotate lets one group through each time that the scheduler comes round to it, until a group is not full.
func (t *turnstile) rotate(turns int) {
	for full := true; full; {
		runtime.Gosched()
		t.mu.Lock()
		t.passed = min(turns, len(t.waiting))
		for _, w := range t.waiting[:t.passed] {
			close(w.pass)
		}
		t.waiting, full = t.waiting[t.passed:], t.passed == turns
		oldest := time.Duration(0)
		if len(t.waiting) > 0 {
			oldest = t.waiting[0].since
		}
		t.oldest.Store(int64(oldest))
		t.mu.Unlock()
	}
}

// MeasureRunWait yields, and times that for RunWait. It is called regularly, by one goroutine at a time.
// A process that is not busy has no queue to time, and a yield would only wake another thread.
func MeasureRunWait(busy bool) {
	t, start := &outside, clock.Now()
	if !busy {
		t.measured.Store(0)
		return
	}
	t.yieldedAt.Store(int64(start))
	runtime.Gosched()
	t.measured.Store((t.measured.Load() + int64(clock.Now()-start)) / 2)
	t.yieldedAt.Store(0)
}

// RunWait returns how long work now waits for a processor, in the scheduler's queue or for its turn.
func RunWait(now time.Duration) time.Duration {
	t := &outside
	wait := t.measured.Load()
	for _, since := range [...]int64{t.yieldedAt.Load(), t.oldest.Load()} {
		if since != 0 {
			wait = max(wait, int64(now)-since)
		}
	}
	return time.Duration(wait)
}
