package host

import (
	"unicode/utf8"

	"berth.dev/berth/internal/wire"
)

// An ephemeral message is never saved. It leaves under the same two rules as a reply: once every write before it is saved, and
// under a lease. Whatever cannot be sent then is dropped. See journal/ephemeral-messages.md.

// maxEphemeralWaiting bounds the bytes of an actor's ephemeral messages that wait for a Save.
const maxEphemeralWaiting = 4 << 20

// SendEphemeral is Send for a message that may be dropped.
func (c *Call) SendEphemeral(id string, data []byte, text bool) {
	if c.hasSockets() {
		c.postEphemeral(&wire.Post{To: id, Data: data, Text: text}, c.Connected(id))
	}
}

// BroadcastEphemeral is Broadcast for a message that may be dropped.
func (c *Call) BroadcastEphemeral(data []byte, text bool, except []string) {
	if c.hasSockets() {
		_, some := c.SeekConnection("")
		c.postEphemeral(&wire.Post{Except: except, Data: data, Text: text}, some)
	}
}

func (c *Call) postEphemeral(post *wire.Post, hasRecipient bool) {
	own := c.socket
	own.ephemeralBytes += postSize(post) // even with no recipient, so that a user who is alone writes nothing either
	switch {
	case len(post.Data) > wire.MaxPost:
		c.reject(wire.Errorf(wire.CodeTooLarge, "an ephemeral message of %d bytes is over the limit of %d", len(post.Data), wire.MaxPost))
	case own.ephemeralBytes > MaxWrites:
		c.reject(wire.Errorf(wire.CodeTooLarge, "the call's ephemeral messages are over the limit of %d bytes", MaxWrites))
	case post.Text && !utf8.Valid(post.Data):
		c.reject(errNotUTF8())
	case hasRecipient:
		post.Number = uint64(len(own.posts))
		own.ephemeral = append(own.ephemeral, post)
	}
}

// ephemeralQueue is an actor's ephemeral messages that have yet to leave, oldest first.
type ephemeralQueue struct {
	waiting []ephemeralBatch
	after   uint64 // the number of the last that was queued, plus 1
	bytes   int
}

// ephemeralBatch is those of one call.
type ephemeralBatch struct {
	posts []*wire.Post
	bytes int
	after uint64 // the Save that must be acknowledged first
}

// commitEphemeral queues a successful call's ephemeral messages. Its other posts must not have been numbered yet.
func (c *Call) commitEphemeral() {
	a, own := c.actor, c.socket
	if own == nil || len(own.ephemeral) == 0 || a.work.unsaved || a.sockets.ephemeral.bytes >= maxEphemeralWaiting {
		return
	}
	batch := ephemeralBatch{own.ephemeral, own.ephemeralBytes, a.latestSave()}
	if c.wrote() && a.work.backlog.empty() { // its own writes begin the next
		batch.after += a.journal.ahead() + 1
	}
	for _, post := range batch.posts {
		post.Number += a.sockets.next
	}
	q := &a.sockets.ephemeral
	q.after = batch.posts[len(batch.posts)-1].Number + 1
	q.waiting, q.bytes, own.ephemeral = append(q.waiting, batch), q.bytes+batch.bytes, nil
}

func (q *ephemeralQueue) pop() ephemeralBatch {
	batch := q.waiting[0]
	q.waiting[0], q.waiting, q.bytes = ephemeralBatch{}, q.waiting[1:], q.bytes-batch.bytes
	return batch
}

// addTo moves into a new Save the messages that come before one of its posts, and returns their bytes.
// The leader may publish those posts before the host has heard of their commit, and a message that is overtaken is dropped.
func (q *ephemeralQueue) addTo(m *wire.Outbox) (bytes int) {
	for len(q.waiting) > 0 && q.waiting[0].posts[0].Number < m.Next && bytes+q.waiting[0].bytes <= maxBacklog {
		batch := q.pop()
		m.Ephemeral, bytes = append(m.Ephemeral, batch.posts...), bytes+batch.bytes
	}
	return bytes
}

func (q *ephemeralQueue) release(s *Shard, a *actor) {
	for len(q.waiting) > 0 && q.waiting[0].after <= a.saved {
		batch := q.pop()
		if s.leasedFor(a) && s.sockets.ephemeralTerm == s.term {
			s.send(s.leader, &wire.Ephemeral{Key: a.key, Id: a.id, Generation: a.generation, Posts: batch.posts})
		}
	}
}

// received returns the number of the last message that is known to have been handled.
// An earlier generation may have handled some without saving that, and then only their gateway knows.
func (own *sockets) received(entry *wire.Connection, event *wire.SocketEvent) uint64 {
	if entry == nil {
		return 0
	}
	return max(entry.Received, own.unsaved[event.Connection], max(event.Oldest, 1)-1)
}

// noteHandled records that the hook for a message has succeeded.
//
// That need not be saved if the hook wrote nothing and its messages were ephemeral, since a second run can only repeat those.
// Nor need it be for a bound socket, whose messages no later generation handles.
func (c *Call) noteHandled() {
	event := c.Event()
	if event.GetKind() != wire.SocketEvent_MESSAGE {
		return
	}
	c.actor.work.early.resumeAfter(c.actor.work, event)
	own, entry := c.actor.sockets, c.savedEntry(event.Connection)
	if c.wrote() || entry.BoundTo == 0 && (c.socket.ephemeralBytes == 0 || event.Oldest == 0) {
		entry.Received = event.Number
		c.socket.connections.set(event.Connection, wire.Marshal(entry))
		return
	}
	if own.unsaved == nil {
		own.unsaved = make(map[string]uint64)
	}
	own.unsaved[event.Connection] = event.Number
}
