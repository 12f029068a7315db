// Package cluster describes a cluster: its datacenters, their nodes, and which nodes hold which shard.
package cluster

import (
	"errors"
	"fmt"
	"slices"

	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/wire"
)

const (
	maxShards = 256
	// Fewer batch better. But each leader is one thread, and must have time to spare for an election or a lost host. And since the
	// count never changes, it should leave two for each of ten times as many nodes. See journal/enough-shards.md.
	shardsPerNode, fewShardsPerNode = 20, 4
	// With so many, a node leads a shard in each order of each row that it is in: see Replicas.
	rotatedShardsPerNode = 6
)

// Large is the count of nodes above which what each does for each other is paced, since together they do its square.
const Large = 24

// DefaultShards gives each of a datacenter's nodes the same number to lead and to hold, however many nodes there are.
func DefaultShards(nodes int) int {
	if nodes <= 1 { // it can never grow
		return FewShards(nodes)
	}
	return nodes * min(shardsPerNode, maxShards/nodes)
}

// FewShards is DefaultShards for a cluster that shares one machine, and pays for idle shards many times over.
func FewShards(nodes int) int { return nodes * min(fewShardsPerNode, maxShards/max(nodes, 1)) }

// Cluster is the same on every node, but for addresses, and for news of nodes, datacenters and voters that is still on its way.
// It is never changed in place: see Merge.
type Cluster struct {
	ID          string       `json:"id"` // keeps nodes and disks of different clusters apart
	Shards      int          `json:"shards"`
	Namespaces  []string     `json:"namespaces"`
	Datacenters []Datacenter `json:"datacenters"`
	// Standby says whether Namespaces were founded with their state copied to a second datacenter. It is nil in a cluster
	// that predates that choice. Their records say what holds now.
	Standby *bool `json:"standby,omitempty"`
	// FoundedAtVersion is the version that the cluster began at, and is absent if that was 1. The version that it has reached
	// since is in the nodes' folders. See wire.NewestVersion.
	FoundedAtVersion uint32 `json:"founded_at_version,omitempty"`
	// Voting is the last that has been heard of the first shard's voters, or nil if those have never changed.
	Voting *wire.Voting `json:"voting,omitempty"`
	// RebuildAfterS is how long a node may be silent before its replicas are rebuilt on others. 0 picks a default.
	RebuildAfterS float64 `json:"rebuild_after_s,omitempty"`
}

// Datacenter is a home for actors, and holds every binding.
type Datacenter struct {
	Name string `json:"name"`
	// Rank breaks ties between ballots. Ranks run from 0, and the most central datacenter should have the highest.
	Rank int `json:"rank"`
	// NonVoting is true of one that began with no vote. See Voters.
	NonVoting bool `json:"non_voting,omitempty"`
	// Added is false of those that the cluster was founded with.
	Added bool `json:"added,omitempty"`
	// Retired is true of one that has been taken out for good. All its nodes are removed.
	Retired bool `json:"retired,omitempty"`
	// Nodes lists all that it has ever had, since a node's place here is its identity.
	Nodes []Node `json:"nodes"`
}

// Node is one process of a datacenter.
type Node struct {
	Name    string `json:"name"`
	Address string `json:"address"` // host:port of its TLS listener
	// AddressFrom is for datacenters that must dial another address, by their names.
	AddressFrom map[string]string `json:"address_from,omitempty"`
	URL         string            `json:"url,omitempty"` // where HTTP clients reach it
	// Added is false of the nodes that the cluster was founded with.
	Added    bool     `json:"added,omitempty"`
	Standing Standing `json:"standing,omitempty"`
}

// DC finds a datacenter by name.
func (c *Cluster) DC(name string) (wire.DC, bool) {
	i := slices.IndexFunc(c.Datacenters, func(d Datacenter) bool { return d.Name == name })
	return wire.DC(i), i >= 0
}

// Find finds a node by name, even one that has been removed.
func (c *Cluster) Find(name string) (wire.Addr, bool) {
	for _, a := range c.everyone() {
		if c.Node(a).Name == name {
			return a, true
		}
	}
	return 0, false
}

// Has reports whether a is one of the cluster's nodes, or once was.
func (c *Cluster) Has(a wire.Addr) bool {
	return !a.IsHost() && int(a.DC()) < len(c.Datacenters) &&
		a.Index() >= 0 && a.Index() < len(c.Datacenters[a.DC()].Nodes)
}

// Node describes one of the cluster's nodes.
func (c *Cluster) Node(a wire.Addr) Node { return c.Datacenters[a.DC()].Nodes[a.Index()] }

// Nodes lists every node of every datacenter, but for those that have been removed.
func (c *Cluster) Nodes() []wire.Addr {
	return slices.DeleteFunc(c.everyone(), func(a wire.Addr) bool { return c.Node(a).Standing == Removed })
}

// NodesOf is Nodes, for one datacenter.
func (c *Cluster) NodesOf(dc wire.DC) []wire.Addr {
	nodes := make([]wire.Addr, 0, len(c.Datacenters[dc].Nodes))
	for i, n := range c.Datacenters[dc].Nodes {
		if n.Standing != Removed {
			nodes = append(nodes, wire.NodeAddr(dc, i))
		}
	}
	return nodes
}

func (c *Cluster) everyone() []wire.Addr {
	var all []wire.Addr
	for dc, d := range c.Datacenters {
		for n := range d.Nodes {
			all = append(all, wire.NodeAddr(wire.DC(dc), n))
		}
	}
	return all
}

// Replicas lists the nodes of a datacenter on which a shard starts out, its preferred leader first. From there on
// only the datacenter's stores know. Others stand in for removed nodes, for a datacenter that has lost every disk.
func (c *Cluster) Replicas(dc wire.DC, shard wire.Shard) []wire.Addr {
	if c.Retired(dc) {
		return nil
	}
	nodes := c.Datacenters[dc].Founders()
	replicas := make([]wire.Addr, min(nodes, 3))
	// Replicas are on three nodes in a row. If the leader is each of those in turn, a lost node's shards go to four others.
	// Stores must agree on the first members, so a cluster from before that keeps the leader at the start of the row.
	round, place := int(shard)/nodes, 0
	if c.FoundedAtVersion >= wire.Version4 && c.Shards >= rotatedShardsPerNode*nodes {
		place = round % len(replicas)
	}
	for i := range replicas {
		replicas[i] = wire.NodeAddr(dc, (int(shard)+(place+i)%len(replicas)-place+nodes)%nodes)
	}
	// So that both followers take over from a lost leader, and neither has its load doubled.
	if round%2 == 1 {
		slices.Reverse(replicas[1:])
	}
	for i, founder := range replicas {
		if c.Node(founder).Standing == Removed {
			replicas[i] = slices.DeleteFunc(c.NodesOf(dc), func(a wire.Addr) bool { return slices.Contains(replicas, a) })[0]
		}
	}
	return replicas
}

// Partners reports whether two nodes, of any datacenters, start out with some shard in common.
func (c *Cluster) Partners(a, b wire.Addr) bool {
	for shard := range c.Shards {
		if s := wire.Shard(shard); slices.Contains(c.Replicas(a.DC(), s), a) && slices.Contains(c.Replicas(b.DC(), s), b) {
			return true
		}
	}
	return false
}

// Validate says what is wrong with the description, if anything.
func (c *Cluster) Validate() error {
	switch n := len(c.Datacenters); {
	case c.ID == "":
		return errors.New("the cluster has no id")
	case c.Shards < 1 || c.Shards > maxShards:
		return fmt.Errorf("%d shards: want 1 to %d", c.Shards, maxShards)
	case c.RebuildAfterS < 0 || c.RebuildAfterS > maxRebuildAfterS:
		return fmt.Errorf("rebuild_after_s is %v: want 0 to %d", c.RebuildAfterS, maxRebuildAfterS)
	case n < 1 || n > quorum.MaxDatacenters:
		return fmt.Errorf("%d datacenters: want 1 to %d", n, quorum.MaxDatacenters)
	}
	for _, namespace := range c.Namespaces {
		if !wire.ValidName(namespace) {
			return fmt.Errorf("namespace %q is not a valid name", namespace)
		}
	}
	names, ranks := map[string]bool{}, map[int]bool{}
	claim := func(name string) error {
		if !wire.ValidName(name) || names[name] {
			return fmt.Errorf("name %q is invalid or used twice", name)
		}
		names[name] = true
		return nil
	}
	for _, d := range c.Datacenters {
		if err := claim(d.Name); err != nil {
			return err
		}
		if d.Rank < 0 || d.Rank >= len(c.Datacenters) || ranks[d.Rank] {
			return fmt.Errorf("%s: ranks must run from 0 to %d, each used once", d.Name, len(c.Datacenters)-1)
		}
		ranks[d.Rank] = true
		if err := d.validateNodes(); err != nil {
			return err
		}
		for _, node := range d.Nodes {
			if err := claim(node.Name); err != nil {
				return err
			}
		}
	}
	return checkVoters(c.FoundingVoters().Present, c.Founders())
}
