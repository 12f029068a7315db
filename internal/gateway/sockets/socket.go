package sockets

import (
	"cmp"
	"time"

	"berth.dev/berth/internal/base/timer"
	"berth.dev/berth/internal/wire"
)

const (
	// So many of a socket's messages may be on their way. After a failure it is one, and doubles with each round trip.
	maxWindow = 256
	// A socket closes if its actor has taken nothing for this long, which outlasts the loss of a host and a slow move.
	maxStall               = 20 * time.Second
	minBackoff, maxBackoff = 10 * time.Millisecond, time.Second
	// Its close waits this long for an actor that is only busy, as one is whose handler streams.
	maxBusyClose = time.Hour
	// No attempt at a call reaches a host this long after the call has failed.
	lastEcho = wire.MaxTimeout + 3*wire.MaxFrameAge
)

// phase is where a socket is in its life. It only ever rises.
type phase uint8

const (
	connecting phase = iota
	open
	closing // its client is gone; its last messages, and then its close, are on their way
	over
)

// Socket is one client's connection to an actor.
type Socket struct {
	s       *Sockets
	client  Client
	party   *party
	id      string
	actor   string // its ID
	subject string
	phase   phase
	next    uint64 // the first post that it has not had, unless it subscribes
	place   int    // in its party's audience
	onRoll  int
	held    held

	unhandled []*wire.SocketEvent // oldest first; the last may be its close
	numbered  uint64              // messages so far
	sent      int                 // of the unhandled, since the last failure
	inFlight  int                 // calls
	window    int
	failed    bool // some call has, so all after it will, and no more are made until it resumes
	busy      bool // the last to fail found no time or room at the actor
	failures  int  // in a row
	movedAt   time.Duration
	retry     timer.Timer
	upload    *upload // of its last large message
}

// connect asks the actor to accept the socket. If that may have happened and the answer is lost, the client is refused, and
// the actor gets a close once no attempt at the connect can still arrive.
func (k *Socket) connect(m *wire.Request, query string) {
	s := k.s
	p := s.partyFor(m.Key)
	p.add(k)
	call := request(m.Key, cmp.Or(m.Id, p.id), &wire.SocketEvent{
		Kind: wire.SocketEvent_CONNECT, Connection: k.id, Query: query, Datacenter: s.Cluster.Datacenters[s.Self.DC()].Name,
	})
	// The key is secret, or a caller could leave a receipt under it, and pass for accepted.
	call.Home, call.NoCreate, call.IdempotencyKey = m.Home, m.NoCreate, wire.ConnectKeyPrefix+wire.NewID(s.Random)
	call.CreateForbidden = m.CreateForbidden
	call.Subject, call.TimeoutMs, call.TimeoutFrom = k.subject, m.TimeoutMs, m.TimeoutFrom
	s.Call(call, func(reply *wire.Reply) {
		p.connecting--
		switch {
		case reply.Error == nil:
			k.onAccepted(reply)
		case reply.Error.Maybe && reply.Id != "":
			k.refuse(reply)
			k.actor, k.phase, k.movedAt = reply.Id, closing, s.Now()+lastEcho
			k.unhandled = append(k.unhandled, k.closeEvent(wire.CloseAbnormal, ""))
			s.Note("closed a connection that may have been made")
			s.after(&k.retry, lastEcho)
		case reply.Error.Code == wire.CodeStaleActor && m.Id == "" && call.Id != "":
			s.Note("connected to a key's next actor")
			p.retire()
			p.forget(k)
			k.connect(m, query)
		default:
			k.refuse(reply)
			p.remove(k)
		}
	})
}

func (k *Socket) refuse(reply *wire.Reply) {
	k.phase = over
	if reply.Error.Code == wire.CodeUnknownMethod {
		reply.Error.Detail = "this kind of actor takes no WebSockets"
	}
	k.client.Opened(reply)
}

func (k *Socket) onAccepted(reply *wire.Reply) {
	// An honest host's answer is two numbers. A long one could take 90 times its bytes once it is decoded.
	const longestAnswer = 64
	var outbox wire.Outbox
	home, known := k.s.Cluster.DC(reply.Home)
	if len(reply.Body) > longestAnswer || outbox.UnmarshalVT(reply.Body) != nil || !known || !k.party.admits(reply.Id, outbox.Epoch) {
		// The hook has run. Nobody will follow that outbox for this party, so its home will close the connection.
		k.refuse(&wire.Reply{Id: reply.Id, Error: &wire.Error{
			Code: wire.CodeUnavailable, Detail: "the actor changed while the socket was opened", Maybe: true,
		}})
		k.party.remove(k)
		return
	}
	k.actor, k.phase, k.next = reply.Id, open, outbox.Next
	k.party.audience.shared = k.client.Join(k.party.audience.shared)
	k.client.Opened(reply)
	k.party.join(k, home, outbox.Epoch)
	if outbox.Bound {
		k.party.startProbing()
	}
	if k.s.stopped {
		k.drop(wire.CloseLost, wire.CloseReason(errStopping))
	}
}

// Say passes on a message from the client, once the socket has opened. The data must not be changed afterwards.
func (k *Socket) Say(data []byte, text bool) {
	if k.phase == open {
		k.numbered++
		k.queue(&wire.SocketEvent{Kind: wire.SocketEvent_MESSAGE, Connection: k.id, Number: k.numbered, Data: data, Text: text})
	}
}

// Close says that the client has gone, once the socket has opened. The actor is told after the client's last message.
func (k *Socket) Close(code uint32, reason string) {
	if k.phase == open {
		k.party.leave(k)
		k.phase = closing
		k.queue(k.closeEvent(code, reason))
	}
}

// drop closes the socket from this side.
func (k *Socket) drop(code uint32, reason string) {
	if k.phase == open {
		k.client.Close(code, reason)
		k.Close(code, reason)
	}
}

func (k *Socket) closeEvent(code uint32, reason string) *wire.SocketEvent {
	return &wire.SocketEvent{Kind: wire.SocketEvent_CLOSE, Connection: k.id, Code: code, Reason: reason}
}

// deliver hands the client a post, unless it has had it.
func (k *Socket) deliver(post *wire.Post) {
	if k.phase != open {
		return
	}
	k.party.audience.unsubscribe(k)
	if post.Number < k.next {
		return
	}
	k.next = post.Number + 1
	if post.Size == 0 && len(k.held.posts) == 0 {
		k.pass(post)
	} else if kept := k.hold(post); !kept {
		k.drop(wire.CloseTryLater, wire.CloseReason(wire.Errorf(wire.CodeOverloaded, "too much was waiting behind a large message")))
	}
}

// pass gives the client a message or a close.
func (k *Socket) pass(post *wire.Post) {
	if post.Code == wire.CloseFailed {
		k.s.Note("closed a socket whose message failed")
	}
	if post.Code != 0 {
		k.abort(post.Code, post.Reason)
	} else if !k.client.Deliver(post) {
		k.Drop()
	}
}

// SlowReason is that of the close for a client that is too far behind. Its code is wire.CloseTryLater.
var SlowReason = wire.CloseReason(wire.Errorf(wire.CodeOverloaded, "the client read too slowly"))

// Drop closes the socket because its client is too far behind.
func (k *Socket) Drop() {
	k.s.Note("dropped a slow reader")
	k.drop(wire.CloseTryLater, SlowReason)
}

// abort closes the socket, and gives up the messages that the actor has yet to take.
func (k *Socket) abort(code uint32, reason string) {
	last := k.closeEvent(code, reason)
	if k.phase == open {
		k.client.Close(code, reason)
		k.party.leave(k)
	}
	k.phase, k.unhandled, k.sent, k.movedAt = closing, []*wire.SocketEvent{last}, 0, k.s.Now()
	k.client.Dropped()
	k.pump()
}

func (k *Socket) queue(event *wire.SocketEvent) {
	if len(k.unhandled) == 0 {
		k.movedAt = k.s.Now()
	}
	k.unhandled = append(k.unhandled, event)
	k.pump()
}

// pump sends what the window allows. The host takes a message only in its turn, and a close at any time, so that goes alone.
func (k *Socket) pump() {
	for k.phase != over && !k.failed && k.sent < len(k.unhandled) && k.inFlight < k.window {
		event := k.unhandled[k.sent]
		if event.Kind == wire.SocketEvent_CLOSE && k.sent > 0 {
			return
		}
		if len(event.Data) > wire.MaxPost {
			if k.sent > 0 {
				return
			}
			if whole := k.uploadPieces(event); !whole {
				return
			}
			event = uploaded(event)
		}
		k.sent++
		k.call(event, func(reply *wire.Reply) { k.onReply(event, reply) })
	}
}

func (k *Socket) call(event *wire.SocketEvent, done func(*wire.Reply)) {
	k.inFlight++
	event.Oldest = k.unhandled[0].Number
	call := request(k.party.key, k.actor, event)
	call.Subject, call.Repeat = k.subject, k.failures > 0
	k.s.Call(call, done)
}

// onReply takes the outcome of the call that carried a message, or the close.
func (k *Socket) onReply(event *wire.SocketEvent, reply *wire.Reply) {
	k.inFlight--
	err, closes := reply.Error, event.Kind == wire.SocketEvent_CLOSE
	switch {
	case k.phase == over:
		return
	case closes && err == nil:
		k.party.remove(k)
		return
	case err == nil:
		if len(reply.Body) > 0 { // the close that tells the client so comes by way of the outbox, and may be far behind
			k.client.Skipped()
		}
		k.onHandled(event.Number)
	case !closes && !k.awaits(event.Number):
	case err.Code == wire.CodeStaleActor && k.phase == open:
		// Its last posts may be on their way, and the party will hear of its end after them.
		k.failed = true
	case err.Code == wire.CodeStaleActor, err.Code == wire.CodeStateLost && closes:
		k.party.remove(k)
		return
	case err.Retryable() || err.Code == wire.CodeOutOfOrder || closes:
		k.failed, k.busy = true, err.Code == wire.CodeTimeout || err.Code == wire.CodeOverloaded
		k.upload.onRefusal(event, err)
	default:
		// This attempt did not reach the hook, but another still may, so the message's fate is unknown.
		// If the hook itself fails, the host saves that, and its close comes by way of the outbox.
		k.abort(wire.CloseLost, wire.CloseReason(err))
	}
	k.goOn()
}

// goOn follows the end of a call.
func (k *Socket) goOn() {
	if !k.failed {
		k.pump()
	} else if k.inFlight == 0 {
		k.goBack()
	}
}

// awaits reports whether a message is among the unhandled.
func (k *Socket) awaits(number uint64) bool {
	return len(k.unhandled) > 0 && k.unhandled[0].Kind == wire.SocketEvent_MESSAGE && k.unhandled[0].Number <= number
}

// onHandled takes the news that a message has been handled, and so have all before it.
func (k *Socket) onHandled(number uint64) {
	for k.awaits(number) {
		k.client.Handled(len(k.unhandled[0].Data))
		k.unhandled[0], k.unhandled = nil, k.unhandled[1:]
		k.sent, k.window, k.failures, k.movedAt = k.sent-1, min(k.window+1, maxWindow), 0, k.s.Now()
	}
}

// goBack starts again from the oldest unhandled message, after a pause.
func (k *Socket) goBack() {
	switch {
	case len(k.unhandled) == 0:
		k.resume()
	case k.s.Now()-k.movedAt < maxStall,
		// A sweep would tell the hook of a loss, in place of the client's code.
		k.unhandled[0].Kind == wire.SocketEvent_CLOSE && k.unhandled[0].Code != wire.CloseLost && k.busy && k.s.Now()-k.movedAt < maxBusyClose,
		// No home sweeps a party that is followed, so a close is given up only with the whole party.
		k.unhandled[0].Kind == wire.SocketEvent_CLOSE && len(k.party.audience.open)+k.party.connecting > 0:
		k.s.Note("sent a socket's messages again")
		wait := min(minBackoff<<min(k.failures, 8), maxBackoff)
		k.failures++
		k.s.after(&k.retry, wait/2+time.Duration(k.s.Random()%uint64(wait/2)))
	case k.unhandled[0].Kind == wire.SocketEvent_MESSAGE:
		k.abort(wire.CloseLost, wire.CloseReason(errStalled))
		k.resume()
	default:
		k.party.retire() // so that it ends, and the home sweeps this one up
		k.party.remove(k)
	}
}

func (k *Socket) resume() {
	k.failed, k.sent, k.window = false, 0, 1
	k.upload.rewind()
	k.pump()
}

var errStalled = wire.Errorf(wire.CodeUnavailable, "the actor has not taken a message for too long")
