package httpapi

import (
	"bufio"
	"errors"
	"os"
	"sync"
	"time"

	"github.com/gorilla/websocket"

	"berth.dev/berth/internal/base/loop"
	"berth.dev/berth/internal/net/arrival"
)

// Most sockets only listen. So the reader of one that has gone quiet returns, and gives up its stack and its buffer.
// The loop's poller starts another when more arrives. journal/idle-sockets.md has the measurements.

// quietAfter is how long a reader waits for a client's next message, which spares a busy client a new one for each.
const quietAfter = 100 * time.Millisecond

var readBuffers = sync.Pool{New: func() any { return bufio.NewReader(nil) }}

// idler is the state of a socket that can do without a reader.
type idler struct {
	tcp  *arrival.Conn // nil if it cannot
	task loop.Task
	idle bool // under the socket's lock
}

// rest leaves a quiet socket with no reader, unless that is impossible. If it reports true, the caller must return.
func (s *socket) rest() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.disconnected || watchReadable(s.idler.tcp, &s.idler.task) != nil {
		return false
	}
	buffer, spare := hijackedOf(s.conn).buffer, new(bufio.Reader)
	*spare, *buffer = *buffer, bufio.Reader{} // the library keeps the pointer
	spare.Reset(nil)
	readBuffers.Put(spare)
	s.idler.idle = true
	return true
}

// resume starts a reader, if the socket is idle.
func (s *socket) resume() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.idler.idle {
		return
	}
	s.idler.idle = false
	go func() {
		loop.AwaitTurn() // all of an audience may answer at once
		stopWatching(s.idler.tcp)
		c := hijackedOf(s.conn)
		*c.buffer = *readBuffers.Get().(*bufio.Reader)
		c.buffer.Reset(c)
		s.serve()
	}()
}

// awaitMessage reports false if the client has gone quiet, and nothing that it sent is left above the kernel.
// It must be called between frames. It takes pings and pongs itself, since the library would go on to wait for a message.
func awaitMessage(conn *websocket.Conn) bool {
	buffer := hijackedOf(conn).buffer
	for wait := quietAfter; ; wait = 0 {
		if buffer.Buffered() == 0 {
			// These fail only on a closed connection, and then so does the read. The library meets that error again.
			_ = conn.SetReadDeadline(time.Now().Add(wait))
			_, err := buffer.Peek(1)
			if _ = conn.SetReadDeadline(time.Time{}); err != nil {
				return !errors.Is(err, os.ErrDeadlineExceeded)
			}
		}
		if took := takePingOrPong(conn, buffer); !took {
			return true
		}
	}
}

// takePingOrPong handles the next frame, if all of it has been read and it is well formed. All else is the library's.
func takePingOrPong(conn *websocket.Conn, buffer *bufio.Reader) bool {
	const masked, headBytes, longest = 0x80, 6, 125
	frame, _ := buffer.Peek(buffer.Buffered()) // they are in memory
	if len(frame) < headBytes || frame[1] < masked || int(frame[1]-masked) > min(longest, len(frame)-headBytes) {
		return false
	}
	handle := conn.PongHandler()
	if frame[0] == finalFrame|websocket.PingMessage {
		handle = conn.PingHandler()
	} else if frame[0] != finalFrame|websocket.PongMessage {
		return false
	}
	mask, text := frame[2:headBytes], frame[headBytes:][:frame[1]-masked]
	for i := range text {
		text[i] ^= mask[i%len(mask)]
	}
	_ = handle(string(text))                     // neither handler fails
	_, _ = buffer.Discard(headBytes + len(text)) // they are in memory
	return true
}
