package sim

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"testing"
	"time"
)

func TestStandby(t *testing.T) {
	cover(t, seedsToRun(3), inTurn(standbySeeds, 0, 0, alarmSeeds, longSeeds, 0, spaceSeeds, agentSeeds, SocketSeeds, restoreSeeds),
		append(slices.DeleteFunc(notesInSource(t, "internal/shard/standby", "internal/shard/recovery"), func(note string) bool {
			return aboutFailover(note) || aboutEvacuation(note) || aboutTakeovers(note) || note == outrunStandby
		}), required(t, func(note string) bool {
			return aboutStandby(note) && !aboutReplicatedKinds(note)
		})...))
}

// outrunStandby takes a crowded queue and late answers. TestRareBranches reaches it.
const outrunStandby = "found that writers outrun a standby"

// aboutStandby tells the notes of corePackages that TestStandby must reach.
var aboutStandby = regexp.MustCompile(`replicated|a recovery|standby`).MatchString

// Distances change every few seconds, so that faults strike while standbys are being replaced.
func TestHandoversAmidFaults(t *testing.T) {
	t.Parallel()
	kinds := []uint64{standbySeeds, allFailOver, standbySeeds | replicatedKindSeeds, standbySeeds | residencySeeds, allFailOver | evacuationSeeds}
	for n := *first; n < *first+cmp.Or(*count, 20); n++ {
		t.Run(fmt.Sprint(n), func(t *testing.T) {
			t.Parallel()
			w := newWorld(kinds[n%uint64(len(kinds))]+n, nil)
			shiftDistances(w)
			outcome := w.run()
			if outcome.Err != nil {
				t.Fatalf("with -first %d: %v", n, outcome.Err)
			}
			t.Logf("%d handovers", outcome.Notes["handed over to a standby's successor"])
		})
	}
}

func shiftDistances(w *world) {
	p := &w.plan
	p.length, p.faultGap, p.opGap = 30*time.Second, max(p.faultGap, 4*time.Second), max(p.opGap, 100*time.Millisecond)
	w.every(8*time.Second, func() {
		for a := 0; a < len(w.datacenters) && w.turmoil; a++ {
			for b := range a {
				oneWay := time.Duration(pick(w, 15, 45, 70)) * time.Millisecond
				w.network.delay[a][b], w.network.delay[b][a] = oneWay, oneWay
			}
		}
	})
}

func TestStandbyWithMixedFeatures(t *testing.T) { cover(t, seedsToRun(6), mixed(standbySeeds), nil) }

func TestCopiedReceipts(t *testing.T) {
	cover(t, seedsToRun(6), mixed(standbySeeds|receiptSeeds), nil)
}

func TestTurningTheStandbyOffAndOn(t *testing.T) {
	cover(t, seedsToRun(10), inTurn(standbySeeds|switchSeeds, allFailOver&^standbySeeds, longSeeds, allFailOver&^standbySeeds|longSeeds, restoreSeeds), nil)
}
