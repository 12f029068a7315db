package sim

import "testing"

func TestStandby(t *testing.T) {
	cover(t, seedsToRun(3), inTurn(standbySeeds, 0, 0, alarmSeeds, longSeeds, 0, spaceSeeds, agentSeeds, SocketSeeds, restoreSeeds),
		notesInSource(t, "internal/shard/standby"))
}

func TestStandbyWithMixedFeatures(t *testing.T) { cover(t, seedsToRun(6), mixed(standbySeeds), nil) }
