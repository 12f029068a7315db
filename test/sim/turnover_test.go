package sim

import (
	"strings"
	"testing"
)

func TestNodesComeAndGo(t *testing.T) {
	cover(t, seedsToRun(10), inTurn(storeSeeds+turnoverSeeds, 0, 0, standbySeeds), required(t, aboutTurnover))
}

// aboutTurnover tells the notes that TestNodesComeAndGo must reach.
func aboutTurnover(note string) bool { return strings.HasPrefix(note, "sim: nodes: ") }
