package httpapi

import (
	"context"
	"net"
	"net/http"

	"github.com/coder/websocket"

	"berth.dev/berth/internal/wire"
)

const protocolFrames = "berth.frames"

// Framer is the part of a Backend that speaks the clients' framed protocol.
type Framer interface {
	// ServeFrames serves a client until its stream ends. From when it calls greeted, it counts the connection itself.
	ServeFrames(stream net.Conn, token string, greeted func())
}

// serveFrames carries frames in a WebSocket, which is the one upgrade that nearly every load balancer passes on.
func (h *handler) serveFrames(w http.ResponseWriter, r *http.Request, _ target) {
	if !wantsSocket(r) {
		setHeader(w, "Upgrade", "websocket")
		refuse(w, wire.Errorf(codeUpgradeRequired, "this route takes only a WebSocket"))
		return
	}
	token, _ := tokenOf(r, true) // it has been checked
	socket, err := accept(w, r, protocolFrames)
	if err != nil {
		return
	}
	defer func() { _ = socket.CloseNow() }() // it may be closed already
	c := connOf(r)
	stream := tunnel{Conn: websocket.NetConn(context.Background(), socket, websocket.MessageBinary), meter: c.meter}
	h.backend.ServeFrames(stream, token, c.stopCounting)
}

// tunnel is the bytes of a WebSocket's messages. The transport charges for those, and the meter for the rest of what is read.
type tunnel struct {
	net.Conn
	meter *meter
}

// Read drops what comes with an error, since the WebSocket library has not unmasked that. It could be the end of a request's body.
func (t tunnel) Read(p []byte) (int, error) {
	n, err := payload{t.Conn, t.meter}.Read(p)
	if err != nil {
		return 0, err
	}
	return n, nil
}

// Close drops the socket, since the WebSocket's own close would wait for the peer.
func (t tunnel) Close() error {
	t.meter.closed()
	return t.meter.Close()
}

// stopCounting takes a connection out of its party's count. It is still charged to that party's account.
func (c *conn) stopCounting() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.release()
}
