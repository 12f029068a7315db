package limit

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestABudgetHoldsAFloodToItsRateAndServesOthersMeanwhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := NewBudget(0.5)
		ctx, cancel := context.WithCancel(t.Context())
		var spent atomic.Int64
		for range 1000 {
			go func() {
				for b.Pay(ctx, "flood", 10*time.Millisecond) == nil {
					spent.Add(int64(10 * time.Millisecond))
				}
			}()
		}
		time.Sleep(10 * time.Second)
		if got := time.Duration(spent.Load()); got < 4900*time.Millisecond || got > 5100*time.Millisecond {
			t.Errorf("half a core gave %v in 10 s", got)
		}
		began := time.Now()
		if err := b.Pay(ctx, "modest", time.Millisecond); err != nil || time.Since(began) > 5*maxTurn {
			t.Errorf("another payer waited %v: %v", time.Since(began), err)
		}
		cancel()
		time.Sleep(time.Second)
		if !b.TryPay(time.Millisecond) {
			t.Error("payments that were cancelled still count")
		}
	})
}

func TestAFullAccountMakesOnlyItsOwnPartyWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, budget := NewPool(100), NewBudget(1)
		greedy := NewAccount(pool, budget)
		if !greedy.TryReserve(40) || !greedy.TryReserve(60) || greedy.TryReserve(1) || !greedy.Tight() {
			t.Fatal("an account by itself does not get just its bound")
		}
		for range 10 {
			if !NewAccount(pool, budget).TryReserve(20) {
				t.Fatal("an account that held nothing was refused")
			}
		}

		pool = NewPool(100)
		greedy = NewAccount(pool, budget)
		greedy.TryReserve(100)
		time.AfterFunc(time.Second, func() { greedy.Release(100) })
		began := time.Now()
		if err := greedy.Reserve(t.Context(), 10); err != nil || time.Since(began).Round(100*time.Millisecond) != time.Second {
			t.Errorf("it had room after %v: %v", time.Since(began), err)
		}
	})
}

func TestABudgetSlowsDownWhileTheProcessIsShortOfCores(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := NewBudget(1)
		b.crowded = func() bool { return true }
		began := time.Now()
		if err := b.Pay(t.Context(), "flood", time.Second); err != nil || time.Since(began).Round(time.Second) != 4*time.Second {
			t.Errorf("a second's work was paid for in %v: %v", time.Since(began), err)
		}
	})
}
