package shard

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// writeAtOnce has each of some actors save, with no time between.
func (s *senderStage) writeAtOnce(savers []*saver) {
	for _, w := range savers {
		s.save(w, entry("u", fmt.Sprint(w.saves)))
	}
}

func (s *senderStage) newSavers(n int) (savers []*saver) {
	for i := range n {
		savers = append(savers, s.newSaver(fmt.Sprint(i)))
	}
	return savers
}

func TestABurstOfFirstSavesIsSoonCopied(t *testing.T) {
	s := newSenderStage(t)
	savers := s.newSavers(6000)
	s.writeAtOnce(savers)
	s.run(2500 * time.Millisecond)
	if copies := s.records(1, lead.Copies); copies != len(savers) {
		t.Fatalf("only %d are copied", copies)
	}
}

func TestBusyActorsDoNotKeepAMissedSaveFromBeingCopied(t *testing.T) {
	s := newSenderStage(t)
	const queueBytes, queueActors = 16 << 10, 32
	savers := s.newSavers(2*queueActors + 1)
	s.writeAtOnce(savers)
	s.run(time.Second)
	s.leaders[0].t.StandbyQueueBytes = queueBytes
	s.writeAtOnce(savers)
	busy, quiet := savers[:2*queueActors], savers[2*queueActors]
	for end := s.now + 5*time.Second; s.now < end; s.run(10 * tick) {
		s.writeAtOnce(busy)
	}
	s.wantCopied(1, quiet)
}

func TestEmptyNamespacesDoNotSlowASeeding(t *testing.T) {
	t.Parallel()
	s := newUncopiedStage(t)
	savers := s.newSavers(40)
	s.writeAtOnce(savers)
	records := []*wire.Namespace{{Name: "default", Standby: wire.ChooseStandby(true), StandbyVersion: 1}}
	for i := range 200 {
		records = append(records, &wire.Namespace{Name: fmt.Sprint("idle-", i), Standby: wire.ChooseStandby(true), StandbyVersion: 1})
	}
	s.run(time.Second)
	for dc := range s.standby {
		s.standby[dc] = wire.NewStandbySettings(records...)
	}
	for end := s.now + 5*time.Second; s.now < end; s.run(10 * tick) {
		s.leaders[0].Waited(s.now, new(wire.Ask), 100*time.Millisecond) // so the seeding yields to callers
	}
	s.wantCopied(1, savers...)
}

// Each Save is too large for the queue, and the next comes before the answer to the probe that it caused.
func TestALargeActorWhoseSavesAreAllDroppedIsCopied(t *testing.T) {
	s := newSenderStage(t)
	w := s.newSaver("k")
	s.fill(w, 2)
	s.run(2 * time.Second)
	s.leaders[0].t.StandbyQueueBytes = 64 << 10
	for end := s.now + 6*time.Second; s.now < end; s.run(10 * time.Millisecond) {
		s.save(w, &wire.Entry{Key: []byte("u0"), Value: make([]byte, 40<<10)})
	}
	if s.lag() > 3*time.Second {
		t.Fatalf("the copy is %v behind", s.lag())
	}
}

// Asking reads the store, and the holder of a lost datacenter's copies has often lost its own standby too.
func TestTicksDoNotAskWhetherEachQueuedActorAwaitsRecovery(t *testing.T) {
	s := newSenderStage(t)
	savers := s.newSavers(500)
	s.cut[1] = true
	s.writeAtOnce(savers)
	s.run(5 * time.Second)
	asked := 0
	s.leaders[0].sender.Withheld = func(*wire.Binding) bool {
		asked++
		return false
	}
	if s.run(5 * time.Second); asked > len(savers) {
		t.Fatalf("it asked %d times about %d actors", asked, len(savers))
	}
}

func TestSavesThatALostStandbyMissedDoNotHurryTheNextOnesSeeding(t *testing.T) {
	s := newSenderStage(t)
	savers := s.newSavers(2100)
	s.leaders[0].t.StandbyQueueBytes = 1 << 20 // for 2,048 actors
	s.cut[1] = true
	s.run(prologue)
	s.writeAtOnce(savers)
	s.run(time.Second)
	s.declareLost(0, 1)
	for s.records(2, lead.Copies) == 0 {
		s.run(10 * tick)
	}
	s.run(2 * time.Second)
	if !slices.ContainsFunc(s.sent, func(m *wire.Deltas) bool { return m.BacklogDebt != nil }) {
		t.Fatal("the seeding was not sent as a backlog")
	}
	for _, m := range s.sent {
		if m.GetBacklogDebt() > 0 {
			t.Fatalf("the seeding had a debt of %v, and so more than the least share of time", m.GetBacklogDebt())
		}
	}
	s.wantCopied(2, savers...)
}
