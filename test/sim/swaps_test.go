package sim

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// strikeSwaps has large states replace older ones, and aims a fault at each phase of that, which lasts only milliseconds.
func strikeSwaps(w *world) {
	p := &w.plan
	p.faults, p.faultGap, p.length, p.opGap = named("roll back"), 3*time.Second, 15*time.Second, 100*time.Millisecond
	p.bigState, p.bigSurvey, p.hostsWitness, p.standby.queueBytes, p.keys = true, false, false, 0, 2
	p.ops = []wire.Op{wire.Op_CALL}
	phases := map[*group]int{}
	w.every(time.Millisecond, func() {
		for _, dc := range w.datacenters {
			for _, g := range dc.groups {
				phase := 0
				for _, e := range g.data.table(lead.Swaps) {
					if phase++; g.data.swapping(e.key[1:]) {
						phase++
					}
				}
				if phase > phases[g] && w.oneIn(2) {
					w.strike(pick(w, named("depose", "depose", "power cut", "roll back", "roll back", "cut off", "stall disks", "pause")...), pick(w, dc.nodes...).process)
				}
				phases[g] = phase
			}
		}
	})
}

func TestSwaps(t *testing.T) {
	kinds := []uint64{
		restoreSeeds, restoreSeeds | alarmSeeds | SocketSeeds, restoreSeeds | standbySeeds | replicatedKindSeeds,
		restoreSeeds | allFailOver, allFailOver | alarmSeeds | SocketSeeds, standbySeeds | replicatedKindSeeds | lazySeeds,
	}
	for n := *first; n < *first+cmp.Or(*count, 24); n++ {
		seed := kinds[n%uint64(len(kinds))] + n
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(seed, nil)
			strikeSwaps(w)
			outcome := w.run()
			if outcome.Err != nil {
				t.Error(outcome.Err)
			}
			t.Logf("%d staged, %d swapped", outcome.Notes["staged a state beside another"], outcome.Notes["swapped a staged state into place"])
		})
	}
}
