package cluster

import (
	"errors"
	"fmt"
	"slices"

	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/wire"
)

// AddDatacenter returns the cluster with one more datacenter, which has no vote. Adding the same one again changes nothing.
func (c *Cluster) AddDatacenter(name string, nodes []*wire.Enlisted) (*Cluster, error) {
	if dc, known := c.DC(name); known {
		d := &c.Datacenters[dc]
		same := func(n Node, e *wire.Enlisted) bool { return n.Name == e.Name && n.Address == e.Address }
		if d.Retired {
			return nil, fmt.Errorf("%s has been retired, and a name is never used again", name)
		}
		if !d.Added || !slices.EqualFunc(d.Nodes[:d.Founders()], nodes, same) {
			return nil, fmt.Errorf("there is or was a datacenter named %s, with other nodes, and a name is never used again", name)
		}
		// A file has no routes, and `berth dc add` must still write the folders of a datacenter that was added with some.
		agrees := func(n Node, e *wire.Enlisted) bool {
			return n.reachedAs(e) || n.URL == e.Url && len(e.AddressFrom) == 0
		}
		if !slices.EqualFunc(d.Nodes[:d.Founders()], nodes, agrees) {
			return nil, fmt.Errorf(`%s has been added with another "http" or "address_from" for a node, and a repeat cannot change that: `+
				"edit the nodes' files and cluster.json, or retire it and add it under a new name", name)
		}
		return c, nil
	}
	next := c.clone()
	d := next.appendDatacenter(name)
	for _, e := range nodes {
		if e.Address == "" {
			return nil, errors.New("a node needs an address")
		}
		for _, a := range next.Nodes() {
			if n := next.Node(a); n.Address == e.Address {
				return nil, fmt.Errorf("%s is the address of %s", n.Address, n.Name)
			}
		}
		node := added(e)
		node.Added = false // the datacenter begins with it
		if d.Nodes = append(d.Nodes, node); len(d.Nodes) > maxNodes {
			break
		}
	}
	return next, next.Validate()
}

// appendDatacenter takes the new one for the least central. It is for a clone.
func (c *Cluster) appendDatacenter(name string) *Datacenter {
	for i := range c.Datacenters {
		c.Datacenters[i].Rank++
	}
	c.Datacenters = append(c.Datacenters, Datacenter{Name: name, NonVoting: true, Added: true})
	return &c.Datacenters[len(c.Datacenters)-1]
}

// HasGrown reports whether a datacenter has been added.
func (c *Cluster) HasGrown() bool { return c.Datacenters[len(c.Datacenters)-1].Added }

// mergeDatacenters is the first step of Merge, on a clone. It returns how many nodes each new datacenter began with.
func (c *Cluster) mergeDatacenters(r *wire.Roster) (founders map[wire.DC]int, _ error) {
	founders = map[wire.DC]int{}
	for _, d := range r.GetAdded() {
		if int(d.Index) == len(c.Datacenters) {
			c.appendDatacenter(d.Name)
			founders[d.Index] = int(d.Founders)
		}
		if int(d.Index) >= len(c.Datacenters) || c.Datacenters[d.Index].Name != d.Name {
			return nil, fmt.Errorf("a roster has the datacenter %.64q where this node's has another, or none", d.Name)
		}
	}
	if v := r.GetVoting(); v.GetVersion() > c.Voting.GetVersion() {
		if voters := VotersIn(v); voters.Present == 0 || voters.All()&^c.Everyone() != 0 {
			return nil, errors.New("a roster has voters that the cluster lacks")
		}
		c.Voting = v
	}
	return founders, nil
}

// Retired reports whether a datacenter has been taken out for good.
func (c *Cluster) Retired(dc wire.DC) bool { return c.Datacenters[dc].Retired }

// retire is the last step of Merge, on a clone. It also removes any node of an earlier retiree that has only now been heard of.
func (c *Cluster) retire(more quorum.Set) {
	for dc := range (more&c.Everyone() | c.Those(c.Retired)).All() {
		d := &c.Datacenters[dc]
		d.Retired = true
		for i := range d.Nodes {
			d.Nodes[i].Standing = Removed
		}
	}
}
