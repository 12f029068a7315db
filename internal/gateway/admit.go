package gateway

import (
	"maps"
	"time"

	"berth.dev/berth/internal/base/limiter"
	"berth.dev/berth/internal/wire"
)

// A gateway limits the cost of the requests that it has under way, once a queue stands anywhere on their path: before the
// node reads them, on the way to and from the hosts, or at the shard's leader and its disks. The excess waits in the
// admission queue (queue.go), where it costs nothing, so the node stays responsive and can refuse at once.
//
// A queue that only one destination has is no reason to hold back calls to others. So each host and each remote home has
// a limit of its own, as do creates, and a request that finds its destination full is refused.

// How long a queue may stand once a limit is in force. Each is well short of the timeout of whoever waits behind it, so
// overload sets off no repeats.
const (
	shardTarget  = 80 * time.Millisecond
	hostTarget   = 50 * time.Millisecond
	remoteTarget = 300 * time.Millisecond // a round trip may double
	createTarget = 400 * time.Millisecond // and the nearest datacenters may be down
)

const (
	// These bound all that one gateway holds: the requests under way, and those in its admission queue and its lines.
	maxPending      = 1 << 15
	maxPendingBytes = 64 << 20
	// A namespace with fewer requests than this may destroy an actor however short memory is, since that is how to free some.
	fewRequests = 64

	// A refusal waits for a processor too, and so would the next heartbeat. So that wait counts this many times over.
	runWaitWeight = 4

	// An attempt is not repeated until it is this many times as old as the shared queue is long. That may be growing.
	queuedFactor = 4

	// shuttingWait is the queue at which the limit of all requests comes into force.
	shuttingWait = shardTarget + limiter.Margin

	// A leader repeats its report of a backlog sooner than this.
	backlogLife = 150 * time.Millisecond
	// With no reply from a host for this long, the limit goes by the other queues alone.
	transitLife = 100 * time.Millisecond
)

// limiters limit new work for whatever is the bottleneck. None of them counts the time
// that a call waits for its actor or runs in its handler, which its reply tells.
type limiters struct {
	limit   limiter.Limiter // of all requests
	creates limiter.Limiter // the shard's leaders everywhere
	ways    map[ends]*way

	readWait           limiter.Gauge // from when requests were sent until this node read them
	backlog, backlogAt time.Duration // the leader's last report
	transitAt          time.Duration // when a host last replied
}

// ends names a way by the host or the gateway abroad that it leads to, and by who is handed its frames.
type ends struct{ to, via wire.Addr }

// way guards one host, or one home abroad, so that the others need not be refused for it.
type way struct {
	limiter.Limiter
	load  int
	large largeAnswers
}

func newLimiters() limiters {
	v := limiters{limit: limiter.New(shardTarget), creates: limiter.New(createTarget), ways: map[ends]*way{}}
	v.limit.Queued = true
	return v
}

func costOf(m *wire.Request) int { return limiter.Cost(len(m.Body)) }

// overloaded says why a new request is refused, if it is.
func (g *Gateway) overloaded(m *wire.Request, own *tenant) *wire.Error {
	frees := m.Op == wire.Op_DESTROY && len(m.Body) == 0 && own.requests < fewRequests
	switch {
	case g.weigh(g.requests, own.requests) >= maxPending || !frees && g.weigh(g.pendingBytes, own.pendingBytes) >= g.MaxPendingBytes:
		return g.full(tooManyRequests, "too many requests are waiting at this node")
	case m.Stream && (g.weigh(g.streams, own.streams) >= maxRelays || g.weigh(g.unread, own.unread) >= maxUnread):
		return g.refusal(tooManyStreams, "too many streams are open at this node")
	case m.Op == wire.Op_DECLARE_LOST:
	case !g.skipsQueue(m, own) && g.turnsAway(m, own):
		return g.behind()
	}
	return nil
}

// behind is the refusal of a request for which the admission queue has no room or no time.
func (g *Gateway) behind() *wire.Error {
	if g.leaderWait() > shardTarget {
		return g.full(savesBehind, "the key's shard is behind with its writes")
	}
	return g.full(nodeBehind, "this node or its hosts are behind")
}

// leaderWait is how long work now waits at the shard's leader, by its own report. A host's word of that might be a lie.
func (g *Gateway) leaderWait() time.Duration {
	if g.now-g.backlogAt >= backlogLife {
		return 0
	}
	return g.backlog
}

// sharedWait is the queueing that a request can expect, apart from that on the way to and from its host.
func (g *Gateway) sharedWait() time.Duration {
	return max(max(0, g.readWait.Read(g.now))+g.leaderWait(), runWaitWeight*g.runWait())
}

func (g *Gateway) runWait() time.Duration {
	if g.RunWait == nil {
		return 0
	}
	return g.RunWait(g.now)
}

func (g *Gateway) waitToBeRead(m *wire.Request) time.Duration {
	if m.TimeoutFrom == 0 {
		return 0
	}
	return g.now - time.Duration(m.TimeoutFrom)
}

// timeArrival notes how long a request took to be read. A sender can exaggerate only its own wait, and the least counts.
func (g *Gateway) timeArrival(m *wire.Request) {
	if m.TimeoutFrom != 0 {
		g.readWait.Add(g.now, g.waitToBeRead(m))
	}
	// While calls are being answered they supply the samples. One that left out their transit would hide that queue.
	if g.now-g.transitAt >= transitLife {
		g.limit.Observe(g.now, g.now, g.sharedWait(), g.load)
	}
}

// noRoomToCreate reports whether a request is to be refused if its key has no actor. Only the leader can tell that: after a handover
// no route is cached, and calls to the datacenter's own actors would all pass for creates. One that may have acted is never refused.
func (g *Gateway) noRoomToCreate(r *request) bool {
	return !r.maybe && !r.inDoubt() && !g.creates.Admits(g.now, g.weigh(g.load-r.cost, r.tenant.load-r.cost))
}

func (g *Gateway) noteRefusal(c cause) {
	g.stats.Refusals[c]++
	g.Note("refused for overload")
}

func (g *Gateway) refusal(c cause, why string) *wire.Error {
	g.noteRefusal(c)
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
	w := g.wayTo(to)
	if !r.maybe && r.standing != calledUp && !w.Admits(g.now, g.weigh(w.load, r.tenant.cost-r.cost)) {
		g.finish(r, &wire.Reply{Error: g.refusal(wayFull, "the way to "+g.describe(to)+" is full")})
		return
	}
	r.way = w
	w.load += r.cost
	g.send(r, to, m, wait)
}

// wayTo returns the way that now leads to a host, or to a gateway abroad.
func (g *Gateway) wayTo(to wire.Addr) *way {
	_, via := g.path(to)
	w := g.ways[ends{to, via}]
	if w == nil {
		target := remoteTarget
		if to.IsHost() {
			target = hostTarget
		}
		w = &way{Limiter: limiter.New(target)}
		g.ways[ends{to, via}] = w
	}
	return w
}

// onTimer does not repeat an attempt that is known to be in a queue, which would only lengthen that.
func (g *Gateway) onTimer(r *request) {
	if r.standing == unadmitted {
		g.finish(r, &wire.Reply{Error: g.behind()})
		return
	}
	if r.room == awaitsRoom {
		g.fail(r, g.refusal(nodeBehind, "too many large calls are under way at this node"))
		return
	}
	// A host that is behind drops replies. Calls that nobody waits for would keep it behind if they were repeated,
	// and would keep its way shut to the repeats of others if they stayed.
	if r.to.IsHost() && r.abandoned() {
		r.deadline = min(r.deadline, g.now)
	}
	if r.to != 0 && g.now < r.deadline && g.queued(r) {
		g.Note("kept waiting behind a queue")
		g.timers.Set(&r.timer, min(r.deadline, g.now+timeout))
		return
	}
	if at := g.repeatAt(r); g.now < min(at, r.deadline) {
		asked := g.checkRoute(r)
		if asked {
			g.timers.Set(&r.timer, min(at, r.deadline, g.now+wire.HostTimeout))
			return
		}
	}
	if r.to != 0 && g.now < r.deadline {
		g.Note("repeated an unanswered attempt")
	}
	if r.way != nil && r.overdue == nil {
		r.overdue = new(r.attempt)
	}
	g.again(r)
}

// queued reports whether an unanswered attempt is most likely still in a queue. Once it is much older than the queue that
// all requests share, it has been lost, or its own host has frozen.
func (g *Gateway) queued(r *request) bool {
	if r.way != nil && r.way.Shut(g.now) {
		return true
	}
	wait := g.sharedWait()
	if g.limit.Shut(g.now) {
		wait = max(wait, g.limit.Standing())
	}
	return g.now-r.sent < queuedFactor*wait
}

// waitFor takes a request out of the load while it waits for another datacenter. It is in no queue here,
// and in the first seconds of a cut there are so many that they would fill any limiter against local calls.
func (g *Gateway) waitFor(r *request, to wire.Addr) {
	if r.away = !to.IsHost() && to.DC() != g.Self.DC(); r.away {
		g.use(r.tenant, usage{load: -r.cost})
	}
}

// leaveWay ends an attempt's share of its way's load, and its time away.
func (g *Gateway) leaveWay(r *request) {
	if r.away {
		r.away = false
		g.use(r.tenant, usage{load: r.cost})
	}
	if r.way != nil {
		r.way.load -= r.cost
		r.way = nil
	}
}

// timeCall tells the limiters what an attempt at a call waited for. The longest queues show only in one that was given up on.
func (g *Gateway) timeCall(r *request, m *wire.Reply) {
	a := &r.attempt
	if !r.awaits(m.Seq) {
		a = r.overdue
	}
	if a == nil || a.seq != m.Seq || a.way == nil {
		return
	}
	transit := g.now - a.sent - m.Held()
	a.way.Done(r.cost)
	if !a.to.IsHost() {
		a.way.Observe(g.now, a.sent, transit, a.way.load)
		return
	}
	if limiter.IsLarge(len(r.Body)) && !m.Error.Retryable() {
		a.way.large.add(g.now, a.sent)
	}
	if limiter.IsLarge(len(r.Body)) {
		h := r.tenant.roomAt(g.now, a.to)
		h.transit, h.transitAt = transit, g.now
	}
	// What all hosts share is kept from this one's limiter, or that would refuse one namespace for another's flood.
	a.way.Observe(g.now, a.sent, transit-g.limit.Standing(), a.way.load)
	// A host can exaggerate only its own transit, and the least counts.
	g.transitAt, r.tenant.transit = g.now, transit
	g.limit.Observe(g.now, a.sent, transit+g.sharedWait(), g.load)
	// An actor that is stopping refuses calls while its last handler runs. That one would pass for a slow handler between each two.
	if r.standing >= placed && m.Error.GetCode() != wire.CodeStaleRoute {
		saving := time.Duration(m.SavingUs) * time.Microsecond
		g.timeLine(r, transit-a.way.Base(), m.Held()-saving, m.Error.Retryable() || m.Error.GetCode() == wire.CodeCallCycle)
		if r.Method == wire.SocketMethod && m.Error == nil {
			r.line.sockets.ended(a.sent, g.now-saving)
		}
	}
}

func (g *Gateway) timeCreate(r *request) {
	g.creates.Done(r.cost)
	g.creates.Observe(g.now, r.sent, g.now-r.sent-g.limit.Standing(), g.load) // a queue that all share is the limit's concern
}

// forgetWays drops the limiters of hosts that have gone.
func (g *Gateway) forgetWays() {
	maps.DeleteFunc(g.ways, func(e ends, _ *way) bool { return e.to.IsHost() && !g.Connected(e.to) })
}
