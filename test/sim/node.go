package sim

import (
	"slices"
	"time"

	"berth.dev/berth/internal/base/budget"
	"berth.dev/berth/internal/base/memory"
	"berth.dev/berth/internal/cluster/health"
	"berth.dev/berth/internal/cluster/mesh"
	"berth.dev/berth/internal/gateway"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

const nodeTick = 40 * time.Millisecond

// node is wired as package node wires the real one.
type node struct {
	*process
	mesh      *mesh.Mesh
	gateways  []*gateway.Gateway
	leaders   []*leader
	lists     *lead.PeerLists
	idleHosts *lead.IdleHosts
	budget    *budget.Budget
	joined    bool // its replicas have heard from both of their peers since it started

	busyUntil time.Duration // see serve
	readings  health.Readings
	sampledAt time.Duration
	tickedAt  time.Duration
	pressure  memory.Pressure
	learnsAt  time.Duration // see standbySettings

	statuses map[wire.Addr]*wire.Status // the last from each node, if the seed has turnoverSeeds
	store    *nodeStore                 // nil unless the seed has storeSeeds
}

// startNode does nothing if the machine has a node, or its datacenter is lost.
func (w *world) startNode(dc *datacenter, index int) {
	old := dc.nodes[index]
	if old != nil && old.state != dead || dc.loss != nil && w.retirement.running != dc || dc.isRetired(index) {
		return
	}
	addr := wire.NodeAddr(dc.index, index)
	n := &node{process: w.newProcess(dc, index, addr, addr.String()), joined: old == nil, lists: lead.NewPeerLists(lead.OneThread{})}
	n.idleHosts = lead.NewIdleHosts(lead.OneThread{})
	n.budget = budget.New(lead.OneThread{}, 4)
	n.receive, n.hangUp, n.restart = n.serve, n.closeLinks, func() { w.startNode(dc, index) }
	if w.plan.standby.used && old != nil {
		n.learnsAt = w.now + w.spread(8*time.Second)
	}
	n.cluster = w.fileFor(dc)
	n.recallRoster()
	n.mesh, n.tickedAt = mesh.New(n.cluster, n.addr, n.clock()), n.clock()
	if dc.index%2 == 0 { // as while an upgrade is being finished
		n.mesh.CompactStatuses()
	}
	for shard := range wire.Shard(w.cluster.Shards) {
		n.leaders = append(n.leaders, newLeader(n, shard))
		n.gateways = append(n.gateways, gateway.New(gateway.Config{
			Cluster: n.cluster, Self: n.addr, Shard: shard,
			View: n.mesh.View, Transmit: n.transmit, Random: w.Uint64, Note: n.noteEvent,
			Yield:     n.budget.Yield,
			RunWait:   n.runWait,
			Standby:   n.standbySettings,
			Connected: func(host wire.Addr) bool { return n.connected(w.hosts[host].process) },
			Missed:    func(host wire.Addr) bool { return n.misses(w.hosts[host].process) },
		}))
	}
	dc.nodes[index] = n
	n.logf("started")
	n.every(nodeTick, n.tick)
	if w.plan.realStore {
		n.openStore()
	} else if len(dc.nodes) == 1 {
		for _, g := range dc.groups {
			g.endTerm()
			g.suspect = true // nobody can vouch for a lone disk
		}
	}
}

func (w *world) node(addr wire.Addr) *node { return w.datacenters[addr.DC()].nodes[addr.Index()] }

func (w *world) eachNode(visit func(*node)) {
	for _, dc := range w.datacenters {
		for _, n := range dc.nodes {
			visit(n)
		}
	}
}

func (n *node) tick() {
	n.joined = n.joined || !slices.ContainsFunc(n.dc.nodes, func(peer *node) bool { return !n.reaches(peer.process) })
	n.varyMemory()
	n.measureHealth()
	n.settleMesh()
	for _, g := range n.gateways {
		g.Tick(n.clock())
	}
}

// measureHealth counts a late tick as a stall. The model of the store has no way to hand a shard over, so it is not told.
func (n *node) measureHealth() {
	n.readings.Stalled += max(0, n.clock()-n.tickedAt-nodeTick)
	n.tickedAt = n.clock()
	if n.clock()-n.sampledAt < health.SampleEvery-nodeTick/2 {
		return
	}
	n.sampledAt, n.readings.RoundTrips = n.clock(), map[wire.Addr]time.Duration{}
	for _, peer := range n.dc.nodes {
		if peer != n && n.connected(peer.process) {
			n.readings.RoundTrips[peer.addr] = localDelay + 2*(n.linkDelay+peer.linkDelay)
		}
	}
	if n.store != nil {
		n.readings.Unseated = n.store.Unseated()
	}
	n.mesh.Measure(n.clock(), n.readings)
	if n.store != nil {
		n.store.SetSlow(n.mesh.View().SlowNeighbours())
	}
}

func (n *node) onFrame(from *process, f wire.Frame) {
	switch packet, replicates := f.Body.(*wire.Replication); {
	case !n.admits(from):
	case replicates:
		n.store.onPacket(from.addr, packet)
	case from.addr == 0:
		n.onClientFrame(from, f)
	case from.addr.IsHost():
		n.onHostFrame(from.addr, f)
	default:
		n.learnFrom(from.cluster)
		f.Hops, f.Via = f.Hops+1, from.addr
		n.transmit(f)
	}
}

func (n *node) onClientFrame(from *process, f wire.Frame) {
	g, tell := n.gateways[f.Shard], func(m wire.Message) { n.send(from, wire.Frame{Shard: f.Shard, Body: m}) }
	switch m, _ := f.Body.(*wire.Request); {
	case m == nil:
		g.Flow(clientID, f.Body.(*wire.Flow))
	case m.Stream:
		g.Stream(n.clock(), m, gateway.Caller{ID: clientID, Send: func(p *wire.Part) { tell(p) }}, func(r *wire.Reply) { tell(r) })
	default:
		g.Serve(n.clock(), m, gatewayClient(tell))
	}
}

// gatewayClient implements gateway.Client.
type gatewayClient func(wire.Message)

func (tell gatewayClient) Send(_ wire.Shard, r *wire.Reply) { tell(r) }

func (gatewayClient) Gone() bool { return false }

func (n *node) onHostFrame(host wire.Addr, f wire.Frame) {
	f.From = host
	if m, ok := f.Body.(*wire.Request); ok {
		n.callFor(host, f.Shard, m)
		return
	}
	heartbeat, ok := f.Body.(*wire.Heartbeat)
	if !ok {
		n.deliver(f)
		return
	}
	held := n.idleHosts.Hold(host, lead.Heard{Heartbeat: heartbeat, At: n.clock()})
	for _, l := range n.leaders {
		if n.mesh.View().Leader(n.dc.index, l.shard) == n.addr && !held.Has(l.shard) {
			l.post(f)
		}
	}
}

func (n *node) transmit(f wire.Frame) bool {
	if f.To.IsHost() {
		return n.send(n.w.hosts[f.To].process, f)
	}
	switch next := n.mesh.View().Next(f); next {
	case 0:
		return false
	case n.addr:
		if n.w.trace != nil {
			n.logf("takes %s", describe(f))
		}
		n.deliver(f)
		return true
	default:
		if !f.To.IsLeader() && next != f.To && next.DC() != f.To.DC() && next.DC() != n.dc.index {
			n.w.note("sim: went through a third datacenter")
		}
		n.w.inspectWay(f, next)
		return n.send(n.w.node(next).process, f)
	}
}

func (n *node) deliver(f wire.Frame) {
	if ask, ok := f.Body.(*wire.Ask); ok && ask.Op == wire.Op_INQUEST {
		n.w.outcomeQueries[ask.IdempotencyKey] = true
	}
	if roster, ok := f.Body.(*wire.Roster); ok {
		n.after(1, func() { n.learn(roster) })
		return
	}
	if m, ok := f.Body.(*wire.Tailed); ok {
		n.w.takeOutput(m)
		return
	}
	if _, inspected := f.Body.(*wire.Inspected); inspected {
		return // it was judged as it left
	}
	if n.w.network.losesRefusal(n.addr, f) {
		n.logf("loses the refusal of a repeated frame")
		return
	}
	if gateway.Takes(f.Body) {
		n.gateways[f.Shard].Receive(n.clock(), f)
	} else if !n.w.admin.takes(f.Body) {
		n.leaders[f.Shard].post(f)
	}
}

func (n *node) settleMesh() {
	changed, status := n.mesh.Settle(n.clock())
	if status != nil {
		n.announce(status)
	}
	if changed {
		n.reconsider()
	}
}

// announce takes a short cut, since statuses are most of all frames and nothing safe rests
// on them: a datacenter's nodes all hear one at the same moment, or miss it.
func (n *node) announce(status *wire.Status) {
	w := n.w
	for _, dc := range w.datacenters {
		w.after(w.delay(n.process, dc.nodes[0].process), func() {
			for _, other := range dc.nodes {
				if other != n && other.state == running && n.state != dead && w.cable(n.process, other.process).cuts == 0 && !w.suffers() && other.admits(n.process) {
					other.learnFrom(n.cluster)
					other.keepStatus(n, status)
					other.mesh.Heard(other.clock(), n.addr, status)
					other.settleMesh()
				}
			}
		})
	}
}

func (n *node) reconsider() {
	for _, g := range n.gateways {
		g.Reconsider(n.clock())
	}
}

func (n *node) closeLinks() {
	n.w.eachNode(func(other *node) {
		if n.w.cable(n.process, other.process).cuts == 0 {
			other.after(n.w.delay(n.process, other.process), func() {
				if other.store != nil {
					other.store.hungUp(n.addr)
				}
				other.mesh.Closed(n.addr)
				other.settleMesh()
			})
		}
	})
}
