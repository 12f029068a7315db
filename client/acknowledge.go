package client

import (
	"sync"

	"berth.dev/berth/internal/wire"
)

// tickets gathers the tickets that came with one shard's replies. Returning them lets the actors' homes drop their copies of
// those replies, which saves most of the cost of storing them.
type tickets struct {
	mu     sync.Mutex
	unsent []uint64
}

func (t *tickets) add(ticket uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.unsent) < wire.MaxTickets {
		t.unsent = append(t.unsent, ticket)
	}
}

func (t *tickets) take() []uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	taken := t.unsent
	t.unsent = nil
	return taken
}

// acknowledge returns all tickets, each to the node that leads its shard. One that cannot be sent is dropped.
func (c *Client) acknowledge() {
	nodes := c.nodes()
	for shard := range c.tickets {
		taken := c.tickets[shard].take()
		if len(taken) == 0 {
			continue
		}
		l := nodes[int(c.leaders[shard].Load())%len(nodes)].link.Load()
		if l.healthy() {
			l.conn.Send(wire.Frame{Shard: wire.Shard(shard), Body: &wire.Acknowledge{Tickets: taken}, Lazy: true})
		}
	}
}
