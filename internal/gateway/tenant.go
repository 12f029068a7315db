package gateway

import (
	"time"

	"berth.dev/berth/internal/wire"
)

// Namespaces share every queue beyond a gateway, and a valve knows only how much to let in, not whose. So each namespace's
// request is judged as if every busy namespace had as much under way as it has. One with less than an equal part sees a load
// below the limit, and gets in. The valve closes further to make up for that, and the one that floods is refused.

const (
	reviewEvery = 100 * time.Millisecond
	// The crest loses this part of itself at each review, and so half in 1.3 s.
	crestFades = 20
	// A namespace is forgotten once it has been idle at this many reviews in a row.
	maxIdleReviews = 100
	// A namespace shares in a queue if one of its calls has waited this long, within so many reviews.
	feltWait, feltReviews = transitTarget / 2, 20
)

// usage is what a gateway holds, in all or for one namespace.
type usage struct {
	requests, pendingBytes int
	inLine                 int // of those requests
	away                   int // of them, waiting for another datacenter
	streams, unread        int // and the cost of the parts that their readers have yet to take
}

// load counts the requests that are under way beyond this gateway, in its own datacenter.
func (u *usage) load() int { return u.requests - u.inLine - u.away }

func (u *usage) idle() bool { return u.requests+u.streams == 0 }

func (u *usage) add(more usage) {
	u.requests, u.pendingBytes = u.requests+more.requests, u.pendingBytes+more.pendingBytes
	u.inLine, u.away = u.inLine+more.inLine, u.away+more.away
	u.streams, u.unread = u.streams+more.streams, u.unread+more.unread
}

// tenant is one namespace at one gateway.
type tenant struct {
	usage
	counts      *Counts
	asked       int  // since the last review
	modest      bool // before that, it asked for under half of an equal part
	idleReviews int
	felt        int // reviews until it no longer counts as sharing in a queue
}

type tenants struct {
	usage       // of them all
	byNamespace map[string]*tenant
	counts      map[string]*Counts // by namespace; unlike a tenant, these are never forgotten
	busy        int                // namespaces that are not idle
	crest       int                // the highest load of late
	reviewAt    time.Duration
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
func (t *tenants) weigh(all, own int) int { return min(all, own*t.busy) }

// weighLoad is weigh for the valves, with one exception. While the first wave of a flood drains, a quiet namespace's
// requests pile up behind it, and soon look like most of the load. So a modest namespace is let off. Its few requests may be
// the very ones that cost most, though, so that lasts only while it has under half of the recent peak.
func (t *tenants) weighLoad(own *tenant, all, itsPart int) int {
	if own.modest && 2*own.load() < t.crest {
		return 0
	}
	return t.weigh(all, itsPart)
}

// spared reports whether a namespace is exempt from the two valves that all hosts feed. Those go by what hosts say of their
// own time, so one namespace's host could shut them on the others by lying. A queue that is real shows in this namespace's
// own calls too, and it is exempt until it has felt one.
func (t *tenants) spared(own *tenant) bool { return own.felt == 0 && len(t.byNamespace) > 1 }

// review works out which namespaces are modest, and forgets the idle. Nothing in it depends on the map's order.
func (t *tenants) review(now time.Duration) {
	if now < t.reviewAt {
		return
	}
	t.reviewAt, t.crest = now+reviewEvery, max(t.load(), t.crest-t.crest/crestFades-1)
	asked, askers := 0, 0
	for _, one := range t.byNamespace {
		asked, askers = asked+one.asked, askers+min(one.asked, 1)
	}
	for namespace, one := range t.byNamespace {
		one.felt = max(one.felt-1, 0)
		if one.idleReviews++; one.asked > 0 || !one.idle() {
			one.idleReviews = 0
		}
		if one.modest, one.asked = 2*askers*one.asked < asked, 0; one.idleReviews >= maxIdleReviews {
			delete(t.byNamespace, namespace)
		}
	}
}

// shared is how much of the wait for a host is in a queue that all hosts share. With several namespaces that is kept from
// the host's own valve, which sees only one of them, and would refuse it for another's flood.
func (g *Gateway) shared(to wire.Addr) time.Duration {
	if !to.IsHost() || len(g.byNamespace) < 2 {
		return 0
	}
	return g.transit.Standing()
}

// admit finds a valid request's namespace, and says why the request is refused, if it is.
// One that another gateway has passed on was counted against the rate there.
func (g *Gateway) admit(m *wire.Request) (*tenant, *wire.Error) {
	namespace, _, _ := wire.SplitKey(m.Key)
	cameInHere := m.Op != wire.Op_CALL || m.Version == 0
	if g.Allow != nil && cameInHere {
		if err := g.Allow(g.now, namespace); err != nil {
			g.vitals.Refusals[overRate]++
			g.countsOf(namespace).Requests++
			return nil, err
		}
	}
	own := g.byNamespace[namespace]
	if own == nil {
		own = &tenant{counts: g.countsOf(namespace)}
		g.byNamespace[namespace] = own
	}
	if cameInHere {
		own.counts.Requests++
	}
	own.asked++
	return own, g.overloaded(m, own)
}
