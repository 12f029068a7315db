package recovery

import (
	"time"

	"berth.dev/berth/internal/wire"
)

// Just after a loss nearly every call to the lost home's actors needs an adoption and a recovery, which cost as much as twenty calls.
// Most of that falls on other datacenters, above all the holder, whose gateways could make room only by refusing their own callers.
// So callers have a window too. It is more patient than the sweep's, but shrinks before a queue is long enough for a gateway to refuse.
const calledWindow, calledQueueing = 128, 200 * time.Millisecond

// MayAdopt implements directory.AdoptionLimit.
func (r *Recoverer) MayAdopt(key string) bool {
	limit, ahead := int(r.headroom.limit), len(r.called.begun)
	failsOver := r.dir.Failover.Home.FailsOver(wire.KindOf(key))
	if failsOver { // it has been promised a time, and would otherwise wait for as long as a declaration's orphans are called
		limit, ahead = limit+failoverPlaces, r.called.failingOver
	}
	// Half is always for callers. The sweep keeps its places while it fetches, which may take minutes.
	crowded := ahead+len(r.sweep.begun) >= limit && ahead >= limit/2
	if _, begun := r.called.begun[key]; !begun && (ahead >= r.called.size || crowded) {
		return false
	}
	r.called.begin(key, work{since: r.t.Now, orphan: true, failsOver: failsOver})
	return true
}

func (r *Recoverer) underWay() int { return len(r.called.begun) + len(r.sweep.begun) }

func (r *Recoverer) noHeadroom() bool { return r.underWay() >= int(r.headroom.limit) }

func (r *Recoverer) noteQueueing(queueing time.Duration) {
	r.headroom.observe(r.t.Now, queueing, r.underWay())
}

// watchLoad runs at each tick, so that it is known before a loss whether this leader has room.
func (r *Recoverer) watchLoad() {
	r.noteQueueing(r.t.Queueing)
	if r.t.CoresAreShort() {
		r.headroom.shortUntil = r.t.Now + waryFor
	}
}

// expireCalled frees the places of adoptions that have hung, and of recoveries that wait for a datacenter.
func (r *Recoverer) expireCalled() {
	for key, w := range r.called.begun {
		if r.t.Now-w.since > adoptionTimeout {
			r.called.ended(key)
		}
	}
}

// ended makes room in the window that began the work on an actor, if one did.
func (r *Recoverer) ended(key string) {
	r.sweep.ended(key)
	r.called.ended(key)
}
