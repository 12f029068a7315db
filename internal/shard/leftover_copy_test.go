package shard

import (
	"maps"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

// goOnFrom starts a from a copy, with what the store and the node say of that.
func (s *backupStage) goOnFrom(d disk, incomplete, mayHaveMoved bool) {
	s.run(2 * time.Second)
	s.leadOn(s.T, d.dc, maps.Clone(d.data), true)
	cfg := s.leaders[d.dc].t.Config
	cfg.Incomplete, cfg.MayHaveMoved = incomplete, mayHaveMoved
	*s.leaders[d.dc] = *Lead(cfg, s.now)
	s.run(2 * prologue)
}

// newLeftoverStage has a copy that lacks a write, and a backup that has it.
func newLeftoverStage(t *testing.T) (*backupStage, disk) {
	s := newBackupStage(t)
	s.onRing = func(*host, *wire.Ring) {}
	s.run(3 * time.Second)
	leftover := s.copyDisk(dcA)
	s.write(s.call(dcA), 2, savedPages)
	s.run(time.Second)
	s.header, s.bundle = s.backUp(dcA, func() {})
	s.header.Taken = s.wall()
	return s, leftover
}

func TestAFormerReplicasCopyIsHeldUntilItIsReleased(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]func(*backupStage){
		"at once":        func(*backupStage) {},
		"another leader": func(s *backupStage) { s.changeLeader(dcA) },
		"a power cut":    func(s *backupStage) { s.goOnFrom(s.copyDisk(dcA), false, true) },
		"a move":         func(s *backupStage) { s.moveTo(dcB) },
	} {
		t.Run(name, func(t *testing.T) {
			s, leftover := newLeftoverStage(t)
			s.goOnFrom(leftover, true, true)
			story(s)
			home := s.latest().Home
			if s.call(home) != nil || !s.leaders[dcA].Holding() {
				t.Fatal("not held")
			}
			if _, bundle := s.backUp(home, func() {}); len(bundle.GetOmitted()) != 1 {
				t.Fatalf("a backup is whole, though the actor waits for an earlier one: %v", bundle)
			}
			s.hold(false)
			if h := s.call(home); h == nil || s.leaders[dcA].Holding() || entryOf(h.woken.Entries, wire.OlderKey) == nil {
				t.Fatal("the actor does not go on with its older state after the release")
			}
		})
	}
}

func TestARestoreEndsTheHoldOnAFormerReplicasCopy(t *testing.T) {
	s, leftover := newLeftoverStage(t)
	s.goOnFrom(leftover, true, true)
	s.call(dcA)
	s.wantVerdict(1, wire.Verdict_RESTORED)
	if h := s.call(dcA); h == nil || entryOf(h.woken.Entries, "u0")[0] != 2 {
		t.Fatal("the actor does not serve its restored state")
	}
}

// Two voters that were off while the shard moved still name each other, and account for every commit that they know of.
func TestTheCopiesOfTwoFormerReplicasAreHeld(t *testing.T) {
	s, leftover := newLeftoverStage(t)
	for loss := range 2 { // the release of the first does not cover the second
		s.goOnFrom(leftover, false, true)
		if s.call(dcA) != nil || !s.leaders[dcA].Holding() {
			t.Fatalf("not held after loss %d", loss+1)
		}
		s.hold(false)
		if s.call(dcA) == nil {
			t.Fatalf("still held after the release of loss %d", loss+1)
		}
		leftover = s.copyDisk(dcA)
	}
}

func TestOtherOlderStateIsNotHeld(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]func(*backupStage, disk){
		"old disks":   func(s *backupStage, d disk) { s.goOnFrom(d, false, false) },
		"three nodes": func(s *backupStage, d disk) { s.goOnFrom(d, true, false) },
		"no loss": func(s *backupStage, _ disk) {
			s.goOnFrom(disk{dc: dcA, data: s.leaders[dcA].t.Reader.(memory)}, true, true)
		},
		"after a release": func(s *backupStage, d disk) {
			s.goOnFrom(d, true, true)
			s.hold(false)
			s.goOnFrom(disk{dc: dcA, data: s.leaders[dcA].t.Reader.(memory)}, false, true)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, leftover := newLeftoverStage(t)
			story(s, leftover)
			if s.call(dcA) == nil || s.leaders[dcA].Holding() {
				t.Fatal("held")
			}
		})
	}
}
