package sim

import "testing"

func TestFollowing(t *testing.T) {
	const copied = standbySeeds
	cover(t, seedsToRun(12), inTurn(followSeeds, 0, copied, linkSeeds, alarmSeeds, SocketSeeds, deploySeeds, copied|replicatedKindSeeds, copied|replicatedKindSeeds|failoverSeeds),
		[]string{"sim: an actor followed its callers", "sim: an actor followed its callers back"})
}
