package actor

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// The nth time that one of these passes in a run, it is an nth as long. Otherwise a task with thousands of failures would take an hour to resume.
const (
	// failureLead is how long the goroutine that gets a failure has to act on it, before the next is returned. Nothing shows when it has.
	failureLead = 200 * time.Millisecond
	// failurePatience is how long a failure waits for the one before it, once no saved step is being returned. The run may never reach that step.
	failurePatience = 750 * time.Millisecond
)

// failureSlice is the most that one wait counts for, so that a pause of the process does not use up either.
const failureSlice = 10 * time.Millisecond

// failureOrder has one run's steps return their failures in the order in which they were saved.
type failureOrder struct {
	replayed atomic.Uint64 // how many steps have found their outcome saved

	mu     sync.Mutex
	past   int // how many have had their lead, or were missed
	taken  int // more than that while one has its lead
	missed int
	moved  chan struct{} // closed when past rises
}

func newFailureOrder() *failureOrder { return &failureOrder{moved: make(chan struct{})} }

// take calls took, and returns, once it is the turn of the failure that came after so many others.
func (o *failureOrder) take(ctx context.Context, rank int, took func()) {
	o.await(ctx, rank)
	took() // before its lead begins, since this may wait for a busy shard
	o.lead(rank, failureLead/time.Duration(rank+1))
}

func (o *failureOrder) lead(rank int, left time.Duration) {
	if left <= 0 {
		o.pass(rank+1, 0)
		return
	}
	time.AfterFunc(min(left, failureSlice), func() { o.lead(rank, left-failureSlice) })
}

func (o *failureOrder) await(ctx context.Context, rank int) {
	for waited := time.Duration(0); ctx.Err() == nil; {
		o.mu.Lock()
		past, moved, left := o.past, o.moved, failurePatience/time.Duration(o.missed+1)-waited
		if past >= rank {
			o.taken = max(o.taken, rank+1)
		}
		taken, replayed := o.taken, o.replayed.Load()
		o.mu.Unlock()
		if past >= rank {
			return
		}
		select {
		case <-moved:
			waited = 0
		case <-ctx.Done():
		case <-time.After(min(left, failureSlice)):
			if waited += failureSlice; taken > past || o.replayed.Load() != replayed {
				waited = 0
			} else if left <= failureSlice {
				waited = 0
				o.pass(past+1, 1)
			}
		}
	}
}

func (o *failureOrder) pass(past, missed int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if past > o.past {
		close(o.moved)
		o.past, o.missed, o.moved = past, o.missed+missed, make(chan struct{})
	}
}
