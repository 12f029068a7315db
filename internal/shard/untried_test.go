package shard

import (
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

// runUntried has an actor's work run outside a trial, and returns the host's report. It returns nil if the actor is refused.
func (s *poisonStage) runUntried(key string, longStream bool) *wire.Trial {
	route := s.route(key, 0)
	if route.Error != nil {
		return nil
	}
	s.route(key, route.Generation)
	m := &wire.Trial{Key: key, Id: route.Binding.Id, Generation: route.Generation, Method: "work", Ended: true, Running: true, Passed: longStream}
	s.say(s.host, m.CloneVT())
	return m
}

func (s *poisonStage) finishUntried(m *wire.Trial) {
	m.Running, m.Passed = false, true
	s.say(s.host, m)
}

func TestWorkThatKillsAfterItsTrialIsQuarantinedAtItsSecondHost(t *testing.T) {
	s := newPoisonStage(t)
	for range 2 {
		s.runUntried(poison, false)
		s.finishUntried(s.runUntried(neighbour, false))
		s.kill()
	}
	s.wantCode(neighbour, "")
	s.wantCode(poison, wire.CodeUnavailable)
}

func TestUntriedWorkIsNotBlamedWhileOtherWorkHasLostAsManyHosts(t *testing.T) {
	s := newPoisonStage(t)
	for range 2 {
		s.runUntried(poison, false)
		s.runUntried(neighbour, false)
		s.kill()
	}
	s.wantCode(neighbour, "")
	s.wantCode(poison, "")
}

func TestAStreamThatKillsLateBesideEndlessOnesKillsFewHosts(t *testing.T) {
	s := newPoisonStage(t)
	harmless, deaths := []string{kind + "a", kind + "z"}, 0
	for range 20 { // each round takes 15 s, at the end of which the poison kills
		s.run(11 * time.Second)
		for _, key := range harmless {
			s.runUntried(key, true)
		}
		if s.runUntried(poison, true) == nil {
			s.run(4 * time.Second)
		} else {
			s.kill()
			deaths++
		}
	}
	if deaths > 8 {
		t.Errorf("wrong verdict: %d hosts have died", deaths)
	}
	for _, key := range harmless {
		s.wantCode(key, "")
	}
	s.wantCode(poison, wire.CodeUnavailable)
}

func TestAStreamThatEndsNowAndThenIsNeverBlamed(t *testing.T) {
	s := newPoisonStage(t)
	for round := range 8 {
		if round%2 == 0 {
			s.finishUntried(s.runUntried(neighbour, true))
		}
		s.runUntried(neighbour, true)
		s.kill()
		s.wantCode(neighbour, "")
	}
}
