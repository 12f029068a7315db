package standby

import (
	"slices"
	"time"
)

const (
	// staleBytes is about the memory that a stale actor takes beside its key and its packed Saves.
	staleBytes = 96
	// A cohort takes the actors of this long. The last of maxCohorts takes all the rest.
	cohortSpan, maxCohorts = time.Second, 64
)

// staleActors is one namespace's part of the backlog that has no place in the queue. An actor takes a fifth as much memory here.
// Catching up then costs what was missed, where a scan would ask about every actor that is awake.
type staleActors struct {
	byKey   map[string]staleActor
	cohorts []*cohort // oldest first
	own     staleUsage
	all     *staleUsage // of all the sender's namespaces
}

// staleUsage is in bytes.
type staleUsage struct{ keys, packed int }

type staleActor struct {
	cohort *cohort
	packed string // all the Saves that the standby lacks, if those were kept: see send_packed.go
	saves  int32  // how many it lacks, for measuring the lag
	small  bool   // without them it is to go whole: see isSmall
}

// cohort is the actors that were added at about the same time. They share a date, so that the oldest is found without a search.
type cohort struct {
	opened time.Duration
	since  moment   // the standby has all that its actors wrote before this
	keys   []string // in order, with some that have since been taken
	actors int      // that have not
	bytes  int      // of keys
}

func (k *staleActors) count(keys, packed int) {
	k.own.keys, k.own.packed = k.own.keys+keys, k.own.packed+packed
	k.all.keys, k.all.packed = k.all.keys+keys, k.all.packed+packed
}

func (k *staleActors) len() int { return len(k.byKey) }

func (k *staleActors) get(key string) (staleActor, bool) {
	a, found := k.byKey[key]
	return a, found
}

func (k *staleActors) has(key string) bool {
	_, found := k.byKey[key]
	return found
}

// add is for a key that it does not have. The standby has all that the actor wrote before since.
func (k *staleActors) add(now time.Duration, key string, since moment, a staleActor) {
	if n := len(k.cohorts); n == 0 || n < maxCohorts && now-k.cohorts[n-1].opened >= cohortSpan {
		k.cohorts = append(k.cohorts, &cohort{opened: now, since: since})
	}
	if k.byKey == nil {
		k.byKey = map[string]staleActor{}
	}
	c, bytes := k.cohorts[len(k.cohorts)-1], staleBytes+len(key)
	c.since, c.keys, c.actors, c.bytes = earlier(c.since, since), append(c.keys, key), c.actors+1, c.bytes+bytes
	a.cohort = c
	k.byKey[key] = a
	k.count(bytes, len(a.packed))
}

// replace takes what get has returned, and what is to have its place.
func (k *staleActors) replace(key string, old, next staleActor) {
	next.cohort = old.cohort
	k.byKey[key] = next
	k.count(0, len(next.packed)-len(old.packed))
}

// take removes an actor. The caller becomes responsible for all that it has written since its cohort's date.
func (k *staleActors) take(key string) (a staleActor, found bool) {
	if a, found = k.byKey[key]; !found {
		return a, false
	}
	delete(k.byKey, key)
	k.count(0, -len(a.packed))
	if a.cohort.actors--; a.cohort.actors == 0 {
		k.count(-a.cohort.bytes, 0)
		k.cohorts = slices.DeleteFunc(k.cohorts, func(c *cohort) bool { return c == a.cohort })
	}
	if len(k.byKey) == 0 {
		k.byKey = nil // a map never shrinks
	}
	return a, true
}

// next returns the key of the actor that has been here longest, which the caller must take. If that has been taken already,
// it only forgets the key, and reports false. It must not be called while there are no actors.
func (k *staleActors) next() (key string, present bool) {
	c := k.cohorts[0]
	key, c.keys[0], c.keys = c.keys[0], "", c.keys[1:]
	c.bytes -= staleBytes + len(key)
	k.count(-staleBytes-len(key), 0)
	return key, k.byKey[key].cohort == c
}

// earliest returns the earlier of a moment, and the one before which the standby has all that these actors wrote.
func (k *staleActors) earliest(than moment) moment {
	for _, c := range k.cohorts {
		than = earlier(than, c.since)
	}
	return than
}
