package httpapi

// The node uses gorilla/websocket because that leaves every wait to its caller. A client on a slow link may take 30 s to
// read what precedes a close or a pong, and a library with timeouts of its own would hang up first (journal/bugs/slow-socket-is-cut-off.md).

import (
	"bufio"
	"bytes"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/gorilla/websocket"

	"berth.dev/berth/internal/wire"
)

// An idle socket keeps no buffer for writing.
var writeBuffers sync.Pool

// accept upgrades a request to a WebSocket. It leaves the origin alone, since the handler has judged it. If it fails, it has answered.
// The caller must answer a close, and must bound every wait by closing the connection.
func accept(w http.ResponseWriter, r *http.Request, protocol string) (*websocket.Conn, error) {
	upgrader := websocket.Upgrader{
		Subprotocols: []string{protocol}, WriteBufferPool: &writeBuffers, CheckOrigin: func(*http.Request) bool { return true },
	}
	conn, err := upgrader.Upgrade(hijacker{w}, r, w.Header())
	if err != nil {
		return nil, err
	}
	m := meterOf(r)
	conn.SetCloseHandler(func(int, string) error { return nil })
	conn.SetPingHandler(func(text string) error {
		m.wasted(pingWaste)
		_ = conn.WriteControl(websocket.PongMessage, []byte(text), time.Time{}) // the next read sees a broken connection too
		return nil
	})
	return conn, nil
}

// hijacker gives the WebSocket library a wire.SocketConn, which begins with whatever came together with the request.
type hijacker struct{ http.ResponseWriter }

// Hijack implements http.Hijacker.
func (h hijacker) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	conn, buffers, err := http.NewResponseController(h.ResponseWriter).Hijack()
	if err != nil {
		return nil, nil, err
	}
	early := make([]byte, buffers.Reader.Buffered())
	_, _ = io.ReadFull(buffers, early) // they are in memory
	return &hijacked{Conn: conn, from: io.MultiReader(bytes.NewReader(early), wire.SocketConn{Conn: conn})}, buffers, nil
}

type hijacked struct {
	net.Conn
	from    io.Reader
	onPiece func() // may be nil
}

func (c *hijacked) Read(p []byte) (int, error) { return c.from.Read(p) }

// watchPieces has a function called whenever another wire.PieceBytes of a message have been written. It must come before any write.
func watchPieces(conn *websocket.Conn, onPiece func()) { conn.NetConn().(*hijacked).onPiece = onPiece }

func (c *hijacked) Write(p []byte) (written int, err error) {
	for c.onPiece != nil && len(p)-written > wire.PieceBytes {
		n, err := c.Conn.Write(p[written:][:wire.PieceBytes])
		if written += n; err != nil {
			return written, err
		}
		c.onPiece()
	}
	n, err := c.Conn.Write(p[written:])
	return written + n, err
}

// sendClose writes a close frame, after any message that is being written.
func sendClose(conn *websocket.Conn, code uint32, reason string) error {
	return conn.WriteControl(websocket.CloseMessage, websocket.FormatCloseMessage(int(code), reason), time.Time{})
}

// drain discards messages until the client answers a close, or the connection ends. If the node hung up while the client was
// still sending, TCP would reset the connection, and the client would lose what it had yet to read, the close included.
func drain(conn *websocket.Conn) {
	for {
		if _, _, err := conn.NextReader(); err != nil {
			return
		}
	}
}
