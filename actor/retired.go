package actor

import (
	"slices"
	"time"
)

const (
	// maxRetiredBytes is about the memory of all that a host's shards keep in retiredStates.
	maxRetiredBytes = 4 << 20
	// Each is checked so often, and so many times.
	recheckEvery, rechecks = 5 * time.Second, 12
)

// retiredStates are some of a shard's typed states whose actors have gone on to another handler, or have left.
// A busy actor's next handler comes before most late changes do, so one check would never report its program's bug.
// The shard's lock guards it.
type retiredStates struct {
	states  []retiredState
	room    int
	checkAt time.Duration
}

type retiredState struct {
	watch         interface{ recheck() (changed bool) }
	bytes, checks int
}

// add leaves out a state if there is no room. To push an older one out would shorten the watch on all.
func (r *retiredStates) add(state retiredState) {
	if state.bytes <= r.room {
		r.states, r.room = append(r.states, state), r.room-state.bytes
	}
}

func (r *retiredStates) tick(now time.Duration, shards int) {
	if now < r.checkAt {
		return
	}
	r.checkAt, r.room = now+recheckEvery, maxRetiredBytes/shards
	r.states = slices.DeleteFunc(r.states, func(s retiredState) bool { return s.watch.recheck() || s.checks == rechecks })
	for i := range r.states {
		r.states[i].checks++
		r.room -= r.states[i].bytes
	}
}
