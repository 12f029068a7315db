package shard

import (
	"fmt"
	"strings"
	"testing"

	"berth.dev/berth/internal/wire"
)

// The disks were lost, and their replacements were formatted as a new cluster's. They are empty all the same.
func TestEmptyDisksThatAreMarkedAsNewHoldTheirActors(t *testing.T) {
	s := newBackupStage(t)
	s.leadOn(t, dcA, memory{}, false)
	s.run(2 * prologue)
	if s.wantRejoined(dcA, true); !s.leaders[dcA].Holding() {
		t.Fatal("not held")
	}
}

// Only c remembers any binding, and a and b may have made changes without it.
func TestEmptyDisksThatAreMarkedAsNewAreNoWitnesses(t *testing.T) {
	s := newBackupStage(t)
	s.leadOn(t, dcA, memory{}, false)
	s.leadOn(t, dcB, memory{}, false)
	s.run(2 * prologue)
	if err := s.leaders[dcA].Waiting(); err == nil || !strings.Contains(err.Error(), "too many other datacenters are empty") {
		t.Fatalf("an empty shard counts as a witness: %v", err)
	}
}

// restartBeforeAnyPeerIsHeard gives a disks that are marked as new, and restarts it in a cut, which it leaves in place.
func (s *backupStage) restartBeforeAnyPeerIsHeard() memory {
	disk := memory{}
	s.cut[dcA] = true
	s.leadOn(s.T, dcA, disk, false)
	s.run(prologue)
	s.leadOn(s.T, dcA, disk, true)
	s.run(prologue)
	return disk
}

func TestEmptyDisksThatAreMarkedAsNewHoldTheirActorsAfterARestart(t *testing.T) {
	for _, vouched := range []bool{false, true} {
		t.Run(fmt.Sprint("vouched=", vouched), func(t *testing.T) {
			s := newBackupStage(t)
			s.restartBeforeAnyPeerIsHeard()
			if vouched {
				s.leaders[dcA].dir.Vouch()
				if s.run(prologue); s.leaders[dcA].Waiting() == nil {
					t.Fatal("an empty shard serves on an operator's word")
				}
			}
			s.cut[dcA] = false
			s.run(2 * prologue)
			if s.wantRejoined(dcA, true); !s.leaders[dcA].Holding() {
				t.Fatal("not held")
			}
		})
	}
}

// b cannot hear c, which alone could show it that it has run before. But a can hear both.
func TestEmptyDisksThatAreMarkedAsNewAreNoWitnessesBeforeTheyKnowIt(t *testing.T) {
	s := newBackupStage(t)
	s.drops = func(f wire.Frame) bool { return f.From.DC() != dcA && f.To.DC() != dcA }
	s.leadOn(t, dcB, memory{}, false)
	s.lead(t, dcA, true)
	s.run(2 * prologue)
	if err := s.leaders[dcA].Waiting(); err == nil || !strings.Contains(err.Error(), "too many other datacenters are empty") {
		t.Fatalf("an empty shard counts as a witness: %v", err)
	}
}

// Nobody has heard of these disks, so they are a new cluster's, and have lost nothing.
func TestANewClusterOutlivesRestartsBeforeItIsFounded(t *testing.T) {
	for restarted := range wire.DC(len(names)) {
		t.Run(fmt.Sprint(restarted+1, " restarted"), func(t *testing.T) {
			s := newStage(t, 3)
			disks := []memory{{}, {}, {}}
			for dc := range wire.DC(len(names)) {
				s.cut[dc] = true
				s.leadOn(t, dc, disks[dc], false)
			}
			s.run(prologue)
			for dc := range restarted + 1 {
				s.leadOn(t, dc, disks[dc], true)
			}
			clear(s.cut)
			s.run(2 * prologue)
			for dc, l := range s.leaders {
				if err := l.Waiting(); err != nil || l.Holding() {
					t.Fatalf("%c: %v, and holding is %v", names[dc], err, l.Holding())
				}
			}
		})
	}
}

// Nobody ran --create in a. b and c cannot be founded without it, and go on telling each other higher beats while it surveys them.
func TestANewClusterStartsThoughOneDatacenterIsNotMarkedAsNew(t *testing.T) {
	s := newStage(t, 3)
	s.leadOn(t, dcB, memory{}, false)
	s.leadOn(t, dcC, memory{}, false)
	s.lead(t, dcA, true)
	s.drops = func(f wire.Frame) bool { return f.From.DC() == dcC && f.To.DC() == dcA } // so that c answers later than b
	s.run(prologue)
	s.drops = nil
	s.run(2 * prologue)
	for dc, l := range s.leaders {
		if err := l.Waiting(); err != nil {
			t.Fatalf("%c %v", names[dc], err)
		}
	}
}
