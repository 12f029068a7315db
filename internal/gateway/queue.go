package gateway

import (
	"slices"
	"time"

	"berth.dev/berth/internal/wire"
)

// A request that is over the gateway's limit is either refused at once, or queued and then served. A burst, a stall or an
// election must fail nothing, so a namespace's queue may hold two seconds of its usual work. But a queue that goes on growing only delays
// every call, so it may hold less the longer it has grown (patience.go). With no patience left the namespace is shedding: its queue
// holds one limit's worth, and the rest is refused on arrival.

const (
	// A burst may be as much as the namespace has had served in about this long, and its oldest request this old.
	burstTime = 2 * time.Second
	// minBurst is the cost that may be queued in any case.
	minBurst = 256 << 10
	// A modest namespace may queue this many times more. Its requests pile up behind the first wave of another's flood.
	modestFactor = 4
	// See swamped.
	maxRunWait, maxReadWait = 500 * time.Millisecond, 250 * time.Millisecond
	// See shortOfCores.
	refusingTime, refusingRunWait = time.Second, 150 * time.Millisecond
	// At least this part of a queue is under way. A quarter of a full burst stood long enough for hosts to repeat their Saves.
	drainTrips = 10
)

// admissionQueue holds one namespace's requests that are waiting for room under the limit.
type admissionQueue struct {
	requests []*request // oldest first; some may have ended
	cost     int        // of those that have not
	served   int        // the cost of the requests that ended in about the last burstTime
	patience patience
	// refusingUntil is refusingTime after the last request that found the queue full, or the node short of cores.
	refusingUntil time.Duration
}

// age is called every reviewEvery.
func (q *admissionQueue) age(now time.Duration, cost int) {
	q.served -= q.served / int(burstTime/reviewEvery)
	q.patience.review(q.sojourn(now), cost)
}

// sojourn is how long the oldest request has waited.
func (q *admissionQueue) sojourn(now time.Duration) time.Duration {
	if oldest := q.oldest(); oldest != nil {
		return now - oldest.arrived
	}
	return 0
}

// oldest returns nil if no request is waiting.
func (q *admissionQueue) oldest() *request {
	for len(q.requests) > 0 && q.requests[0].standing != unadmitted {
		q.requests[0], q.requests = nil, q.requests[1:]
	}
	if len(q.requests) == 0 {
		return nil
	}
	return q.requests[0]
}

// turnsAway reports whether a namespace's next request must be refused.
func (g *Gateway) turnsAway(m *wire.Request, own *tenant) bool {
	refused := g.queueFull(m, own) || g.shortOfCores(m, own)
	if refused {
		own.queue.refusingUntil = g.now + refusingTime
	}
	return refused
}

// shortOfCores keeps the processors free enough to refuse promptly. A caller with no window, as over HTTP, sends all of
// its excess to the node, and each refusal waits for a processor. The limit alone cannot make room for those: it has
// a floor at every shard, and comes to tolerate a wait that lasts.
func (g *Gateway) shortOfCores(m *wire.Request, own *tenant) bool {
	return !m.FailsOver && g.now < own.queue.refusingUntil && g.runWait() > refusingRunWait
}

// queueFull reports whether a namespace's queue has no room for its next request.
func (g *Gateway) queueFull(m *wire.Request, own *tenant) bool {
	q := &own.queue
	if q.cost == 0 {
		return false
	}
	allowance := max(minBurst, q.served)
	if own.modest {
		allowance *= modestFactor
	}
	longest := q.patience.longestWait()
	if q.cost < int(time.Duration(allowance)*longest/burstTime) && q.sojourn(g.now) < longest && !g.swamped() && !m.Throttled {
		return false
	}
	room := g.limit.Limit()
	if q.cost > room/2 {
		q.patience.exhaust()
	}
	if m.Resumed { // it has only its sender's word for that, so the extra room is bounded
		room += allowance
	}
	return q.cost >= room
}

// swamped reports whether requests come faster than the node can even read them. Most of the queue is then in its sockets,
// and the admission queue would take a second to show that.
func (g *Gateway) swamped() bool {
	return g.runWait() >= maxRunWait || g.readWait.Read(g.now) >= maxReadWait && g.readWait.Rising()
}

// congested reports whether a namespace's clients should send less. Half a limit's worth is left in the queue, to take the
// place of the requests that a commit releases together.
func (g *Gateway) congested(own *tenant) bool {
	return own.queue.patience.shedding() && (own.queue.cost > g.limit.Limit()/2 || g.swamped())
}

// hasRoom lets a long queue drain in a few round trips, however low the limit has fallen since it formed.
// Otherwise the requests at its end would be refused after seconds.
func (g *Gateway) hasRoom(own *tenant) bool {
	return g.limit.Admits(g.now, g.weigh(g.load, own.load)) || own.load < own.queue.cost/drainTrips || g.unhindered(own)
}

// unhindered reports whether a modest namespace's own calls meet no queue. The limit then comes from waits that only
// another's callers or hosts have had, or claim to have had, and is no reason to hold this one back.
func (g *Gateway) unhindered(own *tenant) bool {
	return own.modest && own.readWait+own.transit+max(g.leaderWait(), runWaitWeight*g.runWait()) < shardTarget
}

// skipsQueue lets an actor's call to another go first, up to twice the limit. Otherwise the calls that wait for it could
// fill the limit, and nothing would move.
func (g *Gateway) skipsQueue(m *wire.Request, own *tenant) bool {
	return m.Op == wire.Op_DECLARE_LOST || len(m.Chain) > 0 && g.limit.Admits(g.now, g.weigh(g.load, own.load)/2)
}

// enter starts a new request if there is room, and otherwise queues it.
func (g *Gateway) enter(r *request) {
	q := &r.tenant.queue
	if q.cost == 0 && g.hasRoom(r.tenant) || g.skipsQueue(r.Request, r.tenant) {
		g.use(r.tenant, usage{load: r.cost})
		g.try(r)
		return
	}
	g.Note("queued a request for admission")
	if !slices.Contains(g.queueing, r.tenant) {
		g.queueing = append(g.queueing, r.tenant)
	}
	r.standing = unadmitted
	r.waited = true
	q.requests, q.cost = append(q.requests, r), q.cost+r.cost
	g.timers.Set(&r.timer, r.admitBy())
}

// admitBy is when a queued request is refused. With less than half of its time left it might time out at its actor,
// and that would turn a sure no into a maybe.
func (r *request) admitBy() time.Duration {
	from := r.arrived
	if r.TimeoutFrom != 0 { // a wait to be read counts too
		from = min(from, time.Duration(r.TimeoutFrom))
	}
	return from + (r.deadline-from)/2
}

// release takes a request that has ended out of the load, or out of the admission queue.
func (g *Gateway) release(r *request) {
	q := &r.tenant.queue
	if r.standing == unadmitted {
		q.cost -= r.cost
		return
	}
	q.served += r.cost
	g.limit.Done(r.cost)
	g.use(r.tenant, usage{load: -r.cost})
}

// admitQueued starts queued requests while there is room, first those of the namespace that has least under way.
func (g *Gateway) admitQueued() {
	if len(g.queueing) == 0 || g.admitting { // a request may end as it starts, and the recursion would have no bound
		return
	}
	g.admitting = true
	for own := g.nextToAdmit(); own != nil && g.hasRoom(own); own = g.nextToAdmit() {
		r := own.queue.oldest()
		if g.now >= r.admitBy() { // after a stall, replies make room before its timer can fire
			g.finish(r, &wire.Reply{Error: g.behind()})
			continue
		}
		r.standing, own.queue.cost = outside, own.queue.cost-r.cost
		g.use(own, usage{load: r.cost})
		g.try(r)
	}
	g.admitting = false
}

// askBackgroundToYield uses the time for which a queue may stand to make room for it, before any call is refused.
// The leader may be another node. Its callers wait at its own gateway, but this node's writes go through its log.
func (g *Gateway) askBackgroundToYield() {
	if g.Yield != nil && (len(g.queueing) > 0 || g.leaderWait() >= shuttingWait) {
		g.Yield(g.now)
	}
}

func (g *Gateway) nextToAdmit() *tenant {
	g.queueing = slices.DeleteFunc(g.queueing, func(t *tenant) bool { return t.queue.oldest() == nil })
	if len(g.queueing) == 0 {
		return nil
	}
	return slices.MinFunc(g.queueing, func(a, b *tenant) int { return a.load - b.load })
}
