package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"github.com/coder/websocket"

	"berth.dev/berth/internal/wire"
)

// Socket is a WebSocket to an actor. It stays open while the actor sleeps, restarts or moves.
// Until it closes, each side gets the other's messages once, in order and with no gap.
//
// It has a connection of its own, which outlives the Client. Keep calling Receive, even with
// nothing to expect: that answers the node's pings. The other methods may be called meanwhile.
// While the Client is open, it ends a Socket with [CloseBroken] once its node has been silent or out of reach for six seconds.
type Socket struct {
	conn  *websocket.Conn
	ended context.CancelFunc // stops the refreshing of its token, and the watch on its node
	// Actor says who accepted it.
	Actor Result
}

// Message is one message on a Socket, of at most 1 MiB.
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
func (c *Client) newSocket(ctx context.Context, conn *websocket.Conn, node *presence, header http.Header, token string) *Socket {
	conn.SetReadLimit(wire.MaxMessage)
	actor := Result{ID: header.Get("Berth-Actor-Id"), Home: header.Get("Berth-Home"), Host: header.Get("Berth-Host")}
	actor.Generation, _ = strconv.ParseUint(header.Get("Berth-Generation"), 10, 64) // a node wrote it
	open, ended := context.WithCancel(context.WithoutCancel(ctx))
	go c.tokens.Follow(open, token, func(next string) {
		if conn.Write(open, websocket.MessageText, []byte(wire.RefreshPrefix+next)) != nil {
			ended()
		}
	})
	unwatch := context.AfterFunc(node, func() { _ = conn.CloseNow() })
	context.AfterFunc(open, func() { unwatch() })
	return &Socket{conn: conn, ended: ended, Actor: actor}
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
	return closeError(ctx, s.conn.Write(ctx, kind, m.Data))
}

// Receive returns the next message, or else a [*CloseError]. If ctx ends first, it returns its error, and the Socket closes.
func (s *Socket) Receive(ctx context.Context) (Message, error) {
	kind, data, err := s.conn.Read(ctx)
	if err != nil {
		s.ended()
	}
	return Message{Data: data, Text: kind == websocket.MessageText}, closeError(ctx, err)
}

// Close ends the Socket with the code 1000. The actor still gets what was sent before.
func (s *Socket) Close() error {
	defer s.ended()
	return closeError(context.Background(), s.conn.Close(websocket.StatusNormalClosure, ""))
}

func closeError(ctx context.Context, err error) error {
	if closed, ok := errors.AsType[websocket.CloseError](err); ok {
		return &CloseError{Code: int(closed.Code), Reason: closed.Reason, Retryable: closed.Code == CloseLost || closed.Code == CloseTooSlow}
	}
	if err == nil {
		return nil
	}
	return cmp.Or[error](ctx.Err(), &CloseError{Code: CloseBroken, Reason: err.Error(), Retryable: true})
}
