package loop

import (
	"sync"
	"testing"
)

func TestEveryoneGetsThroughATurnstile(t *testing.T) {
	var gate turnstile
	var callers sync.WaitGroup
	for range 100 {
		callers.Go(func() {
			for range 100 {
				gate.await(3)
			}
		})
	}
	callers.Wait()
	if gate.oldest.Load() != 0 {
		t.Error("somebody still counts as waiting")
	}
}
