package lead

import (
	"strconv"
	"testing"

	"berth.dev/berth/internal/base/timer"
)

const manyEvents, eventBytes = 4 << 10, 16 << 10 // 64 MiB

func (s *stage) writeSome(n int) { s.PutValue(Votes, strconv.Itoa(n), make([]byte, eventBytes)) }

func (s *stage) wantSmallBatches() {
	s.t.Helper()
	for _, b := range s.proposed {
		if len(b) > 2*fullBatch {
			s.t.Fatalf("too large: a batch has %d bytes", len(b))
		}
	}
}

func TestTimersThatAreDueTogetherWaitForTheStore(t *testing.T) {
	s, fired := begin(t), 0
	for range manyEvents {
		s.Timers.Set(&timer.Timer{Fire: func() { fired++; s.writeSome(fired) }}, s.Now)
	}
	for done := false; !done; s.commit() {
		s.RunTimers()
		done = s.RunTimers() // a leader may settle any number of times before the next commit
		if s.wantSmallBatches(); len(s.proposed) > maxFilledByTimers {
			t.Fatalf("%d batches are in flight", len(s.proposed))
		}
	}
	s.Flush()
	if s.wantSmallBatches(); fired != manyEvents {
		t.Fatalf("%d timers have fired", fired)
	}
}

func TestWhatOneCommitReleasesMayTakeManyBatches(t *testing.T) {
	s := begin(t)
	for i := range manyEvents {
		s.Confirm(func() { s.writeSome(i) })
	}
	s.Flush()
	s.commit()
	s.Flush()
	s.wantSmallBatches()
}

func TestALargeTableIsNotSwept(t *testing.T) {
	s := begin(t)
	var keys []string
	for i := range manyEvents {
		s.writeSome(i)
		s.FlushIfFull()
		keys = append(keys, strconv.Itoa(i))
	}
	s.Sweep(Votes, keys)
	s.Flush()
	s.wantSmallBatches()
}
