package sim

import (
	"strings"
	"testing"
)

func TestResidency(t *testing.T) {
	cover(t, seedsToRun(4), inTurn(standbySeeds|residencySeeds, 0, linkSeeds, 0, alarmSeeds, longSeeds, linkSeeds, SocketSeeds),
		append(notesInSource(t, "internal/shard/residency"), required(t, aboutResidency)...))
}

// aboutResidency tells the notes of corePackages that TestResidency must reach.
func aboutResidency(note string) bool {
	return strings.Contains(note, "namespace's datacenters") || strings.Contains(note, "list of datacenters was met")
}

// Drills and surges are left out. Their limits on time are for actors that are homed where they are called.
func TestResidencyWithMixedFeatures(t *testing.T) {
	all := mixed(standbySeeds | residencySeeds)
	cover(t, seedsToRun(12), func(n uint64) []uint64 { return []uint64{all(n)[0] &^ (storeSeeds | surgeSeeds)} }, nil)
}
