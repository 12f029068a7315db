package httpapi

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"io"
	"net"
	"net/http"

	"berth.dev/berth/internal/wire"
)

// A client takes the echo of its close to mean that its actor has all that it sent. The WebSocket library echoes a close as soon
// as it reads one, when hundreds of messages may be waiting that could still be given up. So the close is held back beneath it.

// The parts of a frame's first two bytes, from RFC 6455.
const (
	finalBit, opcodeBits, opcodeClose = 0x80, 0x0f, 0x08
	maskBit, lengthBits               = 0x80, 0x7f
	length16, length64                = 126, 127
	maskBytes                         = 4
)

// holdingWriter gives the WebSocket library a closeHolder for a connection.
type holdingWriter struct {
	http.ResponseWriter
	socket *socket
}

// Hijack implements http.Hijacker.
func (w holdingWriter) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	conn, buffers, err := http.NewResponseController(w.ResponseWriter).Hijack()
	if err != nil {
		return nil, nil, err
	}
	early := make([]byte, buffers.Reader.Buffered()) // a close may be among these
	_, _ = io.ReadFull(buffers, early)               // they are in memory
	return &closeHolder{Conn: conn, socket: w.socket, from: io.MultiReader(bytes.NewReader(early), wire.SocketConn{Conn: conn})}, buffers, nil
}

// closeHolder is a client's connection, on which a close frame cannot be read until the socket knows how to answer it.
// The library reads on only when it has passed on every message before that frame, so by then they have all been counted.
type closeHolder struct {
	net.Conn
	socket *socket
	from   io.Reader
	frames frameScanner
	held   []byte // what has been read, from the close on
	passed bool
}

func (h *closeHolder) Read(p []byte) (int, error) {
	if h.passed {
		return h.from.Read(p)
	}
	if h.held == nil {
		n, err := h.from.Read(p)
		before := h.frames.untilClose(p[:n])
		if before == n {
			return n, err
		}
		h.held = bytes.Clone(p[before:n])
		if before > 0 {
			return before, nil
		}
	}
	own, err := h.socket.awaitAnswer()
	if err != nil {
		return 0, err
	}
	if own != nil {
		h.held = closeFrame(own) // the library's echo may overtake the node's own close, so it must say the same
	}
	h.from, h.passed = io.MultiReader(bytes.NewReader(h.held), h.from), true
	return h.from.Read(p)
}

// Close also interrupts a Read that is holding a close.
func (h *closeHolder) Close() error {
	h.socket.disconnect()
	return h.Conn.Close()
}

// closeFrame returns a close as a client would send it, with a mask of zeros.
func closeFrame(post *wire.Post) []byte {
	reason := post.Reason
	if len(reason) > wire.MaxReason {
		reason = ""
	}
	frame := []byte{finalBit | opcodeClose, maskBit | byte(2+len(reason)), 0, 0, 0, 0}
	return append(binary.BigEndian.AppendUint16(frame, uint16(post.Code)), reason...)
}

// frameScanner finds where a client's frames begin. Whether they are valid is for the library to say.
type frameScanner struct {
	header  [framingBytes]byte
	have    int    // of the header
	payload uint64 // bytes that are yet to come
}

// untilClose takes the next bytes of the connection, and returns how many of them come before a close frame.
func (f *frameScanner) untilClose(p []byte) int {
	for i := 0; i < len(p); {
		switch {
		case f.payload > 0:
			skipped := min(f.payload, uint64(len(p)-i))
			f.payload, i = f.payload-skipped, i+int(skipped)
		case f.have == 0 && p[i]&opcodeBits == opcodeClose:
			return i
		default:
			f.takeHeaderByte(p[i])
			i++
		}
	}
	return len(p)
}

func (f *frameScanner) takeHeaderByte(b byte) {
	f.header[f.have] = b
	f.have++
	if f.have < 2 {
		return
	}
	size, length := 2, uint64(f.header[1]&lengthBits)
	switch length {
	case length16:
		size, length = 4, uint64(binary.BigEndian.Uint16(f.header[2:]))
	case length64:
		size, length = 10, binary.BigEndian.Uint64(f.header[2:])
	}
	if f.header[1]&maskBit != 0 {
		size += maskBytes
	}
	if f.have == size {
		f.have, f.payload = 0, length
	}
}

// awaitAnswer waits until a client's close can be answered. That is with an echo once the actor has handled all of its messages.
// If the node closes the socket first, as it does whenever it gives one up, it returns that close.
func (s *socket) awaitAnswer() (own *wire.Post, err error) {
	s.leaving.Store(true)
	s.mu.Lock()
	defer s.mu.Unlock()
	for {
		if s.unhandled == 0 && !s.closed {
			// The client is no longer pinged. Nothing else would end a socket whose close
			// is never finished, or whose host has skipped a message and posts no close.
			s.hangUp.Reset(patience)
		}
		switch {
		case s.disconnected:
			return nil, net.ErrClosed
		case s.ownClose != nil:
			return s.ownClose, nil
		case s.unwritable: // no echo can leave, and the actor should still hear the client's code
			return nil, nil
		case s.unhandled == 0 && !s.skipped && !s.closed:
			return nil, nil
		}
		s.readable.Wait()
	}
}

func (s *socket) disconnect() { s.tellReader(func() { s.disconnected = true }) }

// tellReader makes a change for which the reader may be waiting.
func (s *socket) tellReader(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change()
	s.readable.Broadcast()
}
