package sim

import "testing"

func TestUnsavedMessages(t *testing.T) {
	seeds := inTurn(SocketSeeds+unsavedSeeds, 0, 0, linkSeeds, standbySeeds|replicatedKindSeeds, memorySeeds, spaceSeeds, restoreSeeds)
	cover(t, seedsToRun(6), seeds, []string{gotEphemeral, gotLarge, heardLarge, lostLarge})
}

func TestInstances(t *testing.T) {
	seeds := inTurn(SocketSeeds+boundSeeds, 0, unsavedSeeds, linkSeeds, standbySeeds|replicatedKindSeeds, memorySeeds, spaceSeeds, alarmSeeds)
	cover(t, seedsToRun(6), seeds, []string{gotQueued, queuedFailed})
}
