package gateway

import (
	"maps"
	"slices"
	"time"

	"berth.dev/berth/internal/base/timer"
	"berth.dev/berth/internal/wire"
	"berth.dev/berth/internal/wire/stream"
)

// A request for a stream is over once the stream has opened, so nothing that retries, pins or admits requests
// knows of streams. What is left is a relay, which holds no parts: it passes Parts one way and Flows the other.

const (
	maxRelays = 4 << 10
	// Parts that have passed and are not yet taken wait somewhere in this node, or on a link. Once they cost this much,
	// no stream opens, and one that goes on past an equal part of it is broken. So they stay within about twice this.
	maxUnread = 32 << 20
)

// Caller is where a stream's parts go.
type Caller struct {
	// ID tells it from this gateway's other callers. A gateway abroad has its address, and the rest look like hosts.
	ID wire.Addr
	// Send takes each Part, of which the last is an END. It must not block or call the Gateway.
	Send func(*wire.Part)
}

// hop is one side of a relay: who is there, and the seq that they know the stream by.
type hop struct {
	addr wire.Addr
	seq  uint64
}

type relay struct {
	source, caller hop
	send           func(*wire.Part)
	maybe          bool // another attempt at the call may take effect, whatever becomes of this one
	silence        timer.Timer
	tenant         *tenant
	passed, taken  int           // costs
	told           int           // what the source last heard had been taken
	quietUntil     time.Duration // before which only news that matters is passed on

	// If the source is a host, these say what it runs.
	key, id    string
	generation uint64
}

type relays struct {
	bySource map[uint64]*relay // by seq alone, since this gateway chose it
	byCaller map[hop]*relay
}

// callerRemote returns where the parts of a forwarded call go, if it streams.
func (g *Gateway) callerRemote(m *wire.Request, from, via wire.Addr) *Caller {
	if !m.Stream {
		return nil
	}
	return &Caller{ID: from, Send: func(part *wire.Part) {
		g.Transmit(wire.Frame{From: g.Self, To: from, Via: via, Shard: g.Shard, Body: part})
	}}
}

// askAboutTicket gets a ticket from this datacenter's shard, or uses one up where it was given out.
func (g *Gateway) askAboutTicket(r *request) {
	ask, dc := &wire.Ask{Seq: g.next(r), Op: r.Op, Key: r.Key, Token: r.token(), Deadline: int64(r.deadline)}, g.Self.DC()
	if len(r.Body) > 0 {
		ask.Ticket = new(wire.Ticket)
		if ask.Ticket.UnmarshalVT(r.Body) != nil || int(ask.Ticket.Datacenter) >= len(g.Cluster.Datacenters) {
			g.fail(r, badRequest("that is not a ticket"))
			return
		}
		dc = ask.Ticket.Datacenter
	}
	g.send(r, wire.LeaderAddr(dc), ask, AskTimeout)
}

// awaitOpening follows word that an earlier attempt has the stream. If that went by a longer way, its opening is yet to come.
func (g *Gateway) awaitOpening(r *request, err *wire.Error) {
	g.leaveWay(r)
	r.to, r.lastErr, r.deadline = 0, err, min(r.deadline, g.now+timeout)
	g.timers.Set(&r.timer, r.deadline)
}

// openRelay takes the opening of a stream, which answers its request.
func (g *Gateway) openRelay(r *request, source wire.Addr, m *wire.Reply) {
	l := &relay{source: hop{source, m.Seq}, caller: hop{r.caller.ID, r.Seq}, send: r.caller.Send, maybe: r.maybe, tenant: r.tenant}
	g.use(l.tenant, usage{streams: 1})
	l.key, l.id, l.generation = r.Key, r.hostsActor, r.generation
	l.silence.Fire = func() {
		g.reportUnfinished(l)
		g.breakRelay(l, "nothing more was heard from the actor's host")
	}
	g.timers.Set(&l.silence, g.now+stream.MaxWait)
	g.bySource[m.Seq], g.byCaller[l.caller] = l, l
}

func (g *Gateway) onPart(from wire.Addr, m *wire.Part) {
	l := g.bySource[m.Seq]
	switch {
	case l == nil || l.source.addr != from:
		if m.Kind != wire.Part_END {
			g.cancel(hop{from, m.Seq})
		}
		return
	case m.Kind == wire.Part_DATA && !g.afford(l, int(stream.Cost(m.Body))):
		g.breakRelay(l, "too much of this node's streams is waiting for slow readers")
		return
	case m.Kind != wire.Part_END:
		g.timers.Set(&l.silence, g.now+stream.MaxWait)
	default:
		if g.closeRelay(l); m.Error != nil && l.maybe {
			m.Error.Maybe = true
		}
	}
	m.Seq = l.caller.seq
	l.send(m)
}

// afford counts a part as unread, and reports whether it may pass.
func (g *Gateway) afford(l *relay, cost int) bool {
	within := g.weigh(g.unread, l.tenant.unread) < maxUnread || (l.passed-l.taken)*g.streams < maxUnread
	l.passed += cost
	g.use(l.tenant, usage{unread: cost})
	return within
}

// Flow passes on what a stream's reader says, and reports whether it did. It leaves out what an honest reader would not have
// said so soon. No queue refuses a Flow, so one reader could otherwise flood a host, or the link to another datacenter.
func (g *Gateway) Flow(caller wire.Addr, m *wire.Flow) bool {
	l := g.byCaller[hop{caller, m.Seq}]
	if l == nil {
		return false
	}
	taken := max(l.taken, int(min(m.Taken, uint64(l.passed))))
	g.use(l.tenant, usage{unread: l.taken - taken})
	if l.taken = taken; m.Cancel {
		g.closeRelay(l)
	} else if taken-l.told < stream.FlowStep && g.now < l.quietUntil {
		return false
	}
	l.told, l.quietUntil = taken, g.now+stream.FlowEvery/2
	g.transmit(l.source.addr, &wire.Flow{Seq: l.source.seq, Taken: m.Taken, Cancel: m.Cancel})
	return true
}

// HangUp cancels the streams of a caller that has gone.
func (g *Gateway) HangUp(caller wire.Addr) {
	g.breakRelays("the caller has gone", func(l *relay) bool { return l.caller.addr == caller })
}

// BreakStreams is for a node that is stopping. A stream might last for minutes, and its caller learns more from an error than from a closed connection.
func (g *Gateway) BreakStreams() {
	g.breakRelays("the node is stopping", func(*relay) bool { return true })
}

// breakStranded ends the streams whose host has gone. A link from abroad may only be slow.
func (g *Gateway) breakStranded() {
	g.eachRelay(func(l *relay) {
		if l.source.addr.IsHost() && !g.Connected(l.source.addr) {
			g.reportUnfinished(l)
			g.breakRelay(l, "the actor's host has gone")
		}
	})
}

// reportStreamsOf is for a host that the home has found silent or dead. The actor may wake elsewhere before its stream times out.
func (g *Gateway) reportStreamsOf(host wire.Addr) {
	g.eachRelay(func(l *relay) {
		if l.source.addr == host {
			g.reportUnfinished(l)
		}
	})
}

// reportUnfinished tells the home that a host which may have died owes the end of a stream. Nothing repeats an open stream,
// so the home would otherwise never suspect one that kills its hosts.
func (g *Gateway) reportUnfinished(l *relay) {
	if l.source.addr.IsHost() {
		g.transmit(wire.LeaderAddr(g.Self.DC()), &wire.Ask{Op: wire.Op_LOOKUP, Key: l.key, Id: l.id, UnansweredBy: l.generation})
	}
}

func (g *Gateway) breakRelays(why string, which func(*relay) bool) {
	g.eachRelay(func(l *relay) {
		if which(l) {
			g.breakRelay(l, why)
		}
	})
}

func (g *Gateway) eachRelay(visit func(*relay)) {
	for _, seq := range slices.Sorted(maps.Keys(g.bySource)) {
		visit(g.bySource[seq])
	}
}

func (g *Gateway) breakRelay(l *relay, why string) {
	g.Note("broke a stream")
	g.closeRelay(l)
	g.cancel(l.source)
	end := stream.Broken(why)
	end.Seq = l.caller.seq
	l.send(end)
}

func (g *Gateway) closeRelay(l *relay) {
	g.timers.Stop(&l.silence)
	g.use(l.tenant, usage{streams: -1, unread: l.taken - l.passed})
	delete(g.bySource, l.source.seq)
	delete(g.byCaller, l.caller)
}

func (g *Gateway) cancel(source hop) {
	g.transmit(source.addr, &wire.Flow{Seq: source.seq, Cancel: true})
}
