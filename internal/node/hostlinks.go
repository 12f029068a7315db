package node

import (
	"context"
	"time"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/base/wakeup"
	"berth.dev/berth/internal/cluster/health"
	"berth.dev/berth/internal/wire"
)

const hostLinksEvery = 200 * time.Millisecond

// watchHostLinks compares the hosts that this node hears with those that its neighbours do.
func (n *node) watchHostLinks(ctx context.Context) {
	wakeup.Repeat(ctx, hostLinksEvery, func() {
		var neighbours []*wire.HeardHosts
		for _, other := range n.nodes().NodesOf(n.self.DC()) {
			if other != n.self {
				neighbours = append(neighbours, n.hostsHeardBy(other))
			}
		}
		n.hostLinks.Store(n.hostLinks.Load().Next(clock.Now(), n.heardHosts(), neighbours, n.store.Settled()))
	})
}

func (n *node) heardHosts() (heard []health.HeardHost) {
	for addr, conn := range n.hosts.all() {
		entry, ok := n.heartbeats.Load(conn)
		if !ok || conn.Silence() > silentAfter {
			continue
		}
		beats := entry.(*hostHeartbeats)
		if beat := beats.last.Load(); beat != nil && !beat.Gone { // the namespaces are set before the first is stored
			for _, namespace := range beats.namespaces {
				heard = append(heard, health.HeardHost{Addr: addr, Namespace: namespace})
			}
		}
	}
	return heard
}

// hostsHeardBy returns a node's last word, or nil if it is not heard directly.
func (n *node) hostsHeardBy(other wire.Addr) *wire.HeardHosts {
	if other == n.self {
		return n.hostLinks.Load().For(nil)
	}
	if l := n.links()[other]; l != nil && n.view.Load().Via(other) == other {
		return l.status.Load().GetHosts()
	}
	return nil
}

// statusFor adds this node's hosts, sockets and work to a Status, if it is for a node of the same datacenter.
func (n *node) statusFor(other wire.Addr, l *link, status *wire.Status) *wire.Status {
	if other.DC() != n.self.DC() {
		return status
	}
	status = status.CloneVT()
	status.Hosts = n.hostLinks.Load().For(l.status.Load().GetHosts())
	status.Sockets = n.socketCount.Load()
	status.Work = make([]uint64, len(status.Leads))
	for shard, term := range status.Leads {
		if term != 0 {
			status.Work[shard] = n.workFor(wire.Shard(shard))
		}
	}
	return status
}

// suspension implements lead.Config.Suspension. A host that is missed is as good as kept out: it is alive, and has no session.
func (n *node) suspension(namespace string) (suspended bool, resumedAt time.Duration) {
	suspended, resumedAt = n.namespaces.Suspension(namespace)
	return suspended, max(resumedAt, n.hostLinks.Load().MissedAt(namespace))
}
