package gateway

import (
	"maps"
	"time"

	"berth.dev/berth/internal/valve"
	"berth.dev/berth/internal/wire"
)

// How long a queue may stand before new requests are refused. Each is well short of the patience
// of whoever waits behind it, so overload sets off no repeats.
const (
	transitTarget = 50 * time.Millisecond
	abroadTarget  = 300 * time.Millisecond // a round trip may double
	saveTarget    = 100 * time.Millisecond
	createTarget  = 400 * time.Millisecond // and the nearest datacenters may be down

	maxPending      = 1 << 15
	maxPendingBytes = 64 << 20
)

// valves refuse new work for whatever is the bottleneck. None of them counts the time
// that a call waits for its actor or runs in its handler, which its reply tells.
type valves struct {
	transit valve.Valve // to all hosts at once: this node is behind, or all of them are
	saves   valve.Valve // the shard's leader and its disks
	creates valve.Valve // the shard's leaders everywhere
	ways    map[ends]*way
}

// ends names a way by the host or the gateway abroad that it leads to, and by who is handed its frames.
type ends struct{ to, via wire.Addr }

// way guards one host, or one home abroad, so that the others need not be refused for it.
type way struct {
	valve.Valve
	load int
}

func newValves() valves {
	return valves{
		transit: valve.New(transitTarget), saves: valve.New(saveTarget), creates: valve.New(createTarget),
		ways: map[ends]*way{},
	}
}

// overloaded says why a new request is refused, if it is.
func (g *Gateway) overloaded(m *wire.Request, own *tenant) *wire.Error {
	switch load := g.weighLoad(own, g.load(), own.load()); {
	case g.weigh(g.requests, own.requests) >= maxPending || g.weigh(g.pendingBytes, own.pendingBytes) >= g.MaxPendingBytes:
		return g.full(tooManyRequests, "too many requests are waiting at this node")
	case m.Stream && (g.weigh(g.streams, own.streams) >= maxRelays || g.weigh(g.unread, own.unread) >= maxUnread):
		return g.refusal(tooManyStreams, "too many streams are open at this node")
	case m.Op == wire.Op_DECLARE_LOST:
	case !g.transit.Admits(g.now, load) && !g.spared(own):
		return g.full(nodeBehind, "this node or its hosts are behind")
	case !g.saves.Admits(g.now, load) && !g.spared(own):
		return g.full(savesBehind, "the key's shard is behind with its writes")
	case !g.creates.Admits(g.now, load) && !g.routed(m):
		return g.refusal(createsBehind, "the key's shard is behind with its creates")
	}
	return nil
}

// routed reports whether a request is a call with a cached route, and so creates nothing.
func (g *Gateway) routed(m *wire.Request) bool {
	_, ok := g.routes.get(m.Key)
	return ok && m.Op == wire.Op_CALL
}

func (g *Gateway) refusal(c cause, why string) *wire.Error {
	g.vitals.Refusals[c]++
	g.Note("refused for overload")
	return &wire.Error{Code: wire.CodeOverloaded, Detail: why}
}

// full is a refusal that any key of the namespace would get, so a client may spare itself the trip.
func (g *Gateway) full(c cause, why string) *wire.Error {
	err := g.refusal(c, why)
	err.Full = true
	return err
}

// pass sends an attempt at a call, unless its way is full. One that may have acted, or has waited its turn, always passes.
func (g *Gateway) pass(r *request, to wire.Addr, m *wire.Request, wait time.Duration) {
	_, via := g.path(to)
	w := g.ways[ends{to, via}]
	if w == nil {
		if w = (&way{Valve: valve.New(abroadTarget)}); to.IsHost() {
			w.Valve = valve.New(transitTarget)
		}
		g.ways[ends{to, via}] = w
	}
	if !r.maybe && r.standing != calledUp && !w.Admits(g.now, g.weighLoad(r.tenant, w.load, r.tenant.requests-1)) {
		err := g.refusal(wayFull, "the way to "+g.describe(to)+" is full")
		err.Full = to.IsHost() && (g.transit.Shut(g.now) || g.saves.Shut(g.now)) // it is not this host alone
		g.finish(r, &wire.Reply{Error: err})
		return
	}
	r.way = w
	w.load++
	g.send(r, to, m, wait)
}

// onTimer does not repeat a call that is known to be in a queue, which would only lengthen that.
func (g *Gateway) onTimer(r *request) {
	if r.way != nil && g.now < r.deadline && g.queued(r) {
		g.Note("kept waiting behind a queue")
		g.timers.Set(&r.timer, min(r.deadline, g.now+patience))
		return
	}
	if r.way != nil && r.overdue == nil {
		r.overdue = new(r.attempt)
	}
	g.again(r)
}

// queued reports whether an unanswered call is most likely still in a queue. It is not in one that all hosts share if later
// calls have been answered: then its own host may have frozen.
func (g *Gateway) queued(r *request) bool {
	return r.way.Shut(g.now) || r.to.IsHost() && (g.transit.Holds(g.now, r.sent) || g.saves.Holds(g.now, r.sent))
}

// waitFor takes a request out of the load while it waits for another datacenter. It is in no queue here,
// and in the first seconds of a cut there are so many that they would fill any valve against local calls.
func (g *Gateway) waitFor(r *request, to wire.Addr) {
	if r.away = !to.IsHost() && to.DC() != g.Self.DC(); r.away {
		g.use(r.tenant, usage{away: 1})
	}
}

// leaveWay ends an attempt's share of its way's load, and its time away.
func (g *Gateway) leaveWay(r *request) {
	if r.away {
		r.away = false
		g.use(r.tenant, usage{away: -1})
	}
	if r.way != nil {
		r.way.load--
		r.way = nil
	}
}

// timeCall tells the valves what an attempt at a call waited for. The longest queues show only in one that was given up on.
func (g *Gateway) timeCall(r *request, m *wire.Reply) {
	a := &r.attempt
	if !r.awaits(m.Seq) {
		a = r.overdue
	}
	if a == nil || a.seq != m.Seq || a.way == nil {
		return
	}
	load, transit := g.load(), g.now-a.sent-m.Held()
	a.way.Observe(g.now, a.sent, transit-g.shared(a.to), a.way.load)
	if a.to.IsHost() {
		g.transit.Observe(g.now, a.sent, transit, load)
	}
	saving := time.Duration(m.SavingUs) * time.Microsecond
	if a.to.IsHost() && max(transit, saving) >= feltWait {
		r.tenant.felt = feltReviews
	}
	if r.standing >= placed && a.to.IsHost() {
		g.timeLine(r, transit-a.way.Base(), m.Held()-saving)
	}
	if saving != 0 {
		g.saves.Observe(g.now, g.now-saving, saving, load)
	}
}

func (g *Gateway) timeCreate(r *request) {
	g.creates.Observe(g.now, r.sent, g.now-r.sent, g.load())
}

// forgetWays drops the valves of hosts that have gone.
func (g *Gateway) forgetWays() {
	maps.DeleteFunc(g.ways, func(e ends, _ *way) bool { return e.to.IsHost() && !g.Connected(e.to) })
}
