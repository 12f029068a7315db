package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"
	"time"

	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/wire"
)

const (
	// maxNodes bounds the nodes that a datacenter has in its whole life, since each has its own wire.Addr.
	maxNodes = 255
	// defaultRebuildAfter outlasts a reboot, which is cheaper than a rebuild.
	defaultRebuildAfter = 5 * time.Minute
	// maxRebuildAfterS is as good as never. Much more would overflow a Duration, and so mean at once.
	maxRebuildAfterS = 1_000_000_000
)

// Standing is how far a node is on its way out.
type Standing string

// A node's standing only ever moves down this list.
const (
	Active  Standing = ""
	Leaving Standing = "leaving" // its replicas are moving to others
	Removed Standing = "removed"
)

// standings is by wire.Enlisted_Standing.
var standings = []Standing{Active, Leaving, Removed}

func (s Standing) rank() int { return slices.Index(standings, s) }

// RebuildAfter is how long a node may be silent before its replicas are rebuilt on others.
func (c *Cluster) RebuildAfter() time.Duration {
	return cmp.Or(time.Duration(c.RebuildAfterS*float64(time.Second)), defaultRebuildAfter)
}

// Route returns the address at which the nodes of a datacenter dial a node.
func (c *Cluster) Route(from wire.DC, to wire.Addr) string {
	return cmp.Or(c.Node(to).AddressFrom[c.Datacenters[from].Name], c.Node(to).Address)
}

func (d *Datacenter) count(match func(Node) bool) (n int) {
	for _, node := range d.Nodes {
		if match(node) {
			n++
		}
	}
	return n
}

// Founders counts the nodes that the datacenter began with.
func (d *Datacenter) Founders() int { return d.count(func(n Node) bool { return !n.Added }) }

func (d *Datacenter) validateNodes() error {
	switch founders := d.Founders(); {
	case founders == 0 || founders == 2 || len(d.Nodes) > maxNodes:
		return fmt.Errorf("%s has %d nodes: want 1, or 3 to %d, those that were removed included", d.Name, len(d.Nodes), maxNodes)
	case founders == 1 && len(d.Nodes) > 1:
		return fmt.Errorf("%s was founded with one node, so its shards have one replica, and it cannot grow", d.Name)
	case slices.ContainsFunc(d.Nodes[:founders], func(n Node) bool { return n.Added }):
		return fmt.Errorf("%s lists an added node before a founding one", d.Name)
	case slices.ContainsFunc(d.Nodes, func(n Node) bool { return n.Standing.rank() < 0 }):
		return fmt.Errorf("%s has a node whose standing is neither %q nor %q", d.Name, Leaving, Removed)
	case d.count(func(n Node) bool { return n.Standing != Removed }) <= 3:
		return d.needEnoughActive()
	}
	return nil
}

func (d *Datacenter) needEnoughActive() error {
	if !d.Retired && d.count(func(n Node) bool { return n.Standing == Active }) < min(d.Founders(), 3) {
		return fmt.Errorf("%s would be left with too few nodes for its replicas: add another first", d.Name)
	}
	return nil
}

// NeedEnoughActive fails if too many of a datacenter's nodes are leaving. Merge can bring that about, if one removal was
// forgotten when the next began. It is safe, since they keep their replicas until a node is added, but release 0.2.0 refuses it.
func (c *Cluster) NeedEnoughActive() error {
	for i := range c.Datacenters {
		if err := c.Datacenters[i].needEnoughActive(); err != nil {
			return err
		}
	}
	return nil
}

// Enlisted describes a node to others.
func (n Node) Enlisted() *wire.Enlisted {
	return &wire.Enlisted{
		Name: n.Name, Standing: wire.Enlisted_Standing(n.Standing.rank()), Address: n.Address, AddressFrom: n.AddressFrom, Url: n.URL,
	}
}

// Roster lists the nodes, the added and retired datacenters, and the voters, for others to Merge.
func (c *Cluster) Roster() *wire.Roster {
	r := &wire.Roster{Voting: c.Voting, Retired: uint32(c.Those(c.Retired))}
	for dc, d := range c.Datacenters {
		if d.Added {
			r.Added = append(r.Added, &wire.AddedDatacenter{Index: wire.DC(dc), Name: d.Name, Founders: uint32(d.Founders())})
		}
	}
	for _, a := range c.everyone() {
		e := c.Node(a).Enlisted()
		e.Addr, r.Nodes = uint32(a), append(r.Nodes, e)
	}
	return r
}

// Checksum is the same for two clusters if neither has anything to learn from the other's Roster.
func (c *Cluster) Checksum() uint32 {
	var text []byte
	for _, a := range c.everyone() {
		text = fmt.Append(text, a, c.Node(a).Standing)
	}
	if c.Voting != nil {
		text = fmt.Append(text, "voters", c.Voting.Version)
	}
	return crc32.ChecksumIEEE(text)
}

// Merge returns the cluster with whatever is new in a roster, or c itself if nothing is.
// The addresses of nodes that c knows stay as they are, so that an operator's file has the last word on them.
func (c *Cluster) Merge(r *wire.Roster) (*Cluster, error) {
	merged := c.clone()
	founders, err := merged.mergeDatacenters(r)
	if err != nil {
		return nil, err
	}
	for _, e := range r.GetNodes() {
		a := wire.Addr(e.Addr)
		if int(a.DC()) >= len(merged.Datacenters) || e.Standing < 0 || int(e.Standing) >= len(standings) {
			return nil, fmt.Errorf("a roster makes no sense of %.64q", e.Name)
		}
		d := &merged.Datacenters[a.DC()]
		if a.Index() == len(d.Nodes) {
			d.Nodes = append(d.Nodes, added(e))
			d.Nodes[a.Index()].Added = a.Index() >= founders[a.DC()]
		}
		if !merged.Has(a) || merged.Node(a).Name != e.Name {
			return nil, fmt.Errorf("a roster has %.64q where this node's has another, or none", e.Name)
		}
		node := &d.Nodes[a.Index()]
		node.Standing = standings[max(node.Standing.rank(), int(e.Standing))]
	}
	merged.retire(quorum.Set(r.GetRetired()))
	if merged.Checksum() == c.Checksum() {
		return c, nil
	}
	return merged, merged.Validate()
}

// Add returns the cluster with one more node. Adding the same one again changes nothing.
func (c *Cluster) Add(dc wire.DC, e *wire.Enlisted) (*Cluster, error) {
	if e.Address == "" {
		return nil, errors.New("a node needs an address")
	}
	if a, known := c.Find(e.Name); known {
		if n := c.Node(a); a.DC() != dc || !n.Added || n.Standing != Active || n.Address != e.Address {
			return nil, fmt.Errorf("there is or was a node named %s, and a name is never used again", e.Name)
		}
		if !c.Node(a).reachedAs(e) {
			return nil, fmt.Errorf("%s has been added with another --http or --address-from, which cannot be changed: remove it, and add it under a new name", e.Name)
		}
		return c, nil
	}
	if !c.mayName(dc, e.Name) {
		return nil, fmt.Errorf("a new node's name must begin with %s, and not with a longer name of another datacenter", c.Datacenters[dc].Name)
	}
	for _, a := range c.NodesOf(dc) {
		if n := c.Node(a); n.Address == e.Address {
			return nil, fmt.Errorf("%s is the address of %s", n.Address, n.Name)
		}
	}
	next := c.clone()
	next.Datacenters[dc].Nodes = append(next.Datacenters[dc].Nodes, added(e))
	return next, next.Validate()
}

// mayName is true of one datacenter at most, so that two that cannot hear each other never add the same name.
func (c *Cluster) mayName(dc wire.DC, node string) bool {
	own := c.Datacenters[dc].Name
	return strings.HasPrefix(node, own) && !slices.ContainsFunc(c.Datacenters, func(d Datacenter) bool {
		return len(d.Name) > len(own) && strings.HasPrefix(node, d.Name)
	})
}

// Demote returns the cluster with one node's standing moved on, unless it is there already.
func (c *Cluster) Demote(node wire.Addr, to Standing) (*Cluster, error) {
	if c.Node(node).Standing.rank() >= to.rank() {
		return c, nil
	}
	next := c.clone()
	next.Datacenters[node.DC()].Nodes[node.Index()].Standing = to
	if err := next.Datacenters[node.DC()].needEnoughActive(); err != nil {
		return next, err
	}
	return next, next.Validate()
}

func added(e *wire.Enlisted) Node {
	return Node{Name: e.Name, Address: e.Address, AddressFrom: e.AddressFrom, URL: e.Url, Added: true}
}

func (c *Cluster) clone() *Cluster {
	clone := *c
	clone.Datacenters = slices.Clone(c.Datacenters)
	for i := range clone.Datacenters {
		clone.Datacenters[i].Nodes = slices.Clone(c.Datacenters[i].Nodes)
	}
	return &clone
}
