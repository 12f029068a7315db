package node

import (
	"slices"
	"sync"

	"berth.dev/berth/internal/net/transport"
	"berth.dev/berth/internal/wire"
)

// clients keeps a node's clients told of which shards it leads, since they send each shard's requests to its leader,
// and of whether it is slow.
type clients struct {
	mu     sync.Mutex
	conns  map[*transport.Conn]struct{}
	status wire.Status
}

func (c *clients) add(conn *transport.Conn) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.conns == nil {
		c.conns = map[*transport.Conn]struct{}{}
	}
	c.conns[conn] = struct{}{}
	conn.Send(wire.Frame{Body: &c.status})
}

func (c *clients) remove(conn *transport.Conn) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.conns, conn)
}

func (c *clients) send(f wire.Frame) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for conn := range c.conns {
		conn.Send(f)
	}
}

func (c *clients) tell(leads []uint64, slow bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if slices.Equal(leads, c.status.Leads) && slow == c.status.Health.GetSlow() {
		return
	}
	c.status.Leads, c.status.Health = leads, &wire.Health{Slow: slow}
	for conn := range c.conns {
		conn.Send(wire.Frame{Body: &c.status})
	}
}
