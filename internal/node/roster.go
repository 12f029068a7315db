package node

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/cluster/mesh"
	"berth.dev/berth/internal/net/transport"
	"berth.dev/berth/internal/wire"
)

var (
	// errLeft ends a node that was asked to leave, once it holds nothing.
	errLeft    = errors.New("this node has left the cluster")
	errRemoved = finalError("this node has been removed from the cluster. If its shards went on without it, its folder may have the only copy of some " +
		"writes: keep that if a loss was reported, and read it with `berth backup salvage`. To use the machine again, `berth node add` it under a new name")
	errRetired = finalError("this node has been removed from the cluster, since its datacenter is retired. " +
		"Its folder may have the only copy of some writes: `berth backup salvage` reads them")
)

func whyRemoved(c *cluster.Cluster, node wire.Addr) error {
	if c.Retired(node.DC()) {
		return errRetired
	}
	return errRemoved
}

// roster keeps up with the nodes that are added and removed. News of them passes from any node to any other.
type roster struct {
	mu       sync.Mutex // held to change it
	current  atomic.Pointer[cluster.Cluster]
	checksum atomic.Uint32
	changed  chan struct{}
	// unaware names the datacenters that may not know of this node yet, if it was added. See reach.go.
	unaware atomic.Pointer[string]
}

// nodes returns the cluster with the nodes that it has now.
func (n *node) nodes() *cluster.Cluster { return n.roster.current.Load() }

// shardsMayHaveMoved counts removed nodes too, since an operator may remove those that were lost before their shards go on.
func (n *node) shardsMayHaveMoved() bool { return len(n.Neighbours()) > 3 }

func (n *node) name(node wire.Addr) string {
	if c := n.nodes(); c.Has(node) {
		return c.Node(node).Name
	}
	return node.String() // a shard's members may be known first
}

// recall returns a configuration with what the disk remembers of the roster.
func recall(cfg *cluster.Config) (*cluster.Config, error) {
	saved, err := cluster.LoadRoster(cfg.Data)
	if err != nil {
		return nil, err
	}
	c, err := cfg.Cluster.Merge(saved)
	if err != nil {
		return nil, fmt.Errorf("the node's file disagrees with the roster in %s: %w", cfg.Data, err)
	}
	recalled := *cfg
	recalled.Cluster = *c
	return &recalled, nil
}

// merge is Cluster.Merge, but refuses what a node of release 0.2.0 would, while one may still run.
func (n *node) merge(c *cluster.Cluster, r *wire.Roster) (*cluster.Cluster, error) {
	merged, err := c.Merge(r)
	if err == nil && merged != c && n.versions.get().Floor < wire.Version3 {
		err = merged.NeedEnoughActive()
	}
	return merged, err
}

// learn takes in a roster. It does not block.
func (n *node) learn(r *wire.Roster) {
	if err := n.amend(func(c *cluster.Cluster) (*cluster.Cluster, error) { return n.merge(c, r) }); err != nil {
		n.forgeries.Do(func() { n.log.Error("refused news of the cluster's nodes", "error", err) })
	}
}

func (n *node) amend(change func(*cluster.Cluster) (*cluster.Cluster, error)) error {
	n.roster.mu.Lock()
	defer n.roster.mu.Unlock()
	before := n.nodes()
	c, err := change(before)
	if err != nil || c == before {
		return err
	}
	for _, e := range c.Roster().Nodes {
		if node := wire.Addr(e.Addr); !before.Has(node) || before.Node(node).Standing != c.Node(node).Standing {
			n.log.Info("the cluster's nodes have changed", "peer", e.Name, "standing", e.Standing)
		}
	}
	if len(c.Datacenters) > len(before.Datacenters) {
		n.announceGrowth(c)
	}
	n.store.SetNodes(c.NodesOf(n.self.DC())) // first, or it could be told that it is in reach while it has the old list
	n.setNodes(c)
	n.tellMesh(func(m *mesh.Mesh) { m.Regroup(c) })
	welcome := wire.Frame{Body: n.welcome()}
	n.clients.send(welcome)
	for _, conn := range n.hosts.all() {
		conn.Send(welcome)
	}
	select {
	case n.roster.changed <- struct{}{}:
	default:
	}
	return nil
}

func (n *node) setNodes(c *cluster.Cluster) {
	n.roster.current.Store(c)
	n.roster.checksum.Store(c.Checksum())
	n.relink(c)
}

func replicas(c *cluster.Cluster, dc wire.DC) (all [][]wire.Addr) {
	for shard := range c.Shards {
		all = append(all, c.Replicas(dc, wire.Shard(shard)))
	}
	return all
}

// keepRoster saves each change, and quits if it is this node's removal.
func (n *node) keepRoster(ctx context.Context, dir string, quit func(error)) {
	var again <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-n.roster.changed:
			again = nil
		case <-again:
		}
		c := n.nodes()
		if err := c.SaveRoster(dir); err != nil {
			if again == nil {
				n.log.Error("cannot save the cluster's nodes, and will keep trying", "error", err)
			}
			again = time.After(saveBlocksAgainAfter)
		}
		if !hasSoleVoter(c) {
			n.stamp.accept(c)
		}
		if c.Node(n.self).Standing == cluster.Removed {
			quit(whyRemoved(c, n.self))
		}
	}
}

// welcome describes this node and its datacenter.
func (n *node) welcome() *wire.Welcome {
	here := n.nodes().Datacenters[n.self.DC()]
	welcome := &wire.Welcome{Addr: uint64(n.self), Cluster: n.cluster.ID, Datacenter: here.Name, Shards: uint32(n.cluster.Shards), Nodes: make([]string, len(here.Nodes))}
	for i, node := range here.Nodes {
		if node.Standing != cluster.Removed {
			welcome.Nodes[i] = node.Address
		}
	}
	for _, d := range n.nodes().Datacenters {
		for _, node := range d.Nodes {
			if node.Standing == cluster.Removed {
				welcome.Removed = append(welcome.Removed, node.Name)
			}
		}
	}
	return welcome
}

// welcomeAgain is for a host or client that will hear of later changes, but may have been greeted just before the last.
func (n *node) welcomeAgain(conn *transport.Conn) { conn.Send(wire.Frame{Body: n.welcome()}) }

// Amend implements httpapi.Roster.
func (n *node) Amend(ctx context.Context, m *wire.Amend) (*cluster.Cluster, *wire.Error) {
	r, err := n.admin.Amend(ctx, m)
	if err != nil {
		return nil, err
	}
	n.learn(r)
	return n.nodes(), nil
}

// Neighbours implements httpapi.Roster.
func (n *node) Neighbours() []cluster.Node { return n.nodes().Datacenters[n.self.DC()].Nodes }
