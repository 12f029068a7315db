package actor

import (
	"bytes"
	"fmt"
	"iter"
	"net/url"
	"time"

	"berth.dev/berth/internal/sdkcore/host"
	"berth.dev/berth/internal/wire"
)

// Limits on WebSockets, in bytes. A call that breaks one fails with too_large. What it sends also counts towards [MaxWrites],
// but for messages of over 1 MiB, of which it may send 128 MiB.
const (
	MaxMessage    = wire.MaxMessage
	MaxAttachment = wire.MaxAttachment
)

// Message is one message on a WebSocket.
type Message struct {
	Data []byte
	Text bool // Data is UTF-8, and a browser sees a string
}

// Text makes a text message.
func Text(text string) Message { return Message{Data: []byte(text), Text: true} }

// Binary makes a binary message.
func Binary(data []byte) Message { return Message{Data: data} }

// ConnectRequest is what is known of a client that asks for a socket.
type ConnectRequest struct {
	// Query has the URL's parameters, but for Berth's own.
	Query url.Values
	// Datacenter is where the socket is held.
	Datacenter string
}

// Conn is one call's view of a WebSocket. To use it in a later call, keep its ID and see [Context.Conn].
// What its methods do takes effect if the call succeeds. They do nothing once it has closed.
//
// A Send or Close after the handler has returned is lost: the host logs an error, and closes the socket with the code 1012.
// But a kind with [Spec.BoundSockets] may keep a Conn, and its later sends go through the [Instance].
type Conn struct {
	ctx *Context
	id  string
}

// ID returns a name that no other connection has had or will have.
func (c Conn) ID() string { return c.id }

// Send sends a copy of a message. A socket gets all that is sent or broadcast to it, in order, or is closed.
func (c Conn) Send(m Message) {
	data := bytes.Clone(m.Data)
	c.post("Send", host.Send{Bytes: len(data), Do: func(call *host.Call) { call.Send(c.id, data, m.Text) }})
}

// SendEphemeral sends a copy of a message of up to 1 MiB that is never saved, such as a cursor's position.
// It keeps its place among the socket's other messages, but may be dropped: if the client is behind, or anything fails. That is why Send is not like this.
//
// If [Spec.OnMessage] sends only such messages and writes nothing, no disk is touched. It may then run again for the same message after a failure.
// See journal/ephemeral-messages.md.
func (c Conn) SendEphemeral(m Message) {
	data := bytes.Clone(m.Data)
	c.ctx.send("SendEphemeral", host.Send{Bytes: len(data), Ephemeral: true, Do: func(call *host.Call) { call.SendEphemeral(c.id, data, m.Text) }})
}

// Close closes the socket after all that has been sent on it. The code must be 1000, or 3000 to 4999, and the reason at most 123 bytes.
func (c Conn) Close(code int, reason string) {
	disconnect := func(call *host.Call) { call.Disconnect(c.id, code, reason) }
	c.post("Close", host.Send{Bytes: MaxAttachment, Do: disconnect})
	c.ctx.withCall(disconnect) // if it was queued, a loop that closes until none is left must still see that
}

// Attach keeps a copy of a small value with the connection, through sleep, reschedule and move.
func (c Conn) Attach(attachment []byte) {
	c.ctx.write("Attach", func(call *host.Call) { call.Attach(c.id, attachment) })
}

// Attachment returns a copy of what was last attached, or nil once the connection has gone.
func (c Conn) Attachment() (attachment []byte) {
	readable := c.ctx.readIfAble(func(call *host.Call) { attachment = call.Attachment(c.id) })
	if !readable && !c.ctx.call.Kind().BoundSockets { // a bound one has gone with its generation
		c.ctx.refuseRead()
	}
	return attachment
}

// Broadcast sends a copy of a message to every open connection but the exceptions. It costs the actor the same however many there are.
func (c *Context) Broadcast(m Message, except ...Conn) {
	ids := idsOf(except)
	late := c.send("Broadcast", broadcastOf(m, ids, false))
	if late {
		c.shard.do(func(core *host.Shard, now time.Duration) { core.LoseBroadcast(now, c.call, ids) })
	}
}

// BroadcastEphemeral is to Broadcast as [Conn.SendEphemeral] is to Send.
func (c *Context) BroadcastEphemeral(m Message, except ...Conn) {
	c.send("BroadcastEphemeral", broadcastOf(m, idsOf(except), true))
}

// Conn returns the connection with an ID, and whether it is open.
func (c *Context) Conn(id string) (conn Conn, open bool) {
	c.read(func(call *host.Call) { open = call.Connected(id) })
	return Conn{c, id}, open
}

// Conns yields the open connections. One whose node has vanished is among them for up to half a minute.
func (c *Context) Conns() iter.Seq[Conn] {
	return func(yield func(Conn) bool) {
		for id, ok := "", true; ok; {
			c.read(func(call *host.Call) { id, ok = call.SeekConnection(id + "\x00") })
			ok = ok && yield(Conn{c, id})
		}
	}
}

func (c *Context) withCall(use func(*host.Call)) {
	c.shard.mu.Lock()
	defer c.shard.mu.Unlock()
	use(c.call.View())
}

func (s Spec[S]) takesSockets() bool {
	return s.OnConnect != nil || s.OnMessage != nil || s.OnClose != nil
}

func (s Spec[S]) onSocketEvent(ctx *Context, state *S, _ []byte) ([]byte, error) {
	event := ctx.call.Event()
	switch conn := (Conn{ctx, event.Connection}); {
	case event.Kind == wire.SocketEvent_CONNECT && s.OnConnect != nil:
		query, err := url.ParseQuery(event.Query)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrBadRequest, err)
		}
		return nil, s.OnConnect(ctx, state, conn, ConnectRequest{Query: query, Datacenter: event.Datacenter})
	case event.Kind == wire.SocketEvent_MESSAGE && s.OnMessage != nil:
		return nil, s.OnMessage(ctx, state, conn, Message{Data: event.Data, Text: event.Text})
	case event.Kind >= wire.SocketEvent_CLOSE && s.OnClose != nil:
		return nil, s.OnClose(ctx, state, conn, int(event.Code), event.Reason)
	}
	return nil, nil
}
