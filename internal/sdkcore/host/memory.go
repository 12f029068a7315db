package host

import (
	"cmp"
	"math/bits"
	"slices"
	"strings"
	"time"
)

// A host that is short of memory puts its least recently used actors to sleep. Its shards have no lock in common, so
// each adds its actors to one Idleness, which gives a cutoff that each then applies.
//
// An actor whose task is at work is rung again at once, and starts its step anew. So its sleep frees nothing unless the host
// stays full, and it is stopped only as a last resort. See journal/bugs/tasks-evict-each-other-for-ever.md.

const (
	// actorOverhead is about what an awake actor takes besides its state.
	actorOverhead = 1 << 10
	// Idle times are told apart if they differ by one part in 1<<idleBits.
	idleBits = 5
)

// Idleness is a histogram of the sizes of a host's actors, by how long they have been idle. The zero value is empty.
type Idleness struct {
	idle           [64 << idleBits]int64
	total, leaving int64
	working        []workingActor
}

type workingActor struct {
	since time.Duration
	bytes int64
}

// bucketOf keeps the highest bits of a time, as a floating-point number does. A longer time never has a lower bucket.
func bucketOf(idle time.Duration) int {
	n := uint64(max(idle, 0))
	shift := max(0, bits.Len64(n)-idleBits-1)
	return shift<<idleBits + int(n>>shift)
}

// shortestIn is the shortest time in a bucket.
func shortestIn(bucket int) time.Duration {
	shift := max(0, bucket>>idleBits-1)
	return time.Duration(bucket-shift<<idleBits) << shift
}

// Cutoff returns how long an actor must have been idle to be put to sleep, so that a fraction of the actors' memory is freed.
func (h *Idleness) Cutoff(fraction float64) time.Duration {
	wanted := int64(fraction*float64(h.total)) - h.leaving
	if wanted <= 0 {
		return never
	}
	for bucket, bytes := range slices.Backward(h.idle[:]) {
		wanted -= bytes
		if wanted <= 0 {
			return shortestIn(bucket)
		}
	}
	return 0
}

// WorkCutoff returns the time after which an actor must have begun its work to be stopped, so that a fraction of the actors'
// memory is freed with that of all the idle ones. It always spares the first, so that some work is finished.
func (h *Idleness) WorkCutoff(fraction float64) time.Duration {
	wanted := int64(fraction*float64(h.total)) - h.leaving
	for _, bytes := range h.idle {
		wanted -= bytes
	}
	slices.SortFunc(h.working, func(a, b workingActor) int { return cmp.Compare(a.since, b.since) })
	cutoff := never
	for i := len(h.working) - 1; i > 0 && wanted > 0; i-- {
		wanted, cutoff = wanted-h.working[i].bytes, h.working[i-1].since
	}
	return cutoff
}

// AddIdleness adds the shard's actors to a histogram.
func (s *Shard) AddIdleness(now time.Duration, h *Idleness) {
	for _, a := range s.actors {
		if a.phase == over {
			continue
		}
		bytes := a.memory() + actorOverhead
		h.total += bytes
		switch {
		case a.phase > serving || a.phase == serving && a.sleepAfter == 0:
			h.leaving += bytes
		case a.tasks.keepAwake():
			h.working = append(h.working, workingActor{a.tasks.since, bytes})
		case a.work == nil:
			h.idle[bucketOf(now-a.lastUsed)] += bytes
		}
	}
}

// SleepIdle has the actors that have been idle for so long go to sleep at the next Tick, as if their time had come.
func (s *Shard) SleepIdle(now, idle time.Duration) {
	s.sleepSoon(now, func(a *actor) bool { return !a.tasks.keepAwake() && now-a.lastUsed >= idle })
}

// SleepWorking does the same to the actors that have been at work since after a time.
func (s *Shard) SleepWorking(now, after time.Duration) {
	s.sleepSoon(now, func(a *actor) bool { return a.tasks.keepAwake() && a.tasks.since > after })
}

func (s *Shard) sleepSoon(now time.Duration, chosen func(*actor) bool) {
	s.setTime(now)
	var due []*actor
	for _, a := range s.actors {
		if a.phase == serving && a.work == nil && chosen(a) {
			due = append(due, a)
		}
	}
	slices.SortFunc(due, func(a, b *actor) int { return strings.Compare(a.id, b.id) })
	for _, a := range due {
		a.sleepAfter = 0
		s.arm(a)
	}
}

func (s *Shard) outOfMemory() bool { return s.cfg.OutOfMemory != nil && s.cfg.OutOfMemory() }

func (s *Shard) shortOfMemory() bool { return s.cfg.ShortOfMemory != nil && s.cfg.ShortOfMemory() }
