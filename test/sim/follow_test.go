package sim

import (
	"strings"
	"testing"
)

func TestFollowing(t *testing.T) {
	const copied = standbySeeds
	cover(t, seedsToRun(12), inTurn(followSeeds, 0, copied, linkSeeds, alarmSeeds, SocketSeeds, deploySeeds, copied|replicatedKindSeeds, copied|replicatedKindSeeds|failoverSeeds),
		required(t, aboutFollowing))
}

// aboutFollowing tells the notes that TestFollowing must reach.
func aboutFollowing(note string) bool { return strings.Contains(note, "followed its callers") }
