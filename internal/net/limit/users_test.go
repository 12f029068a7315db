package limit

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestOneUserCannotTakeAllOfAnAccountsMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		whole := NewAccount(NewPool(100<<20), NewBudget(1))
		greedy, other := whole.partOf("greedy"), whole.partOf("other")
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		var connections sync.WaitGroup
		for range 200 {
			connections.Go(func() {
				if greedy.Reserve(ctx, 1<<20) == nil {
					time.Sleep(2 * time.Second)
					greedy.Release(1 << 20)
				}
			})
		}
		defer connections.Wait()
		synctest.Wait()
		if held := whole.memory.Held(); held < 75<<20 {
			t.Errorf("a user that is alone gets only %d bytes", held)
		}
		for range 10 {
			if other.Reserve(ctx, 1<<20) != nil {
				t.Fatal("another user gets no memory")
			}
		}
		other.Release(10 << 20)
		if connections.Wait(); whole.memory.Held() != 0 || len(whole.users.byName) != 0 {
			t.Errorf("%d bytes and %d users are left", whole.memory.Held(), len(whole.users.byName))
		}
	})
}

func TestOneUserCannotTakeAllOfAnAccountsTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		whole := NewAccount(NewPool(100<<20), NewBudget(1))
		var connections sync.WaitGroup
		for range 2000 {
			connections.Go(func() { _ = whole.partOf("greedy").Pay(t.Context(), time.Millisecond) }) // the context does not end
		}
		synctest.Wait()
		start := time.Now()
		if err := whole.partOf("other").Pay(t.Context(), time.Millisecond); err != nil || time.Since(start) > 50*time.Millisecond {
			t.Errorf("another user waits for %v: %v", time.Since(start), err)
		}
		connections.Wait()
		time.Sleep(time.Second) // until the budget's timer has stopped
	})
}

func TestOnlyNarrowedTokensAreUsers(t *testing.T) {
	party := Party{Namespace: "users"}
	if AccountFor(Caller{party, Subject{Name: "backend"}}) != AccountOf(party) {
		t.Error("a backend does not have the whole account")
	}
	if AccountFor(Caller{party, Subject{Name: "ann", Narrowed: true}}).user != "ann" {
		t.Error("a user has the whole account")
	}
}
