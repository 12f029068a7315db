package loop

import "time"

const (
	// patience is how long output waits for a backlog. With less, a busy process sends more packets just when they cost most.
	patience = 10 * time.Millisecond
	// longestFlush is how long overdue output may go first. More may be made as fast as it leaves, and that must starve nothing.
	longestFlush = 3 * time.Millisecond
)

// schedule holds the tasks that are ready, and says which is next.
//
// Links go first, and then hurried tasks. Output, which is the stages Gather, Send and Sync, waits until Work and Handle have
// nothing to do, and so shares its packets and its sync. But a backlog may never end, and commits and leases must not wait for it.
// So once some output is overdue, all of it is flushed: it goes ahead of Work and Handle.
type schedule struct {
	urgent queue
	queues [stages]queue
	queued int

	flushAt   time.Duration // 0 unless there is output
	flushEnd  time.Duration // 0 unless a flush has begun
	gathering int           // tasks of the stage Gather that are running: what they make belongs to the same flush
}

var (
	usualOrder   = []Stage{Work, Handle, Gather, Send, Sync}
	flushOrder   = []Stage{Gather, Send, Sync, Work, Handle}
	outputStages = flushOrder[:3]
)

// add queues a task with those of a stage. It reads the clock only for the first output.
func (s *schedule) add(t *Task, stage Stage, now func() time.Duration) {
	if s.queued++; t.hurried {
		s.urgent.push(t)
		return
	}
	s.queues[stage].push(t)
	if stage >= Gather && s.flushAt == 0 {
		s.flushAt = now() + patience
	}
}

// hurry moves a task to the urgent queue, or has it join that when it is next added.
func (s *schedule) hurry(t *Task) {
	if t.queue != nil && !t.hurried {
		t.unlink()
		s.urgent.push(t)
	}
	t.hurried = true
}

// take returns the next task, or nil.
func (s *schedule) take(now time.Duration) *Task {
	order := usualOrder
	if s.flushes(now) {
		order = flushOrder
	}
	t := s.queues[Link].head
	if t == nil {
		t = s.urgent.head
	}
	if t == nil {
		t = s.first(order)
	}
	if t == nil {
		return nil
	}
	t.unlink()
	s.queued, t.hurried = s.queued-1, false
	if t.Stage == Gather {
		s.gathering++
	}
	return t
}

// finish follows the run of a task that was taken.
func (s *schedule) finish(stage Stage) {
	if stage == Gather {
		s.gathering--
	}
}

// flushes reports whether output goes first now.
func (s *schedule) flushes(now time.Duration) bool {
	switch {
	case s.gathering == 0 && s.first(outputStages) == nil:
		s.flushAt, s.flushEnd = 0, 0
	case s.flushAt == 0 || now < s.flushAt:
	case s.flushEnd == 0:
		s.flushEnd = now + longestFlush
	case now >= s.flushEnd:
		s.flushAt, s.flushEnd = now+patience, 0
		if sync := s.queues[Sync].head; sync != nil { // it comes last, and so might never come
			s.hurry(sync)
		}
	}
	return s.flushEnd != 0
}

func (s *schedule) first(order []Stage) *Task {
	for _, stage := range order {
		if t := s.queues[stage].head; t != nil {
			return t
		}
	}
	return nil
}
