package node

import (
	"context"
	"net"
	"sync"
	"time"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/gateway/sockets"
	"berth.dev/berth/internal/net/arrival"
	"berth.dev/berth/internal/net/transport"
	"berth.dev/berth/internal/node/httpapi"
	"berth.dev/berth/internal/wire"
)

// socket lets any goroutine drive one of a lane's sockets.
type socket struct {
	lane *lane
	core *sockets.Socket
}

// Connect implements httpapi.Connector.
func (n *node) Connect(request *wire.Request, query string, client sockets.Client) httpapi.Socket {
	s := &socket{lane: n.lanes[wire.ShardOf(request.Key, len(n.lanes))]}
	s.lane.withSockets(func(all *sockets.Sockets) { s.core = all.Open(request, query, client) })
	return s
}

func (s *socket) Say(data []byte, text bool) {
	s.lane.withSockets(func(*sockets.Sockets) { s.core.Say(data, text) })
}

func (s *socket) Close(code uint32, reason string) {
	s.lane.withSockets(func(*sockets.Sockets) { s.core.Close(code, reason) })
}

func (s *socket) Drop() {
	s.lane.withSockets(func(*sockets.Sockets) { s.core.Drop() })
}

func (l *lane) withSockets(event func(*sockets.Sockets)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	event(l.gateway.Sockets(clock.Now()))
}

func (n *node) closeSockets() {
	for _, l := range n.lanes {
		l.withSockets((*sockets.Sockets).Stop)
	}
}

func (n *node) countSockets() (byLane []int, count int) {
	byLane = make([]int, len(n.lanes))
	for i, l := range n.lanes {
		l.withSockets(func(all *sockets.Sockets) { byLane[i] = all.Count() })
		count += byLane[i]
	}
	return byLane, count
}

// serveWeb gives the Go client its WebSockets and tasks' output, on the port and under the TLS that it uses for all else.
func (n *node) serveWeb(ctx context.Context) {
	server := httpapi.NewServer(httpapi.GoClientHandler(n))
	context.AfterFunc(ctx, func() { _ = server.Close() })
	_ = server.Serve(httpapi.Guard(n.web, nil, n.tenants)) // it ends only by being closed
}

// webConn is a connection on which the Go client opens one WebSocket.
type webConn struct {
	net.Conn
	socket    *arrival.Conn
	greetedAt time.Duration
}

// Sending lets the node see that a slow client is still reading.
func (c webConn) Sending() (acknowledged uint64, waiting bool) { return c.socket.Sending() }

// Socket returns what lies beneath TLS.
func (c webConn) Socket() *arrival.Conn { return c.socket }

// Arrived dates the request from the node's greeting, since the client sends it as soon as it has read that.
func (c webConn) Arrived() time.Duration { return c.greetedAt }

// webListener is a net.Listener of connections that have been accepted elsewhere.
type webListener struct {
	conns  chan net.Conn
	closed chan struct{}
	once   sync.Once
}

func newWebListener() *webListener {
	return &webListener{conns: make(chan net.Conn), closed: make(chan struct{})}
}

func (s *webListener) adopt(conn *transport.Conn) {
	socket, err := arrival.Adopt(conn.Socket().(*net.TCPConn))
	if err != nil {
		return // it has been closed
	}
	conn.SetSocket(socket)
	select {
	case s.conns <- webConn{conn.Stream(), socket, conn.GreetedAt()}:
	case <-s.closed:
		_ = conn.Stream().Close() // the node is stopping
	}
}

func (s *webListener) Accept() (net.Conn, error) {
	select {
	case conn := <-s.conns:
		return conn, nil
	case <-s.closed:
		return nil, net.ErrClosed
	}
}

func (s *webListener) Close() error {
	s.once.Do(func() { close(s.closed) })
	return nil
}

func (*webListener) Addr() net.Addr { return new(net.TCPAddr) }
