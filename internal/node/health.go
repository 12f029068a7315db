package node

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/base/wakeup"
	"berth.dev/berth/internal/cluster/health"
	"berth.dev/berth/internal/cluster/mesh"
	"berth.dev/berth/internal/net/arrival"
	"berth.dev/berth/internal/wire"
)

const healthEvery = 100 * time.Millisecond

// errSlow is wrapped by an error from Ready while the node is slow.
var errSlow = errors.New("the node is much slower than the others of its datacenter")

// syncTotals sums up the writes of the log.
type syncTotals struct {
	mu sync.Mutex
	health.Syncs
}

func (n *node) noteSync(took time.Duration) {
	n.metrics.syncs.Observe(took.Seconds())
	n.syncs.mu.Lock()
	defer n.syncs.mu.Unlock()
	n.syncs.Add(took)
}

// healthSampler takes the readings by which the mesh works out this node's speed.
type healthSampler struct {
	*node
	contention contention
	readings   health.Readings
}

// watchHealth has the mesh judge this node, and tells the store which of the datacenter's nodes are slow.
func (n *node) watchHealth(ctx context.Context) {
	sampler, due := healthSampler{node: n}, time.Duration(0)
	watches := make([]turnWatch, len(n.leaders))
	wakeup.Repeat(ctx, healthEvery, func() {
		n.readers.supervise()
		for shard, l := range n.leaders {
			watches[shard].check(l)
		}
		// A node that is catching up writes far more than its peers, so it is not compared with them until it has had its shards back.
		if now := clock.Now(); now >= due && n.store.Settled() {
			due = now + health.SampleEvery - healthEvery/2
			sampler.sample()
		}
		n.acceptCopyOnceReady()
		n.store.SetSlow(n.view.Load().SlowNeighbours())
		n.store.SetRefusing(n.healthOf(n.self).GetFull())
	})
}

// turnWatch has the store give a shard away while its leader hangs in a turn, or one of its reads does.
type turnWatch struct {
	turns, reads health.TurnWatch
	hung         bool
}

func (w *turnWatch) check(l *leader) {
	turn := l.turns.Load()
	if turn%2 == 0 {
		turn = 0
	}
	hung := w.turns.Check(turn, turn == l.openingTurn.Load(), healthEvery)
	// A busy disk may take seconds, and costs only the sleepers. So a read gets as long as a term's first turn.
	if hung = w.reads.Check(l.node.readers.oldest(l), true, healthEvery) || hung; hung != w.hung {
		w.hung = hung
		l.node.store.SetHung(l.shard, hung)
		if hung {
			l.node.log.Warn("a shard's leader is stuck, and the shard is offered to another node", "shard", l.shard)
		}
	}
}

func (s *healthSampler) sample() {
	r := &s.readings
	r.Stalled, r.Unseated, r.RoundTrips = arrival.Stalled(), s.store.Unseated(), map[wire.Addr]time.Duration{}
	if wakeup.Busy() {
		r.Computed, r.Denied = s.contention.read()
	}
	stats := s.gatewayStats()
	r.Refused = stats.RefusedForLag()
	s.syncs.mu.Lock()
	r.Syncs = s.syncs.Syncs
	s.syncs.mu.Unlock()
	for other, l := range s.links() {
		if conn := l.main.Load(); conn != nil && other.DC() == s.self.DC() {
			r.RoundTrips[other] = conn.TakeWorstRoundTrip()
		}
	}

	wasSlow := s.Slow()
	s.tellMesh(func(m *mesh.Mesh) { m.Measure(clock.Now(), *r) })
	switch err := s.slowness(); {
	case err != nil && !wasSlow:
		s.log.Warn("sending callers to other nodes until this one is well", "because", err)
	case err == nil && wasSlow:
		s.log.Info("this node is no longer slow")
	}
}

// healthOf returns how a node says that it is doing, or nil.
func (n *node) healthOf(node wire.Addr) *wire.Health {
	n.meshMu.Lock()
	defer n.meshMu.Unlock()
	return n.mesh.Health(node)
}

func (n *node) speed() float64 { return health.Speed(n.healthOf(n.self)) }

// Slow implements httpapi.Backend.
func (n *node) Slow() bool { return n.view.Load().SlowReason() != "" }

// slowness returns an error that says why this node is slow, if it is.
func (n *node) slowness() error {
	reason := n.view.Load().SlowReason()
	if reason == "" {
		return nil
	}
	return fmt.Errorf("%w: %s", errSlow, reason)
}

// markSlowHosts applies the rule by which a home places actors. Beats has each host's last heartbeat.
func markSlowHosts(hosts []*wire.HostReport, beats []*wire.Heartbeat) {
	peaks := map[string][]time.Duration{}
	for i, h := range hosts {
		for _, kind := range h.Kinds {
			peaks[kind] = append(peaks[kind], time.Duration(beats[i].PeakRoundTrip))
		}
	}
	limits := map[string]time.Duration{}
	for kind := range peaks {
		limits[kind] = health.HostLimit(peaks[kind])
	}
	for i, h := range hosts {
		for _, kind := range h.Kinds {
			h.Slow = h.Slow || time.Duration(beats[i].SustainedRoundTrip) > limits[kind]
		}
	}
}
