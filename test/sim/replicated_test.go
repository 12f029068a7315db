package sim

import (
	"strings"
	"testing"
)

func TestReplicatedKinds(t *testing.T) {
	seeds := inTurn(standbySeeds|replicatedKindSeeds, 0, SocketSeeds, agentSeeds, alarmSeeds, linkSeeds, longSeeds, SocketSeeds)
	cover(t, seedsToRun(6), seeds, required(t, aboutReplicatedKinds))
}

// aboutReplicatedKinds tells the notes that TestReplicatedKinds must reach.
func aboutReplicatedKinds(note string) bool { return strings.Contains(note, "replicated kind") }

func TestReplicatedKindsWithMixedFeatures(t *testing.T) {
	cover(t, seedsToRun(12), mixed(standbySeeds|replicatedKindSeeds), nil)
}
