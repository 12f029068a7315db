package actortest

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"slices"

	"berth.dev/berth/actor"
	"berth.dev/berth/internal/wire"
)

// ErrClosed is what [Conn.Send] returns once its socket has closed.
var ErrClosed = errors.New("actortest: the socket is closed")

// party starts the ID of every connection.
const party = "00000000000000000000"

// Conn is a client's end of a WebSocket.
type Conn struct {
	a        *Actor
	id       string
	subject  string
	sent     uint64
	received []actor.Message
	code     int // 0 while it is open
	reason   string
	start    *wire.Outbox // what was posted before this is not for it; nil until it is accepted
	early    []*wire.Post // that came before that was known
}

// Connect opens a socket to the actor, with the parameters of its URL, which may be nil. It fails if OnConnect does.
func (a *Actor) Connect(query url.Values) (*Conn, error) {
	c := &Conn{a: a, id: fmt.Sprint(party, "-", a.h.number()), subject: a.h.subject}
	a.conns = append(a.conns, c) // the hook may already send on it
	reply := a.call(c.request(&wire.SocketEvent{Kind: wire.SocketEvent_CONNECT, Query: query.Encode(), Datacenter: datacenter}))
	if reply.Error != nil {
		c.drop(wire.CloseRefused, "")
		return nil, errorOf(reply)
	}
	c.start = new(wire.Outbox)
	if err := c.start.UnmarshalVT(reply.Body); err != nil {
		return nil, err
	}
	a.h.settle(func() {
		for _, post := range c.early {
			c.take(post)
		}
	})
	c.early = nil
	return c, nil
}

func (c *Conn) take(post *wire.Post) {
	switch {
	case c.start == nil:
		c.early = append(c.early, post)
	case c.code != 0, post.Number < c.start.Next, post.To != "" && post.To != c.id, slices.Contains(post.Except, c.id):
	case post.Code != 0 && c.a.doomed:
		c.drop(int(post.Code), post.Reason)
	case post.Code != 0:
		c.close(int(post.Code), post.Reason)
	default:
		c.received = append(c.received, actor.Message{Data: bytes.Clone(post.Data), Text: post.Text})
	}
}

// ID returns what [actor.Conn.ID] does.
func (c *Conn) ID() string { return c.id }

// Send sends a message. If OnMessage fails, that is returned, and the socket closes with the code 1011.
func (c *Conn) Send(m actor.Message) error {
	if c.code != 0 {
		return ErrClosed
	}
	if len(m.Data) > wire.MaxMessage {
		c.Close(1009, "")
		return ErrClosed
	}
	c.sent++
	event := &wire.SocketEvent{Kind: wire.SocketEvent_MESSAGE, Number: c.sent, Data: m.Data, Text: m.Text}
	if len(m.Data) > wire.MaxPost {
		event = c.upload(event)
	}
	var reply *wire.Reply
	c.a.h.settle(func() {
		c.a.send(c.request(event), func(r *wire.Reply) {
			if reply = r; r.Error != nil {
				c.close(wire.CloseLost, wire.CloseReason(r.Error))
			}
		})
	})
	if len(reply.Body) > 0 { // OnMessage failed, and the host has closed the socket
		reply.Error = new(wire.Error)
		if err := reply.Error.UnmarshalVT(reply.Body); err != nil {
			return err
		}
	}
	return errorOf(reply)
}

// Received returns the messages that have arrived since it was last called. It first runs what an [actor.Instance] has queued.
func (c *Conn) Received() (messages []actor.Message) {
	c.a.h.settle(func() {})
	messages, c.received = c.received, nil
	return messages
}

// Close closes the socket from the client's side, and runs OnClose. The code 1006 is a client that vanished.
func (c *Conn) Close(code int, reason string) {
	c.a.h.settle(func() { c.close(code, reason) })
}

// Closed reports whether the socket has closed, from either side, and with what.
func (c *Conn) Closed() (code int, reason string, closed bool) { return c.code, c.reason, c.code != 0 }

func (c *Conn) request(event *wire.SocketEvent) *wire.Request {
	event.Connection, event.Oldest = c.id, c.sent
	return &wire.Request{Op: wire.Op_CALL, Key: c.a.key, Method: wire.SocketMethod, Body: wire.Marshal(event), Subject: c.subject}
}

func (c *Conn) close(code int, reason string) {
	if c.code == 0 {
		c.drop(code, reason)
		c.a.send(c.request(&wire.SocketEvent{Kind: wire.SocketEvent_CLOSE, Code: uint32(code), Reason: reason}), func(*wire.Reply) {})
	}
}

// drop closes a socket without telling the actor.
func (c *Conn) drop(code int, reason string) {
	c.code, c.reason = code, reason
	c.a.conns = slices.DeleteFunc(c.a.conns, func(other *Conn) bool { return other == c })
}

func (a *Actor) dropConns(code int, why *wire.Error) {
	for len(a.conns) > 0 {
		a.conns[0].drop(code, wire.CloseReason(why))
	}
}

// deliver hands out a Save's posts, and keeps the rest of its outbox for the actor's next wake.
func (a *Actor) deliver(outbox *wire.Outbox) {
	a.entries[string(wire.OutboxKey)] = wire.Marshal(&wire.Outbox{Epoch: outbox.Epoch, Next: outbox.Next})
	posts := slices.Concat(outbox.Ephemeral, outbox.Posts)
	slices.SortStableFunc(posts, func(a, b *wire.Post) int { return cmp.Compare(a.Number, b.Number) })
	a.post(posts)
}
