package httpapi

import (
	"cmp"

	"github.com/gorilla/websocket"

	"berth.dev/berth/internal/wire"
)

// echo answers a client's close, and returns the code and reason with which the socket ends.
// A client takes the echo to mean that its actor has all that it sent, and hundreds of messages may yet be given up. So it waits.
func (s *socket) echo(conn *websocket.Conn, closed *websocket.CloseError) ending {
	own, connected := s.awaitAnswer()
	switch {
	case !connected:
		return ending{code: wire.CloseAbnormal}
	case own != nil:
		return ending{code: own.Code, reason: own.Reason, answering: true}
	}
	_ = sendClose(conn, uint32(closed.Code), closed.Text) // a failure means that the client has gone
	return ending{code: uint32(closed.Code), reason: closed.Text}
}

// writeClose writes the node's own close. The reader hangs up once the client has answered it.
func (s *socket) writeClose(post *wire.Post) {
	s.tellReader(func() { s.ownClose = cmp.Or(s.ownClose, post) })
	if post.Code == wire.CloseAbnormal || sendClose(s.conn, post.Code, post.Reason) != nil { // no frame may have that code
		s.disconnect()
	}
}

func (s *socket) wroteClose() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.ownClose != nil
}

// awaitAnswer waits until a client's close can be answered. That is with an echo once the actor has handled all of its messages.
// If the node closes the socket first, as it does whenever it gives one up, it returns that close.
func (s *socket) awaitAnswer() (own *wire.Post, connected bool) {
	s.leaving.Store(true)
	s.mu.Lock()
	defer s.mu.Unlock()
	for {
		if s.unhandled == 0 && !s.closed {
			// The client is no longer pinged. Nothing else would end a socket whose
			// echo is never read, or whose host has skipped a message and posts no close.
			s.hangUp.Reset(patience)
		}
		switch {
		case s.disconnected:
			return nil, false
		case s.ownClose != nil:
			return s.ownClose, true
		case s.unwritable: // no echo can leave, and the actor should still hear the client's code
			return nil, true
		case s.unhandled == 0 && !s.skipped && !s.closed:
			return nil, true
		}
		s.readable.Wait()
	}
}

// tellReader makes a change for which the reader may be waiting.
func (s *socket) tellReader(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change()
	s.readable.Broadcast()
}
