package host

import (
	"strings"
	"time"

	"berth.dev/berth/internal/wire"
)

// A send is late if its handler has already returned, as when it comes from a timer or through a connection that was kept.
// No call is left to save it with, so it is lost. A socket must never go on past a gap, so the host posts a close in its place.

var lateReason = wire.CloseReason(wire.Errorf(wire.CodeActorError, "a message was lost, because the actor sent it after its handler had returned"))

// Running reports whether what the call's handler does now can still take effect.
func (c *Call) Running() bool { return c.running() }

// Returned reports whether the call's handler has returned. One that was given up on may be neither running nor returned.
func (c *Call) Returned() bool { return !c.running() && !c.runaway }

// Watch looks for a late change that no method of a Call can see, because it is made straight to a handler's memory.
type Watch interface {
	// Check is called once: when the actor is given its next Watch, or its generation ends. It must not call the Shard.
	Check()
}

// SetWatch replaces the actor's Watch, unless the handler's turn is over.
func (c *Call) SetWatch(w Watch) {
	if c.running() {
		c.actor.setWatch(w)
	}
}

func (a *actor) setWatch(w Watch) {
	if a.watch != nil {
		a.watch.Check()
	}
	a.watch = w
}

// LoseSend closes the connection that a late send was meant for.
func (s *Shard) LoseSend(now time.Duration, c *Call, id string) {
	if c.actor.sockets == nil {
		return
	}
	if _, known := c.actor.sockets.connections.get(id); known {
		s.closeLate(now, c.actor, id, nil)
	}
}

// LoseBroadcast closes the connections that a late broadcast was meant for.
func (s *Shard) LoseBroadcast(now time.Duration, c *Call, except []string) {
	if c.actor.sockets == nil {
		return
	}
	if _, some := c.actor.sockets.connections.ceiling(""); some {
		s.closeLate(now, c.actor, "", except)
	}
}

// closeLate commits a close at once, so that it is numbered ahead of anything that a running handler goes on to send.
func (s *Shard) closeLate(now time.Duration, a *actor, to string, except []string) {
	if a.phase > stopping { // the generation can save nothing more
		return
	}
	s.setTime(now)
	post := &wire.Post{To: to, Except: except, Code: wire.CloseLost, Reason: lateReason}
	// Nothing slows late sends as a full backlog does calls. One close for everybody keeps the Save within its limit.
	if s.engage(a).backlog.size()+post.SizeVT() >= maxBacklog {
		post.To, post.Except = "", nil
	}
	recipients := post.To + "\x00" + strings.Join(post.Except, "\x00")
	if !a.sockets.lateCloses[recipients] {
		if a.sockets.lateCloses == nil {
			a.sockets.lateCloses = make(map[string]bool)
		}
		a.sockets.lateCloses[recipients] = true
		a.commitSockets(&socketWrites{posts: []*wire.Post{post}})
	}
	s.advance(a)
}
