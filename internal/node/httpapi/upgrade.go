package httpapi

// The node uses gorilla/websocket because that leaves every wait to its caller. A client on a slow link may take 30 s to
// read what precedes a close or a pong, and a library with timeouts of its own would hang up first (journal/bugs/slow-socket-is-cut-off.md).

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/gorilla/websocket"

	"berth.dev/berth/internal/net/arrival"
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
	from := io.MultiReader(bytes.NewReader(early), wire.SocketConn{Conn: conn})
	return &hijacked{Conn: conn, from: from, buffer: buffers.Reader, writing: make(chan struct{}, 1)}, buffers, nil
}

type hijacked struct {
	net.Conn
	from    io.Reader
	buffer  *bufio.Reader // through which the library reads this
	onPiece func()        // may be nil

	// The library and a socket's writer both write here. Whatever may be written beside the library's is whole frames.
	writing   chan struct{} // a lock that may be held for long, as the library's own
	closeSent bool
}

func (c *hijacked) Read(p []byte) (int, error) { return c.from.Read(p) }

// watchPieces has a function called whenever another wire.PieceBytes of a message have been written. It must come before any write.
func watchPieces(conn *websocket.Conn, onPiece func()) { hijackedOf(conn).onPiece = onPiece }

func (c *hijacked) lock()   { c.writing <- struct{}{} }
func (c *hijacked) unlock() { <-c.writing }

// Write is the library's.
func (c *hijacked) Write(p []byte) (int, error) {
	c.lock()
	defer c.unlock()
	return c.write(p)
}

// writeFrames writes messages that are framed already. It must not be called while the library writes a message.
func (c *hijacked) writeFrames(frames []byte) error {
	c.lock()
	defer c.unlock()
	if c.closeSent {
		return websocket.ErrCloseSent
	}
	_, err := c.write(frames)
	return err
}

// beginClose sees to it that no message follows a close frame.
func (c *hijacked) beginClose() {
	c.lock()
	defer c.unlock()
	c.closeSent = true
}

// finalFrame is a bit of a frame's first byte.
const finalFrame = 0x80

// appendFrame frames a plain message, as in section 5.2 of RFC 6455.
func appendFrame(frames []byte, post *wire.Post) []byte {
	const twoByteLength = 126
	if frames = append(frames, finalFrame|byte(kindOf(post))); len(post.Data) < twoByteLength {
		frames = append(frames, byte(len(post.Data)))
	} else {
		frames = binary.BigEndian.AppendUint16(append(frames, twoByteLength), uint16(len(post.Data)))
	}
	return append(frames, post.Data...)
}

func kindOf(post *wire.Post) int {
	if post.Text {
		return websocket.TextMessage
	}
	return websocket.BinaryMessage
}

// beneath returns the connection under the node's own layers.
func (c *hijacked) beneath() net.Conn {
	if own, ok := c.Conn.(*conn); ok {
		return own.meter.Conn
	}
	return c.Conn
}

// tcp returns the socket at the bottom, or nil if the connection is of another kind.
func (c *hijacked) tcp() *arrival.Conn {
	switch under := c.beneath().(type) {
	case *arrival.Conn:
		return under
	case interface{ Socket() *arrival.Conn }:
		return under.Socket()
	}
	return nil
}

func hijackedOf(conn *websocket.Conn) *hijacked { return conn.NetConn().(*hijacked) }

func (c *hijacked) write(p []byte) (written int, err error) {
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
	hijackedOf(conn).beginClose()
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
