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
