package sim

import (
	"reflect"
	"slices"
	"time"

	"berth.dev/berth/internal/ops/check"
	hosting "berth.dev/berth/internal/sdkcore/host"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// In a seed that has linkSeeds, single links are cut or stalled several times a second, often in one direction only, so that
// processes disagree for a while about who leads and who is alive. Leaders are replaced meanwhile, and go on talking to whoever
// has not heard. Half of these seeds keep deadlines, and some outlast the receipts of their first calls. Other seeds keep their course.
const linkSeeds = 1 << 53

// steepestGain is in parts per million: all that clock.Outlast allows.
const steepestGain = 50_000

var (
	anyLink      = faultKind{name: "trouble a link", strike: (*world).troubleAnyLink}
	twoLeaders   = faultKind{name: "two leaders", strike: (*world).leaveTwoLeaders}
	heldUpLeader = faultKind{name: "hold up a leader", strike: (*world).holdUpLeader}
	replacedHost = faultKind{name: "replace a host", strike: (*world).replaceHost}
)

var linkFaultKinds = []faultKind{
	anyLink,
	twoLeaders,
	{name: "trouble a leader's link", strike: (*world).troubleLeadersLink},
	{name: "trouble a link abroad", strike: (*world).troubleLinkRemote},
	replacedHost,
	heldUpLeader,
	{name: "short pause", strike: (*world).pauseBriefly},
}

// turningPoints are the messages by which an actor changes its generation, its host or its home.
var turningPoints = []wire.Message{
	new(wire.Order), new(wire.Order), new(wire.Stopped), new(wire.Stopped), new(wire.Load), new(wire.State), new(wire.State),
	new(wire.Save), new(wire.Saved), new(wire.Recall), new(wire.Copy), new(wire.Copied), new(wire.Consensus), new(wire.Feed),
}

func (w *world) planLinks() {
	const ms = time.Millisecond
	p := &w.plan
	p.singleLinks, p.keepsDeadlines = true, w.oneIn(2)
	if p.hostsWitness {
		return
	}
	p.datacenters, p.nodes, p.hosts = pick(w, 3, 3, 3, 5), 3, 2+w.IntN(2)
	p.opGap, p.faultGap = pick(w, 20*ms, 60*ms), pick(w, 200*ms, 500*ms, 1500*ms)
	p.sleepAfter, p.keys = pick(w, 50*ms, 300*ms, 2*time.Second, 20*time.Second), 1+w.IntN(6)
	p.ops = append(p.ops, slices.Repeat([]wire.Op{wire.Op_CALL}, pick(w, 0, 8, 30))...)
	p.quickHandlers, p.bigState = !w.oneIn(3), p.bigState && p.opGap > 20*ms
	if w.oneIn(10) {
		p.length, p.opGap = 40*time.Second+w.upTo(30*time.Second), 150*ms
	}
	p.faults = p.faults[:min(len(p.faults), pick(w, 0, 0, 1))]
	p.faults = append(p.faults, anyLink, twoLeaders)
	for range 2 + w.IntN(6) {
		p.faults = append(p.faults, pick(w, linkFaultKinds...))
	}
	p.impatient = p.impatient && !slices.ContainsFunc(p.faults, func(k faultKind) bool { return k.cuts })
}

// handoverSeeds is the bit of a seed in which a few actors, all in one datacenter, are woken again and again while their
// leader is replaced or held up.
const handoverSeeds = 1 << 56

func (w *world) planHandovers() {
	const ms = time.Millisecond
	p := &w.plan
	p.datacenters, p.nodes, p.hosts, p.shards, p.keys = 3, 3, 2+w.IntN(2), 1, 4
	p.ops = append(slices.Repeat([]wire.Op{wire.Op_CALL}, 12), wire.Op_RESCHEDULE)
	p.length, p.opGap, p.faultGap, p.sleepAfter = 15*time.Second, 20*ms, pick(w, 700*ms, 1500*ms), pick(w, 50*ms, 300*ms)
	p.faults, p.oneHome = []faultKind{twoLeaders, heldUpLeader, pick(w, twoLeaders, heldUpLeader), replacedHost}, true
	p.quickHandlers, p.bigState, p.bigSurvey, p.hostsWitness, p.quorumFirst = true, false, false, false, false
}

// scheduleAmbushes adds to those of scheduleFaults.
func (w *world) scheduleAmbushes() {
	w.after(w.upTo(4*w.plan.faultGap), func() {
		if !w.turmoil {
			return
		}
		if len(w.ambushes) < len(turningPoints) {
			w.ambushes = append(w.ambushes, ambush{pick(w, w.plan.faults...), reflect.TypeOf(pick(w, turningPoints...))})
		}
		w.scheduleAmbushes()
	})
}

// inflictBriefly is for faults that come so often that they must seldom last. As noise does, each counts as trouble everywhere.
func (w *world) inflictBriefly(undo func()) {
	f := w.inflict(check.Fault{Kind: check.Pause, In: w.everyone()}, undo)
	w.after(pick(w, w.spread(time.Second), w.upTo(2*time.Second), w.spread(longestFault/2)), func() { w.end(f) })
}

// troubleLink cuts or stalls the link between two processes, in one direction or both.
func (w *world) troubleLink(a, b *process) {
	if a.machine == b.machine {
		return
	}
	if w.oneIn(2) {
		a, b = b, a
	}
	both, harm, verb := w.oneIn(2), w.sever, "cuts"
	if w.oneIn(2) {
		harm, verb = w.stall, "stalls"
	}
	w.logf("FAULT %s the link from %s to %s, and back: %v", verb, a.name, b.name, both)
	there, back := harm([]*process{a}, []*process{b}), func() {}
	if both {
		back = harm([]*process{b}, []*process{a})
	}
	w.inflictBriefly(func() {
		there()
		back()
		w.reconnect(a, b)
		w.reconnect(b, a)
	})
}

// misses reports whether a neighbour hears a host that a node does not, in a plan whose nodes tell each other so.
func (n *node) misses(host *process) bool {
	hears := func(other *node) bool { return other.silence(host) < time.Second }
	return n.w.plan.comparesHosts && !hears(n) && slices.ContainsFunc(n.dc.nodes, hears)
}

// reconnect has a host repeat its questions at once, as it does when it has a new connection to a node.
func (w *world) reconnect(p, to *process) {
	if h := w.hosts[p.addr]; h != nil && w.oneIn(2) {
		h.do(func() { h.eachShard(func(s *hosting.Shard, now time.Duration) { s.Reconnected(now, to.addr) }) })
	}
}

// stall holds up the frames from some machines to others, and returns how to let them go on, in order.
func (w *world) stall(from, to []*process) (release func()) {
	each := func(visit func(*cable)) {
		for _, a := range from {
			for _, b := range to {
				visit(w.cable(a, b))
			}
		}
	}
	each(func(c *cable) { c.stalls++ })
	return func() {
		each(func(c *cable) {
			if c.stalls--; c.stalls > 0 {
				return
			}
			for i, arrive := range c.stalled {
				w.after(time.Duration(1+i), arrive)
			}
			c.stalled = nil
		})
	}
}

// troubleAnyLink strikes between a node and anything else in its datacenter.
func (w *world) troubleAnyLink(victim *process) {
	dc := victim.dc
	w.troubleLink(pick(w, dc.nodes...).process, pick(w, append(dc.processes(), victim, dc.client.process)...))
}

// leaderNear returns the node that was last elected for one of the shards of a datacenter, or else any of its nodes.
func (w *world) leaderNear(dc *datacenter) *process {
	if t := pick(w, dc.groups...).current; t != nil {
		return t.leader.node.process
	}
	return pick(w, dc.nodes...).process
}

func (w *world) troubleLeadersLink(victim *process) {
	w.troubleLink(w.leaderNear(victim.dc), pick(w, victim, pick(w, victim.dc.processes()...)))
}

func (w *world) troubleLinkRemote(victim *process) {
	other := pick(w, w.datacenters...)
	w.troubleLink(pick(w, w.leaderNear(victim.dc), pick(w, victim.dc.nodes...).process), pick(w, w.leaderNear(other), pick(w, other.nodes...).process))
}

// leaveTwoLeaders parts a leader from the other nodes of its datacenter, while everything else still reaches it.
// Some hosts, and some nodes abroad, do not hear its successor. As often as not a host leaves meanwhile.
func (w *world) leaveTwoLeaders(victim *process) {
	dc, g := victim.dc, pick(w, victim.dc.groups...)
	if g.current == nil || len(dc.nodes) == 1 {
		return
	}
	old := []*process{g.current.leader.node.process}
	others := slices.DeleteFunc(w.nodesOf(dc.set()), func(p *process) bool { return p.machine == old[0].machine })
	mends := []func(){w.sever(old, others), w.sever(others, old)}
	if !w.plan.realStore && !w.oneIn(4) {
		g.elect()
	}
	if g.current != nil && g.current.leader.node.process != old[0] {
		others = []*process{g.current.leader.node.process}
	}
	w.logf("FAULT parts %s from the other nodes", old[0].name)
	deaf := w.nodesOf(pick(w, 0, 0, w.othersThan(dc)))
	for _, h := range dc.hosts {
		if !w.oneIn(3) {
			deaf = append(deaf, h.process)
		}
	}
	harm := pick(w, w.sever, w.sever, w.stall)
	there, back := harm(others, deaf), harm(pick(w, deaf, nil), others)
	w.inflictBriefly(func() { there(); back() })
	f := w.inflict(check.Fault{Kind: check.Pause, In: w.everyone()}, func() { mends[0](); mends[1]() })
	w.after(w.upTo(longestDenial), func() { w.end(f) })
	if w.oneIn(2) {
		w.after(w.spread(time.Second), func() {
			if w.striking() && dc.loss == nil {
				w.replaceHost(victim)
			}
		})
	}
}

// replaceHost has a host leave, with or without handing its actors over first, and soon starts another.
func (w *world) replaceHost(victim *process) {
	h := w.hosts[victim.addr]
	if h == nil || h.state != running {
		h = pick(w, victim.dc.hosts...)
	}
	if h.state != running || h.drainBy != 0 {
		return
	}
	if w.oneIn(2) {
		h.drain()
	} else {
		h.replaced = false
		h.leave()
	}
	w.inflictBriefly(h.restart)
}

func (w *world) pauseBriefly(victim *process) {
	victim.pause()
	w.inflictBriefly(victim.resume)
}

// translate does what a connection does to a frame's reading of its sender's clock. It errs towards the later deadline.
func (w *world) translate(from, to *process, m wire.Message) (reading int64) {
	if theirs := wire.ClockReading(m); theirs != nil && *theirs != 0 && w.plan.keepsDeadlines {
		reading = max(1, *theirs+int64(to.clock()-from.clock()+w.network.delay[from.dc.index][to.dc.index]))
	}
	return reading
}

// inspectStart requires that no handler starts after its caller's deadline, but for the links' delays and the clocks' drift.
func (w *world) inspectStart(op *operation) {
	const slack = time.Second
	if late := w.now - op.Sent - op.timeout; w.plan.keepsDeadlines && !op.plain && !op.repeated && late > slack {
		w.failf("started late: operation %d runs %v after its deadline", op.Number, late)
	}
}

// inspectCount requires that a handler sees all that its actor has saved. Otherwise it would take a read at the wrong
// moment, or a write that is acknowledged, to show that a host was given old state.
func (w *world) inspectCount(h *host, key, id string, seen uint32) {
	g := h.dc.groups[wire.ShardOf(key, len(h.dc.groups))]
	if b := g.data.binding(key); g.intact() && b.GetId() == id {
		stored, _ := g.data.handlersValue(string(lead.States)+id+lead.Number(b.Generation), counterKey)
		if saved := parseResult(stored).count; seen < saved {
			w.failf("old state: %s runs %s at a count of %d, though its home has %d", h.name, id, seen, saved)
		}
	}
}
