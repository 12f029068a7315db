package gateway

import (
	"berth.dev/berth/internal/wire"
)

// ChangeTimeout is how long a gateway waits for a home to destroy, move or reschedule an actor, before it asks again.
const ChangeTimeout = timeoutRemote

// token is how a home knows a repeat of a change.
func (r *request) token() uint64 { return wire.ChangeToken(r.Op, r.home, r.IdempotencyKey) }

// keepsToken reports whether the binding must remember a change. Over HTTP an attempt at a move may come after a failover,
// which can lose the history that is among the actor's state. A move that changes nothing is spared that if there can be none.
func (r *request) keepsToken(b *wire.Binding) bool {
	return r.KeepReceipt || r.BriefReply && r.Op == wire.Op_MOVE && (b.Home != r.home || b.FailoverLease != 0)
}

// change asks an actor's home to destroy, move or reschedule it. Naming the version
// keeps a late duplicate from undoing whatever happens to the key next.
func (g *Gateway) change(r *request, b *wire.Binding) {
	if r.Op == wire.Op_MOVE && !g.mayMove(r, b) || !g.reachable(r, b.Home) {
		return
	}
	ask := &wire.Ask{
		Seq: g.next(r), Op: r.Op, Key: r.Key, Id: b.Id, Home: r.home,
		Version: b.Version, Learned: b, Token: r.token(), KeepToken: r.keepsToken(b), Deadline: int64(r.deadline),
		LeftMs: uint32(max(0, (r.deadline - g.now).Milliseconds())),
	}
	ask.Repeat = r.Op == wire.Op_MOVE && (r.maybe || r.Repeat && r.FailsOver) // a client that fails over names the version
	r.acts, r.id, r.version = true, b.Id, b.Version
	g.send(r, wire.LeaderAddr(b.Home), ask, ChangeTimeout)
}

// mayMove keeps a move from taking effect twice, with someone else's in between. It may go on from
// one version to a later one only once it is known that no attempt made the version after the first.
// If it may not go on, the request is ended.
func (g *Gateway) mayMove(r *request, b *wire.Binding) bool {
	switch {
	case b.Token == r.token():
		g.succeed(r, &wire.Answer{Binding: b})
	case r.FailsOver && b.Version != r.Version:
		// Another gateway may be making attempts too, so only the client can know.
		g.finish(r, &wire.Reply{Id: b.Id, Binding: b, Error: wire.Errorf(wire.CodeConfirmActor, "the key has a new version")})
	case r.doubted != 0 && b.Version > r.doubted+1:
		g.Note("gave up a move that may have been made")
		g.fail(r, wire.Errorf(wire.CodeUnavailable, "the actor has been moved by someone else meanwhile"))
	default:
		if b.Version > r.doubted {
			r.doubted = 0
		}
		return true
	}
	return false
}

// onChanged takes a home's answer to a change. If the binding has moved on by somebody else's doing, the request tries again
// from there.
func (g *Gateway) onChanged(r *request, m *wire.Answer) {
	b := m.Binding
	g.routes.drop(r.Key)
	switch destroyed := b.DestroyedBy(r.token()); {
	case r.Op == wire.Op_DESTROY && destroyed != "" && destroyed != r.id:
		// It repeats a destroy of a later actor than the one that an old copy of the binding gave it.
		g.transmit(wire.LeaderAddr(g.Self.DC()), &wire.Ask{Op: wire.Op_LOOKUP, Key: r.Key, Learned: b})
		g.recallDestroy(r, destroyed)
	case b.GetToken() == r.token() && b.Version > r.version && (b.Id == r.id || r.Op == wire.Op_DESTROY):
		// The home's feed may be a moment behind its answer, and the caller's next request must not be.
		g.transmit(wire.LeaderAddr(g.Self.DC()), &wire.Ask{Op: wire.Op_LOOKUP, Key: r.Key, Learned: b})
		g.finish(r, &wire.Reply{Id: r.id, Home: g.name(b.Home)})
	case m.Done && r.Op == wire.Op_MOVE:
		g.finish(r, &wire.Reply{Id: b.Id, Home: r.Home}) // a repeat gets the first answer, wherever the actor is now
	case m.Done:
		g.succeed(r, m)
	default:
		if b.GetVersion() == r.doubted+1 {
			r.doubted = 0
		}
		if r.Op == wire.Op_DESTROY && b.GetId() != r.id && b.GetVersion() > r.version+2 && !g.endedBefore(r, m) {
			r.mayHaveActed() // a copy of this attempt may have made a tombstone that has left no trace
		}
		r.learned = b
		g.backOff(r, wire.Errorf(wire.CodeUnavailable, "the key keeps changing"))
	}
}
