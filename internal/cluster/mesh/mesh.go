// Package mesh works out, for one node, who leads each shard in each datacenter and
// which way a frame should go: directly, or through another node when a link is down.
// It also knows which nodes are slow, and avoids them wherever it has a choice.
// It is pure. A wrong guess only loses a frame. Its one rule is that a frame with a list of datacenters passes through no other.
//
// # The way round a dead link
//
// Every node tells every other whom it hears. A frame for a node with no working link goes by way of one that has a
// link to both (mesh.go: way). Each node passes a frame to one neighbour, once, so it may be lost or late but never
// arrives twice. A gateway depends on that when it tells a caller that a refused request did nothing. A frame names its
// sender, but a certificate shows only who handed it over. So all but the traffic of calls, streams and WebSockets is
// sealed with a signature before it passes through a third datacenter (node/trust.go).
//
// What a relay is trusted with: docs/operations/certificates.md.
package mesh

import (
	"maps"
	"slices"
	"time"

	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/cluster/health"
	"berth.dev/berth/internal/wire"
)

const (
	statusEvery = 200 * time.Millisecond
	// A link is down once it has missed three statuses.
	doubtAfter = 700 * time.Millisecond
	// Requests wait this long for a datacenter to come back, or for a shard to elect a leader, before they are refused at once.
	cutAfter = 3 * time.Second
	maxHops  = 3
	// When links come or go, every node tells every other, and a survey may try every pair of nodes.
	// In a large cluster that takes so long that more links go. So there, news of links and of leaders abroad is gathered for a moment.
	gatherFor = 100 * time.Millisecond
)

// Mesh gathers what a node hears of the others.
type Mesh struct {
	cluster *cluster.Cluster
	self    wire.Addr
	nodes   []wire.Addr
	guesses [][][]wire.Addr // by datacenter and shard: all its nodes, those on which the shard started out first
	links   links
	leads   []uint64
	health  *health.Monitor
	reached []time.Duration // when each datacenter last had a way to it
	// isolatedAt is when this node last had no way to a majority, or went on after a pause.
	isolatedAt time.Duration
	// leaderlessSince has the shards that are known to have no leader, and when this node first saw that.
	leaderlessSince map[group]time.Duration

	stale       bool // a new View is needed at once
	relinked    bool // links or leaders abroad have changed, but nothing near by is lost
	restUntil   time.Duration
	view        *View
	status      *wire.Status
	announcedAt time.Duration
	nextStatus  time.Duration
	aligned     bool
	compact     bool
}

// group names one shard in one datacenter.
type group struct {
	dc    wire.DC
	shard wire.Shard
}

// New returns a Mesh that has heard nobody yet.
func New(c *cluster.Cluster, self wire.Addr, now time.Duration) *Mesh {
	m := &Mesh{
		self: self, health: health.NewMonitor(), leaderlessSince: map[group]time.Duration{},
		leads: make([]uint64, c.Shards), reached: slices.Repeat([]time.Duration{now}, len(c.Datacenters)),
	}
	m.Regroup(c)
	m.view = m.survey(now)
	return m
}

// Regroup says that nodes have been added or removed, or datacenters added.
func (m *Mesh) Regroup(c *cluster.Cluster) {
	for len(m.reached) < len(c.Datacenters) {
		m.reached = append(m.reached, m.reached[m.self.DC()]) // it gets as long as any to be heard
	}
	m.cluster, m.nodes, m.guesses, m.stale = c, c.Nodes(), make([][][]wire.Addr, len(c.Datacenters)), true
	for dc := range wire.DC(len(c.Datacenters)) {
		for shard := range c.Shards {
			first := c.Replicas(dc, wire.Shard(shard))
			rest := slices.DeleteFunc(c.NodesOf(dc), func(a wire.Addr) bool { return slices.Contains(first, a) })
			m.guesses[dc] = append(m.guesses[dc], slices.Concat(first, rest))
		}
	}
}

// Heard takes in a Status that came directly from a node.
func (m *Mesh) Heard(now time.Duration, from wire.Addr, s *wire.Status) {
	if len(s.Leads) == len(m.leads) {
		old := m.links.of(from).status
		m.stale = m.stale || old != nil && from.DC() == m.self.DC() && !slices.Equal(old.Leads, s.Leads)
		m.relinked = m.relinked || !sameStatus(old, s)
		m.links.set(from, link{now, s, heardBy(s)})
	}
}

// Closed says that the connection to a node has ended.
func (m *Mesh) Closed(node wire.Addr) {
	m.links.set(node, link{})
	m.stale = m.stale || node.DC() == m.self.DC()
	m.relinked = true
}

// Lead says in which term this node leads a shard, or 0 if it does not.
func (m *Mesh) Lead(shard wire.Shard, term uint64) {
	m.leads[shard] = term
	m.stale = true
}

// Measure takes this node's readings every health.SampleEvery, and works out its speed.
func (m *Mesh) Measure(now time.Duration, readings health.Readings) {
	var peers []*wire.Health
	for _, node := range m.cluster.NodesOf(m.self.DC()) {
		if node != m.self {
			peers = append(peers, m.Health(node))
		}
	}
	m.health.Sample(now, readings, peers)
	m.stale = m.stale || m.health.Reason() != m.view.slowReason
}

// Health returns how a node says that it is doing, or nil if it is not heard or has only just started.
func (m *Mesh) Health(node wire.Addr) *wire.Health {
	if node == m.self {
		return m.health.Health()
	}
	return m.links.of(node).status.GetHealth()
}

// slow reports whether a node says that it is slow.
func (m *Mesh) slow(node wire.Addr) bool {
	if node == m.self {
		return m.health.Reason() != ""
	}
	return m.links.of(node).status.GetHealth().GetSlow()
}

// View returns the latest view. It never changes, so any goroutine may read it.
func (m *Mesh) View() *View { return m.view }

// Settle is called after any of the above, and a few dozen times a second.
// It reports whether there is a new View, and returns a Status if one is due to every other node.
func (m *Mesh) Settle(now time.Duration) (changed bool, announce *wire.Status) {
	m.links.expire(now, m.Closed)
	due := now >= m.nextStatus
	if !m.stale && !due && (!m.relinked || now < m.restUntil) {
		return false, nil
	}
	if m.stale, m.relinked = false, false; len(m.nodes) > cluster.Large {
		m.restUntil = now + gatherFor
	}
	if view := m.survey(now); !view.equal(m.view) {
		m.view, changed = view, true
	} else if !maps.EqualFunc(view.relays, m.view.relays, slices.Equal) { // no request waits for these
		m.view = view
	}
	status := &wire.Status{Leads: slices.Clone(m.leads), Health: m.health.Health()}
	for _, node := range m.nodes {
		if heard := m.links.of(node).heard(); heard && m.compact {
			status.HearsByIndex = nodeSet(status.HearsByIndex).with(node)
		} else if heard {
			status.Hears = append(status.Hears, uint32(node))
		}
	}
	// Were each link that comes up told to every node, a large cluster's start would take a number of frames that is cubic.
	gathered := len(m.nodes) <= cluster.Large || now >= m.announcedAt+gatherFor
	if due || !sameLeads(m.status, status) || gathered && !sameStatus(m.status, status) {
		m.status, m.announcedAt, m.nextStatus, announce = status, now, m.nextStatusTime(now), status
	}
	return changed, announce
}

// AlignStatuses makes statuses due at multiples of their period, to share a wake-up and packets with other periodic work.
// It has no effect in a large cluster, whose nodes on one machine would all send thousands of packets at the same moment.
func (m *Mesh) AlignStatuses() { m.aligned = true }

// CompactStatuses makes statuses list nodes as bits, which the first release cannot read.
func (m *Mesh) CompactStatuses() { m.compact = true }

func (m *Mesh) nextStatusTime(now time.Duration) time.Duration {
	if !m.aligned || len(m.nodes) > cluster.Large {
		return now + statusEvery
	}
	return now.Truncate(statusEvery) + statusEvery
}

func sameStatus(a, b *wire.Status) bool {
	return sameLeads(a, b) && slices.Equal(a.Hears, b.Hears) && slices.Equal(a.HearsByIndex, b.HearsByIndex)
}

func sameLeads(a, b *wire.Status) bool {
	return a != nil && slices.Equal(a.Leads, b.Leads) && a.Health.GetSlow() == b.Health.GetSlow()
}

func (m *Mesh) hears(listener, speaker wire.Addr) bool {
	return m.links.of(listener).hears.has(speaker)
}

// survey works out a View from the Statuses that have been heard.
func (m *Mesh) survey(now time.Duration) *View {
	v := &View{self: m.self, cluster: m.cluster, datacenters: make([]datacenter, len(m.cluster.Datacenters))}
	v.slowReason = m.health.Reason()
	for dc, d := range m.cluster.Datacenters {
		v.datacenters[dc].via = make([]wire.Addr, len(d.Nodes))
	}
	relayed, paused := m.heardByRelays(), now-m.reached[m.self.DC()] > cutAfter/3
	for _, node := range m.nodes {
		if via := m.way(node, relayed); via != 0 {
			v.datacenters[node.DC()].via[node.Index()], m.reached[node.DC()] = via, now
		}
		if via := v.Via(node); via != 0 && via.DC() != m.self.DC() && via.DC() != node.DC() {
			v.noteRelays(node, m.relays(node))
		}
		v.neighbourIsCopy = v.neighbourIsCopy || node.DC() == m.self.DC() && m.links.of(node).status.GetCopied()
		if node.DC() == m.self.DC() && m.slow(node) {
			v.slowNeighbours = append(v.slowNeighbours, node)
		}
	}
	if paused || !v.ReachesMajority() {
		m.isolatedAt = now
	}
	for dc := range v.datacenters {
		d := &v.datacenters[dc]
		d.cutOff = now-m.reached[dc] > cutAfter || m.cluster.Retired(wire.DC(dc))
		d.silent = d.cutOff && now-m.isolatedAt > cutAfter
		leads := make([][]uint64, len(d.via))
		for i := range leads {
			leads[i] = m.leadsOf(wire.NodeAddr(wire.DC(dc), i))
		}
		for shard := range m.leads {
			d.leaders = append(d.leaders, m.leader(v, wire.DC(dc), wire.Shard(shard), leads))
			leaderlessFor := m.timeWithoutLeader(now, v, group{wire.DC(dc), wire.Shard(shard)})
			d.leaderless = append(d.leaderless, leaderlessFor > cutAfter)
		}
	}
	for shard, leader := range v.datacenters[m.self.DC()].leaders {
		if leader == m.self {
			v.led = append(v.led, wire.Shard(shard))
		}
	}
	return v
}

// heardByRelays returns the nodes that some relay hears. It spares a search for each of the others, which while a
// cluster starts or is cut are most.
func (m *Mesh) heardByRelays() (all nodeSet) {
	for _, relay := range m.nodes {
		if m.hears(relay, m.self) {
			all = all.union(m.links.of(relay).hears)
		}
	}
	return all
}

// way returns the neighbour to hand a node's frames to, or 0. A link counts only if it works both ways.
func (m *Mesh) way(to wire.Addr, relayed nodeSet) wire.Addr {
	if to == m.self || m.hears(to, m.self) {
		return to
	}
	if !relayed.has(to) {
		return 0
	}
	best, bestScore := wire.Addr(0), -1
	for _, relay := range m.nodes {
		if !m.mayRelay(relay, to) {
			continue
		}
		// No detour if possible, else the most central one; then spread the work over those of its nodes that are not slow.
		score := 4 * m.cluster.Datacenters[relay.DC()].Rank
		if relay.DC() == m.self.DC() || relay.DC() == to.DC() {
			score = 4 * len(m.cluster.Datacenters)
		}
		if !m.slow(relay) {
			score += 2
		}
		if relay.Index() == m.self.Index() {
			score++
		}
		if score > bestScore {
			best, bestScore = relay, score
		}
	}
	return best
}

func (m *Mesh) mayRelay(relay, to wire.Addr) bool {
	if !m.hears(relay, m.self) || !m.hears(relay, to) {
		return false
	}
	// In a one-way cut our neighbours hear the node as well as we do, and would only hand its frames back.
	if heard := m.links.of(to).heard(); heard && !m.hears(to, relay) {
		return false
	}
	return true
}

// relays returns a neighbour that could pass on a node's frames, in each datacenter that has one.
func (m *Mesh) relays(to wire.Addr) (relays []wire.Addr) {
	for _, relay := range m.nodes {
		if (len(relays) == 0 || relays[len(relays)-1].DC() != relay.DC()) && m.mayRelay(relay, to) {
			relays = append(relays, relay)
		}
	}
	return relays
}

// leader returns the reachable node that says it leads a shard in the latest term. If none says so, it returns one that may
// know better, or 0.
func (m *Mesh) leader(v *View, dc wire.DC, shard wire.Shard, leadsByIndex [][]uint64) wire.Addr {
	var leader, reachable wire.Addr
	var newest uint64
	for _, node := range m.guesses[dc][shard] {
		if v.Via(node) == 0 {
			continue
		}
		leads := leadsByIndex[node.Index()]
		if leads != nil && leads[shard] > newest {
			leader, newest = node, leads[shard]
		}
		// A node abroad, or one that is heard only through others, may know better and pass frames on.
		remote := dc != m.self.DC()
		if reachable == 0 && (leads == nil || remote) || remote && leader == 0 && m.betterGuess(v, node, reachable) {
			reachable = node
		}
	}
	if leader == 0 {
		return reachable
	}
	return leader
}

// betterGuess reports whether to prefer one node abroad to another, if neither is known to lead. One that is heard directly
// comes first, since the other may just have died. Then comes one that is not slow.
func (m *Mesh) betterGuess(v *View, node, than wire.Addr) bool {
	return v.Via(node) == node && (v.Via(than) != than || m.slow(than) && !m.slow(node))
}

// leadsOf returns the term in which a node leads each shard, or nil if that node is not heard directly.
func (m *Mesh) leadsOf(node wire.Addr) []uint64 {
	if node == m.self {
		return m.leads
	}
	return m.links.of(node).status.GetLeads()
}

// timeWithoutLeader updates and returns how long a shard has been known to have no leader.
//
// It counts from the first survey that found none, and not from the last that found one. Otherwise a node that has just
// thawed, and has yet to hear from its peers, would refuse every request although the shard is well.
func (m *Mesh) timeWithoutLeader(now time.Duration, v *View, g group) time.Duration {
	if !m.knownLeaderless(v, g) {
		delete(m.leaderlessSince, g)
		return 0
	}
	since, known := m.leaderlessSince[g]
	if !known {
		since = now
		m.leaderlessSince[g] = now
	}
	return now - since
}

// knownLeaderless reports whether some of a datacenter's nodes can be reached, and each of those says that it does not lead a shard.
func (m *Mesh) knownLeaderless(v *View, g group) bool {
	reachable := false
	for _, node := range m.guesses[g.dc][g.shard] {
		if v.Via(node) == 0 {
			continue
		}
		leads := m.leadsOf(node)
		if leads == nil || leads[g.shard] != 0 {
			return false
		}
		reachable = true
	}
	return reachable
}
