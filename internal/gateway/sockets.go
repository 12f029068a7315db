package gateway

import (
	"time"

	"berth.dev/berth/internal/gateway/sockets"
	"berth.dev/berth/internal/wire"
)

// Sockets returns the WebSockets that this gateway holds, ready for an event at the given time.
func (g *Gateway) Sockets(now time.Duration) *sockets.Sockets {
	g.now = now
	return g.sockets
}

// reportsLostSend reports whether a call of wire.SocketMethod is the one that a host may make. Only a host's request has a chain.
func reportsLostSend(m *wire.Request) bool {
	event := new(wire.SocketEvent)
	return m.Op == wire.Op_CALL && m.Id != "" && len(m.Chain) > 0 && len(m.Body) <= wire.MaxBody &&
		event.UnmarshalVT(m.Body) == nil && event.Kind == wire.SocketEvent_LOST_SEND
}

// newSockets gives them the only way to call wire.SocketMethod with any other event.
func (g *Gateway) newSockets() *sockets.Sockets {
	return sockets.New(sockets.Config{
		Cluster: g.Cluster, Self: g.Self, Random: g.Random, Note: g.Note, FirstChannel: g.lastNumber,
		Now:    func() time.Duration { return g.now },
		Call:   func(m *wire.Request, done func(*wire.Reply)) { g.start(g.now, m, nil, origin{done: done}) },
		Leader: func(dc wire.DC) wire.Addr { return g.View().Leader(dc, g.Shard) },
		Send:   func(dc wire.DC, m *wire.Follow) { g.transmit(wire.LeaderAddr(dc), m) },
	})
}

// errorOf returns a request's error. If a socket's message fails in its hook, the call that carried it succeeds in saving
// that failure, and has the error as its body.
func errorOf(m *wire.Request, reply *wire.Reply) *wire.Error {
	if reply.Error != nil || m.Method != wire.SocketMethod || len(reply.Body) == 0 {
		return reply.Error
	}
	event, failure := new(wire.SocketEvent), new(wire.Error)
	if event.UnmarshalVT(m.Body) != nil || event.Kind != wire.SocketEvent_MESSAGE || failure.UnmarshalVT(reply.Body) != nil {
		return nil
	}
	return failure
}
