package sim

import (
	"slices"
	"strings"
	"testing"
)

func TestEvacuation(t *testing.T) {
	const copied = standbySeeds
	cover(t, seedsToRun(4), inTurn(evacuationSeeds, 0, copied, copied|linkSeeds, copied|residencySeeds, alarmSeeds, copied|longSeeds, SocketSeeds, copied|replicatedKindSeeds),
		slices.Concat(notesInSource(t, "internal/shard/evacuation"), required(t, aboutEvacuation),
			slices.DeleteFunc(notesInSource(t, "internal/shard/standby"), func(note string) bool { return !aboutEvacuation(note) })))
}

// aboutEvacuation tells the notes of corePackages that TestEvacuation must reach.
func aboutEvacuation(note string) bool {
	return strings.Contains(note, "evacuat") || strings.Contains(note, "move stopped it")
}
