package loop

import (
	"sync/atomic"
	"time"
)

// Turn is about the longest that a task should compute. One that has more to do then wakes itself, and returns.
const Turn = 4 * time.Millisecond

// Stage says when in a pass a task runs (schedule.go).
type Stage uint8

const (
	// Work is for tasks that only compute, or that seldom wait.
	Work Stage = iota
	// Link is for reading a socket that brings votes, leases and acknowledgements. It goes before all else.
	Link
	// Handle is for users' code, which may block for as long as it likes.
	Handle
	// Gather is for a task that collects what many others have made, as the store does.
	Gather
	// Send is for writing to a socket.
	Send
	// Sync is for waiting for the disk.
	Sync

	stages
	noStage = stages
)

func (s Stage) mayBlock() bool { return s == Handle || s == Sync }

// Task is something to do whenever it is woken. It never runs beside itself.
type Task struct {
	Stage Stage
	Do    func()

	state atomic.Uint32

	// These are under the loop's lock.
	hurried        bool
	queue          *queue // nil unless it waits in one
	previous, next *Task
}

// The bits of a task's state.
const (
	woken = 1 << iota
	running
)

// Wake has Do called soon, and after whatever the caller has done so far. It does not block, and may be called from any goroutine.
func (t *Task) Wake() {
	if t.state.Or(woken) == 0 {
		process().enqueue(t, t.Stage)
	}
}

// Hurry is Wake for a step of something that takes many in a row, as a create does. The task runs before the rest of the pass.
func (t *Task) Hurry() {
	process().hurry(t)
	t.Wake()
}

func (t *Task) run() {
	t.state.Swap(running)
	t.Do()
	switch {
	case t.state.And(woken)&woken == 0:
	case t.Stage == Link: // with endless input it would keep every other task waiting
		process().enqueue(t, Send)
	default:
		process().enqueue(t, t.Stage)
	}
}

// queue is a list of tasks, oldest first.
type queue struct{ head, tail *Task }

func (q *queue) push(t *Task) {
	if t.queue, t.previous = q, q.tail; q.head == nil {
		q.head = t
	} else {
		q.tail.next = t
	}
	q.tail = t
}

// unlink takes a task out of its queue.
func (t *Task) unlink() {
	if t.previous == nil {
		t.queue.head = t.next
	} else {
		t.previous.next = t.next
	}
	if t.next == nil {
		t.queue.tail = t.previous
	} else {
		t.next.previous = t.previous
	}
	t.queue, t.previous, t.next = nil, nil, nil
}
