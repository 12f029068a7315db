package mesh

import (
	"slices"

	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/wire"
)

// View is one node's picture of the cluster at one moment.
type View struct {
	self        wire.Addr
	cluster     *cluster.Cluster
	datacenters []datacenter
	led         []wire.Shard
	// relays has the other ways to each node that is reached only through a third datacenter.
	relays map[wire.Addr][]wire.Addr

	slowNeighbours []wire.Addr
	slowReason     string

	neighbourIsCopy bool
}

type datacenter struct {
	via        []wire.Addr // by node
	leaders    []wire.Addr // by shard
	leaderless []bool      // by shard
	cutOff     bool
	silent     bool
}

// Cluster returns the cluster with the nodes that it has now.
func (v *View) Cluster() *cluster.Cluster { return v.cluster }

// Via returns the neighbour through which a node is reached, which is usually that node itself, or 0.
func (v *View) Via(node wire.Addr) wire.Addr {
	if int(node.DC()) >= len(v.datacenters) {
		return 0
	}
	via := v.datacenters[node.DC()].via
	if node.Index() < 0 || node.Index() >= len(via) {
		return 0
	}
	return via[node.Index()]
}

// GoesRoundANeighbour reports whether some node of this datacenter is reached only by way of another.
func (v *View) GoesRoundANeighbour() bool {
	for i, via := range v.datacenters[v.self.DC()].via {
		if via != 0 && via != wire.NodeAddr(v.self.DC(), i) {
			return true
		}
	}
	return false
}

// Leader returns the best guess at the node that leads a shard in a datacenter, or 0.
func (v *View) Leader(dc wire.DC, shard wire.Shard) wire.Addr {
	if int(dc) >= len(v.datacenters) {
		return 0
	}
	return v.datacenters[dc].leaders[shard]
}

// Linked reports whether the node that leads a shard in a datacenter has a working link to this one. A cut ends that within a second.
func (v *View) Linked(dc wire.DC, shard wire.Shard) bool {
	leader := v.Leader(dc, shard)
	return leader != 0 && v.Via(leader) == leader
}

// Led lists the shards for which Leader gives this node. The list must not be changed.
func (v *View) Led() []wire.Shard { return v.led }

// SlowNeighbours lists the slow nodes of this datacenter, which may include this one. The list must not be changed.
func (v *View) SlowNeighbours() []wire.Addr { return v.slowNeighbours }

// SlowReason says why this node is slow. It is empty if the node is not.
func (v *View) SlowReason() string { return v.slowReason }

// NeighbourIsCopy reports whether another node of this datacenter says that its data folder is a copy.
func (v *View) NeighbourIsCopy() bool { return v.neighbourIsCopy }

// CutOff reports whether there has been no way to a datacenter for some seconds.
func (v *View) CutOff(dc wire.DC) bool {
	return int(dc) < len(v.datacenters) && v.datacenters[dc].cutOff
}

// Silent reports whether a datacenter is CutOff, though this node has been running and in reach of a majority for all that time.
func (v *View) Silent(dc wire.DC) bool {
	return int(dc) < len(v.datacenters) && v.datacenters[dc].silent
}

// Leaderless reports whether a shard has had no leader in a datacenter for some seconds, which is far longer than an election takes.
func (v *View) Leaderless(dc wire.DC, shard wire.Shard) bool {
	return v.datacenters[dc].leaderless[shard]
}

// ReachesMajority reports whether there is a way to a majority of the voters, this datacenter included if it is one.
func (v *View) ReachesMajority() bool {
	return v.cluster.Voters().Quorum(v.cluster.Those(func(dc wire.DC) bool {
		return slices.ContainsFunc(v.datacenters[dc].via, func(via wire.Addr) bool { return via != 0 })
	}))
}

// CutOffFromMajority reports whether there has been no way to a majority of the voters for some seconds.
func (v *View) CutOffFromMajority() bool {
	return !v.cluster.Voters().Quorum(^v.cluster.Those(v.CutOff))
}

// Next returns the node that should have a frame next, which may be this one, or 0 to drop it.
func (v *View) Next(f wire.Frame) wire.Addr {
	if f.Hops == 0 && f.Via != 0 && (v.Via(f.Via) == f.Via || f.Ordered()) {
		return f.Via
	}
	to := f.To
	if to.IsLeader() {
		to = v.Leader(to.DC(), f.Shard)
	}
	if to != v.self && f.Hops > maxHops {
		return 0
	}
	via := v.Via(to)
	if via == to || via == 0 || via.DC() == v.self.DC() || via.DC() == to.DC() || f.Within().Allows(via.DC()) {
		return via
	}
	// Actors' state must not pass through a datacenter that may not hold it, even if there is no other way.
	for _, relay := range v.relays[to] {
		if f.Within().Allows(relay.DC()) {
			return relay
		}
	}
	return 0
}

func (v *View) noteRelays(to wire.Addr, relays []wire.Addr) {
	if v.relays == nil {
		v.relays = map[wire.Addr][]wire.Addr{}
	}
	v.relays[to] = relays
}

func (v *View) equal(other *View) bool {
	if v.neighbourIsCopy != other.neighbourIsCopy || v.slowReason != other.slowReason || !slices.Equal(v.slowNeighbours, other.slowNeighbours) {
		return false
	}
	return v.cluster == other.cluster && slices.EqualFunc(v.datacenters, other.datacenters, func(a, b datacenter) bool {
		return a.cutOff == b.cutOff && a.silent == b.silent && slices.Equal(a.via, b.via) && slices.Equal(a.leaders, b.leaders) && slices.Equal(a.leaderless, b.leaderless)
	})
}
