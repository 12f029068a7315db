package httpapi

// A socket's life once it is a WebSocket, and how it is read. socketwrite.go has how it is written.

import (
	"context"
	"errors"
	"io"
	"net/http"
	"time"
	"unicode/utf8"

	"github.com/gorilla/websocket"

	"berth.dev/berth/internal/net/limit"
	"berth.dev/berth/internal/wire"
)

// run makes the socket a WebSocket, and calls done once that has closed. It returns by then, or once the client is quiet.
func (s *socket) run(conn *websocket.Conn, actor Socket, done func()) {
	s.running, s.stopRunning = context.WithCancel(context.Background())
	s.done, s.draining = done, drainingOf(conn)
	if canIdle {
		s.idler.tcp, s.idler.task.Do = hijackedOf(conn).tcp(), s.resume
	}
	conn.SetPongHandler(s.onPong)
	s.pongs.write = func() error { return conn.WriteControl(websocket.PongMessage, nil, time.Time{}) }
	watchPieces(conn, func() { s.tookPiece.Store(true) })

	s.mu.Lock()
	s.conn, s.actor = conn, actor
	if s.hangUp = time.AfterFunc(patience, s.disconnect); !s.closed {
		s.hangUp.Stop()
	}
	s.startWriter()
	s.mu.Unlock()
	s.watch()
	s.serve()
}

// serve reads until the client is quiet, or else sees the socket to its end.
func (s *socket) serve() {
	end, idle := s.read()
	if idle {
		return
	}
	s.awaitParked()
	s.Close(end.code, end.reason)
	s.actor.Close(end.code, end.reason)
	if !end.answering {
		s.disconnect()
	}
	if end.unread {
		drain(s.conn)
	}
	s.awaitWriter()
	s.disconnect()
	s.hangUp.Stop()
	s.done()
}

// disconnect hangs up, which interrupts everything else.
func (s *socket) disconnect() {
	s.stopRunning()
	s.tellReader(func() { s.disconnected = true })
	if s.idler.tcp != nil {
		stopWatching(s.idler.tcp)
	}
	_ = s.conn.Close() // it may be closed already
	s.resume()         // since only a reader ends a socket
}

// ending is how a client's messages ended.
type ending struct {
	code      uint32
	reason    string
	answering bool // the client is owed the node's close
	unread    bool // it has yet to send its own
}

func refusal(code uint32, reason string) ending {
	return ending{code: code, reason: reason, answering: true, unread: true}
}

// read passes messages on until they end, or the socket has become idle.
func (s *socket) read() (_ ending, idle bool) {
	for conn := s.conn; ; {
		if s.idler.tcp != nil && !awaitMessage(conn) && s.rest() {
			return ending{}, true
		}
		kind, data, reserved, err := s.readMessage(s.disconnect, conn)
		if closed, ok := errors.AsType[*websocket.CloseError](err); ok && closed.Code != wire.CloseAbnormal {
			s.awaitParked()
			return s.echo(conn, closed), false
		}
		_, tooLarge := errors.AsType[*http.MaxBytesError](err)
		switch text := kind == websocket.TextMessage; {
		case tooLarge:
			return refusal(websocket.CloseMessageTooBig, ""), false
		case errors.Is(err, errNoRoom):
			return refusal(wire.CloseTryLater, wire.CloseReason(wire.Errorf(wire.CodeOverloaded, "%v", err))), false
		case err != nil:
			return ending{code: wire.CloseAbnormal}, false
		case text && !utf8.Valid(data):
			s.meter.account().Release(reserved)
			return refusal(websocket.CloseInvalidFramePayloadData, wire.CloseReason(badRequest("a text message is not UTF-8"))), false
		default:
			s.heard.Store(true)
			s.accept(received{data, text, reserved}, s.actor)
		}
	}
}

// pause blocks the reader for some time, or until the socket is closed.
func (s *socket) pause(wait time.Duration) (open bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	over := false
	timer := time.AfterFunc(wait, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		over = true
		s.readable.Broadcast()
	})
	defer timer.Stop()
	for !over && !s.closed {
		s.readable.Wait()
	}
	return !s.closed
}

// readMessage waits for as long as it takes a message to begin, and hangs up if that is not finished in time.
func (s *socket) readMessage(hangUp func(), conn *websocket.Conn) (kind int, data []byte, reserved int, err error) {
	kind, message, err := conn.NextReader()
	for err == nil && s.wroteClose() { // nobody will handle it, and the meter charges it as waste
		kind, message, err = conn.NextReader()
	}
	if err != nil {
		return 0, nil, 0, err
	}
	if s.unfinished == nil {
		s.unfinished = time.AfterFunc(maxMessageTime, hangUp)
	} else {
		s.unfinished.Reset(maxMessageTime)
	}
	defer s.unfinished.Stop()
	data, reserved, err = readPayload(s.meter, io.LimitReader(message, wire.MaxPost+1), wire.MaxPost+1)
	if len(data) > wire.MaxPost {
		data, reserved, err = s.readRest(data, message)
	}
	s.meter.used(framingBytes)
	return kind, data, reserved, err
}

// takeRoom reports whether a message may go to the gateway now. A large one brings its reservation with it.
func (s *socket) takeRoom(m received) bool {
	return s.closed || s.unhandled < maxUnhandled && (m.reserved > 0 || s.readAhead(len(m.data)))
}

// count counts a message until it is Handled.
func (s *socket) count(m received) {
	s.unhandled, s.reserved = s.unhandled+len(m.data)+inOverhead, s.reserved+m.reserved
}

// readAhead reports whether one more small message may wait for the actor. Past the first few, the namespace's account
// must have room to spare: each socket's own bound is not enough, since one token may open thousands.
func (s *socket) readAhead(bytes int) bool {
	if s.unhandled < limit.Small {
		return true
	}
	account := s.meter.account()
	if account.Tight() || !account.TryReserve(bytes+inOverhead) {
		return false
	}
	s.reserved += bytes + inOverhead
	return true
}

// watch pings a silent client while the socket runs, and hangs up on one that stays silent.
// One that has sent its close cannot answer. Its wait ends when the gateway has passed on its messages, or given up.
func (s *socket) watch() {
	time.AfterFunc(pingEvery, func() {
		if s.running.Err() == nil && (s.showsLife() || s.leaving.Load() || s.answers() || s.showsLife() || s.leaving.Load()) {
			s.watch()
		} else {
			s.disconnect()
		}
	})
}

// answers pings the client, and reports whether a pong comes in time.
func (s *socket) answers() bool {
	select {
	case <-s.pong: // it is too old to show anything
	default:
	}
	if s.pinging.CompareAndSwap(false, true) { // else the last is still stuck behind a message
		go func() {
			defer s.pinging.Store(false)
			_ = s.conn.WriteControl(websocket.PingMessage, nil, time.Time{}) // after a failure no pong comes
		}()
	}
	select {
	case <-s.pong:
		return true
	case <-s.running.Done():
	case <-time.After(patience):
	}
	return false
}

func (s *socket) onPong(string) error {
	select {
	case s.pong <- struct{}{}:
	default:
	}
	return nil
}
