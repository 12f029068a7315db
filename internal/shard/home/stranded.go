package home

import (
	"maps"
	"time"

	"berth.dev/berth/internal/wire"
)

// strandedAfter is how long a datacenter may be without a host of a kind that fails over, as in a deploy, before its actors leave.
const strandedAfter = 30 * time.Second

// Stranded finds the actors that fail over and cannot wake, because this datacenter has lost all the hosts of their kind.
//
// Its nodes keep the failover lease, and giving that up would stop the kinds that still have hosts. But the home has the state,
// so an ordinary move will do. An actor is moved only when a call or an alarm needs it, since nothing brings it back.
type Stranded struct {
	// Rescue moves an actor to a datacenter that has a host for it, if there is one. It must be set before the first event.
	Rescue func(*wire.Binding)

	h     *Home
	began time.Duration // this term, which cannot know when a host was last here
	// leftAt has, by kind, when one of its programs last ended, unless that was long ago.
	leftAt map[string]time.Duration
}

func newStranded(h *Home) *Stranded {
	return &Stranded{h: h, began: h.t.Now, leftAt: map[string]time.Duration{}}
}

// noteEnd hears that the last host of a program has gone.
func (s *Stranded) noteEnd(kinds []string) {
	now := s.h.t.Now
	maps.DeleteFunc(s.leftAt, func(_ string, at time.Duration) bool { return now-at >= strandedAfter })
	for _, kind := range kinds {
		s.leftAt[kind] = now
	}
}

// noteUnplaced hears that no host was found for an actor.
func (s *Stranded) noteUnplaced(b *wire.Binding) {
	h, kind := s.h, wire.KindOf(b.Key)
	if b.FailoverLease != 0 && len(h.byKind.of(kind)) == 0 && h.changes[b.Key] == nil && h.t.Now-max(s.began, s.leftAt[kind]) >= strandedAfter {
		s.Rescue(b)
	}
}
