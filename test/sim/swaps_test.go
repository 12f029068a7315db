package sim

import (
	"cmp"
	"errors"
	"fmt"
	"testing"
	"time"

	"berth.dev/berth/internal/ops/check"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// strikeSwaps has large states replace older ones, and aims a fault at each phase of that, which lasts only milliseconds.
func strikeSwaps(w *world) {
	p := &w.plan
	p.faults, p.faultGap, p.length, p.opGap = named("roll back"), 3*time.Second, 15*time.Second, 100*time.Millisecond
	p.bigState, p.bigSurvey, p.hostsWitness, p.standby.queueBytes, p.keys = true, false, false, 0, 2
	p.ops = []wire.Op{wire.Op_CALL}
	p.impatient = false // as in every plan with cuts: P5 is judged on callers who wait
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
		trySwaps(t, kinds[n%uint64(len(kinds))]+n)
	}
}

// In the first a caller gave up behind a slow handler during a cut, and in the second one lost its connection.
func TestSwapsThatOnceFailed(t *testing.T) {
	trySwaps(t, 864708720641930994)
	trySwaps(t, 18692698433365)
}

// trySwaps holds a seed to every promise with callers who wait. If it has drawn callers who do not, it is run with those too.
// They fail calls by their own doing, so that run says nothing about P5, and must pass all else.
func trySwaps(t *testing.T, seed uint64) {
	t.Run(fmt.Sprint(seed), func(t *testing.T) {
		t.Parallel()
		w := newWorld(seed, nil)
		impatient := w.plan.impatient
		strikeSwaps(w)
		outcome := w.run()
		if outcome.Err != nil {
			t.Error(outcome.Err)
		}
		t.Logf("%d staged, %d swapped", outcome.Notes["staged a state beside another"], outcome.Notes["swapped a staged state into place"])
		if !impatient {
			return
		}
		w = newWorld(seed, nil)
		strikeSwaps(w)
		w.plan.impatient = true
		if err := w.run().Err; err != nil && !breaksOnlyP5(err) {
			t.Errorf("with impatient callers: %v", err)
		}
	})
}

func breaksOnlyP5(err error) bool {
	var verdict historyError
	if !errors.As(err, &verdict) {
		return false
	}
	verdict.Violations -= verdict.ByPromise[check.P5]
	return verdict.OK()
}
