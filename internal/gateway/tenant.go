package gateway

import (
	"time"

	"berth.dev/berth/internal/base/limiter"
	"berth.dev/berth/internal/wire"
)

// Namespaces share every queue beyond a gateway, and a limiter knows only how much to let in, not whose. So each namespace's
// request is judged as if every busy namespace had as much under way as it has. One with less than an equal part sees a load
// below the limit, and gets in. The limiter closes further to make up for that, and the one that floods waits or is refused.

const (
	reviewEvery = 100 * time.Millisecond
	// A namespace is forgotten once it has been idle at this many reviews in a row.
	maxIdleReviews = 100
)

// usage is what a gateway holds, in all or for one namespace.
type usage struct {
	requests, pendingBytes int
	cost                   int // of those requests
	// load is the part of the cost that is under way in this datacenter. It leaves out the requests that wait in the
	// admission queue, in a line, or for another datacenter.
	load            int
	inLine          int // requests
	held            int // the cost of the replicated calls that wait for a second datacenter
	streams, unread int // and the cost of the parts that their readers have yet to take
}

func (u *usage) idle() bool { return u.requests+u.streams == 0 }

func (u *usage) add(more usage) {
	u.requests, u.pendingBytes = u.requests+more.requests, u.pendingBytes+more.pendingBytes
	u.cost, u.load, u.inLine = u.cost+more.cost, u.load+more.load, u.inLine+more.inLine
	u.streams, u.unread, u.held = u.streams+more.streams, u.unread+more.unread, u.held+more.held
}

// tenant is one namespace at one gateway.
type tenant struct {
	usage
	namespace   string
	queue       admissionQueue
	turns       turns
	large       limiter.LargeLimit
	hostRooms   map[wire.Addr]*hostRoom
	counts      *Counts
	asked       int  // the cost of its requests since the last review
	modest      bool // before that, it asked for under half of an equal part
	idleReviews int

	readWait time.Duration // of its last request, before this node read it
	transit  time.Duration // of its last call to a host and back
}

type tenants struct {
	usage       // of them all
	byNamespace map[string]*tenant
	latest      *tenant            // of those, or nil. Most requests are of the same namespace as the last.
	counts      map[string]*Counts // by namespace; unlike a tenant, these are never forgotten
	busy        int                // namespaces that are not idle
	queueing    []*tenant          // those that may have requests in their admission queues
	admitting   bool               // admitQueued is running
	reviewAt    time.Duration

	awaitingRoom []*request // large calls, oldest first
}

// use counts a change in what a namespace holds.
func (t *tenants) use(own *tenant, more usage) {
	if own.idle() {
		t.busy++
	}
	t.add(more)
	if own.add(more); own.idle() {
		t.busy--
	}
}

// weigh returns what a namespace is judged by, given how much of something there is in all, and how much is its own.
func (t *tenants) weigh(all, own int) int { return limiter.Weigh(all, own, t.busy) }

// review adjusts each namespace's room for large calls, works out which are modest, and forgets the idle.
// Nothing in it depends on the map's order.
func (t *tenants) review(now, nodeLag time.Duration) {
	if now < t.reviewAt {
		return
	}
	t.reviewAt = now + reviewEvery
	asked, askers := 0, 0
	for _, one := range t.byNamespace {
		asked, askers = asked+one.asked, askers+min(one.asked, 1)
	}
	for namespace, one := range t.byNamespace {
		one.queue.age(now, one.cost)
		one.reviewRoom(now, nodeLag)
		one.idleReviews++
		if one.asked > 0 || !one.idle() {
			one.idleReviews = 0
		}
		one.modest, one.asked = 2*askers*one.asked < asked, 0
		if one.idleReviews >= maxIdleReviews {
			delete(t.byNamespace, namespace)
			t.latest = nil
		}
	}
}

func (g *Gateway) tenantOf(namespace string) *tenant {
	if g.latest != nil && g.latest.namespace == namespace {
		return g.latest
	}
	if g.latest = g.byNamespace[namespace]; g.latest == nil {
		g.latest = &tenant{
			namespace: namespace, counts: g.countsOf(namespace),
			large: limiter.LargeLimit{Least: minLargeRoom}, hostRooms: map[wire.Addr]*hostRoom{},
		}
		g.byNamespace[namespace] = g.latest
	}
	return g.latest
}

// admit finds a valid request's namespace, and says why the request is refused, if it is.
// One that another gateway has passed on was counted against the rate there.
func (g *Gateway) admit(m *wire.Request) (*tenant, *wire.Error) {
	namespace, _, _ := wire.SplitKey(m.Key)
	cameInHere := m.Op != wire.Op_CALL || m.Version == 0
	if g.Allow != nil && cameInHere {
		if err := g.Allow(g.now, namespace); err != nil {
			g.stats.Refusals[overRate]++
			g.countsOf(namespace).Requests++
			return nil, err
		}
	}
	own := g.tenantOf(namespace)
	if cameInHere {
		own.counts.Requests++
	}
	own.asked += costOf(m)
	own.readWait = max(0, g.waitToBeRead(m))
	return own, g.overloaded(m, own)
}
