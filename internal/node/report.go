package node

import (
	"errors"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"berth.dev/berth/internal/gateway"
	"berth.dev/berth/internal/store"
	"berth.dev/berth/internal/transport"
	"berth.dev/berth/internal/wire"
)

// silentAfter is three of a host's heartbeats, and half of its lease.
const silentAfter = 1500 * time.Millisecond

var version = sync.OnceValue(func() string {
	if build, ok := debug.ReadBuildInfo(); ok && build.Main.Version != "" {
		return build.Main.Version
	}
	return "(devel)"
})

// lastHeartbeat is that of one connection to a host.
type lastHeartbeat = atomic.Pointer[wire.Heartbeat]

// report is this node's part of the cluster's status.
func (n *node) report() *wire.Report {
	r := &wire.Report{
		Version: version(), StartedUnixMs: n.started.UnixMilli(), DiskBytes: uint64(n.store.DiskBytes()), Hosts: n.reportHosts(),
		Members:       n.store.Members(),
		FastDecisions: n.metrics.count(decidedFast), SlowDecisions: n.metrics.count(decidedSlowly), Omens: n.reportOmens(),
	}
	r.Memory = n.reportMemory()
	if err := n.Ready(); err != nil {
		r.Waiting, r.StoreWaits, r.DiskFull = err.Error(), n.store.Ready() != nil && !n.stopping.Load(), errors.Is(err, store.ErrFull)
		r.Slow, r.NoRoomForSnapshot = errors.Is(err, errSlow), errors.Is(err, store.ErrNoRoomForSnapshot)
	}
	for other := range n.links() {
		if up, roundTrip := n.linked(other); up {
			r.Links = append(r.Links, &wire.LinkReport{Node: uint32(other), RoundTripUs: uint32(roundTrip.Microseconds())})
		}
	}
	for _, l := range n.leaders {
		if term := l.term.Load(); term != 0 {
			led := &wire.LeaderReport{Shard: uint32(l.shard), Term: term, Lost: l.lost.Load(), Holding: l.holding.Load()}
			led.Losses, led.Vouched = l.losses.Load().GetLosses(), l.vouched.Load()
			led.DoubtedAt = l.losses.Load().GetDoubtedAt()
			if quarantined := l.quarantined.Load(); quarantined != nil {
				led.Quarantined = *quarantined
			}
			if err := l.waiting.Load(); err != nil {
				led.Waiting = (*err).Error()
			}
			r.Leaders = append(r.Leaders, led)
		}
	}
	if sample := n.traffic.Load(); sample != nil {
		r.Traffic = *sample
	}
	var tallies gateway.Tallies
	for _, l := range n.lanes {
		l.addTallies(&tallies)
	}
	r.Tallies = tallies.Report()
	return r
}

func (n *node) reportHosts() (hosts []*wire.HostReport) {
	var beats []*wire.Heartbeat
	for addr, conn := range n.hosts.Range {
		last, ok := n.heartbeats.Load(conn)
		if !ok {
			continue
		}
		beat := last.(*lastHeartbeat).Load()
		if beat == nil || beat.Gone {
			continue
		}
		h := &wire.HostReport{
			Host: uint64(addr.(wire.Addr)), Name: beat.Name, HostVersion: beat.HostVersion, Awake: beat.Load, Draining: beat.Draining,
			Silent: conn.(*transport.Conn).Silence() > silentAfter,
		}
		h.Full, h.HungActors, h.HungKeys = beat.Full, beat.HungActors, beat.HungKeys
		for _, method := range beat.Methods {
			h.Kinds = append(h.Kinds, wire.KindOf(method))
		}
		slices.Sort(h.Kinds)
		h.Kinds = slices.Compact(h.Kinds)
		hosts, beats = append(hosts, h), append(beats, beat)
	}
	markSlowHosts(hosts, beats)
	return hosts
}
