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

func TestFollowingWithEveryFeature(t *testing.T) {
	cover(t, seedsToRun(20), func(n uint64) []uint64 {
		seed := everyFeature(n)[0] | followSeeds
		if n%4 == 0 && seed&retirementSeeds == 0 { // the command refuses to retire a datacenter that a list names, and the simulator's operator does not
			seed |= standbySeeds | residencySeeds
		}
		return []uint64{seed}
	}, nil)
}

// aboutFollowing tells the notes that TestFollowing must reach.
func aboutFollowing(note string) bool { return strings.Contains(note, "followed its callers") }
