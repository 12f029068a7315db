package host

import (
	"unicode/utf8"

	"berth.dev/berth/internal/wire"
)

// A handler's view of its actor's connections. Like Put and Delete, these take effect only if the call succeeds.

// Event returns what has happened on a socket, or nil if this is an ordinary call.
func (c *Call) Event() *wire.SocketEvent {
	if c.socket == nil {
		return nil
	}
	return c.socket.event
}

// Connected reports whether a connection is open.
func (c *Call) Connected(id string) bool {
	entry := c.entry(id)
	return entry != nil && !entry.Closing
}

// SeekConnection returns the first open connection whose ID is at or after from.
func (c *Call) SeekConnection(from string) (id string, ok bool) {
	if !c.hasSockets() {
		return "", false
	}
	for {
		id, _, ok = c.socket.connections.seekOver(&c.sockets().connections, from)
		if !ok || c.Connected(id) {
			return id, ok
		}
		from = id + "\x00"
	}
}

// Attachment returns a copy of what is attached to a connection, even in its close hook.
func (c *Call) Attachment(id string) []byte {
	if !c.hasSockets() {
		return nil
	}
	value, _ := c.socket.connections.get(id)
	if value == nil {
		value, _ = c.sockets().connections.get(id)
	}
	return parseConnection(value).Attachment
}

// Attach replaces an open connection's attachment.
func (c *Call) Attach(id string, attachment []byte) {
	switch entry := c.entry(id); {
	case entry == nil || entry.Closing:
	case len(attachment) > wire.MaxAttachment:
		c.reject(wire.Errorf(wire.CodeTooLarge, "an attachment of %d bytes is over the limit of %d", len(attachment), wire.MaxAttachment))
	default:
		entry.Attachment = attachment
		c.socket.connections.set(id, wire.Marshal(entry))
		c.checkWrites()
	}
}

// Send posts a message to a connection, if that is open. The data must not be changed afterwards.
func (c *Call) Send(id string, data []byte, text bool) {
	if c.Connected(id) {
		c.post(&wire.Post{To: id, Data: data, Text: text})
	}
}

// Broadcast posts a message to all open connections but some. The data must not be changed afterwards.
func (c *Call) Broadcast(data []byte, text bool, except []string) {
	if _, some := c.SeekConnection(""); some {
		c.post(&wire.Post{Except: except, Data: data, Text: text})
	}
}

// Disconnect closes a connection after what has been posted to it. Its hook runs once its gateway has done so.
func (c *Call) Disconnect(id string, code int, reason string) {
	entry := c.entry(id)
	if entry == nil || entry.Closing {
		return
	}
	if code != 1000 && (code < 3000 || code > 4999) || len(reason) > wire.MaxReason || !utf8.ValidString(reason) {
		c.reject(wire.Errorf(wire.CodeActorError, "a close takes the code 1000 or 3000 to 4999, and at most %d bytes of UTF-8", wire.MaxReason))
	}
	entry.Closing = true
	c.socket.connections.set(id, wire.Marshal(entry))
	c.post(&wire.Post{To: id, Code: uint32(code), Reason: reason})
}

func (c *Call) post(post *wire.Post) {
	switch {
	case c.err != nil:
	case len(post.Data) > wire.MaxMessage:
		c.err = wire.Errorf(wire.CodeTooLarge, "a message of %d bytes is over the limit of %d", len(post.Data), wire.MaxMessage)
	case post.Text && !utf8.Valid(post.Data):
		c.err = errNotUTF8()
	case len(post.Data) > wire.MaxPost:
		c.postLarge(post)
	default:
		c.socket.add(post)
		c.checkWrites()
	}
}

func errNotUTF8() *wire.Error {
	return wire.Errorf(wire.CodeActorError, "a text message must be UTF-8")
}

// sockets returns the actor's, without the call's own writes.
func (c *Call) sockets() *sockets {
	if c.ended != nil {
		return c.ended.sockets
	}
	return c.actor.sockets
}

// hasSockets reports whether the actor may have connections, and if so readies the call to change them.
func (c *Call) hasSockets() bool {
	if c.sockets() == nil {
		return false
	}
	if c.socket == nil {
		c.socket = new(socketCall)
	}
	return true
}

// entry returns a copy of a connection's entry, or nil. One that is bound to an instance that has ended is closing.
func (c *Call) entry(id string) *wire.Connection {
	entry := c.savedEntry(id)
	if entry != nil {
		entry.Closing = entry.Closing || c.actor.inherited(entry)
	}
	return entry
}

func (c *Call) savedEntry(id string) *wire.Connection {
	if !c.hasSockets() {
		return nil
	}
	value, written := c.socket.connections.get(id)
	if !written {
		value, _ = c.sockets().connections.get(id)
	}
	if value == nil {
		return nil
	}
	return parseConnection(value)
}

func parseConnection(value []byte) *wire.Connection {
	entry := new(wire.Connection)
	assert(entry.UnmarshalVT(value) == nil, "a connection reads back as it was saved")
	return entry
}
