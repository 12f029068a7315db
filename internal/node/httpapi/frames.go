package httpapi

import (
	"errors"
	"io"
	"net"
	"net/http"

	"github.com/gorilla/websocket"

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
		setHeader(w, "Sec-WebSocket-Version", "13")
		refuse(w, wire.Errorf(codeUpgradeRequired, "this route takes only a WebSocket"))
		return
	}
	token, _ := tokenOf(r, true) // it has been checked
	socket, err := accept(w, r, protocolFrames)
	if err != nil {
		return
	}
	defer socket.Close()
	c := connOf(r)
	h.backend.ServeFrames(newTunnel(socket, c.meter), token, c.stopCounting)
}

// tunnel is the bytes of a WebSocket's messages. The transport charges for those, and the meter for the rest of what is read.
type tunnel struct {
	net.Conn // beneath the WebSocket, for its addresses
	socket   *websocket.Conn
	meter    *meter
	message  io.Reader // what is left of the one being read, if any
}

func newTunnel(socket *websocket.Conn, m *meter) *tunnel {
	return &tunnel{Conn: socket.NetConn(), socket: socket, meter: m}
}

var errTextInTunnel = errors.New("a tunnel takes only binary messages")

func (t *tunnel) Read(p []byte) (int, error) {
	for {
		if t.message == nil {
			kind, message, err := t.socket.NextReader()
			if closed, ok := errors.AsType[*websocket.CloseError](err); ok && closed.Code != wire.CloseAbnormal {
				_ = sendClose(t.socket, uint32(closed.Code), "") // a failure means that the client has gone
				return 0, io.EOF
			}
			if err != nil {
				return 0, err
			}
			if kind != websocket.BinaryMessage {
				return 0, errTextInTunnel
			}
			t.message = message
		}
		n, err := payload{t.message, t.meter}.Read(p)
		if err == io.EOF { //nolint:errorlint // a reader returns it unwrapped
			t.message, err = nil, nil
		}
		if n > 0 || err != nil {
			return n, err
		}
	}
}

func (t *tunnel) Write(p []byte) (int, error) {
	if err := t.socket.WriteMessage(websocket.BinaryMessage, p); err != nil {
		return 0, err
	}
	return len(p), nil
}

// Close drops the socket, since TLS's own close could wait for the peer.
func (t *tunnel) Close() error {
	t.meter.closed()
	return t.meter.Close()
}

// stopCounting takes a connection out of its party's count. It is still charged to that party's account.
func (c *conn) stopCounting() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.release()
}
