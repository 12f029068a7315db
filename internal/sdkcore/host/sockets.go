package host

import (
	"cmp"
	"maps"
	"slices"

	"berth.dev/berth/internal/wire"
)

// A host never sees a socket. It keeps an entry for each connection, by which it takes each message
// once and in order, and it numbers what the actor posts. Both are writes, and are saved with the others.

// maxCloseHook is well within a call's time, so that a hook that hangs is found at fault, and is not tried again for ever.
const maxCloseHook = wire.MaxTimeout / 2

// sockets is what an actor has once it has been asked for a connection.
type sockets struct {
	connections table // by ID, each a wire.Connection; with every finished call's writes
	epoch, next uint64
	// lateCloses has the recipients of the closes that late sends have caused, since a call last changed the sockets.
	lateCloses map[string]bool

	unsaved   map[string]uint64 // by connection: the last message whose handling was not saved
	ephemeral ephemeralQueue
	large     largeMessages
	instance  *Instance // nil until a handler runs, and unless the kind binds its sockets
	instances uint32    // that have ended in this generation
}

// shardSockets is what the sockets of a shard's actors share.
type shardSockets struct {
	ephemeralTerm uint64 // the last whose leader has said that it takes ephemeral messages
	largeBytes    int
}

// advance must come before the actor's next Save is made, and before its next handler starts.
func (own *sockets) advance(s *Shard, a *actor) {
	if own != nil && a.phase < stopped {
		a.work.early.resumeOverdue(a.work, s.now)
		own.retireInstance(s, a)
		own.ephemeral.release(s, a)
	}
}

// end frees what a generation that is over has of its shard's.
func (own *sockets) end(s *Shard) {
	if own == nil {
		return
	}
	byID := func(a, b largeID) int {
		return cmp.Or(cmp.Compare(a.connection, b.connection), cmp.Compare(a.post, b.post))
	}
	for _, id := range slices.SortedFunc(maps.Keys(own.large), byID) {
		own.large.drop(s, id)
	}
}

// socketWrites is what one call, or a backlog, has done to an actor's sockets.
type socketWrites struct {
	connections writes
	posts       []*wire.Post
	postBytes   int

	// These are only a call's, and are never saved.
	ephemeral      []*wire.Post // each numbered by how many of the posts come before it
	ephemeralBytes int
	large          []largePost
	largeBytes     int
}

func (w *socketWrites) size() int {
	if w == nil {
		return 0
	}
	return w.connections.size + w.postBytes
}

// socketCall is the part of a Call that concerns sockets. Most have none.
type socketCall struct {
	socketWrites
	event    *wire.SocketEvent // nil in an ordinary call
	reply    []byte
	instance *Instance
}

func (a *actor) loadSockets(entries []*wire.Entry) {
	for _, e := range entries {
		switch {
		case len(e.Key) > 1 && e.Key[0] == wire.ConnectionPrefix:
			a.withSockets().connections.put(string(e.Key[1:]), present(e.Value))
		case len(e.Key) == 1 && e.Key[0] == wire.OutboxKey:
			var saved wire.Outbox
			assert(saved.UnmarshalVT(e.Value) == nil, "an outbox reads back as it was saved")
			a.withSockets().epoch, a.sockets.next = saved.Epoch, saved.Next
		}
	}
}

func (a *actor) withSockets() *sockets {
	if a.sockets == nil {
		a.sockets = &sockets{epoch: a.generation}
	}
	return a.sockets
}

// answerEvent settles the first queued call, which is a socket's event, if it needs no hook. It reports whether it did.
func (s *Shard) answerEvent(c *Call) bool {
	a := c.actor
	if a.lost && !a.kind.Restores {
		return false
	}
	reply, runs, err := s.prepareEvent(c)
	waits := err.GetCode() == wire.CodeOutOfOrder && a.work.early.setAside(a.work, s.now)
	if !runs && !waits {
		s.hold(a.work.queued.pop(), reply, err)
		s.flush(a)
	}
	return !runs
}

// prepareEvent readies a call to run the hook for its event, or returns its result if that has been handled already or is out of turn.
// It is asked again after each hook that must come first.
func (s *Shard) prepareEvent(c *Call) (reply []byte, runs bool, err *wire.Error) {
	own, event := c.actor.withSockets(), new(wire.SocketEvent)
	if event.UnmarshalVT(c.Request.Body) != nil || event.Kind < wire.SocketEvent_CONNECT || event.Kind > wire.SocketEvent_DOWNLOADED {
		return nil, false, wire.Errorf(wire.CodeBadRequest, "that is no event of a socket")
	}
	if event.Kind == wire.SocketEvent_LOST_SEND {
		s.closeLate(c.actor, event.Connection, event.Except)
		return nil, false, nil
	}
	if event.Kind >= wire.SocketEvent_DOWNLOAD {
		return own.large.download(s, event), false, nil
	}
	if event.Kind == wire.SocketEvent_SWEEP {
		if first, ok := own.connections.ceiling(event.Connection); ok && wire.PartyOf(first.key) == event.Connection {
			event.Connection = first.key
		}
	}
	c.socket = &socketCall{event: event}
	switch entry := c.entry(event.Connection); {
	case event.Kind == wire.SocketEvent_CONNECT && entry != nil: // its receipt has expired
		return nil, false, wire.Errorf(wire.CodeOutOfOrder, "the connection was made long ago")
	case event.Kind == wire.SocketEvent_CONNECT:
		// An earlier ephemeral message may have the number of its first post, and would reach it. A post for nobody comes between.
		if own.ephemeral.after > own.next {
			c.socket.add(&wire.Post{To: "nobody"})
		}
		c.socket.reply = wire.Marshal(&wire.Outbox{Epoch: own.epoch, Next: max(own.next, own.ephemeral.after), Bound: c.actor.kind.BoundSockets})
		c.socket.connections.set(event.Connection, c.actor.newConnection())
	case c.closes() && entry != nil:
		if entry.Failure != "" { // the client may have left before it could be told
			event.Code, event.Reason = wire.CloseFailed, entry.Failure
		} else if c.actor.inherited(entry) && !c.savedEntry(event.Connection).Closing {
			event.Code, event.Reason = wire.CloseLost, inheritedReason
		}
		c.removeConnection()
	case c.closes(), event.Number <= own.received(entry, event):
		return nil, false, nil
	case entry.GetClosing(), entry.GetFailure() != "":
		// With an empty reply, the gateway would tell a client that is closing that the message had been handled.
		return wire.Marshal(wire.Errorf(wire.CodeOutOfOrder, "the connection has been closed")), false, nil
	case entry == nil || event.Number > own.received(entry, event)+1:
		return nil, false, wire.Errorf(wire.CodeOutOfOrder, "that is not the connection's next message")
	case event.Kind == wire.SocketEvent_UPLOAD:
		return nil, false, own.upload(s, event)
	case event.Kind == wire.SocketEvent_UPLOADED:
		whole := own.large.assemble(event)
		if !whole {
			return nil, false, wire.Errorf(wire.CodeOutOfOrder, "a piece of the message is missing")
		}
	}
	return nil, true, nil
}

func (c *Call) closes() bool {
	kind := c.Event().GetKind()
	return kind == wire.SocketEvent_CLOSE || kind == wire.SocketEvent_SWEEP
}

// removeConnection is all that a close does besides its hook.
func (c *Call) removeConnection() {
	event := c.socket.event
	c.socket.socketWrites = socketWrites{}
	c.socket.connections.set(event.Connection, nil)
	if event.Kind == wire.SocketEvent_SWEEP { // its gateway may only have been cut off
		c.socket.reply = []byte(event.Connection)
		c.socket.add(&wire.Post{To: event.Connection, Code: event.Code, Reason: event.Reason})
	}
}

// failConnection closes the connection whose message has failed, in place of all that its hook did.
// Handlers still see the connection until its close hook runs, since the actor did not close it and has yet to hear.
//
// The failure must be saved before anyone hears of it. A gateway repeats a message that is slow to be answered, and
// that copy could otherwise succeed, here or in the next generation, after the client had been told that it failed.
func (c *Call) failConnection(err *wire.Error) {
	id := c.socket.event.Connection
	c.socket.socketWrites = socketWrites{}
	entry := c.savedEntry(id)
	entry.Received, entry.Failure = c.socket.event.Number-1, wire.CloseReason(err)
	c.socket.connections.set(id, wire.Marshal(entry))
	c.socket.add(&wire.Post{To: id, Code: wire.CloseFailed, Reason: entry.Failure})
	c.socket.reply = wire.Marshal(err)
}

// settleEvent turns a hook's result into its call's. If the hook for a message or a close fails, its
// writes are dropped, and the call succeeds in closing the connection.
func (c *Call) settleEvent(s *Shard, err *wire.Error) ([]byte, *wire.Error) {
	own, id := c.actor.sockets, c.Event().Connection
	own.large.drop(s, largeID{connection: id}) // even if it is to run again, since the hook may have changed the data
	if c.closes() {
		delete(own.unsaved, id)
	}
	if err == nil || err.Retryable() || c.Event().Kind == wire.SocketEvent_CONNECT {
		return c.socket.reply, err
	}
	c.writes, c.alarms, c.sleepAfter = writes{}, nil, 0
	c.shared = nil
	if c.closes() {
		c.removeConnection()
	} else {
		c.failConnection(err)
	}
	return c.socket.reply, nil
}

func (w *socketWrites) add(post *wire.Post) {
	w.posts, w.postBytes = append(w.posts, post), w.postBytes+postSize(post)
}

func postSize(post *wire.Post) int { return post.SizeVT() + entryOverhead }

func (c *Call) socketBytes() int {
	if c.socket == nil {
		return 0
	}
	return c.socket.size()
}

// commitSockets numbers a successful call's posts, and queues them and its connections to be saved.
func (a *actor) commitSockets(done *socketWrites) {
	backlog := &a.work.backlog
	if backlog.sockets == nil {
		backlog.sockets = new(socketWrites)
	}
	a.size.Receipts += done.connections.growthOver(&a.sockets.connections)
	done.connections.applyTo(&a.sockets.connections)
	backlog.sockets.connections.absorb(&done.connections)
	for _, post := range done.posts {
		post.Number = a.sockets.next
		a.sockets.next++
		backlog.sockets.add(post)
	}
	*done = socketWrites{}
}

// saveSockets adds the backlog's connections and posts to a Save.
func (a *actor) saveSockets(m *wire.Save) {
	own, unsaved := a.sockets, a.work.backlog.sockets
	if unsaved == nil {
		return
	}
	for id, value := range unsaved.connections.all() {
		m.Entries = append(m.Entries, &wire.Entry{Key: append([]byte{wire.ConnectionPrefix}, id...), Value: value, Deleted: value == nil})
	}
	m.Outbox = &wire.Outbox{Epoch: own.epoch, Next: own.next, Posts: unsaved.posts, Parties: own.parties()}
	unsaved.postBytes += own.ephemeral.addTo(m.Outbox)
}

// parties lists those that have a connection, in order.
func (own *sockets) parties() (parties []string) {
	for e, ok := own.connections.ceiling(""); ok; e, ok = own.connections.ceiling(wire.PartyOf(e.key) + "\xff") {
		parties = append(parties, wire.PartyOf(e.key))
	}
	return parties
}
