package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/coder/websocket"

	"berth.dev/berth/internal/wire"
)

// maxCloseTime is how long Close waits for an actor that is behind.
const maxCloseTime = 2 * time.Minute

// Socket is a WebSocket to an actor. It stays open while the actor sleeps, restarts or moves.
// Until it closes, each side gets the other's messages once, in order and with no gap.
//
// It has a connection of its own, which outlives the Client. Keep calling Receive, even with
// nothing to expect: that answers the node's pings. The other methods may be called meanwhile.
// While the Client is open, it ends a Socket with [CloseBroken] once its node has been silent or out of reach for six seconds.
type Socket struct {
	// Actor says who accepted it.
	Actor Result

	conn     *websocket.Conn
	controls *controls
	ended    context.CancelFunc // stops the refreshing of its token, and the watch on its node

	reading chan struct{} // a lock that can be waited for under a context

	mu      sync.Mutex
	closing bool           // no more writes may begin
	writes  sync.WaitGroup // that have
	end     error          // of the first read that failed
}

// Message is one message on a Socket, of at most 32 MiB.
type Message struct {
	Data []byte
	Text bool // Data is UTF-8
}

// CloseError says how a Socket ended.
type CloseError struct {
	// Code is the WebSocket's: the actor's own, or one of those below.
	Code   int
	Reason string
	// Retryable means that messages may have been lost either way, and that a new Socket may work.
	Retryable bool
}

// The codes with which Berth closes a Socket.
const (
	CloseBroken    = wire.CloseAbnormal  // retryable: the connection broke
	CloseFailed    = wire.CloseFailed    // the actor failed to handle a message
	CloseLost      = wire.CloseLost      // retryable: a message may have been lost, or the node is stopping
	CloseTooSlow   = wire.CloseTryLater  // retryable: too much was waiting for Receive
	CloseDestroyed = wire.CloseDestroyed // the actor was destroyed

	CloseUnauthenticated = wire.CloseUnauthenticated // its token ran out with no other to follow, or its key was withdrawn
	CloseBlocked         = wire.CloseBlocked         // an operator has suspended its namespace, or revoked its token's subject
)

func (e *CloseError) Error() string {
	return strings.TrimSuffix(fmt.Sprintf("berth: the socket closed with code %d: %s", e.Code, e.Reason), ": ")
}

// newSocket takes a connection that has been accepted, with the headers of that answer and the token that it was opened with.
func (c *Client) newSocket(ctx context.Context, conn *websocket.Conn, controls *controls, node *presence, header http.Header, token string) *Socket {
	conn.SetReadLimit(wire.MaxMessage)
	actor := Result{ID: header.Get("Berth-Actor-Id"), Home: header.Get("Berth-Home"), Host: header.Get("Berth-Host")}
	actor.Generation, _ = strconv.ParseUint(header.Get("Berth-Generation"), 10, 64) // a node wrote it
	open, ended := context.WithCancel(context.WithoutCancel(ctx))
	s := &Socket{Actor: actor, conn: conn, controls: controls, ended: ended, reading: make(chan struct{}, 1)}
	go c.tokens.Follow(open, token, func(next string) {
		err := s.write(open, websocket.MessageText, []byte(wire.RefreshPrefix+next))
		if err != nil && !errors.Is(err, errClosing) { // Close still needs the watch
			ended()
		}
	})
	unwatch := context.AfterFunc(node, func() { _ = conn.CloseNow() })
	context.AfterFunc(open, func() { unwatch() })
	return s
}

// Send sends a message. It waits only while the actor is far behind. If ctx ends meanwhile, the Socket closes.
// It refuses, with [ErrBadRequest], a text that starts with a zero byte and "berth-token ".
func (s *Socket) Send(ctx context.Context, m Message) error {
	kind := websocket.MessageBinary
	if m.Text {
		if bytes.HasPrefix(m.Data, []byte(wire.RefreshPrefix)) {
			return &Error{Code: wire.CodeBadRequest, Detail: "a node would take this message for a token, and not pass it on"}
		}
		kind = websocket.MessageText
	}
	err := s.write(ctx, kind, m.Data)
	if err != nil && ctx.Err() != nil && !errors.Is(err, errClosing) {
		s.hangUp() // the library does not if the message had yet to be begun, and the next would then follow a gap
	}
	return closeError(ctx, err)
}

var errClosing = errors.New("the socket has been closed")

func (s *Socket) write(ctx context.Context, kind websocket.MessageType, data []byte) error {
	s.mu.Lock()
	if s.closing {
		s.mu.Unlock()
		return errClosing
	}
	s.writes.Add(1)
	s.mu.Unlock()
	defer s.writes.Done()
	select {
	case s.controls.turn <- struct{}{}:
		defer func() { <-s.controls.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	return s.conn.Write(ctx, kind, data)
}

// Receive returns the next message, or else a [*CloseError]. If ctx ends first, it returns its error, and the Socket closes.
func (s *Socket) Receive(ctx context.Context) (Message, error) {
	select {
	case s.reading <- struct{}{}:
		defer func() { <-s.reading }()
	case <-ctx.Done():
		s.hangUp()
		return Message{}, ctx.Err()
	}
	m, err := s.read(ctx)
	return m, closeError(ctx, err)
}

// read needs the lock for reading. The library tells only one reader how the socket ended, so that is kept for the others.
func (s *Socket) read(ctx context.Context) (Message, error) {
	kind, data, err := s.conn.Read(ctx)
	if err == nil {
		return Message{Data: data, Text: kind == websocket.MessageText}, nil
	}
	// The library may leave the connection open when ctx ends, even within a message, whose rest would then be read as frames.
	s.hangUp()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.end = cmp.Or(s.end, err)
	return Message{}, s.end
}

func (s *Socket) hangUp() {
	s.ended()
	_ = s.conn.CloseNow() // it may be closed already
}

// Close ends the Socket with the code 1000, and waits until the actor has handled all that was sent before.
// It returns nil only then. After a [*CloseError], even one with the code 1000, which is the actor's own close,
// the last messages may have been lost. It gives up after two minutes, and discards what the actor sends while it waits.
func (s *Socket) Close() error {
	s.mu.Lock()
	again, end := s.closing, s.end
	s.closing = true
	s.mu.Unlock()
	if again {
		return closeError(context.Background(), errClosing)
	}
	defer s.hangUp()
	if end != nil {
		return closeError(context.Background(), end)
	}

	timer := time.AfterFunc(maxCloseTime, s.hangUp)
	defer timer.Stop()
	go s.writeClose() // it may wait behind messages, and a node drops a client that does not read
	s.reading <- struct{}{}
	defer func() { <-s.reading }()
	for end == nil {
		_, end = s.read(context.Background())
	}
	echo := websocket.CloseError{Code: websocket.StatusNormalClosure} // the actor's close has a reason, if only wire.CloseMark
	if errors.Is(end, echo) {
		return nil
	}
	return closeError(context.Background(), end)
}

func (s *Socket) writeClose() {
	s.writes.Wait()
	s.controls.write(opcodeClose, binary.BigEndian.AppendUint16(nil, uint16(websocket.StatusNormalClosure)))
}

func closeError(ctx context.Context, err error) error {
	if closed, ok := errors.AsType[websocket.CloseError](err); ok {
		reason := strings.TrimPrefix(closed.Reason, wire.CloseMark)
		return &CloseError{Code: int(closed.Code), Reason: reason, Retryable: closed.Code == CloseLost || closed.Code == CloseTooSlow}
	}
	if err == nil {
		return nil
	}
	return cmp.Or[error](ctx.Err(), &CloseError{Code: CloseBroken, Reason: err.Error(), Retryable: true})
}
