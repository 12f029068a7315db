package sim

import (
	"strings"
	"testing"
)

func TestImports(t *testing.T) {
	cover(t, seedsToRun(12), inTurn(importSeeds, 0, standbySeeds, 0, afreshSeeds, growthSeeds), required(t, aboutImports))
}

// aboutImports tells the notes that TestImports must reach.
func aboutImports(note string) bool { return strings.HasPrefix(note, "sim: a parcel") }

func TestDeletingANamespace(t *testing.T) {
	cover(t, seedsToRun(12), inTurn(importSeeds|deletionSeeds, 0, standbySeeds, growthSeeds), nil)
}

func TestGrowthWithFailovers(t *testing.T) {
	cover(t, seedsToRun(12), inTurn(allFailOver, importSeeds, importSeeds|deletionSeeds, retirementSeeds|growthSeeds), nil)
}
