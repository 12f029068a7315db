package sim

import (
	"regexp"
	"slices"
	"testing"
)

func TestStandby(t *testing.T) {
	cover(t, seedsToRun(3), inTurn(standbySeeds, 0, 0, alarmSeeds, longSeeds, 0, spaceSeeds, agentSeeds, SocketSeeds, restoreSeeds),
		append(slices.DeleteFunc(notesInSource(t, "internal/shard/standby", "internal/shard/recovery"), func(note string) bool {
			return aboutFailover(note) || aboutEvacuation(note)
		}), required(t, func(note string) bool {
			return aboutStandby(note) && !aboutReplicatedKinds(note)
		})...))
}

// aboutStandby tells the notes of corePackages that TestStandby must reach.
var aboutStandby = regexp.MustCompile(`replicated|a recovery|standby`).MatchString

func TestStandbyWithMixedFeatures(t *testing.T) { cover(t, seedsToRun(6), mixed(standbySeeds), nil) }

func TestCopiedReceipts(t *testing.T) {
	cover(t, seedsToRun(6), mixed(standbySeeds|receiptSeeds), nil)
}

func TestTurningTheStandbyOffAndOn(t *testing.T) {
	cover(t, seedsToRun(10), inTurn(standbySeeds|switchSeeds, allFailOver&^standbySeeds, longSeeds, allFailOver&^standbySeeds|longSeeds, restoreSeeds), nil)
}
