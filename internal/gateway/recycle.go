package gateway

import (
	"time"

	"berth.dev/berth/internal/wire"
)

// Fresh memory is in no cache, so a call that allocates its request and its messages spends much of its time on misses.
// A gateway therefore reuses them, by three rules:
//
//   - Transmit and Client.Send keep no Request or Reply, and no body of one, once they return.
//   - A Request that is given to Receive or Serve is the gateway's, and so is a Reply that it passes on to the sender of that.
//   - Nothing is reused before the end of the event in which its request has finished, since the callers of finish may still read it.

const maxSpareRequests = 256

// Client is the connection of a caller that sends frames.
type Client interface {
	// Send must not keep the reply.
	Send(wire.Shard, *wire.Reply)
	// Gone reports whether the caller has hung up. Its calls are then not repeated to a silent host.
	Gone() bool
}

// Presence is the connection of a caller over HTTP.
type Presence interface {
	// SeemsGone reports whether the caller has hung up, or has shut only its sending side, which looks the same.
	SeemsGone() bool
}

// origin is where a request's reply goes. One of done, client and sender is set.
type origin struct {
	done              func(*wire.Reply)
	presence          Presence // of done's caller, or nil
	client            Client
	sender, neighbour wire.Addr // another gateway, and the node that handed its frame over
}

// answer retraces the way of a request from another gateway. That one watches the way, and may have seen a cut that this node has yet to.
func (g *Gateway) answer(to *origin, reply *wire.Reply) {
	switch {
	case to.done != nil:
		to.done(reply)
	case to.client != nil:
		to.client.Send(g.Shard, reply)
	default:
		g.Transmit(wire.Frame{From: g.Self, To: to.sender, Via: to.neighbour, Shard: g.Shard, Body: reply})
	}
}

// Serve is Submit for a request that wire.ParseFrame has made, and which now belongs to the gateway.
func (g *Gateway) Serve(now time.Duration, m *wire.Request, client Client) {
	g.submit(now, m, nil, origin{client: client})
}

// recycler has the memory that a gateway reuses.
type recycler struct {
	finished, spare []*request
	outgoing        wire.Request // the attempt at a call that is being sent
}

// newRequest returns one that is zero but for its timer.
func (g *Gateway) newRequest() *request {
	if c, last := &g.recycler, len(g.recycler.spare)-1; last >= 0 {
		r := c.spare[last]
		c.spare[last], c.spare = nil, c.spare[:last]
		return r
	}
	r := new(request)
	r.timer.Fire = func() { g.onTimer(r) }
	return r
}

// retire leaves to the collector a request that something may still refer to: a queue that it has waited in, or a stream's relay.
func (c *recycler) retire(r *request) {
	if !r.waited && !r.Stream && len(c.finished) < maxSpareRequests {
		c.finished = append(c.finished, r)
	}
}

// endEvent recycles the requests that have finished. received is the message that the event brought, if any.
func (c *recycler) endEvent(received wire.Message) {
	for _, r := range c.finished {
		if r.done == nil {
			r.Recycle()
			if received == wire.Message(r.reply) {
				r.reply.Recycle()
			}
		}
		if *r = (request{timer: r.timer}); len(c.spare) < maxSpareRequests {
			c.spare = append(c.spare, r)
		}
	}
	clear(c.finished)
	c.finished = c.finished[:0]
}

// transmit wipes an attempt at a call once that is sent, so that a Transmit which keeps it fails at once.
func (g *Gateway) transmit(to wire.Addr, m wire.Message) bool {
	left := g.Transmit(wire.Frame{From: g.Self, To: to, Shard: g.Shard, Body: m})
	g.recycler.outgoing = wire.Request{}
	return left
}
