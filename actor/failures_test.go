package actor

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestAFailureWaitsForAnEarlierOneWhileTheRunReplaysItsSteps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o, returned := newFailureOrder(), make(chan int, 2)
		go o.take(t.Context(), 1, func() { returned <- 1 })
		for range 100 {
			time.Sleep(failurePatience / 2)
			o.replayed.Add(1)
		}
		o.take(t.Context(), 0, func() {
			time.Sleep(time.Minute) // for the shard's lock
			returned <- 0
		})
		if order := []int{<-returned, <-returned}; !slices.IsSorted(order) {
			t.Errorf("the failures came in the order %v", order)
		}
		time.Sleep(failureLead)
	})
}
