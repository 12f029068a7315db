package gateway

import (
	"time"

	"berth.dev/berth/internal/base/limiter"
	"berth.dev/berth/internal/wire"
)

// To repeat a large call costs as much as a new one. If each of a crowd were repeated every second, the copies would take all
// that a slow machine can carry, and too few calls would be answered for a limiter to shut. So while a large call is probably
// waiting behind others, the gateway only tells the home that it is unanswered, and keeps its body back.

// slowestWay is how many bytes a way to a host is expected to carry in each wire.HostTimeout, at the least.
const slowestWay = 1 << 20

// largeAnswers is what a way knows of the progress of its large calls.
type largeAnswers struct {
	at     time.Duration // when the last was answered
	newest time.Duration // when the latest to be answered was sent
}

func (l *largeAnswers) add(now, sent time.Duration) { l.at, l.newest = now, max(l.newest, sent) }

// repeatAt returns when to repeat an overdue attempt. That is now, unless it is a large call that is probably waiting for those
// before it. Its frame or its reply may have been dropped instead, which shows once a later call is answered, or none is for too long.
func (g *Gateway) repeatAt(r *request) time.Duration {
	// Repeats for nobody would keep a host behind. The call is not ended, since its caller may yet be listening.
	if r.to.IsHost() && r.presence != nil && r.presence.SeemsGone() {
		return r.deadline
	}
	if !r.to.IsHost() || r.way == nil || !limiter.IsLarge(len(r.Body)) || r.way.large.newest > r.sent {
		return g.now
	}
	wait := time.Duration(max(1, r.way.load/slowestWay)) * wire.HostTimeout
	wait = min(wait, (r.deadline-r.arrived)/2) // a repeat needs time to be answered
	return max(r.sent, r.way.large.at) + wait
}

// checkRoute tells the home that a call is unanswered, as a repeat would, so that a silent host loses the actor as soon.
// The attempt stays in flight. It reports whether the question left.
func (g *Gateway) checkRoute(r *request) bool {
	leader := wire.LeaderAddr(g.Self.DC())
	if _, via := g.path(leader); via == 0 {
		return false
	}
	r.lastSeq++
	r.check, r.unansweredBy = r.lastSeq, r.generation
	return g.transmit(leader, &wire.Ask{
		Seq: r.check, Op: wire.Op_CALL, Key: r.Key, Id: r.id, Home: r.home, Method: r.Method,
		Deadline: int64(r.deadline), UnansweredBy: r.generation,
	})
}

// onRouteChecked repeats a call at once, unless the generation that it was sent to still runs.
func (g *Gateway) onRouteChecked(r *request, m *wire.Answer) {
	if m.Error != nil || m.Binding.GetId() != r.id || m.Generation != r.generation {
		g.again(r)
	}
}
