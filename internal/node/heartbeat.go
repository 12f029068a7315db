package node

import (
	"slices"

	"golang.org/x/time/rate"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/cluster/health"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/tenant/auth"
	"berth.dev/berth/internal/wire"
)

// A heartbeat is a few bytes long, and every shard that the node leads may have to answer it. A host needs to send two a second,
// and one more for each new leader. Any beyond this rate are dropped.
const heartbeatsPerSecond, spareHeartbeats = 8, 16

// keptMethodOverhead is about what a decoded method takes beside its bytes.
const keptMethodOverhead = 32

// hostHeartbeats takes the heartbeats of one connection to a host, and passes them on to the node's leaders.
type hostHeartbeats struct {
	node         *node
	externalConn *externalConn
	from         *sender
	limiter      *rate.Limiter
	last         lastHeartbeat
	beside       bool
	// roundTrips is kept here and not by each leader, so that one which has just been elected knows a slow host at once.
	roundTrips health.Window
	// These are set by the first heartbeat.
	size       uint32
	kept       int      // what it is charged for
	kinds      []string // of its methods, in order
	kindBytes  int      // what those take in a Report
	namespaces []string // of its methods: only a host with no token can have several
}

func (n *node) newHeartbeats(g *externalConn, from *sender) *hostHeartbeats {
	return &hostHeartbeats{node: n, externalConn: g, from: from, limiter: rate.NewLimiter(heartbeatsPerSecond, spareHeartbeats+2*len(n.leaders))}
}

func (h *hostHeartbeats) receive(f wire.Frame, m *wire.Heartbeat) {
	n := h.node
	if !h.externalConn.hosts(m.Methods...) {
		return
	}
	m.HungKeys = h.ownKeys(m.HungKeys)
	m.FailingTaskKeys = h.ownKeys(m.FailingTaskKeys)
	before := h.last.Load()
	if before == nil {
		if err := m.NeedCurrentSDK(); err != nil {
			n.oldPrograms.Do(func() { n.log.Warn("refused a host whose SDK is earlier than 0.3.0", "host", m.Name) })
			h.externalConn.Dismiss(err)
			return
		}
		if !h.keep(m) {
			h.externalConn.Dismiss(wire.Errorf(wire.CodeOverloaded, "the methods of the namespace's hosts take all of its share of this node's memory"))
			return
		}
		h.meet(f, m)
	} else if !h.continues(before, m) {
		n.gate.CountRefusal(h.externalConn.pass.Namespace())
		return
	}
	// The gate's watch covers a host with a token. One without has no namespace until it names its methods.
	if err := h.blocked(); err != nil {
		h.externalConn.Dismiss(err)
		return
	}
	level := h.roundTrips.Add(h.externalConn.TakeWorstRoundTrip())
	m.SustainedRoundTrip, m.PeakRoundTrip = int64(level.Sustained), int64(level.Peak)
	m.Beside = h.beside
	h.last.Store(m)
	f.Size = max(f.Size, h.size)
	h.passOn(f, lead.Heard{Heartbeat: m, At: clock.Now()})
}

func (h *hostHeartbeats) passOn(f wire.Frame, heard lead.Heard) {
	n := h.node
	led := n.view.Load().Led()
	if !n.namespaces.Current() { // an operator may have stopped the host, so it gets no lease; but it may know that a shard's disks have gone back
		for _, shard := range led {
			h.externalConn.Send(wire.Frame{From: n.self, Shard: shard, Body: new(wire.Witness)})
		}
		return
	}
	f.Size /= uint32(max(1, len(led))) // all the inboxes hold one copy
	held := n.idleHosts.Hold(f.From, heard)
	for _, shard := range led {
		if !held.Has(shard) {
			n.leaders[shard].post(h.from, f)
		}
	}
}

// ownKeys bounds what a host can make the node keep, and keeps it from blaming another namespace's actors in the status.
func (h *hostHeartbeats) ownKeys(keys []string) (own []string) {
	for _, key := range keys[:min(len(keys), wire.MaxHungKeys)] {
		if len(key) <= wire.MaxKey+2*(wire.MaxName+1) && h.externalConn.pass.NeedKey(auth.Run, key) == nil {
			own = append(own, key)
		}
	}
	return own
}

// keep charges the namespace for a host's first heartbeat, which stays in memory until release. It reports whether there is room.
func (h *hostHeartbeats) keep(m *wire.Heartbeat) bool {
	bytes := m.SizeVT() + len(m.Methods)*keptMethodOverhead
	if !h.from.methods.TakeAtLeastOnce(bytes) {
		return false
	}
	h.kept += bytes
	return true
}

func (h *hostHeartbeats) release() { h.from.methods.Return(h.kept) }

func (h *hostHeartbeats) meet(f wire.Frame, m *wire.Heartbeat) {
	h.node.log.Info("met a host", "host", m.Name)
	h.size, m.Program = f.Size, wire.ProgramOf(m.Methods)
	for _, method := range m.Methods {
		namespace, _, _ := wire.SplitKey(method)
		if !slices.Contains(h.namespaces, namespace) {
			h.namespaces = append(h.namespaces, namespace)
		}
		h.kinds = append(h.kinds, wire.KindOf(method))
	}
	slices.Sort(h.kinds)
	h.kinds = slices.Clone(slices.Compact(h.kinds))
	for _, kind := range h.kinds {
		h.kindBytes += len(kind) + fieldOverhead
	}
}

// continues completes a heartbeat from the one before, and reports whether to pass it on.
func (h *hostHeartbeats) continues(before, m *wire.Heartbeat) bool {
	m.Name, m.Methods, m.HostVersion, m.Lease, m.Program = before.Name, before.Methods, before.HostVersion, before.Lease, before.Program
	// A host cannot take back that it has gone. If it could, two tiny frames would have every shard end its session and
	// store a new one, with all of its methods.
	m.Gone, m.Draining = m.Gone || before.Gone, m.Draining || before.Draining
	return m.Gone != before.Gone || m.Draining != before.Draining || h.limiter.Allow()
}

// blocked returns an error if an operator has stopped the host.
func (h *hostHeartbeats) blocked() *wire.Error {
	for _, namespace := range h.namespaces {
		if err := h.node.gate.Blocked(h.externalConn.pass, namespace); err != nil {
			return err
		}
	}
	return nil
}
