package recovery

import (
	"maps"
	"time"
)

// Just after a loss nearly every call to the lost home's actors needs an adoption and a recovery, which cost as much as twenty calls.
// Most of that falls on other datacenters, above all the holder, whose gateways could make room only by refusing their own callers.
// So callers have a window too. It is more patient than the sweep's, but shrinks before a queue is long enough for a gateway to refuse.
const calledWindow, calledQueueing = 128, 200 * time.Millisecond

// MayAdopt implements directory.AdoptionLimit.
func (r *Recoverer) MayAdopt(key string) bool {
	if _, begun := r.called.begun[key]; !begun && r.called.full() {
		return false
	}
	r.called.begun[key] = work{r.t.Now, true}
	return true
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
