package shard

import (
	"strings"
	"testing"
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
