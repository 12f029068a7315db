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

// The real store and surges have their own tests, below.
func TestEvacuationWithMixedFeatures(t *testing.T) {
	all := mixed(standbySeeds | evacuationSeeds)
	cover(t, seedsToRun(24), func(n uint64) []uint64 {
		return []uint64{all(n)[0]&^(storeSeeds|surgeSeeds) | n%3/2*(replicatedKindSeeds|failoverSeeds)}
	}, nil)
}

func TestEvacuationAndRetirementOnTheRealStore(t *testing.T) {
	const retires = growthSeeds | retirementSeeds
	cover(t, seedsToRun(50), inTurn(storeSeeds, evacuationSeeds, evacuationSeeds|standbySeeds, retires, retires|standbySeeds), nil)
}

func TestEvacuationAndRetirementAfterASurge(t *testing.T) {
	cover(t, seedsToRun(150), inTurn(surgeSeeds, evacuationSeeds, growthSeeds|retirementSeeds), nil)
}

// Only these seeds copy an actor while it writes through a journal.
func TestEvacuationOfLazyActors(t *testing.T) {
	cover(t, seedsToRun(24), inTurn(evacuationSeeds|lazySeeds, 0, standbySeeds, standbySeeds|replicatedKindSeeds), nil)
}
