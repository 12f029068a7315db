package shard

import (
	"testing"
	"time"

	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// deploySchedules gives the kind a schedule. Its hosts run the hook for lost state when they are told to, and count the starts after that.
func (s *failoverStage) deploySchedules() (starts *int) {
	starts = new(int)
	for _, h := range s.hosts {
		h.scheduled = true
	}
	s.deployAll(s.first.failsOver)
	s.onRing = func(h *host, m *wire.Ring) {
		if m.TellsOfLoss {
			h.saves++
			s.say(h, &wire.Save{Term: h.term, Key: m.Key, Id: m.Id, Generation: m.Generation, Seq: h.saves, Entries: []*wire.Entry{
				{Key: []byte{wire.AgeKey}, Value: make([]byte, 8)}, {Key: []byte(wire.OlderKey), Deleted: true},
			}})
		} else if m.StartsSchedules && markOf(s.stored(savedKey)) == 0 {
			*starts++
		}
	}
	return starts
}

func TestARecoveredActorGetsItsSchedule(t *testing.T) {
	afterEachRecovery(t, func(s *failoverStage, fromCopy func()) {
		starts := s.deploySchedules()
		if fromCopy(); s.reportedLoss(dcA) {
			if *starts > 0 {
				s.Fatal("its alarm would shut out a newer backup")
			}
			s.hold(false)
		}
		if s.run(prologue); *starts == 0 {
			s.Fatal("no schedule")
		}
	})
}

func TestARestoredActorGetsItsSchedule(t *testing.T) {
	s := newLocalStage(t)
	starts := s.deploySchedules()
	s.wantOffer(s.homeBackUp(), 5, true, wire.Verdict_RESTORED)
	if s.run(prologue); *starts == 0 {
		t.Fatal("no schedule")
	}
}

func TestAnActorThatStartsAfreshGetsItsScheduleAndIsBackedUpAsBlank(t *testing.T) {
	s := newLocalStage(t)
	starts := s.deploySchedules()
	s.wipeHomeAndStandby()
	s.hold(false)
	if s.run(prologue); *starts > 0 {
		t.Fatal("its alarm would shut out its backup")
	}
	s.releaseAfresh()
	if s.run(prologue); *starts == 0 {
		t.Error("no schedule")
	}
	if _, bundle := s.backUp(dcA, func() {}); len(bundle.GetBlank()) != 1 {
		t.Errorf("left out: the backup has {%v}", bundle)
	}
}

func TestTheLostMoveOfAnActorThatWasOnceOverwrittenIsReported(t *testing.T) {
	s := newLocalStage(t)
	s.wantOffer(s.homeBackUp(), 5, true, wire.Verdict_RESTORED)
	s.drops = func(f wire.Frame) bool {
		if _, acknowledged := f.Body.(*wire.Copied); acknowledged { // its next home forgets the pages, and nothing else
			s.after(tick, func() {
				delete(s.disk(dcC), string(lead.Arrivals)+savedKey)
				s.leadOn(t, dcC, s.disk(dcC), false)
			})
		}
		return false
	}
	if err := s.backupStage.moveTo(dcC); err != nil {
		t.Fatal(err)
	}
	if s.run(3 * prologue); !s.reportedLoss(dcC) {
		t.Fatal("hidden loss")
	}
	s.wantValue("one")
}

func TestAnImportThatIsRepeatedAfterALossOutranksNoBackup(t *testing.T) {
	s := newLocalStage(t)
	source := s.homeBackUp()
	s.change(wire.Op_DESTROY)
	importIt := func(token uint64) {
		state := source.bundle.Actors[0]
		m := &wire.Restore{Backup: source.header, Token: token, Import: true, Pieces: []*wire.Piece{
			{Key: savedKey, Id: state.Id, Version: s.latest().Version, Entries: state.Entries, Last: true},
		}}
		if answer := s.ask(dcA, m).(*wire.Restored); answer.Verdicts[0].Kind != wire.Verdict_RESTORED {
			t.Fatalf("wrong verdict: %v", answer)
		}
		s.run(time.Second)
	}
	importIt(5)
	s.first = s.call(dcA)
	s.put("two")
	file := s.homeBackUp()
	s.wipeHomeAndStandby()
	importIt(6)
	s.wantOffer(file, 7, false, wire.Verdict_RESTORED)
	s.wantValue("two")
}
