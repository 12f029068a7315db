package node

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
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

// syncTotals counts the writes of the log, and the nanoseconds that they took.
type syncTotals struct{ count, took atomic.Int64 }

func (n *node) noteSync(took time.Duration) {
	n.metrics.syncs.Observe(took.Seconds())
	n.syncs.count.Add(1)
	n.syncs.took.Add(int64(took))
}

// watchHealth has the mesh judge this node, and tells the store which of the datacenter's nodes are slow.
func (n *node) watchHealth(ctx context.Context) {
	wakeup.Repeat(ctx, healthEvery, func() {
		// A node that is catching up writes far more than its peers, so it is not compared with them until it has had its shards back.
		if n.store.Settled() {
			n.measureHealth()
		}
		n.acceptCopyOnceReady()
		n.store.SetSlow(n.poorLeaders())
	})
}

func (n *node) measureHealth() {
	wasSlow := n.Slow()
	totals := health.Totals{Stalled: arrival.Stalled(), Syncs: n.syncs.count.Load(), Syncing: time.Duration(n.syncs.took.Load())}
	n.tellMesh(func(m *mesh.Mesh) { m.Measure(clock.Now(), totals) })
	switch err := n.slowness(); {
	case err != nil && !wasSlow:
		n.log.Warn("handing this node's shards to others until it is well", "because", err)
	case err == nil && wasSlow:
		n.log.Info("this node is no longer slow")
	}
}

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
