package client

import (
	"context"
	"slices"

	"berth.dev/berth/internal/net/transport"
	"berth.dev/berth/internal/wire"
)

// nodes lists the datacenter's by their index, those that were removed included. The list never changes.
func (c *Client) nodes() []*node { return *c.roster.Load() }

// learn connects to the nodes that a welcome adds, and hangs up on those that it shows removed. An older welcome undoes neither.
// For the first, it is also given the connection that brought it.
func (c *Client) learn(welcome *wire.Welcome, first *contact) {
	c.following.Lock()
	defer c.following.Unlock()
	known := c.nodes()
	c.removed.Learn(welcome)
	for _, n := range known {
		if l := n.link.Load(); l != nil && c.removed.Bars(l.conn) {
			l.conn.Close()
		}
	}
	nodes, changed := slices.Clip(known), false
	for i, address := range welcome.Nodes {
		if i == len(nodes) {
			n := &node{address: address}
			n.life, n.remove = context.WithCancel(c.life)
			n.presence.Store(newPresence())
			nodes, changed = append(nodes, n), true
		}
		if address == "" && nodes[i].life.Err() == nil {
			nodes[i].remove()
			changed = true
		}
	}
	if first != nil { // the address that worked is kept: the node's own idea of it may not be reachable from here
		reached := nodes[first.index()]
		reached.address = first.address
		reached.link.Store(newLink(first.conn, first.address, first.welcome))
	}
	c.roster.Store(&nodes)
	for _, n := range nodes[len(known):] {
		c.running.Go(func() { c.keep(n) })
	}
	if changed {
		transport.RememberNodes(slices.DeleteFunc(slices.Clone(welcome.Nodes), func(address string) bool { return address == "" }))
	}
}
