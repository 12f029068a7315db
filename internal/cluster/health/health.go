// Package health decides whether a node or a host is slow: running, but so much worse than its peers that they should do its work.
//
// A process is slow if a measure of it has been bad in several recent samples, and is several times worse than that of most
// of its peers. Nothing is judged by a fixed limit alone. So a datacenter that is overloaded throughout moves no leaders, and only
// a minority can be slow, which keeps the extra load on the others from spreading the condition.
//
// The package is pure. Nothing that it says is relied on for safety, and a slow process still does whatever no other can.
//
// # A slow node or host
//
// Twice a second a node samples how long its process was paused (net/arrival/stall.go), and how long its log took to
// sync. It tells the others, and declares itself slow if it has been three times worse than most of its datacenter in
// several recent samples (health.go: Judge). So only a minority can be slow, and a load that all nodes share moves
// nothing. A slow node hands its shards over (store/leader.go: tickLeader), and is the last choice of clients, relays
// and gateways abroad. It keeps its replicas, and is used again after a probation.
//
// A node also times each host's echoes of its pings (node/heartbeat.go). A home gives no actor to a host that is three
// times slower than the median of its kind, if there is another (shard/home/choose.go: draw).
package health

import (
	"fmt"
	"time"

	"berth.dev/berth/internal/wire"
)

const (
	sampleEvery = 500 * time.Millisecond
	// slowFactor is how many times worse than its peers a process must be.
	slowFactor = 3
	// A slow node is held to limits that are this many times stricter, so that one which is near a limit does not go back and forth.
	hysteresis = 2

	// A slow node must be well for a whole probation before it is used again. Each relapse doubles that.
	firstProbation, maxProbation = 10 * time.Second, 320 * time.Second
	// forgetAfter is how long after a recovery trouble counts as a relapse.
	forgetAfter = 10 * time.Minute
)

// Totals are a node's running counts. They never fall.
type Totals struct {
	// Stalled is how long the process has been kept from running.
	Stalled time.Duration
	// Syncs counts the finished writes of the log, and Syncing is how long they took.
	Syncs   int64
	Syncing time.Duration
}

// measure is one way in which a node can be slow.
type measure struct {
	// floor is the level below which callers gain too little to be worth an election.
	floor time.Duration
	// peakOf returns a peer's level, if it has one.
	peakOf  func(*wire.Health) (_ time.Duration, known bool)
	symptom string

	window Window
	level  Level
}

// Monitor judges the node that it runs in. Only that node can tell its own pauses from the network's.
type Monitor struct {
	self         wire.Addr
	stalls, sync measure

	sampled   bool
	samples   int
	sampledAt time.Duration
	totals    Totals

	reason    string        // empty unless the node is slow
	probation time.Duration // 0 if it has never been
	badAt     time.Duration // when it was last worse than its peers
}

// NewMonitor returns a Monitor that has no samples.
func NewMonitor(self wire.Addr) *Monitor {
	return &Monitor{
		self: self,
		stalls: measure{
			floor: 150 * time.Millisecond, symptom: "its process is paused for %v of each second",
			peakOf: func(h *wire.Health) (time.Duration, bool) { return time.Duration(h.Stalled), true },
		},
		sync: measure{
			floor: 10 * time.Millisecond, symptom: "its disk takes %v to sync the log",
			// A node that writes nothing does not show that its disk would do better.
			peakOf: func(h *wire.Health) (time.Duration, bool) { return time.Duration(h.Sync), h.Sync > 0 },
		},
	}
}

// Sample takes the node's totals. Call it several times a second.
func (m *Monitor) Sample(now time.Duration, totals Totals) {
	elapsed := now - m.sampledAt
	if m.sampled && elapsed < sampleEvery {
		return
	}
	if m.sampled {
		share := min(1, float64(totals.Stalled-m.totals.Stalled)/float64(elapsed))
		m.stalls.level = m.stalls.window.Add(time.Duration(share * float64(time.Second)))
		syncs := max(1, totals.Syncs-m.totals.Syncs)
		m.sync.level = m.sync.window.Add((totals.Syncing - m.totals.Syncing) / time.Duration(syncs))
		m.samples++
	}
	m.sampled, m.sampledAt, m.totals = true, now, totals
}

// Peer is another node of the datacenter, and what it last said of itself.
type Peer struct {
	Addr   wire.Addr
	Health *wire.Health
}

// Judge decides whether the node is slow. Its datacenter has the given number of nodes, of which peers are those that it hears.
func (m *Monitor) Judge(now time.Duration, nodes int, peers []Peer) {
	var well []*wire.Health
	slowBefore := 0 // the slow peers that have precedence over this node
	for _, p := range peers {
		switch {
		case p.Health == nil: // it has just started
		case !p.Health.Slow:
			well = append(well, p.Health)
		case p.Addr < m.self:
			slowBefore++
		}
	}
	switch {
	case m.reason == "":
		m.judgeWellNode(now, nodes, well)
	case 2*(slowBefore+1) >= nodes:
		m.reason = "" // several declared themselves slow before they heard of each other, and are no minority
	default:
		m.judgeSlowNode(now, well)
	}
}

func (m *Monitor) judgeWellNode(now time.Duration, nodes int, well []*wire.Health) {
	for _, measure := range []*measure{&m.stalls, &m.sync} {
		if 2*measure.countBetter(well, 1) <= nodes {
			continue
		}
		if m.probation == 0 || now-m.badAt > m.probation+forgetAfter {
			m.probation = firstProbation
		} else {
			m.probation = min(2*m.probation, maxProbation)
		}
		m.reason, m.badAt = fmt.Sprintf(measure.symptom, measure.level.Sustained.Round(time.Millisecond)), now
		return
	}
}

// judgeSlowNode asks for no majority of the datacenter, or else a peer that restarts would count as this node's recovery.
// If the others become as bad as this node, perhaps under its share of the load, it does recover, and takes that share back.
func (m *Monitor) judgeSlowNode(now time.Duration, well []*wire.Health) {
	better := max(m.stalls.countBetter(well, hysteresis), m.sync.countBetter(well, hysteresis))
	if better > 0 && 2*better >= len(well) {
		m.badAt = now
	}
	if now-m.badAt >= m.probation {
		m.reason = ""
	}
}

// countBetter counts the peers that are far better than this node. Strictness divides the limits.
func (m *measure) countBetter(peers []*wire.Health, strictness time.Duration) (better int) {
	own := m.level.Sustained * strictness
	if own <= m.floor {
		return 0
	}
	for _, peer := range peers {
		peak, known := m.peakOf(peer)
		if known && peak < own/slowFactor {
			better++
		}
	}
	return better
}

// Reason says why the node is slow. It is empty if the node is not.
func (m *Monitor) Reason() string { return m.reason }

// Health returns what to tell the other nodes. It is nil for the first few samples, since an empty window looks perfect:
// a node that is as loaded as its peers would take itself for slow if they had just started.
func (m *Monitor) Health() *wire.Health {
	if m.samples < sustainedRank {
		return nil
	}
	return &wire.Health{Slow: m.reason != "", Stalled: int64(m.stalls.level.Peak), Sync: int64(m.sync.level.Peak)}
}
