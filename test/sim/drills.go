package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"berth.dev/berth/internal/ops/check"
	"berth.dev/berth/internal/store"
	"berth.dev/berth/internal/wire"
)

// A drill is one situation from which Berth promises to recover within a time limit. It follows a run's
// random faults, once the cluster has recovered from those. The callers go on working meanwhile.

const (
	// promisedRecovery is the limit.
	promisedRecovery = 10 * time.Second
	// promisedAbsence is how long a node must have been away before a shard is sure to do without it.
	promisedAbsence = 10 * time.Second
	// commitRecorded is how long after a commit a disk shows that it was one. Until then the entry looks like any that was only proposed.
	commitRecorded = 500 * time.Millisecond
)

type drill struct {
	name string
	// run strikes at the datacenter of an actor that only the drill calls.
	run func(w *world, dc *datacenter, k *key)
}

var drills = []drill{
	{"a second node restarts", (*world).drillSecondRestart},
	{"a machine never returns", (*world).drillCasualty},
	{"a missing disk returns with more", (*world).drillLateWitness},
	{"one node returns as another goes", (*world).drillRelief},
	{"disks are old or empty", (*world).drillDamage},
	{"every node restarts in a cut", (*world).drillRestartInCut},
}

func (w *world) planDrill() {
	p := &w.plan
	p.drill, p.nodes, p.length = &drills[w.IntN(len(drills))], max(3, p.nodes), p.length/3
	// These two go on by themselves after they have been undone.
	p.faults = slices.DeleteFunc(p.faults, func(k faultKind) bool { return k.name == "lose" || k.name == "flap" })
}

// striking reports whether random faults may begin.
func (w *world) striking() bool { return w.turmoil && !w.drilling }

func (w *world) runDrill() {
	w.drilling = true
	w.undoFaults()
	w.await(recoveryTime, "no progress", func() string {
		for _, dc := range w.datacenters {
			if problem := dc.storeProblem(); problem != "" {
				return problem
			}
			if problem := dc.idleShard(); problem != "" {
				return problem
			}
		}
		return ""
	})
	dc, k := pick(w, w.datacenters...), w.newKey()
	k.reserved = true
	w.require(func(e errands) { e.do(dc, k, wire.Op_CALL) })
	w.runFor(2 * time.Second) // for leaders to be handed back, and every datacenter to learn the binding
	w.logf("DRILL in %s: %s", dc.name, w.plan.drill.name)
	w.plan.drill.run(w, dc, k)
}

// idleShard names a shard of the datacenter that has no leader that serves, if there is one.
func (dc *datacenter) idleShard() string {
	for _, g := range dc.groups {
		t := g.current
		if t == nil || t.deposed || t.leader.core == nil || t.leader.node.state != running {
			return fmt.Sprintf("shard %d of %s has no leader (%s)", g.shard, dc.name, dc.storeErrors())
		}
		if err := t.leader.core.Waiting(); err != nil {
			return fmt.Sprintf("shard %d of %s %v", g.shard, dc.name, err)
		}
	}
	return ""
}

func (dc *datacenter) storeErrors() (all []string) {
	for _, n := range dc.nodes {
		if n.state == running {
			all = append(all, fmt.Sprintf("%s: %v", n.name, n.store.Ready()))
		}
	}
	return all
}

// probe makes one attempt at a call that writes.
func (w *world) probe(dc *datacenter, k *key, timeout time.Duration, done func(*operation, *wire.Reply)) {
	op := w.newOperation(dc, k, wire.Op_CALL)
	op.Flags, op.plain, op.timeout = check.Write, true, timeout
	w.perform(op, func(reply *wire.Reply) { done(op, reply) })
}

// requireService requires that within promisedRecovery the actor answers a call, and all of the datacenter's shards serve.
func (w *world) requireService(dc *datacenter, k *key) {
	w.endCutsForKinds(dc)
	answered := false
	var try func()
	try = func() {
		w.probe(dc, k, time.Second, func(op *operation, _ *wire.Reply) {
			answered = !op.Failed() || op.Code == check.StateLost
			if !answered {
				w.after(pollEvery, try)
			}
		})
	}
	try()
	complaint, deadline, served := "slow recovery when "+w.plan.drill.name, w.now+promisedRecovery, false
	w.await(promisedRecovery, complaint, func() string {
		problem := dc.idleShard()
		if served = served || problem == ""; !served && w.now > deadline { // await may give an actor longer, but never a shard
			w.failf("%s: %s", complaint, problem)
		}
		if problem != "" || answered {
			return problem
		}
		return k.name + " does not answer in " + dc.name
	})
}

func (w *world) isolate(dc *datacenter) *fault {
	return w.inflict(w.cut(check.Cut, dc.set(), w.everyone()&^dc.set()))
}

// isolateSome cuts off other datacenters, up to as many as a shard can rejoin without.
func (w *world) isolateSome(spared *datacenter) {
	others := slices.DeleteFunc(slices.Clone(w.datacenters), func(dc *datacenter) bool { return dc == spared })
	for _, i := range w.Perm(len(others))[:w.IntN(w.voterSets()[0].Majority()-1)] {
		w.isolate(others[i])
	}
}

func (w *world) twoNodes(dc *datacenter) (first, second *node) {
	order := w.Perm(len(dc.nodes))
	return dc.nodes[order[0]], dc.nodes[order[1]]
}

func (w *world) drillSecondRestart(dc *datacenter, k *key) {
	first, second := w.twoNodes(dc)
	var cut *fault
	if w.oneIn(2) {
		cut = w.isolate(dc)
	}
	w.takeDown(first)
	w.runFor(promisedAbsence + w.spread(2*time.Second))
	down := w.takeDown(second)
	downFor := w.spread(longAbsence)
	// A node that hears nothing at all from the only two others, for longer than its lease, cannot rule out
	// that they went on without it. It must then wait for other datacenters: see journal/vouching.md.
	const withinLease = 2 * time.Second
	needsHeal := cut != nil && len(dc.nodes) == 3 && downFor > withinLease
	if needsHeal && w.oneIn(2) {
		downFor, needsHeal = withinLease, false
	}
	w.runFor(downFor)
	w.end(down)
	if needsHeal {
		w.runFor(w.upTo(longestFault))
		w.end(cut)
	}
	w.requireService(dc, k)
}

func (w *world) drillCasualty(dc *datacenter, k *key) {
	w.isolateSome(dc)
	casualty, longDead := pick(w, dc.nodes...), w.oneIn(2)
	if longDead {
		w.takeDown(casualty)
		w.runFor(promisedAbsence)
	}
	outage, _ := w.blackOut(casualty)
	w.runFor(w.spread(longAbsence))
	w.end(outage)
	if !longDead { // it was a voter, so only an operator can leave it out
		w.vouchOff(casualty)
	}
	w.requireService(dc, k)
}

// drillLateWitness loses a write that only one disk remembers: of the other two, one missed it and one goes back.
// No other datacenter hears of it, and the hosts lose power. So nobody can know until that disk returns, and no call is made before then.
// Meanwhile the power may fail again, and the actor may move away.
func (w *world) drillLateWitness(dc *datacenter, k *key) {
	if w.alarms.on || w.plan.sockets || w.agents != nil || w.plan.standby.kindsWait { // these would run actors meanwhile, or write nothing in a cut
		w.drillCasualty(dc, k)
		return
	}
	w.turmoil = false
	w.await(recoveryTime, "no progress", w.unanswered)
	w.runFor(wire.MaxTimeout) // for the operations whose callers gave up
	if !w.mayDamage(dc) {
		return
	}
	voters := dc.groups[k.shard].current.leader.node.store.Members()[k.shard].Voters
	w.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
	behind, old, missing := w.node(wire.Addr(voters[0])), wire.Addr(voters[1]).Index(), w.node(wire.Addr(voters[2]))

	cut, away := w.isolate(dc), w.takeDown(behind)
	w.runFor(time.Second)
	copies := dc.copyDisks()
	w.requireService(dc, k)
	w.runFor(commitRecorded)
	outage, casualty := w.blackOut(missing)
	w.diskWillWitness = true
	w.end(w.swapDisks(check.Rollback, dc, map[int]*vfs.MemFS{old: copies[old].fs})[0])
	w.end(away)
	w.end(outage)
	w.end(cut)
	w.vouchOff(missing)
	w.await(promisedRecovery, "slow recovery when a machine never returns", dc.idleShard)
	w.runFor(w.spread(longAbsence))
	absences := []*fault{casualty}
	if w.oneIn(2) { // another takeover leaves the same disk out
		second, again := w.blackOut(missing)
		w.end(second)
		w.await(promisedRecovery, "slow recovery when a machine never returns", dc.idleShard)
		w.runFor(w.spread(longAbsence))
		absences = append(absences, again)
	}
	if w.oneIn(2) {
		w.require(func(e errands) { e.do(pick(w, w.datacenters...), k, wire.Op_MOVE) })
	}
	for _, absence := range absences {
		w.end(absence)
	}
	w.runFor(promisedRecovery)
	w.note("sim: store: a missing disk returned with more")
	w.requireService(dc, k) // P6's checker requires that the answer has the write, or reports the loss
}

// drillRelief loses nothing, or inspectLoss would object: no disk is damaged.
func (w *world) drillRelief(dc *datacenter, k *key) {
	first, second := w.twoNodes(dc)
	w.isolateSome(dc)
	away := w.makeAbsent(first)
	w.runFor(promisedAbsence + w.spread(2*time.Second))
	var gone *fault
	if w.oneIn(2) {
		w.end(away)
		w.runFor(w.spread(time.Second))
		gone = w.makeAbsent(second)
	} else {
		gone = w.makeAbsent(second)
		w.runFor(w.spread(time.Second))
		w.end(away)
	}
	// The shard may need the second until it returns, or an operator says that it is off.
	if w.runFor(w.upTo(longAbsence)); second.state == dead {
		w.vouchOff(second)
	} else {
		w.end(gone)
	}
	w.requireService(dc, k)
}

func (w *world) drillDamage(dc *datacenter, k *key) {
	var moments [][]diskCopy
	for range 2 {
		moments = append(moments, dc.copyDisks())
		w.runFor(time.Second + w.spread(4*time.Second))
	}
	if !w.mayDamage(dc) {
		return
	}
	var cut *fault
	if w.oneIn(2) {
		cut = w.isolate(dc)
	}
	faults := w.swapDisks(check.Rollback, dc, w.drawDamage(dc, moments))
	w.runFor(w.spread(4 * time.Second))
	for _, f := range faults {
		w.end(f)
	}
	if cut != nil {
		w.runFor(w.upTo(longestFault))
		w.end(cut)
	}
	w.requireService(dc, k)
}

func (w *world) drillRestartInCut(dc *datacenter, k *key) {
	cut := w.isolate(dc)
	outage, last := w.blackOut(pick(w, dc.nodes...))
	w.runFor(w.spread(4 * time.Second))
	w.end(outage)
	w.end(last)
	w.runFor(4*time.Second + w.upTo(4*time.Second))
	for _, n := range dc.nodes {
		if slices.ContainsFunc(n.leaders, func(l *leader) bool { return l.core != nil }) {
			w.failf("no voucher: %s leads a shard, though every node restarted while cut off", n.name)
		}
		if err := n.store.Ready(); err == nil || !strings.Contains(err.Error(), "too few other datacenters are in reach") {
			w.failf("no reason: %s waits for other datacenters, and says: %v", n.name, err)
		}
	}
	w.requireRefusal(dc, k)
	if w.oneIn(2) {
		w.end(cut)
	} else {
		w.vouchFor(dc)
	}
	w.requireService(dc, k)
}

// requireRefusal requires that a call is refused at once, as retryable, and that it certainly did not run.
func (w *world) requireRefusal(dc *datacenter, k *key) {
	const atOnce = 100 * time.Millisecond
	var refusal *wire.Error
	w.probe(dc, k, wire.MaxTimeout, func(_ *operation, reply *wire.Reply) { refusal = reply.Error })
	w.runFor(atOnce)
	if !refusal.Retryable() || refusal.Maybe {
		w.failf("no refusal: %s has no voucher, and after %v a call has {%v}", dc.name, atOnce, refusal)
	}
}

// vouchFor is the operator's word that no disk is an old copy.
func (w *world) vouchFor(dc *datacenter) {
	w.note("sim: store: an operator vouched for a datacenter's disks")
	for _, n := range dc.nodes {
		n.store.Vouch(&wire.Vouch{CutOff: true})
		n.store.vouchedUntil = w.now + store.VouchLasts
	}
}

// vouchOff is the operator's word that a node is off.
func (w *world) vouchOff(off *node) {
	for _, n := range off.dc.nodes {
		if n.state == running {
			n.store.Vouch(&wire.Vouch{Off: []uint32{uint32(off.addr)}})
		}
	}
}
