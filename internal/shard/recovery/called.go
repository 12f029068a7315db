package recovery

import (
	"maps"
	"time"

	"berth.dev/berth/internal/wire"
)

// Just after a loss nearly every call to the lost home's actors needs an adoption and a recovery, which cost as much as twenty calls.
// Most of that falls on other datacenters, above all the holder, whose gateways could make room only by refusing their own callers.
// So callers have a window too. It is more patient than the sweep's, but shrinks before a queue is long enough for a gateway to refuse.
const calledWindow, calledQueueing = 128, 200 * time.Millisecond

// MayAdopt implements directory.AdoptionLimit.
func (r *Recoverer) MayAdopt(key string) bool {
	limit := int(r.headroom.limit)
	if r.dir.Failover.Home.FailsOver(wire.KindOf(key)) {
		limit += failoverPlaces
	}
	// Half is always for callers. The sweep keeps its places while it fetches, which may take minutes.
	crowded := r.underWay() >= limit && len(r.called.begun) >= limit/2
	if _, begun := r.called.begun[key]; !begun && (r.called.full() || crowded) {
		return false
	}
	r.called.begun[key] = work{r.t.Now, true}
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
	maps.DeleteFunc(r.called.begun, func(_ string, w work) bool { return r.t.Now-w.since > adoptionTimeout })
}

// ended makes room in the window that began the work on an actor, if one did.
func (r *Recoverer) ended(key string) {
	r.sweep.ended(key)
	r.called.ended(key)
}
