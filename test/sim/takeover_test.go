package sim

import (
	"slices"
	"strings"
	"testing"
)

const allTakeOver = standbySeeds | takeoverSeeds

func TestTakeovers(t *testing.T) {
	seeds := inTurn(allTakeOver, 0, 0, alarmSeeds, longSeeds, restoreSeeds, SocketSeeds, linkSeeds, afreshSeeds, taskSeeds, lazySeeds)
	inRecovery := slices.DeleteFunc(notesInSource(t, "internal/shard/recovery"), func(note string) bool { return !aboutTakeovers(note) })
	cover(t, seedsToRun(6), seeds, append(inRecovery, required(t, aboutTakeovers)...))
}

// aboutTakeovers tells the notes that TestTakeovers must reach.
func aboutTakeovers(note string) bool {
	return strings.Contains(note, "takeover") && !aboutTheStore(note)
}

// In these an heir may be outside a new list of datacenters, be evacuated or retired, or lose its vote.
func TestTakeoversWhileTheClusterChanges(t *testing.T) {
	seeds := inTurn(allTakeOver, residencySeeds, evacuationSeeds, growthSeeds, growthSeeds|retirementSeeds, switchSeeds, allFailOver&^standbySeeds)
	cover(t, seedsToRun(10), seeds, nil)
}

func TestTakeoversWithMixedFeatures(t *testing.T) { cover(t, seedsToRun(10), mixed(allTakeOver), nil) }

func TestTakeoversWithImportsAndDatabases(t *testing.T) {
	seeds := inTurn(allTakeOver, importSeeds, importSeeds|deletionSeeds, lazySeeds|sqlSeeds, scheduleSeeds, spaceSeeds, turnoverSeeds)
	cover(t, seedsToRun(20), seeds, nil)
}
