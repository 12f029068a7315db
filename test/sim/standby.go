package sim

import (
	"reflect"
	"slices"
	"time"

	"berth.dev/berth/internal/wire"
)

// standbySeeds is the bit of a seed whose actors' state is copied to a second datacenter. Other seeds keep their course.
// Besides all the other promises, copies.go requires that every copy is exact, and that the copies catch up once faults stop.
const standbySeeds = 1 << 58

// switchSeeds is the bit of a seed with standbySeeds whose standby is turned off and on, even if its kinds are replicated or fail over.
const switchSeeds = 1 << 30

// leastRealQueue is the smallest queue that a node gives a shard, or any of its senders.
const leastRealQueue = 64 << 10

// standbyPlan is the part of a plan that only those seeds have.
type standbyPlan struct {
	used bool
	// switched says that an operator turns the standby on and off during the run. Otherwise it is on from the start.
	switched bool
	// kindsWait says that every kind is replicated: see replicatedKindSeeds.
	kindsWait bool
	// takeoverFaults strike during a takeover. There are none unless the seed has takeoverSeeds.
	takeoverFaults []faultKind
	// A tiny queue makes a sender forget Saves and actors, and send even a counter in pages. A short timeout makes homes change
	// their standbys. Each is 0 for the default.
	queueBytes int
	timeout    time.Duration
}

func (w *world) planStandby() {
	const ms = time.Millisecond
	p := &w.plan
	p.standby = standbyPlan{used: true, switched: w.oneIn(6)}
	p.bigState = p.bigState || w.oneIn(30)
	if !p.bigState {
		p.standby.queueBytes = pick(w, 0, 0, 64, 1<<10, 4<<10)
	}
	p.standby.timeout = pick(w, 0, 0, 2*time.Second, 5*time.Second)
	if w.oneIn(3) { // a watermark stands for many actors, most of them asleep
		p.keys, p.opGap = 6+w.IntN(10), min(p.opGap, 150*ms)
	}
	if !p.hostsWitness && w.oneIn(2) {
		p.faults = append(p.faults, named(pick(w, "lose", "wipe", "roll back"), pick(w, "lose", "depose", "kill"))...)
	}
	if !p.standby.switched || w.oneIn(2) {
		w.setStandby(true, 0)
	}
}

// standbySteps are the messages at which such a seed's own ambushes strike.
var standbySteps = []wire.Message{
	new(wire.Deltas), new(wire.Deltas), new(wire.DeltasAck), new(wire.FindCopy), new(wire.FoundCopy), new(wire.FetchedCopy),
	new(wire.SpareCopies), new(wire.ReleaseCopies),
}

// troubleStandby adds what only these seeds do while faults strike.
func (w *world) troubleStandby() {
	if !w.plan.standby.used {
		return
	}
	w.watchRecoveries()
	w.whileTurmoil(3*w.plan.faultGap, func() {
		w.ambushes = append(w.ambushes, ambush{pick(w, w.plan.faults...), reflect.TypeOf(pick(w, standbySteps...))})
	})
	if w.plan.standby.switched {
		w.whileTurmoil(8*time.Second, func() {
			w.logf("FAULT the standby is turned on: %v", !w.standbyOn())
			w.setStandby(!w.standbyOn(), w.spread(3*time.Second))
		})
	}
}

// turnStandbyOnForKinds comes once faults have stopped. A replicated kind answers nothing with no standby.
func (w *world) turnStandbyOnForKinds() {
	if w.plan.standby.kindsWait && !w.standbyOn() {
		w.setStandby(true, w.spread(3*time.Second))
	}
}

// whileTurmoil calls fn again and again, at most gap apart, for as long as faults strike.
func (w *world) whileTurmoil(gap time.Duration, fn func()) {
	w.after(w.upTo(gap), func() {
		if w.turmoil {
			fn()
			w.whileTurmoil(gap, fn)
		}
	})
}

// standbyNow returns the setting as the operator last chose it, whoever has heard of that.
func (w *world) standbyNow() wire.StandbySetting {
	for _, change := range slices.Backward(w.standbySetting.changes) {
		return change.settings.Of(namespace)
	}
	return wire.NoStandby.Of(namespace)
}

func (w *world) standbyOn() bool { return w.standbyNow().On }

// settingsAsOf returns a time on a node's clock before which it has heard of every change to the setting.
func (n *node) settingsAsOf() time.Duration {
	behind := time.Duration(0)
	for _, change := range slices.Backward(n.w.standbySetting.changes) {
		if change.heardAt[n.addr] <= n.w.now {
			break
		}
		behind = n.w.now - change.madeAt + time.Second
	}
	return n.clock() - behind
}

// standbySettings returns what a node knows of the setting. One that has restarted knows nothing until it has heard from shard 0.
func (n *node) standbySettings() *wire.StandbySettings {
	if n.w.now < n.learnsAt {
		return nil
	}
	return n.w.standbySetting.at(n.addr, n.w.now)
}
