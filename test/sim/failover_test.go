package sim

import (
	"regexp"
	"slices"
	"testing"
)

const allFailOver = standbySeeds | replicatedKindSeeds | failoverSeeds

func TestFailover(t *testing.T) {
	seeds := inTurn(allFailOver, 0, SocketSeeds, agentSeeds, alarmSeeds, linkSeeds, longSeeds, taskSeeds, growthSeeds, shapeSeeds, longSeeds)
	inRecovery := slices.DeleteFunc(notesInSource(t, "internal/shard/recovery"), func(note string) bool { return !aboutFailover(note) })
	cover(t, seedsToRun(5), seeds, append(inRecovery, required(t, aboutFailover)...))
}

// aboutFailover tells the notes that TestFailover must reach.
var aboutFailover = regexp.MustCompile(`failover|failed over`).MatchString

func TestBackupsOfActorsThatFailOver(t *testing.T) {
	cover(t, seedsToRun(40), inTurn(allFailOver|restoreSeeds, 0, 0, longSeeds), nil)
}

func TestFailoverWithMixedFeatures(t *testing.T) { cover(t, seedsToRun(15), mixed(allFailOver), nil) }

// A failover is timed in those whose list has three datacenters or more.
func TestFailoverWithAListOfDatacenters(t *testing.T) {
	cover(t, seedsToRun(40), inTurn(allFailOver|residencySeeds), []string{"sim: a failover was in time"})
}

// Their states are larger, and so take many round trips to copy through a small queue.
func TestFailoverOfLazyActors(t *testing.T) {
	cover(t, seedsToRun(30), inTurn(allFailOver|lazySeeds, 0, linkSeeds, longSeeds, alarmSeeds, shapeSeeds), nil)
}

func TestFailoverInAnUnevenCluster(t *testing.T) {
	seeds := inTurn(allFailOver|unevenSeeds, 0, longSeeds, importSeeds, importSeeds|longSeeds, importSeeds|deletionSeeds, residencySeeds)
	cover(t, seedsToRun(15), seeds, []string{passedOverUnfit})
}

const passedOverUnfit = "sim: an actor passed over an unfit datacenter"
