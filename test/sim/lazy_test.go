package sim

import (
	"strings"
	"testing"
)

func TestLazyKeys(t *testing.T) {
	seeds := inTurn(lazySeeds, 0, linkSeeds, standbySeeds|replicatedKindSeeds, alarmSeeds, SocketSeeds, restoreSeeds, wakeSeeds, handoverSeeds, memorySeeds, taskSeeds)
	cover(t, seedsToRun(6), seeds, required(t, aboutPages))
}

// aboutPages tells the notes that TestLazyKeys must reach.
func aboutPages(note string) bool {
	return strings.HasPrefix(note, "sim: a page") || strings.HasPrefix(note, "sim: a journal")
}

func TestLazyKeysWithMixedFeatures(t *testing.T) {
	cover(t, seedsToRun(20), mixed(lazySeeds|standbySeeds), nil)
}
