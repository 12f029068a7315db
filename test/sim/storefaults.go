package sim

import (
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/cluster/balance"
	"berth.dev/berth/internal/ops/check"
	"berth.dev/berth/internal/wire"
)

const (
	// longAbsence is longer than any timeout after which a shard goes on without a node.
	longAbsence = 12 * time.Second
	// stopTimeout is how long a node that is asked to stop may take to hand over its shards.
	stopTimeout = 700 * time.Millisecond
)

// storeFaultKinds strike single nodes and disks, and need the real store.
var storeFaultKinds = []faultKind{
	{name: "restart a node", strike: (*world).restartNode},
	{name: "brief absence", strike: (*world).absentBriefly},
	{name: "cut one link", strike: (*world).cutOneLink},
	{name: "long absence", strike: (*world).absentForLong},
	{name: "power cut with a casualty", strike: (*world).cutPowerWithCasualty},
	{name: "damage disks", strike: (*world).damageSomeDisks},
	{name: "damage disks in a cut", strike: (*world).damageDisksInCut, cuts: true},
	{name: "move replicas", strike: (*world).moveReplicas},
	temptation,
}

var temptation = faultKind{name: "tempt with the past", strike: (*world).temptWithThePast, cuts: true}

// planStores redraws the shape and the faults of a run for the real store.
func (w *world) planStores() {
	p := &w.plan
	p.realStore = true
	p.bigSurvey = false // it writes to the model's disks
	p.logWrites, p.rebuildAfter = pick[uint32](w, 64, 256, 1024), pick(w, 2*time.Second, 8*time.Second, time.Hour)
	p.datacenters = 3 + w.IntN(4)
	if p.hostsWitness {
		return
	}
	p.nodes = pick(w, 1, 3, 3, 3, 3, 4, 5)
	p.length += w.upTo(longAbsence)
	p.faults = p.faults[:min(len(p.faults), 1+w.IntN(3))]
	for range 1 + w.IntN(3) {
		p.faults = append(p.faults, pick(w, storeFaultKinds...))
	}
	switch w.IntN(3) {
	case 0:
		if !w.deploys.on && w.operator == nil { // either may keep an actor from running, whatever its shard does
			w.planDrill()
		}
	case 1:
		w.planStorm()
	}
	p.impatient = p.impatient && p.drill == nil && !slices.ContainsFunc(p.faults, func(k faultKind) bool { return k.cuts })
}

// planStorm aims every fault at the nodes of one datacenter, since a shard's recovery goes wrong only after several in a row.
func (w *world) planStorm() {
	p := &w.plan
	p.storm, p.nodes, p.datacenters = true, max(3, p.nodes), min(p.datacenters, pick(w, 3, 4, 5))
	p.faultGap, p.length = pick(w, time.Second, 2*time.Second, 4*time.Second), p.length+longAbsence
	p.faults = nil
	if w.oneIn(2) { // it takes many seconds, and comes to nothing if the shard has no leader meanwhile
		p.faults, p.faultGap, p.nodes = []faultKind{temptation}, longAbsence, pick(w, 3, 3, 4, 5)
		return
	}
	for range 2 + w.IntN(4) {
		p.faults = append(p.faults, pick(w, slices.Concat(storeFaultKinds, named("partition", "pause", "stall disks", "noise"))...))
	}
}

// absentBriefly keeps a node away for about as long as its lease lasts.
func (w *world) absentBriefly(victim *process) {
	w.endAfter(w.upTo(longAbsence/2), w.makeAbsent(w.nodeNear(victim)))
}

// cutOneLink parts two nodes of a datacenter, in one direction or both. The others still reach both.
func (w *world) cutOneLink(victim *process) {
	a, b := []*process{w.nodeNear(victim).process}, []*process{pick(w, victim.dc.nodes...).process}
	if a[0] == b[0] {
		return
	}
	w.logf("FAULT cuts the link from %s to %s", a[0].name, b[0].name)
	there, back := w.sever(a, b), w.sever(b, pick(w, a, a, nil))
	w.inflictAWhile(w.trouble(check.Pause, a[0]), func() { there(); back() })
}

// nodeNear returns the victim if it is a node, and otherwise any node of its datacenter.
func (w *world) nodeNear(victim *process) *node {
	if victim.addr.IsHost() {
		return pick(w, victim.dc.nodes...)
	}
	return w.node(victim.addr)
}

// takeDown ends a node in one of the three ways that its peers can tell apart. It returns the fault, which restarts the node.
func (w *world) takeDown(n *node) *fault {
	ended, record := false, w.trouble(check.Kill, n.process)
	switch way := w.IntN(3); {
	case way == 0 && n.state == running:
		n.logf("is asked to stop")
		n.store.Stop()
		n.store.settleSoon()
		deadline := w.now + stopTimeout
		var watch func()
		watch = func() {
			if !ended && w.now < deadline && !n.store.Stopped() {
				n.after(10*time.Millisecond, watch)
				return
			}
			n.kill()
		}
		n.after(10*time.Millisecond, watch)
	case way == 1:
		n.powerOff()
		record.Silent = true
	default:
		n.kill()
	}
	return w.inflict(record, func() {
		ended = true
		n.kill()
		n.restart()
	})
}

// makeAbsent ends a node, freezes it, or cuts it off from the other nodes of its datacenter.
func (w *world) makeAbsent(n *node) *fault {
	switch w.IntN(4) {
	case 0:
		n.pause()
		return w.inflict(w.trouble(check.Pause, n.process), n.resume)
	case 1:
		return w.splitOff(n.dc, []int{n.addr.Index()})
	}
	return w.takeDown(n)
}

func (w *world) endAfter(d time.Duration, f *fault) { w.after(d, func() { w.end(f) }) }

func (w *world) restartNode(victim *process) {
	w.endAfter(w.spread(4*time.Second), w.takeDown(w.nodeNear(victim)))
}

// absentForLong keeps one node away until its shards have gone on without it, and meanwhile strikes its datacenter again.
func (w *world) absentForLong(victim *process) {
	away := longAbsence/2 + w.upTo(longAbsence)
	w.endAfter(away, w.makeAbsent(w.nodeNear(victim)))
	w.after(pick(w, w.upTo(away), away-w.spread(time.Second)), func() {
		w.strike(pick(w, w.plan.faults...), pick(w, victim.dc.nodes...).process)
	})
}

// cutPowerWithCasualty leaves one machine off for much longer than the others.
func (w *world) cutPowerWithCasualty(victim *process) {
	outage, casualty := w.blackOut(w.nodeNear(victim))
	w.endAfter(w.spread(4*time.Second), outage)
	w.endAfter(4*time.Second+w.upTo(2*longAbsence), casualty)
}

// blackOut cuts a datacenter's power. It returns one fault that starts everything but the given node, and another that starts that.
func (w *world) blackOut(last *node) (outage, casualty *fault) {
	dc := last.dc
	for _, p := range dc.processes() {
		p.powerOff()
	}
	outage = w.inflict(check.Fault{Kind: check.Kill, In: dc.set(), Nodes: len(dc.nodes), AllHosts: true}, func() {
		for _, p := range dc.processes() {
			if p != last.process {
				p.restart()
			}
		}
	})
	return outage, w.inflict(w.trouble(check.Kill, last.process), last.restart)
}

// diskCopy is a machine's disk at some moment, and what its shards had committed by then.
type diskCopy struct {
	fs        *vfs.MemFS
	committed []durable
}

// copyDisks copies all of a datacenter's disks at one moment, without stopping its nodes.
func (dc *datacenter) copyDisks() (copies []diskCopy) {
	var committed []durable
	for _, g := range dc.groups {
		committed = append(committed, g.snapshot())
	}
	for _, m := range dc.machines {
		copies = append(copies, diskCopy{copyDisk(m.fs), committed})
	}
	return copies
}

// drawDamage picks any number of a datacenter's disks, and for each an empty one or a copy from one of the given moments.
// A disk that is spared has no entry. It takes only copies from before something that other datacenters have witnessed.
func (w *world) drawDamage(dc *datacenter, moments [][]diskCopy) map[int]*vfs.MemFS {
	moments = slices.DeleteFunc(slices.Clone(moments), func(copies []diskCopy) bool {
		return !w.plan.hostsWitness && !w.witnessed(dc, copies[0].committed)
	})
	if len(moments) > 1 && w.oneIn(2) {
		moments = moments[:1]
	}
	disks, wipes := map[int]*vfs.MemFS{}, pick(w, 0, 0, 1, 3)
	for _, i := range w.Perm(len(dc.nodes))[:pick(w, 1+w.IntN(len(dc.nodes)), len(dc.nodes))] {
		disks[i] = vfs.NewCrashableMem()
		if len(moments) == 0 || w.IntN(3) < wipes {
			continue
		}
		if copies := pick(w, moments...); i < len(copies) { // or else the node was added later
			disks[i] = copies[i].fs
		}
	}
	return disks
}

// swapDisks kills some nodes and gives their machines other disks. It returns a fault for each, which starts its node.
func (w *world) swapDisks(kind check.FaultKind, dc *datacenter, disks map[int]*vfs.MemFS) (faults []*fault) {
	for i, n := range dc.nodes {
		if fs := disks[i]; fs != nil {
			n.kill()
			n.logf("FAULT gets another disk")
			dc.machines[i].replaceDisk(fs, w.now)
			faults = append(faults, w.inflict(w.trouble(kind, n.process), n.restart))
		}
	}
	return faults
}

func (m *machine) replaceDisk(fs *vfs.MemFS, now time.Duration) {
	if m.fs = fs; m.damagedAt == 0 {
		m.damagedAt = now
	}
}

// damageLater copies a datacenter's disks now and a little later, and after a while puts some of the copies, or empty disks, in place.
func (w *world) damageLater(dc *datacenter, first func()) {
	moments, losses := [][]diskCopy{dc.copyDisks()}, len(dc.losses)
	wait := 500*time.Millisecond + w.spread(12*time.Second)
	w.after(w.upTo(wait), func() { moments = append(moments, dc.copyDisks()) })
	w.after(wait+1, func() {
		if !w.striking() || len(dc.losses) != losses || !w.mayDamage(dc) {
			return
		}
		first()
		w.note("sim: store: damaged some of a datacenter's disks")
		down, together := w.spread(4*time.Second), w.oneIn(2)
		for _, f := range w.swapDisks(check.Rollback, dc, w.drawDamage(dc, moments)) {
			if !together {
				down = w.spread(longestFault)
			}
			w.endAfter(down, f)
		}
	})
}

func (w *world) damageSomeDisks(victim *process) { w.damageLater(victim.dc, func() {}) }

// damageDisksInCut starts the nodes while no other datacenter can tell them that their disks are old.
func (w *world) damageDisksInCut(victim *process) {
	side := victim.dc.set()
	w.damageLater(victim.dc, func() {
		w.endAfter(2*time.Second+w.upTo(longestFault), w.inflict(w.cut(check.Cut, side, w.everyone()&^side)))
	})
}

func (w *world) wipeAllDisks(dc *datacenter) {
	if !w.mayDamage(dc) {
		return
	}
	for _, n := range dc.nodes {
		n.kill()
	}
	dc.wipeMachines(w.now)
	w.expectHold()
	w.inflictAWhile(check.Fault{Kind: check.Wipe, In: dc.set(), Nodes: len(dc.nodes)}, func() { w.startAll(dc) })
}

// wipeMachines is for a datacenter whose nodes are all dead. It does nothing without the real store.
func (dc *datacenter) wipeMachines(now time.Duration) {
	if dc.machines == nil {
		return
	}
	for _, m := range dc.machines {
		m.replaceDisk(vfs.NewCrashableMem(), now)
	}
	for _, g := range dc.groups {
		g.endHistory()
	}
}

// moveReplicas has a shard's leader put its voters in any order, and swap the last for another node if there is one.
func (w *world) moveReplicas(victim *process) {
	g := pick(w, victim.dc.groups...)
	if g.current == nil || g.current.leader.node.state != running {
		return
	}
	s := g.current.leader.node.store
	m := s.Members()[g.shard]
	w.Shuffle(len(m.Voters), func(i, j int) { m.Voters[i], m.Voters[j] = m.Voters[j], m.Voters[i] })
	others := slices.DeleteFunc(s.cluster.NodesOf(g.dc.index), func(a wire.Addr) bool {
		return balance.Has(m, a) || s.cluster.Node(a).Standing != cluster.Active || !w.node(a).introduced()
	})
	if len(others) > 0 {
		w.note("sim: store: asked for a replica to move")
		m.Learner = uint32(pick(w, others...))
	}
	s.Reseat(g.shard, m)
	s.settleSoon()
	// The leader may change, which fails the calls that it has, as a restart of its node would.
	w.endAfter(longestDenial, w.inflict(w.trouble(check.Pause, s.process), func() {}))
}

// resetConnections makes a node's peers think that it has died, which starts elections for the shards that it leads.
func (n *node) resetConnections() {
	for _, peer := range n.dc.nodes {
		if peer != n {
			peer.do(func() { peer.store.hungUp(n.addr) })
		}
	}
}

// stallSomeDisks slows the disks of any number of a datacenter's nodes.
func (w *world) stallSomeDisks(dc *datacenter) {
	for _, i := range w.Perm(len(dc.nodes))[:1+w.IntN(len(dc.nodes))] {
		m := dc.machines[i]
		m.slow++
		w.inflictAWhile(w.trouble(check.Pause, dc.nodes[i].process), func() { m.slow-- })
	}
}
