package sim

import (
	"strings"
	"testing"
)

func TestRetirement(t *testing.T) {
	cover(t, seedsToRun(10), inTurn(retirementSeeds|growthSeeds, 0, standbySeeds), required(t, aboutRetirement))
}

// aboutRetirement tells the notes that TestRetirement must reach.
func aboutRetirement(note string) bool { return strings.HasPrefix(note, "sim: retired") }
