package loop

import "sync/atomic"

// Stage says when in a pass a task runs. A later stage waits until the earlier ones have nothing to do, and so gathers what they made.
// Send and Sync wait no longer than longestPass for that.
type Stage uint8

const (
	// Work is for tasks that only compute, or that seldom wait.
	Work Stage = iota
	// Handle is for users' code, which may block for as long as it likes.
	Handle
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
	// First puts it at the start of each pass while cores are short, since it may bring something urgent.
	First bool

	state atomic.Uint32

	// These are under the loop's lock.
	listed, hurried bool
	previous, next  *Task
}

// The bits of a task's state.
const (
	woken = 1 << iota
	running
)

// Wake has Do called soon, and after whatever the caller has done so far. It does not block, and may be called from any goroutine.
func (t *Task) Wake() {
	if t.state.Or(woken) == 0 {
		process().enqueue(t)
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
	if t.state.And(woken)&woken != 0 {
		process().enqueue(t)
	}
}

// queue is a list of tasks, oldest first.
type queue struct{ head, tail *Task }

func (q *queue) push(t *Task) { q.take(&queue{t, t}) }

// take moves all of another queue to the end of this one.
func (q *queue) take(other *queue) {
	switch {
	case other.head == nil:
		return
	case q.head == nil:
		q.head = other.head
	default:
		q.tail.next, other.head.previous = other.head, q.tail
	}
	q.tail, *other = other.tail, queue{}
}

func (q *queue) pop() *Task {
	t := q.head
	if t != nil {
		q.trim(t)
		t.unlink()
	}
	return t
}

// trim moves either end of the queue off a task, which may be in another queue.
func (q *queue) trim(t *Task) {
	if q.head == t {
		q.head = t.next
	}
	if q.tail == t {
		q.tail = t.previous
	}
}

func (t *Task) unlink() {
	if t.previous != nil {
		t.previous.next = t.next
	}
	if t.next != nil {
		t.next.previous = t.previous
	}
	t.previous, t.next = nil, nil
}
