package shard

import (
	"fmt"
	"testing"
	"time"

	"berth.dev/berth/internal/shard/standby"
	"berth.dev/berth/internal/wire"
)

func TestANearerStandbyIsNotTakenIfCallsWouldFailMeanwhile(t *testing.T) {
	s := newUncopiedStage(t)
	s.loses = func(f wire.Frame) bool {
		slow := f.To.IsLeader() && f.From.DC() != dcA && f.To.DC() == dcA
		if slow { // the round trips are 100 and 150 ms
			s.deliver(f, time.Duration(1+2*f.From.DC())*remote)
		}
		return slow
	}
	s.cut[dcB] = true
	s.elect()
	s.leaders[dcA].t.StandbyQueueBytes = 1 << 20 // as on three nodes of 16 GiB with 120 shards
	s.run(prologue)
	w := s.newSaver("k")
	s.fill(w, 960)
	s.setStandby(true)
	s.run(time.Minute)
	s.wantStandby(dcC)

	s.cut[dcB] = false
	var slowest time.Duration
	failed := 0
	for i := range 60 {
		s.put(w, entry("u", fmt.Sprint(i)))
		began := s.now
		s.leaders[dcA].sender.Await(s.leaders[dcA].dir.Binding(w.state.Key), func(_ standby.Copied, ok bool) {
			if slowest = max(slowest, s.now-began); !ok {
				failed++
			}
		})
		s.run(500 * time.Millisecond)
	}
	if s.run(20 * time.Second); failed > 0 || slowest > 3*time.Second {
		t.Errorf("with no fault, %d writes were not copied in time, and one waited %v", failed, slowest)
	}
}

func TestAStandbyThatHasBecomeSlowIsReplacedUntilItIsQuickAgain(t *testing.T) {
	s := newUncopiedStage(t)
	delays := map[wire.DC]time.Duration{dcB: remote, dcC: 2 * remote}
	s.loses = func(f wire.Frame) bool {
		answer := f.To.IsLeader() && f.To.DC() == dcA
		if answer {
			s.deliver(f, delays[f.From.DC()])
		}
		return answer
	}
	s.elect()
	s.setStandby(true)
	s.run(prologue)
	w := s.newSaver("k")
	s.put(w, entry("u", "1"))

	for _, step := range []struct {
		delay   time.Duration
		standby wire.DC
	}{{150 * time.Millisecond, dcB}, {500 * time.Millisecond, dcC}, {150 * time.Millisecond, dcC}, {remote, dcB}} {
		delays[dcB] = step.delay
		s.run(15 * time.Second)
		for range 15 {
			s.wantStandby(step.standby)
			s.run(time.Second)
		}
		s.wantCopied(step.standby, w)
	}
}
