// Package timer gives protocol code timeouts without a clock or a goroutine:
// timers fire, in a repeatable order, when their owner says what time it is.
package timer

import "time"

// Timer calls Fire once for each time that it is set and falls due. It must not be copied while set.
type Timer struct {
	Fire  func()
	place int // in the heap, from 1; 0 when not set
}

// Queue holds the timers that are set. The zero Queue is empty.
type Queue struct {
	timers []entry // a binary heap, earliest first
}

// entry keeps a timer's due time in the heap. Reading it from the timer would be a cache miss for each comparison.
type entry struct {
	due   time.Duration
	timer *Timer
}

// Set makes t fall due at the given time, instead of any other.
func (q *Queue) Set(t *Timer, due time.Duration) {
	if t.place == 0 {
		q.timers = append(q.timers, entry{})
		t.place = len(q.timers)
	}
	q.settle(t.place-1, entry{due, t})
}

// Stop keeps t from firing. It need not be set.
func (q *Queue) Stop(t *Timer) {
	if t.place == 0 {
		return
	}
	hole, end := t.place-1, len(q.timers)-1
	last := q.timers[end]
	q.timers[end], q.timers, t.place = entry{}, q.timers[:end], 0
	if hole < end {
		q.settle(hole, last)
	}
}

// Run fires every timer that is due, earliest first.
func (q *Queue) Run(now time.Duration) {
	for q.RunOne(now) {
	}
}

// RunOne fires the earliest timer if that is due, and reports whether it was.
func (q *Queue) RunOne(now time.Duration) bool {
	if len(q.timers) == 0 || q.timers[0].due > now {
		return false
	}
	t := q.timers[0].timer
	q.Stop(t)
	t.Fire()
	return true
}

// Next returns when the earliest timer falls due, if any is set.
func (q *Queue) Next() (due time.Duration, ok bool) {
	if len(q.timers) == 0 {
		return 0, false
	}
	return q.timers[0].due, true
}

// settle fills a hole in the heap with e, after moving the hole down or up to where e belongs.
func (q *Queue) settle(hole int, e entry) {
	for child := 2*hole + 1; child < len(q.timers); child = 2*hole + 1 {
		if child+1 < len(q.timers) && q.timers[child+1].due < q.timers[child].due {
			child++
		}
		if q.timers[child].due >= e.due {
			break
		}
		q.put(hole, q.timers[child])
		hole = child
	}
	for parent := (hole - 1) / 2; hole > 0 && e.due < q.timers[parent].due; parent = (hole - 1) / 2 {
		q.put(hole, q.timers[parent])
		hole = parent
	}
	q.put(hole, e)
}

func (q *Queue) put(i int, e entry) { q.timers[i], e.timer.place = e, i+1 }
