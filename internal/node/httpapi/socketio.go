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

// run returns once the WebSocket has closed.
func (s *socket) run(conn *websocket.Conn, actor Socket) {
	ctx, cancel := context.WithCancel(context.Background())
	hangUp := func() { // which interrupts everything else
		cancel()
		s.tellReader(func() { s.disconnected = true })
		_ = conn.Close() // it may be closed already
	}
	s.mu.Lock()
	if s.hangUp = time.AfterFunc(patience, hangUp); !s.closed {
		s.hangUp.Stop()
	}
	s.mu.Unlock()
	defer s.hangUp.Stop()
	conn.SetPongHandler(s.onPong)
	s.pongs.write = func() error { return conn.WriteControl(websocket.PongMessage, nil, time.Time{}) }
	watchPieces(conn, func() { s.tookPiece.Store(true) })
	s.draining = drainingOf(conn)
	s.watch(ctx, hangUp, conn)

	s.startWriter(ctx, conn, actor)
	end := s.read(hangUp, conn, actor)
	s.awaitParked()
	s.Close(end.code, end.reason)
	actor.Close(end.code, end.reason)
	if !end.answering {
		hangUp()
	}
	if end.unread {
		drain(conn)
	}
	s.awaitWriter()
	hangUp()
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

// read passes messages on until they end.
func (s *socket) read(hangUp func(), conn *websocket.Conn, actor Socket) ending {
	for {
		kind, data, reserved, err := s.readMessage(hangUp, conn)
		if closed, ok := errors.AsType[*websocket.CloseError](err); ok && closed.Code != wire.CloseAbnormal {
			s.awaitParked()
			return s.echo(conn, closed)
		}
		_, tooLarge := errors.AsType[*http.MaxBytesError](err)
		switch text := kind == websocket.TextMessage; {
		case tooLarge:
			return refusal(websocket.CloseMessageTooBig, "")
		case errors.Is(err, errNoRoom):
			return refusal(wire.CloseTryLater, wire.CloseReason(wire.Errorf(wire.CodeOverloaded, "%v", err)))
		case err != nil:
			return ending{code: wire.CloseAbnormal}
		case text && !utf8.Valid(data):
			s.meter.account().Release(reserved)
			return refusal(websocket.CloseInvalidFramePayloadData, wire.CloseReason(badRequest("a text message is not UTF-8")))
		default:
			s.heard.Store(true)
			s.accept(received{data, text, reserved}, actor)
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

// watch pings a silent client until ctx ends, and hangs up on one that stays silent.
// One that has sent its close cannot answer. Its wait ends when the gateway has passed on its messages, or given up.
func (s *socket) watch(ctx context.Context, hangUp func(), conn *websocket.Conn) {
	time.AfterFunc(pingEvery, func() {
		if ctx.Err() == nil && (s.showsLife() || s.leaving.Load() || s.answers(ctx, conn) || s.showsLife() || s.leaving.Load()) {
			s.watch(ctx, hangUp, conn)
		} else {
			hangUp()
		}
	})
}

// answers pings the client, and reports whether a pong comes in time.
func (s *socket) answers(ctx context.Context, conn *websocket.Conn) bool {
	select {
	case <-s.pong: // it is too old to show anything
	default:
	}
	if s.pinging.CompareAndSwap(false, true) { // else the last is still stuck behind a message
		go func() {
			defer s.pinging.Store(false)
			_ = conn.WriteControl(websocket.PingMessage, nil, time.Time{}) // after a failure no pong comes
		}()
	}
	select {
	case <-s.pong:
		return true
	case <-ctx.Done():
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
