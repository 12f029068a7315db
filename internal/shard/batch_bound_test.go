package shard

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/store"
	"berth.dev/berth/internal/wire"
)

// storeBoundBatches fails the test where Store.Propose would panic.
func storeBoundBatches(t *testing.T, s *stage, dc wire.DC) {
	l := s.leaders[dc]
	propose := l.t.Propose
	l.t.Propose = func(b kv.Batch) {
		if len(b) > store.MaxBatch {
			t.Fatalf("at %v the node would panic: a batch of %d bytes is over MaxBatch", s.now-prologue, len(b))
		}
		propose(b)
	}
}

// storeCreateIntoACut cuts the first datacenter off, which goes on claiming keys for the 2 s in which it has yet to notice.
func storeCreateIntoACut(s *stage, creates int) {
	s.cut[0] = true
	for i := range creates {
		key := kind + fmt.Sprint(strings.Repeat("k", 1000), i)
		s.send(wire.Frame{From: wire.NodeAddr(0, gatewayNode), To: wire.LeaderAddr(0), Body: &wire.Ask{Op: wire.Op_CALL, Key: key, Create: true}})
		if i%(creates/100) == 0 {
			s.run(20 * time.Millisecond)
		}
	}
}

var storeCreateCounts = map[string]int{"control: 1,000 creates a second": 2000, "4,000 creates a second": 8000}

// P5: a cut-off datacenter goes on serving. Every ten seconds a leader writes all its undecided votes again, in one batch.
func TestUndecidedCreatesNeverMakeABatchTooLarge(t *testing.T) {
	t.Parallel()
	for name, creates := range storeCreateCounts {
		t.Run(name, func(t *testing.T) {
			s := newStage(t, 3)
			storeBoundBatches(t, s, 0)
			s.send(wire.Frame{From: wire.NodeAddr(0, gatewayNode), To: wire.LeaderAddr(0), Body: &wire.Ask{Op: wire.Op_CALL, Key: kind + "decided", Create: true}})
			s.run(200 * time.Millisecond)
			storeCreateIntoACut(s, creates)
			s.run(10 * time.Second)
		})
	}
}

// A new leader takes up all the votes that it finds at the same moment, so their timers fire together, and write one batch.
// Since that batch is never committed, each later leader does the same.
func TestANewLeaderSurvivesTheUndecidedCreatesOfTheLast(t *testing.T) {
	t.Parallel()
	for name, creates := range storeCreateCounts {
		t.Run(name, func(t *testing.T) {
			s := newStage(t, 3)
			storeCreateIntoACut(s, creates)
			s.run(3 * time.Second)

			s.leadOn(t, 0, s.leaders[0].t.Reader.(memory), false)
			storeBoundBatches(t, s, 0)
			s.cut[0] = false
			s.run(5 * time.Second)
		})
	}
}

// After a power cut the shard rejoins, which writes every vote in flight again in one batch.
func TestARejoinSurvivesManyUndecidedCreates(t *testing.T) {
	t.Parallel()
	for name, creates := range storeCreateCounts {
		t.Run(name, func(t *testing.T) {
			s := newStage(t, 3)
			storeCreateIntoACut(s, creates)
			s.run(3 * time.Second)

			s.leadOn(t, 0, s.leaders[0].t.Reader.(memory), true)
			storeBoundBatches(t, s, 0)
			s.cut[0] = false
			s.run(5 * time.Second)
		})
	}
}

// A host dies while it owes answers for many actors. One event makes suspects of them all, and each record has its key twice.
func TestTheDeathOfABusyHostNeverMakesABatchTooLarge(t *testing.T) {
	t.Parallel()
	for name, actors := range map[string]int{"control: 2,000 actors": 2000, "8,000 actors": 8000} {
		t.Run(name, func(t *testing.T) {
			s := newPoisonStage(t)
			storeBoundBatches(t, s.stage, 0)
			askAll := func(unansweredBy map[string]uint64) {
				for i := range actors {
					key := kind + fmt.Sprint(strings.Repeat("k", 1000), i)
					ask := &wire.Ask{Seq: 1, Op: wire.Op_CALL, Key: key, Create: true, UnansweredBy: unansweredBy[key]}
					s.send(wire.Frame{From: wire.NodeAddr(0, gatewayNode), To: wire.LeaderAddr(0), Body: ask})
					if i%100 == 0 {
						s.run(20 * time.Millisecond)
					}
				}
			}
			generations := map[string]uint64{}
			s.onAnswer = func(m wire.Message) {
				if answer, ok := m.(*wire.Answer); ok && answer.Generation != 0 {
					generations[answer.Binding.GetKey()] = answer.Generation
				}
			}
			askAll(nil)
			if s.run(time.Second); len(generations) != actors {
				t.Fatalf("the test has woken only %d actors", len(generations))
			}
			s.host.frozen = true
			askAll(generations)
			s.run(5 * time.Second)
		})
	}
}
