package shard

import (
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

const halfRestoredPages = 4

// newHalfRestoredStage has an actor that was recovered from its standby, with pages of 1s. The restore of a newer backup then stopped midway.
func newHalfRestoredStage(t *testing.T) (*backupStage, homeBackup) {
	s := newCopiedStage(t, halfRestoredPages)
	s.dropDeltas()
	s.write(s.call(dcA), 2, halfRestoredPages)
	s.run(time.Second)
	newer := s.homeBackUp()
	s.run(receiptsExpire)
	s.wipe()
	s.drops = nil
	s.run(2 * copyTime)
	s.wantPages(1, halfRestoredPages)
	s.homeRestore(newer, 1, 3)
	s.run(receiptsExpire)
	return s, newer
}

func (s *backupStage) evacuateStandby() wire.DC {
	holder := s.standbyOf(dcA)
	s.send(wire.Frame{From: wire.NodeAddr(dcA, gatewayNode), To: wire.LeaderAddr(dcA), Body: &wire.Evacuate{Close: 1 << holder}})
	s.run(time.Minute)
	return holder
}

func TestAnInterruptedRestoreLeavesTheHomeItsRecoveredState(t *testing.T) {
	s, _ := newHalfRestoredStage(t)
	s.wantPages(1, halfRestoredPages)
}

func TestAnEvacuationTakesTheCopyOfAHalfRestoredActor(t *testing.T) {
	s, _ := newHalfRestoredStage(t)
	if holder := s.evacuateStandby(); s.leaders[holder].holder.HasCopy(savedKey) {
		t.Fatal("not evacuated: the former standby keeps its copy")
	}
}

// newHalfFilledStage has an actor that lost all of its state, and whose standby has an empty copy. Its restore then stopped midway.
func newHalfFilledStage(t *testing.T) (*backupStage, homeBackup) {
	s := newCopiedStage(t, 0)
	s.write(s.call(dcA), 2, halfRestoredPages)
	file := s.homeBackUp()
	s.setStandby(false)
	s.run(time.Minute)
	s.wipe()
	s.setStandby(true)
	s.run(receiptsExpire)
	s.homeRestore(file, 1, 3)
	s.run(receiptsExpire)
	return s, file
}

func TestAnEvacuationTakesTheEmptyCopyOfAHalfRestoredActor(t *testing.T) {
	s, _ := newHalfFilledStage(t)
	if holder := s.evacuateStandby(); s.leaders[holder].holder.HasCopy(savedKey) {
		t.Fatal("not evacuated: the former standby keeps its copy")
	}
}

func TestAnEvacuationTakesThatCopyThoughTheRestoresLeaderIsGone(t *testing.T) {
	s, file := newHalfFilledStage(t)
	s.homeRestore(file, 2, 3)
	s.changeLeader(dcA)
	if holder := s.evacuateStandby(); s.leaders[holder].holder.HasCopy(savedKey) {
		t.Fatal("not evacuated: the former standby keeps its copy")
	}
}

func TestARepeatedRestoreEndsTheHoldAndFreesAnEvacuatedStandby(t *testing.T) {
	s, newer := newHalfFilledStage(t)
	if err := s.tryCall(dcA, savedKey).Error; err.GetCode() != wire.CodeHeld {
		t.Fatalf("not held: the error is %v", err)
	}
	holder := s.evacuateStandby()
	if verdict := s.homeRestore(newer, 2, 10); verdict != wire.Verdict_RESTORED {
		t.Fatalf("wrong verdict: %v", verdict)
	}
	s.run(time.Minute)
	s.wantPages(2, halfRestoredPages)
	if s.leaders[holder].holder.HasCopy(savedKey) || !s.leaders[s.standbyOf(dcA)].holder.HasCopy(savedKey) {
		t.Fatal("the copy is not at the new standby alone")
	}
}
