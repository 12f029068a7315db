package shard

import (
	"testing"
	"time"
)

func TestSleepersStopFailingOverAfterADeploy(t *testing.T) {
	s := newFailoverStage(t)
	s.beginCreates(kind, 300)
	s.run(time.Second)
	s.wantLeased(301)
	s.deployAll(false)
	s.run(3 * time.Second)
	s.wantLeased(0)
	s.cut[dcA] = true
	s.run(8 * time.Second)
	if answer := s.tryCall(dcA, savedKey); answer.Host == 0 {
		t.Errorf("a cut-off home does not wake its own actor: %v", answer)
	}
}

func TestASleeperStopsFailingOverWhereNoHostHasEverAskedForThat(t *testing.T) {
	t.Parallel()
	s := newStageWithoutFailover(t)
	for _, h := range s.hosts {
		s.deploy(h, 0)
		h.failsOver = h.dc == dcA
	}
	s.run(2 * time.Second)
	s.first = s.create(savedKey)
	s.put("one")
	s.wantLeased(1)
	s.moveTo(dcC)
	s.run(3 * time.Second)
	s.wantLeased(0)
}
