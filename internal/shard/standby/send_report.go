package standby

import (
	"slices"
	"time"

	"berth.dev/berth/internal/wire"
)

// trendEvery is how often a backlog is compared with what it was.
const trendEvery = 2 * time.Second

// trend says whether a backlog is on its way to an end. Its lag cannot show that: it rises until the oldest actor has been sent.
type trend struct {
	shrinks bool

	nextAt  time.Duration
	actors  int  // at the last comparison
	scanned bool // a scan has moved on since then
}

// reviewTrend runs at each tick. A backlog that has overflowed does not count as shrinking, since it has an unknown part.
func (s *sender) reviewTrend() {
	k := &s.main.backlog.trend
	if s.t.Now < k.nextAt {
		return
	}
	actors, overflowed := s.backlogActors(), slices.ContainsFunc(s.ordered, func(ns *namespace) bool { return ns.missed })
	fewer := actors < k.actors || k.scanned && s.main.backlog.stale.keys == 0
	*k = trend{shrinks: fewer && !overflowed, nextAt: s.t.Now + trendEvery, actors: actors}
}

// backlogActors counts those that are known. A scan may find more.
func (s *sender) backlogActors() int {
	n := s.main.backlog.actors
	for _, ns := range s.ordered {
		n += ns.stale.len()
	}
	return n
}

// addTo adds the sender's figures to a report.
func (s *sender) addTo(r *wire.StandbyReport) {
	if s.stream != nil {
		r.Chosen, r.Datacenter, r.Datacenters = true, s.main.to, r.Datacenters|1<<s.main.to
	}
	r.Queued, r.NoRoom = r.Queued+uint32(len(s.main.all)), r.NoRoom || s.main.noRoom
	if lag := uint64(s.lag().Milliseconds()); lag >= r.LagMs {
		r.LagMs, r.BacklogShrinks = lag, s.main.backlog.trend.shrinks && s.main.open()
	}
	r.SteadyLagMs = max(r.SteadyLagMs, uint64(s.main.steady.lag.Milliseconds()))
	r.BacklogActors += uint32(s.backlogActors())
	for _, ns := range s.ordered {
		if ns.mark.beat == 0 {
			keys := s.t.Usage(ns.name).GetKeys()
			r.Seeding, r.KeysToSeed, r.KeysSeeded = true, r.KeysToSeed+uint64(keys), r.KeysSeeded+uint64(min(ns.seeded, keys))
		}
	}
}
