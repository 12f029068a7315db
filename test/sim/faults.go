package sim

import (
	"reflect"
	"slices"
	"time"

	"berth.dev/berth/internal/ops/check"
	"berth.dev/berth/internal/wire"
)

// longestFault outlasts every lease and timeout in Berth.
const longestFault = 14 * time.Second

// faultKind strikes at or around a victim, which is a node or a host.
type faultKind struct {
	name   string
	strike func(w *world, victim *process)
	cuts   bool // wide-area links
}

var faultKinds = []faultKind{
	{name: "cut off", strike: (*world).cutOff, cuts: true},
	{name: "cut some links", strike: (*world).cutSome, cuts: true},
	{name: "flap", strike: (*world).flap, cuts: true},
	{name: "double latency", strike: (*world).doubleLatency},
	{name: "noise", strike: (*world).makeNoise},
	{name: "partition", strike: (*world).partition},
	{name: "kill", strike: (*world).killOne},
	{name: "pause", strike: (*world).pauseOne},
	{name: "drain", strike: (*world).drainHost},
	{name: "depose", strike: (*world).depose},
	{name: "stall disks", strike: (*world).stallDisks},
	{name: "power cut", strike: (*world).cutPower},
	{name: "wipe", strike: (*world).wipe},
	{name: "roll back", strike: (*world).rollBack},
	{name: "lose", strike: (*world).lose},
}

// fault is one that has struck.
type fault struct {
	check.Fault
	undo func() // nil once called
}

// ambush is a fault that waits for a kind of message, and strikes its sender or its receiver.
// Most steps of a destroy or move last a millisecond, and a fault at a random time would seldom hit one.
type ambush struct {
	kind faultKind
	on   reflect.Type
}

var steps = []wire.Message{
	new(wire.Order), new(wire.Load), new(wire.State), new(wire.Save), new(wire.Saved), new(wire.Stopped),
	new(wire.Consensus), new(wire.Consensus), new(wire.Feed), new(wire.Read), new(wire.Copy), new(wire.Copied),
	new(wire.Surveyed), new(wire.Request), new(wire.Reply),
}

func (w *world) scheduleFaults() {
	w.after(w.upTo(w.plan.faultGap), func() {
		if !w.turmoil {
			return
		}
		if kind := pick(w, w.plan.faults...); w.oneIn(2) {
			w.ambushes = append(w.ambushes, ambush{kind, reflect.TypeOf(pick(w, steps...))})
		} else {
			w.strike(kind, w.anyVictim())
		}
		w.scheduleFaults()
	})
}

// anyVictim is as often as not the host that last ran a handler, since most machines have nothing to lose.
func (w *world) anyVictim() *process {
	if len(w.executions) > 0 && w.oneIn(2) {
		return w.hosts[wire.HostAddr(uint64(w.executions[len(w.executions)-1].Host))].process
	}
	return pick(w, pick(w, w.datacenters...).processes()...)
}

// spring sets off an ambush that waits for this message, if there is one.
func (w *world) spring(from, to *process, m wire.Message) {
	i := slices.IndexFunc(w.ambushes, func(a ambush) bool { return a.on == reflect.TypeOf(m) })
	if i < 0 || from.addr == 0 || to.addr == 0 || !w.oneIn(3) {
		return
	}
	kind, victim := w.ambushes[i].kind, pick(w, from, to)
	w.ambushes = slices.Delete(w.ambushes, i, i+1)
	w.after(w.spread(2*w.delay(from, to)), func() { w.strike(kind, victim) })
}

func (w *world) strike(kind faultKind, victim *process) {
	if w.plan.storm && (victim.dc.index != 0 || victim.addr.IsHost()) {
		victim = pick(w, w.datacenters[0].nodes...).process
	}
	if w.plan.oneHome && victim.dc.index != 0 {
		victim = pick(w, w.datacenters[0].processes()...)
	}
	if w.striking() && victim.dc.loss == nil {
		w.logf("FAULT %s, at %s", kind.name, victim.name)
		kind.strike(w, victim)
		if w.oneIn(4) { // while Berth is busy with that one
			w.after(w.spread(4*time.Second), func() { w.strike(pick(w, w.plan.faults...), pick(w, victim.dc.processes()...)) })
		}
	}
}

// inflict notes a fault that has just begun. It lasts until it is ended.
func (w *world) inflict(record check.Fault, undo func()) *fault {
	record.Start = w.now
	f := &fault{record, undo}
	w.faults = append(w.faults, f)
	return f
}

// inflictAWhile is inflict for a fault that ends by itself.
func (w *world) inflictAWhile(record check.Fault, undo func()) {
	f := w.inflict(record, undo)
	w.after(w.spread(longestFault)+w.spread(longestFault), func() { w.end(f) })
}

func (w *world) end(f *fault) {
	if undo := f.undo; undo != nil {
		w.logf("FAULT of %v ends", f.Start)
		f.undo, f.End, w.faultsEnded = nil, w.now, w.now
		undo()
		w.history.AddFault(f.Fault)
	}
}

func (w *world) undoFaults() {
	w.ambushes, w.outcasts = nil, 0
	for _, f := range w.faults {
		w.end(f)
	}
}

// trouble describes a fault of one machine to the checker.
func (w *world) trouble(kind check.FaultKind, victim *process) check.Fault {
	if victim.addr.IsHost() {
		return check.Fault{Kind: kind, In: victim.dc.set(), AllHosts: w.plan.hosts == 1}
	}
	return check.Fault{Kind: kind, In: victim.dc.set(), Nodes: 1}
}

func (w *world) everyone() check.DCs { return 1<<len(w.datacenters) - 1 }

func (w *world) nodesOf(dcs check.DCs) (nodes []*process) {
	w.eachNode(func(n *node) {
		if dcs&n.dc.set() != 0 {
			nodes = append(nodes, n.process)
		}
	})
	return nodes
}

// cut severs the links between two sets of datacenters, and returns the fault and its undoing.
func (w *world) cut(kind check.FaultKind, from, to check.DCs) (check.Fault, func()) {
	w.logf("FAULT %s from %05b to %05b", kind, from, to)
	a, b := w.nodesOf(from), w.nodesOf(to)
	there, back := w.sever(a, b), func() {}
	if kind == check.Cut {
		back = w.sever(b, a)
	}
	return check.Fault{Kind: kind, In: from, To: to}, func() { there(); back() }
}

// cutOff parts one datacenter, or two, from the rest.
func (w *world) cutOff(victim *process) {
	side := victim.dc.set() | pick(w, 0, 0, pick(w, w.datacenters...).set())
	w.inflictAWhile(w.cut(check.Cut, side, w.everyone()&^side))
}

// cutSome cuts any of a datacenter's links, in one direction or both.
func (w *world) cutSome(victim *process) {
	sides := []check.DCs{victim.dc.set(), w.othersThan(victim.dc)}
	first := w.IntN(2)
	w.inflictAWhile(w.cut(pick(w, check.Cut, check.CutOneWay), sides[first], sides[1-first]))
}

// othersThan draws at least one other datacenter, if there is any.
func (w *world) othersThan(dc *datacenter) (others check.DCs) {
	for others == 0 && len(w.datacenters) > 1 {
		others = check.DCs(w.Uint32()) & w.everyone() &^ dc.set()
	}
	return others
}

func (w *world) flap(victim *process) {
	others, period := w.othersThan(victim.dc), 50*time.Millisecond+w.spread(2*time.Second)
	for i := range time.Duration(2 + w.IntN(8)) {
		w.after(2*i*period, func() {
			if w.turmoil {
				f := w.inflict(w.cut(check.Cut, victim.dc.set(), others))
				w.after(period, func() { w.end(f) })
			}
		})
	}
}

func (w *world) doubleLatency(*process) {
	w.network.slow++
	w.inflictAWhile(check.Fault{Kind: check.Latency, In: w.everyone()}, func() { w.network.slow-- })
}

// makeNoise counts as trouble on every machine, since it spares no link inside a datacenter either.
func (w *world) makeNoise(*process) {
	w.network.noisy++
	w.inflictAWhile(check.Fault{Kind: check.Pause, In: w.everyone()}, func() { w.network.noisy-- })
}

// partition splits a datacenter's own machines. Its clients and the wide area still reach both sides.
func (w *world) partition(victim *process) {
	var with, without []*process
	for _, p := range victim.dc.processes() {
		if p.machine == victim.machine || w.oneIn(3) {
			with = append(with, p)
		} else {
			without = append(without, p)
		}
	}
	there, back := w.sever(with, without), w.sever(without, pick(w, with, with, nil))
	w.inflictAWhile(check.Fault{Kind: check.Pause, In: victim.dc.set(), Nodes: 1}, func() { there(); back() })
}

func (w *world) killOne(victim *process) {
	victim.kill()
	w.inflictAWhile(w.trouble(check.Kill, victim), victim.restart)
}

func (w *world) pauseOne(victim *process) {
	victim.pause()
	w.inflictAWhile(w.trouble(check.Pause, victim), victim.resume)
}

func (w *world) drainHost(victim *process) {
	h := w.hosts[victim.addr]
	if h == nil {
		h = pick(w, victim.dc.hosts...)
	}
	if h.state == running && h.drainBy == 0 {
		h.drain()
		w.inflictAWhile(w.trouble(check.Restart, h.process), h.restart)
	}
}

// depose elects new leaders at once, while the old ones are in good health.
func (w *world) depose(victim *process) {
	for _, g := range victim.dc.groups {
		if !w.plan.realStore {
			g.elect()
		} else if g.current != nil {
			g.current.leader.node.resetConnections()
		}
	}
	f := w.inflict(check.Fault{Kind: check.Pause, In: victim.dc.set(), Nodes: 1}, func() {})
	w.after(longestDenial, func() { w.end(f) })
}

func (w *world) stallDisks(victim *process) {
	if w.plan.realStore {
		w.stallSomeDisks(victim.dc)
		return
	}
	g := pick(w, victim.dc.groups...)
	g.slow++
	w.inflictAWhile(check.Fault{Kind: check.Pause, In: victim.dc.set(), Nodes: w.plan.nodes}, func() { g.slow-- })
}

// cutPower strikes one datacenter, or all.
func (w *world) cutPower(victim *process) {
	for _, dc := range pick(w, []*datacenter{victim.dc}, []*datacenter{victim.dc}, w.datacenters) {
		for _, p := range dc.processes() {
			p.powerOff()
		}
		w.inflictAWhile(check.Fault{Kind: check.Kill, In: dc.set(), Nodes: w.plan.nodes, AllHosts: true}, func() { w.startAll(dc) })
	}
}
