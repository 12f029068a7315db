package report

import (
	"fmt"
	"sync"
	"sync/atomic"

	"berth.dev/berth/internal/ops/bench/workload"
	"berth.dev/berth/internal/ops/check"
)

// entry is one operation of the schedule, and what became of it.
type entry struct {
	workload.Op
	outcome
	phase  int
	record *check.Op // nil if it was skipped
}

// batch is a stretch of the schedule. The records lie all over memory, so they are copied here once, for all readers.
type batch struct {
	entries []entry
	records [batchSize]check.Op
	judged  sync.WaitGroup
	readers atomic.Int32 // that have yet to finish with it
}

// So many batches of that size are under way at once. Together they fit in a processor's cache.
const batches, batchSize = 32, 1024

// walk shows every operation of the schedule to each reader, in order. Each reader has a goroutine
// of its own, so no two may change the same thing. None may keep an entry or its record.
func (r *Report) walk(records []*check.Op, floors *floors, readers ...func(*entry)) error {
	free := make(chan *batch, batches)
	for range batches {
		free <- new(batch)
	}
	var reading sync.WaitGroup
	defer reading.Wait()
	queues := make([]chan *batch, len(readers))
	for i, read := range readers {
		queues[i] = make(chan *batch, batches)
		defer close(queues[i])
		reading.Go(func() {
			for b := range queues[i] {
				b.show(read)
				if b.readers.Add(-1) == 0 {
					b.entries = b.entries[:0]
					free <- b
				}
			}
		})
	}
	send := func(b *batch) {
		b.readers.Store(int32(len(readers)))
		b.judged.Go(func() { b.judge(r.Workload, floors) })
		for _, queue := range queues {
			queue <- b
		}
	}

	schedule, b := r.Schedule, <-free
	if schedule == nil {
		schedule = r.Workload.Schedule()
	}
	for op := range schedule {
		record := records[op.Number]
		if record == nil && !op.Verb.ByID() && !r.Workload.Lost(op.Origin, op.Due) {
			return fmt.Errorf("the record lacks operation %d, a %s due at %v in %s", op.Number, op.Verb, op.Due, op.Origin)
		}
		if b.entries = append(b.entries, entry{Op: op, record: record}); len(b.entries) == batchSize {
			send(b)
			b = <-free
		}
	}
	send(b)
	return nil
}

func (b *batch) judge(w *workload.Workload, floors *floors) {
	for i := range b.entries { // a loop that does nothing else waits for many reads of memory at once
		if e := &b.entries[i]; e.record != nil {
			b.records[i], e.record = *e.record, &b.records[i]
		}
	}
	for i := range b.entries {
		e := &b.entries[i]
		e.phase, e.outcome = w.PhaseAt(e.Due), judge(e.Op, e.record, floors)
	}
}

func (b *batch) show(read func(*entry)) {
	b.judged.Wait()
	for i := range b.entries {
		read(&b.entries[i])
	}
}

// called reports whether the operation is a call that was sent.
func (e *entry) called() bool { return e.record != nil && e.Verb.Calls() }
