package shard

import (
	"testing"
	"time"

	"berth.dev/berth/internal/shard/standby"
	"berth.dev/berth/internal/wire"
)

// starveBackground has the standby answer as one does that has no time to spare for a backlog.
func (s *senderStage) starveBackground() {
	s.loses = func(f wire.Frame) bool {
		if ack, ok := f.Body.(*wire.DeltasAck); ok {
			ack.RestUs = 2_000_000
		}
		return false
	}
}

// A node that is short of CPU falls silent for a second or two at a time, and may lose frames meanwhile.
func TestTheWritesOfShortSilencesDoNotWaitForSpareTime(t *testing.T) {
	for name, queueBytes := range map[string]int{"queued": 8 << 20, "packed": 1 << 20, "from the store": 256 << 10} {
		t.Run(name, func(t *testing.T) {
			s := newBusyStage(t, 2000, queueBytes)
			s.starveBackground()
			for _, silence := range []time.Duration{1100, 1500, 2000, 1200} {
				s.cut[0] = true
				s.offer(1000, silence*time.Millisecond)
				s.cut[0] = false
				s.offer(1000, 2*time.Second)
				s.wantNothingLost(s.actors)
			}
			if s.paused > 0 || s.longestWait > time.Second {
				t.Fatalf("a write waited for %v, and writers were refused for %d ms", s.longestWait, s.paused)
			}
		})
	}
}

func TestTheWritesOfACutWaitForSpareTime(t *testing.T) {
	s := newBusyStage(t, 2000, 1<<20)
	s.starveBackground()
	s.cut[0] = true
	s.offer(1000, 2*time.Second)
	s.run(3 * time.Second)
	before := s.leaders[0].sender.Report().BacklogActors
	s.cut[0] = false
	s.run(3 * time.Second)
	if after := s.leaders[0].sender.Report().BacklogActors; before < 1000 || after < before*2/3 {
		t.Fatalf("the backlog went from %d actors to %d", before, after)
	}
}

// The last leader had yet to send a Save of each, so the next one's deltas do not fit.
func TestBusyActorsDoNotWaitForSpareTimeAfterAnElection(t *testing.T) {
	s := newSenderStage(t)
	savers := s.newSavers(600)
	s.writeAtOnce(savers)
	s.run(2 * time.Second)
	s.loses = isDeltas
	s.writeAtOnce(savers)
	s.run(10 * tick)
	s.starveBackground()
	s.elect()
	s.run(time.Second)
	s.writeAtOnce(savers)
	s.run(time.Second)
	s.wantCopied(1, savers...)
}

// Each step of the home's background work takes so long that it may have only one a second.
func TestALargeStateThatACallerWaitsForDoesNotWaitForSpareTime(t *testing.T) {
	s := newSenderStage(t)
	w := s.newSaver("k")
	s.setStandby(false)
	s.run(time.Second)
	s.fill(w, 64)
	var watch time.Duration
	home := s.leaders[0]
	home.t.Stopwatch = func() time.Duration {
		watch += time.Second
		return watch
	}
	s.setStandby(true)
	s.run(time.Second)
	copied := false
	home.sender.Await(home.dir.Binding(w.state.Key), func(_ standby.Copied, ok bool) { copied = ok })
	if s.run(time.Second); !copied {
		t.Fatal("the caller still waits")
	}
}
