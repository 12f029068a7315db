package sim

import (
	"strings"
	"testing"
)

func TestShapes(t *testing.T) {
	cover(t, seedsToRun(3), inTurn(shapeSeeds, 0, standbySeeds, 0, longSeeds, 0, standbySeeds+replicatedKindSeeds), required(t, aboutShapes))
}

// aboutShapes tells the notes that TestShapes must reach.
func aboutShapes(note string) bool { return strings.Contains(note, "offered a claim") }
