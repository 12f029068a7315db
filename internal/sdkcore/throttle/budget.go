package throttle

import (
	"sync/atomic"
	"time"
)

const (
	// One request in ten earns a retry. What is unspent fades over budgetLife, towards a reserve for quiet clients.
	retryCost  = 10
	reserve    = 100 * retryCost
	budgetLife = 10 * time.Second
	ageEvery   = 100 * time.Millisecond
	// Once a retry has been denied, nothing is earned for this long.
	exhaustion = time.Second
)

// Budget bounds one client's retries of requests that were refused as overloaded. It holds about a second's worth of
// requests, which hides a brief overload. A lasting one exhausts it, and is then neither made worse nor reported late.
// It is safe for concurrent use, and its zero value holds the reserve.
type Budget struct {
	surplus        atomic.Int64 // over the reserve
	exhaustedUntil atomic.Int64
	agedAt         atomic.Int64
}

// Earn counts a new request.
func (b *Budget) Earn(now time.Duration) {
	if int64(now) < b.exhaustedUntil.Load() {
		return
	}
	b.surplus.Add(1)
	last := b.agedAt.Load()
	elapsed := min(now-time.Duration(last), budgetLife)
	if elapsed < ageEvery {
		return
	}
	won := b.agedAt.CompareAndSwap(last, int64(now))
	if won {
		b.surplus.Add(-b.surplus.Load() * elapsed.Milliseconds() / budgetLife.Milliseconds())
	}
}

// Spend reports whether a retry is affordable, and if so pays for it.
func (b *Budget) Spend(now time.Duration) bool {
	left := b.surplus.Add(-retryCost)
	if left >= -reserve {
		return true
	}
	b.surplus.Add(retryCost)
	b.exhaustedUntil.Store(int64(now + exhaustion))
	return false
}
