package shard

import (
	"fmt"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

const inDE wire.Within = 0b11000

// listAll tells all five datacenters of a first list.
func (s *backupStage) listAll(within wire.Within) {
	(&senderStage{backupStage: s}).list(within, 5, 0, 1, 2, 3, 4)
}

func isPage(f wire.Frame) bool {
	_, page := f.Body.(*wire.Copy)
	return page
}

func TestALargeActorSurvivesTheLossOfItsHomeWhileItMovesIntoAList(t *testing.T) {
	for _, after := range []time.Duration{0, 300 * time.Millisecond, 600 * time.Millisecond, time.Second, 2 * time.Second} {
		t.Run(after.String(), func(t *testing.T) {
			s := newCopiedStage(t, 20)
			s.listAll(inDE)
			s.run(after)
			s.destroyDatacenter(0, prologue)
			s.run(time.Minute)
			s.wantPages(1, 20)
			for dc := wire.DC(1); dc < 5; dc++ {
				if stats := s.leaders[dc].Stats(); stats.Residency == nil || len(stats.Residency.Unmet) > 0 || stats.Standby.LagMs >= 1000 {
					t.Errorf("not met: %c reports {%v} and {%v}", fiveNames[dc], stats.Residency, stats.Standby)
				}
			}
		})
	}
}

// The pages of such a move carry no list, so any datacenter would relay them.
func TestAListIsNotMetDuringAMoveThatBeganWithoutIt(t *testing.T) {
	s := newCopiedStage(t, 1)
	met := func() bool { return (&senderStage{backupStage: s}).met(0) }
	pages := 0
	s.drops = func(f wire.Frame) bool {
		if !isPage(f) {
			return false
		}
		if pages++; pages == 1 {
			s.listAll(inAB)
		}
		if f.Within() != inAB && met() {
			t.Error("met too soon: a page leaves that any datacenter may relay")
		}
		return true
	}
	s.moveTo(1)
	if s.run(20 * time.Second); pages < 2 || !met() {
		t.Fatalf("not met: %d pages were sent, and a reports {%v}", pages, s.leaders[0].Residency())
	}
}

// The frames that name the list are lost, as they are when only a datacenter outside the list can relay them.
func TestAnActorThatCannotMoveIntoAListGoesOnServing(t *testing.T) {
	s := newCopiedStage(t, 1)
	s.drops = func(f wire.Frame) bool { return isPage(f) || f.Within() != 0 }
	s.listAll(inDE)
	s.run(10 * time.Second) // for the first attempt to fail
	for range 100 {
		if err := s.tryCall(0, savedKey).Error; err != nil { // or there is no answer at all
			t.Fatalf("stopped: %v", err)
		}
		s.run(100 * time.Millisecond)
	}
	s.drops = nil
	if s.run(10 * time.Second); s.latest().Home == 0 {
		t.Fatal("it does not move in once it can")
	}
}

// The new leader has no job for the orphan until it has read that far, and no longer finds it among the copies of a lost home.
func TestLagShowsAfterAnElectionWhileAnAdoptedOrphanHasOneCopy(t *testing.T) {
	s := newCopiedStage(t, 1)
	standby := s.standbyOf(0)
	for i := range 1000 {
		s.getOrCreate(4, fmt.Sprint("a", i))
	}
	s.write(s.call(0), 2, 1)
	s.run(time.Second)
	s.destroyDatacenter(0, prologue)
	s.run(6 * time.Second)
	s.leadOn(t, standby, s.copyDisk(standby).data, false)
	for range 100 { // its recovery waits for receipts all this time
		if s.run(100 * time.Millisecond); s.leaders[standby].Stats().Standby.GetLagMs() < 1000 {
			t.Fatal("hidden lag: a further loss seems safe")
		}
	}
	if s.run(receiptsExpire); s.leaders[standby].Stats().Standby.LagMs >= 1000 {
		t.Fatal("the lag never ends")
	}
}
