package actor

import (
	"context"
	"sync"
	"time"
)

// The nth time that one of these passes in a run, it is an nth as long. Otherwise a task with thousands of failures would take an hour to resume.
const (
	// failureLead is how long the goroutine that gets a failure has to act on it, before the next is returned. Nothing shows when it has.
	failureLead = 200 * time.Millisecond
	// failurePatience is how long a failure waits for the one before it. The run may never reach that step.
	failurePatience = 750 * time.Millisecond
)

// failureOrder has one run's steps return their failures in the order in which they were saved.
type failureOrder struct {
	mu     sync.Mutex
	past   int // how many have had their lead, or were missed
	missed int
	moved  chan struct{} // closed when past rises
}

func newFailureOrder() *failureOrder { return &failureOrder{moved: make(chan struct{})} }

// await returns once it is the turn of the failure that came after so many others.
func (o *failureOrder) await(ctx context.Context, rank int) {
	for ctx.Err() == nil {
		o.mu.Lock()
		past, missed, moved := o.past, o.missed, o.moved
		o.mu.Unlock()
		if past >= rank {
			time.AfterFunc(failureLead/time.Duration(rank+1), func() { o.pass(rank+1, 0) })
			return
		}
		select {
		case <-moved:
		case <-ctx.Done():
		case <-time.After(failurePatience / time.Duration(missed+1)):
			o.pass(past+1, 1)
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
