package node

import (
	"context"
	"sync"
	"sync/atomic"

	"berth.dev/berth/internal/tenant/auth"
	"berth.dev/berth/internal/wire"
	"berth.dev/berth/internal/wire/stream"
)

// maxHeldParts bounds the cost of the parts that a node holds back. A stream's window does not, since a host may ignore it.
const maxHeldParts = 32 << 20

// heldParts passes on the parts of one client's streams, and holds them back while the node is not current.
// A node that has been frozen finds parts from after a revocation that it has yet to hear of. By the time that
// it is current, it has closed the connections of those who have been stopped.
type heldParts struct {
	gate  *auth.Gate
	conn  frameSender
	total *atomic.Int64 // the cost of what the whole node holds

	mu     sync.Mutex
	frames []wire.Frame
	cost   int64
}

// frameSender is a transport.Conn.
type frameSender interface {
	Send(wire.Frame) bool
	Close()
}

// send does not block. What is still held when ctx ends is dropped.
func (h *heldParts) send(ctx context.Context, shard wire.Shard, part *wire.Part) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.frames) == 0 && h.gate.Current() {
		tell(h.conn, shard, part)
		return
	}
	cost := int64(stream.Cost(nil)) + int64(part.SizeVT()) //nolint:gosec // a small constant
	if h.total.Add(cost) > maxHeldParts {
		h.total.Add(-cost)
		h.conn.Close() // so that the client knows that something is lost
		return
	}
	h.cost += cost
	if h.frames = append(h.frames, wire.Frame{Shard: shard, Body: part}); len(h.frames) == 1 {
		go h.release(ctx)
	}
}

func (h *heldParts) release(ctx context.Context) {
	for done := false; !done; {
		wanted := h.gate.AwaitCurrent(ctx)
		h.mu.Lock()
		if done = !wanted || h.gate.Current(); done { // it may have been frozen again, and have taken more parts since
			for i := 0; wanted && i < len(h.frames); i++ {
				tell(h.conn, h.frames[i].Shard, h.frames[i].Body)
			}
			h.total.Add(-h.cost)
			h.frames, h.cost = nil, 0
		}
		h.mu.Unlock()
	}
}
