package gateway

import (
	"time"

	"berth.dev/berth/internal/base/limiter"
	"berth.dev/berth/internal/wire"
)

// A replicated call runs like any other. The gateway in its actor's home then holds the host's reply, and asks the shard's
// leader to say when the state that the reply stands on is in a second datacenter. The host waits for nothing, so the
// actor's other calls go on. See journal/replicated-calls.md.

const (
	// Held replies may take this part of a gateway's memory for requests before replicated calls are refused, and twice as
	// much before one that has run is given up. The rest is for ordinary calls, which a silent standby must not keep out.
	heldShare = 4
	// A gateway abroad has the same deadline, and would report a timeout if the reason did not reach it before then.
	reasonTrip = 300 * time.Millisecond
)

// heldReply is a host's reply that waits for the second datacenter.
type heldReply struct {
	reply      *wire.Reply
	cost       int
	wasInDoubt bool // about other attempts than the one that was answered
}

func notReplicated(detail string) *wire.Error {
	return &wire.Error{Code: wire.CodeNotReplicated, Detail: detail}
}

// validateReplicated refuses a request that cannot wait for a copy, before it creates or wakes anything.
func (g *Gateway) validateReplicated(m *wire.Request) *wire.Error {
	if m.Op != wire.Op_CALL || m.Stream || m.Method == wire.SocketMethod {
		return badRequest("only a call that does not stream can ask to be replicated")
	}
	return g.needStandbyOn(m.Key)
}

// needStandbyOn gives a namespace whose setting this node has yet to hear the benefit of the doubt.
func (g *Gateway) needStandbyOn(key string) *wire.Error {
	if len(g.Cluster.Datacenters) == 1 {
		return wire.NoSecondDatacenter()
	}
	settings, namespace := wire.NoStandby, wire.NamespaceOf(key)
	if g.Standby != nil {
		settings = g.Standby()
	}
	if setting := settings.Of(namespace); !setting.Known || setting.On {
		return nil
	}
	return wire.StandbyIsOff(namespace)
}

// needStandby returns an error if no copy can be made soon of an actor that is homed here.
func (g *Gateway) needStandby(key string) *wire.Error {
	if err := g.needStandbyOn(key); err != nil {
		return err
	}
	view, within := g.View(), g.Standby().Of(wire.NamespaceOf(key)).Within
	for dc := range wire.DC(len(g.Cluster.Datacenters)) {
		if dc != g.Self.DC() && within.Allows(dc) && !view.CutOff(dc) && !view.Leaderless(dc, g.Shard) {
			return nil
		}
	}
	return wire.NoStandbyInReach(g.name(g.Self.DC()))
}

// mayReplicate fails a replicated call that could not be answered, while it can still be told that it did not run.
func (g *Gateway) mayReplicate(r *request) bool {
	err := g.needStandby(r.Key)
	if err != nil {
		g.Note("refused a replicated call before it ran")
	} else if g.heldFor(r) >= g.MaxPendingBytes/heldShare {
		err = g.tooManyHeld()
	}
	if err != nil {
		g.fail(r, err)
	}
	return err == nil
}

func (g *Gateway) heldFor(r *request) int { return g.weigh(g.held, r.tenant.held) }

func (g *Gateway) tooManyHeld() *wire.Error {
	return g.refusal(tooManyRequests, "too many replicated calls are waiting for a second datacenter")
}

// showsState reports whether a host's final reply is its handler's. An error such as "that seat is taken" shows state too,
// whatever its code. A host names the state behind all that a handler has produced, unless it is of release 0.1.0.
func showsState(m *wire.Reply) bool {
	return len(m.LastSave) > 0 || m.Error == nil || m.Error.Code == wire.CodeActorError
}

// hold keeps a host's reply to a replicated call.
func (g *Gateway) hold(r *request, m *wire.Reply) {
	held := &heldReply{reply: m, cost: limiter.Cost(len(r.Body) + m.SizeVT()), wasInDoubt: r.maybe}
	// Whatever goes wrong from here on, the call may have been saved, and a repeat must go to the same actor.
	r.mayHaveActed()
	switch {
	case len(m.LastSave) == 0:
		// Such a host has not passed the request on to the handler's own calls either.
		g.fail(r, notReplicated("the actor's host has an SDK that is too old for replicated calls"))
		return
	case g.heldFor(r) >= 2*g.MaxPendingBytes/heldShare:
		g.fail(r, g.tooManyHeld())
		return
	case r.forwarded():
		r.deadline -= min(reasonTrip, max(r.deadline-g.now, 0)/4)
	}
	// It gives up all that other calls could be waiting for: its share of the load, its room, and its place at the host.
	g.next(r)
	r.held = held
	g.use(r.tenant, usage{held: held.cost, load: -r.cost})
	heldRoom := r.room == holdsRoom
	if g.leaveRoom(r); heldRoom {
		g.shareRoom()
	}
	g.leaveLine(r)
	g.awaitCopy(r)
	g.admitQueued()
}

// awaitCopy asks the leader about a held reply. Every question has the same number, since an answer to any will do.
func (g *Gateway) awaitCopy(r *request) {
	if err := g.needStandby(r.Key); err != nil {
		g.fail(r, err)
		return
	}
	r.attempt = attempt{seq: r.seq}
	r.lastErr = notReplicated("no second datacenter confirmed a copy of the actor's state in time")
	m := r.held.reply
	ask := &wire.Ask{Seq: r.seq, Op: wire.Op_AWAIT_COPY, Key: r.Key, Id: m.Id, LastSave: m.LastSave, Deadline: int64(r.deadline)}
	g.send(r, wire.LeaderAddr(g.Self.DC()), ask, timeoutRemote)
}

// onCopied takes the leader's answer about a held reply.
func (g *Gateway) onCopied(r *request, m *wire.Answer) {
	switch {
	case m.Done:
		held := g.unhold(r)
		r.maybe, held.reply.Replicated, held.reply.LastSave = held.wasInDoubt, true, nil
		g.finish(r, held.reply)
	case m.Error.GetCode() == wire.CodeStaleRoute:
		// The actor has moved, or its state has been restored or rolled back. Its receipt answers a repeat if it has the write.
		g.Note("repeated a replicated call whose state had gone")
		g.unhold(r)
		g.routes.drop(r.Key)
		g.backOff(r, notReplicated("the actor moved or restarted before its state was copied"))
	case m.Error.GetCutOff():
		g.fail(r, m.Error)
	default:
		g.backOff(r, r.lastErr)
	}
}

func (g *Gateway) unhold(r *request) *heldReply {
	held := r.held
	r.held = nil
	g.use(r.tenant, usage{held: -held.cost, load: r.cost})
	return held
}

// endReplicated sees to it that a replicated call ends with a reply that has waited, or with an error.
func (g *Gateway) endReplicated(r *request, reply *wire.Reply) {
	if r.held != nil {
		g.unhold(r)
		reply.Error.Code = wire.CodeNotReplicated // whatever kept the leader from answering
	}
	reply.NeedReplicated()
}
