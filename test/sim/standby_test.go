package sim

import "testing"

func skipUnlessAsked(t *testing.T) {
	t.Helper()
	if *count == 0 {
		t.Skip("nothing sends or recovers state yet: ask for these with -seeds")
	}
}

func TestStandby(t *testing.T) {
	skipUnlessAsked(t)
	cover(t, seedsToRun(3), inTurn(standbySeeds, 0, 0, alarmSeeds, longSeeds, 0, spaceSeeds, agentSeeds, SocketSeeds, restoreSeeds),
		notesInSource(t, "internal/shard/standby"))
}

func TestStandbyWithMixedFeatures(t *testing.T) {
	skipUnlessAsked(t)
	cover(t, seedsToRun(6), mixed(standbySeeds), nil)
}
