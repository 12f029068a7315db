package client

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"berth.dev/berth/internal/net/bearer"
	"berth.dev/berth/internal/net/transport"
	"berth.dev/berth/internal/wire"
)

const (
	// maxSilence is three missed pings, after which a node is taken to be frozen.
	maxSilence = 750 * time.Millisecond
	// A node whose shard has elected another leader is given up after one missed ping. Its peers have already judged it.
	maxSilenceIfReplaced = 350 * time.Millisecond
	// watchInterval is how late a silence or a deadline may be noticed. One
	// sweep for all requests is cheaper than a timer for each.
	watchInterval = 50 * time.Millisecond
	// maxAbsence is how long after that the node's sockets are given up. Their own connections may never break, if its machine has vanished.
	maxAbsence = 5 * time.Second
)

// node is one gateway of the datacenter.
type node struct {
	address string
	link    atomic.Pointer[link] // nil while there is no connection
	life    context.Context      // ends when it is removed, or the client closed
	remove  context.CancelFunc

	presence atomic.Pointer[presence]
	absent   time.Duration // counted in ticks, so that a pause of this process adds nothing
}

// presence ends when a node has been absent for too long. Then it has another.
type presence struct {
	context.Context
	end context.CancelFunc
}

func newPresence() *presence {
	ctx, end := context.WithCancel(context.Background())
	return &presence{ctx, end}
}

func (n *node) callRoll() {
	if n.absent += watchInterval; n.link.Load().healthy() {
		n.absent = 0
	} else if n.absent == maxAbsence {
		n.presence.Swap(newPresence()).end()
	}
}

// link is one connection to a node.
type link struct {
	conn          *transport.Conn
	address       string
	dc            wire.DC // an address may lead to another after a failover
	silent, ended atomic.Bool
	leads         atomic.Pointer[wire.Status]
}

func newLink(conn *transport.Conn, address string, welcome *wire.Welcome) *link {
	return &link{conn: conn, address: address, dc: wire.Addr(welcome.Addr).DC()}
}

func (l *link) healthy() bool { return l != nil && !l.silent.Load() }

// lost reports whether to give up on what was sent to the node.
func (l *link) lost(elsewhere bool) bool { return l.ended.Load() || elsewhere && l.silent.Load() }

func (l *link) leadsAny() bool {
	return slices.ContainsFunc(l.leads.Load().GetLeads(), func(term uint64) bool { return term != 0 })
}

// avoided reports whether the node is slow, and would only pass a shard's requests on to its leader.
func (l *link) avoided(shard wire.Shard) bool {
	status := l.leads.Load()
	leads := int(shard) < len(status.GetLeads()) && status.Leads[shard] != 0
	return status.GetHealth().GetSlow() && !leads
}

// awaitLoss returns once a link is lost, or ctx has ended.
func (c *Client) awaitLoss(ctx context.Context, l *link) {
	for ticks := time.Tick(watchInterval); ctx.Err() == nil && !l.lost(c.anyHealthy()); {
		select {
		case <-ctx.Done():
		case <-ticks:
		}
	}
}

// keep stays connected to a node for the life of both.
func (c *Client) keep(n *node) {
	if first := n.link.Load(); first != nil {
		stop := context.AfterFunc(n.life, first.conn.Close)
		c.serve(n, first)
		stop()
	}
	var last *transport.Refusal
	transport.KeepAs(n.life, n.address, c.tls, hello, c.tokens, func(conn *transport.Conn, welcome *wire.Welcome) {
		c.serve(n, newLink(conn, n.address, welcome))
	}, func(refusal *transport.Refusal) {
		if refusal != nil {
			c.refusal.Store(refusal)
		} else { // a node that has gone down since may have refused a token that has been replaced
			c.refusal.CompareAndSwap(last, nil)
		}
		last = refusal
	})
}

// standingRefusal returns why the nodes turn this client away, unless that is for a token whose successor is awaited.
func (c *Client) standingRefusal() *transport.Refusal {
	refusal := c.refusal.Load()
	if refusal == nil || refusal.Code == "" || refusal.Code == wire.CodeUnauthenticated && c.tokens.Awaited() {
		return nil
	}
	return refusal
}

// reconnect closes the connection to every node. Each is dialled again at once, and one that then stays absent loses its sockets.
func (c *Client) reconnect() {
	for _, n := range *c.roster.Load() {
		if l := n.link.Load(); l != nil {
			l.conn.Close()
		}
	}
}

func (c *Client) serve(n *node, l *link) {
	if n.link.Store(l); c.removed.Bars(l.conn) { // the news came during its greeting
		l.conn.Close()
	}
	c.refusal.Store(nil)
	_ = l.conn.Run(func(f wire.Frame) { // however it ends, the cure is another connection
		switch m := f.Body.(type) {
		case *wire.Reply:
			c.receive(l, f.Shard, m)
		case *wire.Part:
			c.streams.receive(m)
		case *wire.Welcome:
			c.learn(m, nil)
		case *wire.Status:
			l.leads.Store(m)
			c.followLeaders()
		}
	})
	n.link.Store(nil)
	l.ended.Store(true)
	c.streams.lose(l)
	c.sweep(true)
}

// followLeaders points each shard at the node that leads it in the newest term, if any does. So a node that is
// stopping is sent nothing more once it has handed over, and one that has started nothing until it has caught up.
func (c *Client) followLeaders() {
	c.following.Lock()
	defer c.following.Unlock()
	type lead struct {
		node int
		term uint64
	}
	newest := make([]lead, len(c.leaders))
	for i, n := range c.nodes() {
		l := n.link.Load()
		if l == nil {
			continue
		}
		for shard, term := range l.leads.Load().GetLeads() {
			if shard < len(newest) && term > newest[shard].term {
				newest[shard] = lead{i, term}
			}
		}
	}
	for shard, l := range newest {
		if l.term != 0 {
			c.leaders[shard].Store(int32(l.node))
		}
	}
}

// send tries the healthy nodes in turn, from the given one on, and returns the link that took the frame. Slow nodes come last.
// If a scope is given, only the links that have it will do.
func (c *Client) send(f wire.Frame, from int, scope *bearer.KeyScope, batch *transport.Batch) *link {
	nodes := c.nodes()
	for i := range 2 * len(nodes) {
		l, secondPass := nodes[(from+i)%len(nodes)].link.Load(), i >= len(nodes)
		if !l.healthy() || l.avoided(f.Shard) != secondPass || scope != nil && l.conn.KeyScope() != *scope {
			continue
		}
		batch.Hold(l.conn)
		sent := l.conn.Send(f)
		if sent {
			return l
		}
	}
	return nil
}

// watch looks for frozen nodes and overdue requests.
func (c *Client) watch() {
	ticker := time.NewTicker(watchInterval)
	defer ticker.Stop()
	for c.life.Err() == nil {
		select {
		case <-c.life.Done():
		case <-ticker.C:
		}
		silent := false
		for _, n := range c.nodes() {
			if l := n.link.Load(); l != nil {
				l.silent.Store(c.frozen(l, l.conn.Silence()))
				silent = silent || l.silent.Load()
			}
			n.callRoll()
		}
		c.sweep(silent)
		c.large.review(c.lag())
	}
}

// lag returns the longest that any node keeps pings waiting. One that leads nothing is left out, since it is sent next to nothing.
func (c *Client) lag() (worst time.Duration) {
	if !c.anyHealthy() {
		return maxSilence
	}
	for _, n := range c.nodes() {
		if l := n.link.Load(); l != nil && l.leadsAny() && !c.replaced(l) {
			worst = max(worst, l.conn.Lag())
		}
	}
	return worst
}

// frozen reports whether a node has been silent for so long that its requests should go to another.
func (c *Client) frozen(l *link, silence time.Duration) bool {
	return silence > maxSilence || silence > maxSilenceIfReplaced && c.replaced(l)
}

// replaced reports whether a node last said that it leads a shard which another now leads in a later term.
func (c *Client) replaced(l *link) bool {
	leads := l.leads.Load().GetLeads()
	for _, n := range c.nodes() {
		other := n.link.Load()
		if other == nil {
			continue
		}
		for shard, term := range other.leads.Load().GetLeads() {
			if shard < len(leads) && leads[shard] != 0 && term > leads[shard] {
				return true
			}
		}
	}
	return false
}

func (c *Client) anyHealthy() bool {
	for _, n := range c.nodes() {
		if n.link.Load().healthy() {
			return true
		}
	}
	return false
}
