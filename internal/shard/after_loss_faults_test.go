package shard

import (
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

// Only d has one of e's decisions when e is lost. It tells c after b has surveyed c. Then something more goes wrong.
func TestALostDatacentersLastDecisionOutlastsFurtherFaults(t *testing.T) {
	for name, fault := range map[string]func(s *backupStage, b, c disk){
		"b changes its leader": func(s *backupStage, _, _ disk) { s.changeLeader(dcB) },
		"b loses power":        func(s *backupStage, _, _ disk) { s.cutPower(dcB) },
		"b's disks go back":    func(s *backupStage, b, _ disk) { s.putBack(b) },
		"b loses its disks":    func(s *backupStage, _, _ disk) { s.lead(s.T, dcB, true) },
		"c loses power":        func(s *backupStage, _, _ disk) { s.cutPower(dcC) },
		"c's disks go back":    func(s *backupStage, _, c disk) { s.putBack(c) },
		"d loses power":        func(s *backupStage, _, _ disk) { s.cutPower(dcD) },
		"d loses its disks":    func(s *backupStage, _, _ disk) { s.lead(s.T, dcD, true) },
		"d loses its disks, and answers before it has heard from c": func(s *backupStage, _, _ disk) {
			s.drops = func(f wire.Frame) bool { return isSurvey(f) && f.From.DC() == dcD && f.To.DC() == dcC }
			s.lead(s.T, dcD, true)
			s.run(5 * time.Second)
		},
		"the last release led b, and c has trimmed its log": func(s *backupStage, _, _ disk) {
			for _, seat := range s.leaders[dcB].t.Progress.Seats {
				seat.FollowedBeforeLoss = 0
			}
			s.lose(dcD, dcA)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStageOfFive(t)
			s.fillWithKeys(1)
			b, c := s.copyDisk(dcB), s.copyDisk(dcC)
			s.drops = func(f wire.Frame) bool { return isSurvey(f) && f.To.DC() == dcD }
			s.cut[dcE] = true
			decided := &wire.Binding{Key: kind + "rare", Version: 1, Id: "id", Home: dcA}
			s.leaders[dcD].dir.Learn(decided)
			s.lose(dcE, dcA)
			s.run(2 * time.Second)
			s.drops = func(f wire.Frame) bool { return isSurvey(f) && f.From.DC() != dcC }
			if s.run(25 * time.Second); s.leaders[dcC].dir.Binding(decided.Key) == nil || s.leaders[dcB].dir.Binding(decided.Key) != nil {
				t.Fatal("the decision has not reached c alone")
			}
			fault(s, b, c)
			s.drops = nil
			s.run(40 * time.Second)
			for dc := range dcD {
				if s.leaders[dc].dir.Binding(decided.Key) == nil {
					t.Errorf("out of date: %c never learns the decision", fiveNames[dc])
				}
			}
		})
	}
}
