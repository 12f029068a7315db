package sim

import (
	"cmp"
	"regexp"
	"testing"
	"time"

	"berth.dev/berth/internal/ops/check"
	"berth.dev/berth/internal/wire"
)

func TestGrowth(t *testing.T) {
	cover(t, seedsToRun(4), inTurn(growthSeeds, 0, shapeSeeds, standbySeeds, longSeeds, shapeSeeds+longSeeds), required(t, aboutGrowth))
}

func TestGrowthWithMixedFeatures(t *testing.T) { cover(t, seedsToRun(30), mixed(growthSeeds), nil) }

// aboutGrowth tells the notes that TestGrowth must reach.
var aboutGrowth = regexp.MustCompile(`added datacenter|change of voters`).MatchString

// Only a request that comes from a newcomer, or names it as a home, may fail before that serves.
func TestNothingFailsWhileAClusterGrows(t *testing.T) {
	t.Parallel()
	changes := 0
	for seed := *first; seed < *first+cmp.Or(*count, 12); seed++ {
		w := newWorld(growthSeeds+seed, nil)
		p := &w.plan
		p.faults, p.faultGap, p.quickHandlers, p.impatient, p.commitTime, p.opGap = nil, 1000*time.Hour, true, false, time.Millisecond, 60*time.Millisecond
		p.bigState, p.bigSurvey, p.callTimeout = false, false, wire.MaxTimeout
		p.keys = 100 // on a few, moves would queue until they timed out, with no growth too
		w.found()
		w.runFor(10 * time.Second) // until a new cluster's first leases have been granted
		w.turmoil = true
		w.offerWork()
		w.grow()
		w.runFor(p.length)
		w.turmoil = false
		w.finishGrowth()
		for _, op := range w.ops {
			early := func(dc check.DC) bool { return op.Sent < w.datacenters[dc].servedAt+time.Second }
			if op.Answered != 0 && op.Failed() && op.Code != check.ActorError && !early(op.Origin) && !early(op.To) {
				t.Errorf("seed %d: a %v at %v from dc%d failed with %v", seed, op.Kind, op.Sent, op.Origin, op.Code)
			}
		}
		changes += w.notes["sim: saw a change of voters through"]
	}
	if changes == 0 {
		t.Error("the voters never changed")
	}
}

func TestACutOffDatacenterServesItsOwnActorWhateverHomeACallNames(t *testing.T) {
	w := newWorld(growthSeeds, nil)
	p := &w.plan
	p.datacenters, p.faults, p.faultGap, p.quickHandlers, p.commitTime = 3, nil, time.Hour, true, time.Millisecond
	w.found()
	w.runFor(10 * time.Second)
	call := func(home string) {
		op := w.newOperation(w.datacenters[0], w.keys[0], wire.Op_CALL)
		op.intent.Home = home
		w.perform(op, func(reply *wire.Reply) {
			if reply.Error != nil {
				t.Errorf("a call that names %s fails: %v", home, reply.Error)
			}
		})
		w.runFor(wire.MaxTimeout)
	}
	call("dc0")
	w.isolate(w.datacenters[0])
	w.runFor(500 * time.Millisecond) // frames on their way would bring the roster
	w.growth.adding = true
	for limit := w.now + 2*time.Second; w.growth.adding && w.now < limit; w.runFor(time.Millisecond) {
		w.askForGrowth()
	}
	w.isolate(w.datacenters[0]) // from the newcomer too
	w.runFor(5 * time.Second)
	call(w.datacenters[3].name)
}
