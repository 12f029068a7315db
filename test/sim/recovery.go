package sim

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"berth.dev/berth/internal/ops/check"
	"berth.dev/berth/internal/wire"
)

const (
	// recoveryTime is what each stage of recovery is allowed: two requests' timeouts, and some.
	recoveryTime = 25 * time.Second
	pollEvery    = 250 * time.Millisecond
)

// await runs the world until nothing is lacking. The limit has room for a first quarantine, and grows only for a longer one,
// or while a recovery must wait for receipts to expire.
func (w *world) await(limit time.Duration, complaint string, lacking func() string) {
	for began, deadline := w.now, w.now+limit; lacking() != ""; w.runFor(pollEvery) {
		if w.now < began+longestReceiptWait && w.waitsForReceipts() {
			deadline = max(deadline, w.now+limit)
		}
		if deadline = max(deadline, w.longQuarantinesEnd()-firstQuarantine+limit); w.now >= deadline {
			w.failf("%s: %s", complaint, lacking())
		}
	}
}

// errands are things that must get done, however many operations that takes.
type errands struct {
	w    *world
	left map[string]bool
}

// run makes an attempt at an errand until it reports success.
func (e errands) run(name string, attempt func(report func(ok bool))) {
	e.left[name] = true
	attempt(func(ok bool) {
		if ok {
			delete(e.left, name)
		} else {
			e.w.after(pollEvery, func() { e.run(name, attempt) })
		}
	})
}

func (w *world) require(start func(errands)) {
	e := errands{w, map[string]bool{}}
	start(e)
	w.await(recoveryTime, "no progress", func() string {
		if len(e.left) == 0 {
			return ""
		}
		return fmt.Sprintf("%q", slices.Sorted(maps.Keys(e.left)))
	})
}

// ask performs a plain operation, and tells whether it got an answer.
func (w *world) ask(dc *datacenter, k *key, kind wire.Op, done func(reply *wire.Reply, answered bool)) {
	op := w.newOperation(dc, k, kind)
	op.Flags |= check.Sweep
	if kind == wire.Op_CALL {
		op.Flags |= check.Write
	}
	if kind == wire.Op_MOVE {
		to := w.inside(dc)
		op.intent.Home, op.To = to.name, check.DC(to.index)
	}
	w.perform(op, func(reply *wire.Reply) {
		done(reply, !op.Failed() || op.Code == check.StateLost && !w.admin.allAfresh || op.Code == check.Held && w.mayHold())
	})
}

func (e errands) do(dc *datacenter, k *key, kind wire.Op) {
	e.run(fmt.Sprint(kind, " ", k.name, " from ", dc.name), func(report func(bool)) {
		e.w.ask(dc, k, kind, func(_ *wire.Reply, answered bool) { report(answered) })
	})
}

// healQuorum leaves a bare majority connected, and each of the others cut off. The majority must
// finish every version and serve all that it is home to; the others must serve their own.
//
// A datacenter that may have lost data may need everyone, so it cannot be one of the majority.
// One that learns of its loss only from that majority must stop, and another majority is then drawn.
func (w *world) healQuorum() {
	sound := slices.DeleteFunc(slices.Clone(w.datacenters), func(dc *datacenter) bool { return !dc.sound() })
	if majority, _ := w.bareMajority(sound); majority == nil {
		return
	}
	w.Shuffle(len(sound), func(i, j int) { sound[i], sound[j] = sound[j], sound[i] })
	quorum, outcasts := w.bareMajority(sound)
	if !w.listSuits(quorum) {
		return
	}
	w.note("sim: healed only a quorum")
	for _, dc := range w.datacenters {
		if !slices.Contains(quorum, dc) {
			w.inflict(w.cut(check.Cut, dc.set(), w.everyone()&^dc.set()))
			w.outcasts |= dc.set()
		}
	}
	if g := w.awaitingWitness(quorum); g != nil {
		w.note("sim: a quorum had a late witness of a member's loss")
		g.requireStop()
		w.undoFaults()
		w.healQuorum()
		return
	}
	w.awaitAlarms(sound)
	if w.residency.used { // until the cuts are noticed, a create from outside the list may pick a home that is cut off
		w.runFor(5 * time.Second)
	}
	fresh := w.newKey()
	w.require(func(e errands) {
		for _, k := range w.keys {
			e.serveAmong(quorum, k)
			for _, dc := range outcasts {
				e.serveOwn(dc, k)
			}
		}
	})
	w.require(func(e errands) { e.do(pick(w, quorum...), fresh, wire.Op_DESTROY) })
	w.undoFaults()
}

// awaitingWitness returns a shard of these datacenters whose disks did go back, and which rejoined without another of them
// that remembers a beat which those disks lack. It returns nil if there is none.
func (w *world) awaitingWitness(dcs []*datacenter) *group {
	for _, dc := range dcs {
		rolledBack := slices.ContainsFunc(w.faults, func(f *fault) bool { return f.Kind == check.Rollback && f.In == dc.set() })
		for _, g := range dc.groups {
			for _, other := range dcs {
				kept, heard := g.data.seat(other.index), other.groups[g.shard].data.seat(dc.index)
				if rolledBack && kept.GetUnsurveyed() != nil && heard.GetBeat() > kept.GetTold() {
					return g
				}
			}
		}
	}
	return nil
}

// requireStop requires that a shard takes note of its loss and rejoins. That may end at once, if all who are cut off are lost.
func (g *group) requireStop() {
	life := g.data.seat(g.dc.index).GetLife()
	g.w.await(recoveryTime, "hidden loss", func() string {
		if p := g.data.progress(); p.Rejoining && p.LossWitnessed || p.LossReportedIn > life {
			return ""
		}
		return fmt.Sprintf("shard %d of %s goes on, though it reaches a witness of its loss", g.shard, g.dc.name)
	})
}

// serveAmong calls with whatever the datacenter believes of the key. An authoritative lookup would correct that, and so comes last.
func (e errands) serveAmong(quorum []*datacenter, k *key) {
	w, from := e.w, pick(e.w, quorum...)
	e.run(fmt.Sprint("serve ", k.name, " from ", from.name, " in a quorum"), func(report func(bool)) {
		w.ask(from, k, wire.Op_CALL, func(_ *wire.Reply, answered bool) {
			b := w.latest[k.name]
			if away := b.Live() && !slices.Contains(quorum, w.datacenters[b.Home]); !answered && !away && !w.recoveryIsCutOff(k) && !w.kindMayWait(k) {
				report(false)
				return
			}
			w.ask(from, k, wire.Op_LOOKUP_AUTHORITATIVE, func(_ *wire.Reply, answered bool) { report(answered) })
		})
	})
}

func (e errands) serveOwn(dc *datacenter, k *key) {
	e.run(fmt.Sprint("serve ", k.name, " in cut-off ", dc.name), func(report func(bool)) {
		if !dc.serves(k) || e.w.recoveryIsCutOff(k) || e.w.kindMayWait(k) {
			report(true)
			return
		}
		e.w.note("sim: a cut-off datacenter had to serve its own")
		e.w.ask(dc, k, wire.Op_CALL, func(_ *wire.Reply, answered bool) { report(answered) })
	})
}

// serves reports whether a key's actor is one that a datacenter must serve even if it is cut off.
func (dc *datacenter) serves(k *key) bool {
	data := dc.groups[k.shard].data
	b := data.binding(k.name)
	return b.Live() && b.Home == dc.index && !data.inFlight(k.name) && b.HomeLife >= data.firstLife(dc.index) &&
		!dc.groups[k.shard].failedOver(k.name)
}

// healAll requires that everything works from everywhere, and that nothing is left once every actor is destroyed.
func (w *world) healAll() {
	w.settleLosses()
	w.finishRetirement()
	w.finishGrowth()
	w.finishTurnover()
	alive := slices.DeleteFunc(slices.Clone(w.datacenters), func(dc *datacenter) bool { return dc.loss != nil })
	w.widenResidency(alive)
	w.await(recoveryTime, "no progress", w.unanswered)
	w.awaitRecoveries(alive)
	w.awaitTakeovers(alive)
	w.awaitAlarms(alive)
	for _, dc := range alive { // a release covers no loss that has yet to show, and damaged disks show theirs only once the store runs
		w.await(recoveryTime, "no progress", dc.storeProblem)
	}
	w.awaitCopies(alive)
	w.dismissOperator(alive)
	w.finishEvacuation(alive)
	w.require(func(e errands) {
		for _, k := range w.keys {
			for _, dc := range alive {
				e.do(dc, k, pick(w, wire.Op_CALL, wire.Op_GET_OR_CREATE, wire.Op_LOOKUP_AUTHORITATIVE))
			}
			e.do(pick(w, alive...), k, wire.Op_CALL)
		}
	})
	w.requireReplicated(alive)
	w.dismissParcels(alive)
	if w.plan.sockets {
		w.settleSockets(alive)
	}
	if w.workers != nil {
		w.dismissWorkers(alive)
	}
	if w.schedules.on {
		w.dismissSentries(alive)
	}
	if w.agents != nil {
		w.dismissAgents(alive)
	}
	w.requireResidency(alive)
	w.awaitCopies(alive)
	w.outgrowTinyQueue(alive)
	w.requireFailover(alive, promisedFailover)
	w.requireFitHome(alive)
	w.requireFailoverBackups(alive)
	// A request that was given up on may yet create an actor, so it can take more than one round.
	for w.anyActor() {
		w.require(func(e errands) {
			for _, k := range w.keys {
				e.do(pick(w, alive...), k, wire.Op_DESTROY)
			}
		})
		w.await(recoveryTime+w.plan.sleepAfter, "leak", func() string { return w.leftovers(alive) })
	}
	for _, e := range w.executions {
		w.history.AddExecution(e)
	}
	for _, dc := range w.datacenters {
		for _, l := range dc.losses {
			w.history.AddFault(l.record)
		}
	}
}

// settleLosses requires that the operator can declare what is lost, whatever state the others are in. It refills some seats.
func (w *world) settleLosses() {
	for _, dc := range w.datacenters {
		for dc.loss != nil && !w.retired(dc) && !w.mayDeclare(dc) { // until it is replaced, no majority can declare another's loss either
			w.refill(dc)
			w.runFor(pollEvery)
		}
	}
	w.await(recoveryTime, "no progress", func() string {
		for _, dc := range w.datacenters {
			if dc.loss != nil && !dc.loss.givenUp && dc.loss.declared < len(dc.groups) {
				return dc.name + " cannot be declared lost"
			}
		}
		return ""
	})
	for _, dc := range w.datacenters {
		if w.oneIn(2) {
			w.refill(dc)
		}
	}
	for slices.ContainsFunc(w.datacenters, func(dc *datacenter) bool { return dc.loss != nil && dc.loss.givenUp }) {
		w.runFor(pollEvery)
	}
}

func (w *world) unanswered() string {
	for _, k := range w.keys {
		if k.waiting != [maxDCs]int{} {
			return "an operation on " + k.name + " has not ended"
		}
	}
	return ""
}

// anyActor reports whether the last decided version of any key is a live actor.
func (w *world) anyActor() bool {
	return slices.ContainsFunc(w.keys, func(k *key) bool { return w.latest[k.name].Live() })
}
