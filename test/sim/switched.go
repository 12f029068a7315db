package sim

import (
	"slices"
	"time"
)

// Turning the standby off ends the promise of a second copy, but may itself lose nothing, whoever has heard of it and when.
// So a handler must still find what a replicated answer showed, unless some datacenter has lost data after that, or two before.

func (w *world) noteLapsedPromises() {
	r := &w.replicated
	for _, p := range r.promises {
		if p.setting == w.standbyNow().Version {
			continue
		}
		if r.lapsed == nil {
			r.lapsed = map[string]*promise{}
		}
		r.lapsed[p.id] = p
	}
}

// requireNoLossBySwitch takes the state that a handler starts from.
func (w *world) requireNoLossBySwitch(id string, state result) {
	p := w.replicated.lapsed[id]
	if p == nil || w.replicated.includes(state, p.shown) {
		return
	}
	changes := w.standbySetting.changes
	off := changes[slices.IndexFunc(changes, func(c standbyChange) bool { return c.settings.Of(namespace).Version > p.setting })]
	if losers := w.losers(p); len(losers) == 0 || len(losers) == 1 && w.replicated.lostAt[losers[0]] < off.madeAt {
		w.failf("lost by the setting: %s runs on %+v, after operation %d was shown %+v", id, state, p.op.Number, p.shown)
	}
}

// takenForOffSince reports whether some node has had the standby off at a time, or after it.
func (w *world) takenForOffSince(at time.Duration) bool {
	for _, change := range slices.Backward(w.standbySetting.changes) {
		if on := change.settings.Of(namespace).On; !on || change.heardByAll() <= at {
			return !on
		}
	}
	return true
}
