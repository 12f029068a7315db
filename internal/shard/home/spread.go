package home

import (
	"slices"
	"time"

	"berth.dev/berth/internal/wire"
)

// An actor that is called often never sleeps, so choosing a host at each wake cannot even out the busy ones.
//
// Each host reports its *concurrency*: how many of its handlers run at a time, on average, and how uncertain that figure is.
// If it has stayed well above its peers', the shard's leases ask it to *spread*: to stop some actors as their calls end, as if they
// had fallen asleep. The host picks them, since only it knows what a stop would interrupt (sdkcore/host/load.go). The home wakes each
// on a host that has room for it.
//
// Every shard works out the same request from the same heartbeats, and the host obeys it once in all. A step closes at most
// half of a gap, and a gap counts only beyond the figures' uncertainty, so noise moves nothing. See journal/spreading-busy-actors.md.
const (
	// A host with less concurrency than minConcurrency, or within minGap of the least busy, is left alone.
	minConcurrency, minGap = 0.3, 0.1
	// A host is overworked above the first share of the mean, and underused below the second.
	overworkedAbove, underusedBelow = 1.1, 0.85
	// A host must have been too busy for spreadAfter, so that a burst moves nothing. Each second in which it is not takes back half a second.
	spreadAfter, maxStrain = 4 * time.Second, 12 * time.Second
	// An actor moves a second time only if its host has been far above the mean, or another far below, for againAfter without a break.
	farAbove, farBelow = 1.2, 0.75
	againAfter         = 10 * time.Second

	// One step moves at most these parts of a host's concurrency and of its actors, but may always move fewestActors.
	stepOfConcurrency, stepOfActors = 0.2, 0.2
	fewestActors, mostActors        = 16, 4 << 10
	// An actor with more than this part of its host's concurrency stays, and its neighbours go.
	largestPart = 0.75

	// A host with this many times the mean concurrency of those that could take an actor gets none.
	takersSpread = 1.5

	// These bound the work for a host whose kinds each have other peers.
	maxSpreadPools, maxSpreadKinds = 8, 256

	// A destination is forgotten if its actor is not called within moveLasts, or if there are maxMoves.
	moveLasts, maxMoves = 30 * time.Second, 16 << 10
)

// level is how busy some hosts are. It leaves out those that do not measure that.
type level struct {
	mean float64
	// excess is by how much the hosts that are above the mean are so, together. room is the same for those that are underused.
	excess, room float64
	// takers are below the mean, and could be given actors. least is the least busy of them, or nil.
	takers hosts
	least  *session
	taken  float64 // the takers' concurrency, together
}

// move is where an actor that has stopped for its host's load should wake.
type move struct {
	from    wire.Addr
	to      *session // nil if any will do
	expires time.Duration
}

func (c *chooser) levelOf(p *pool, version uint64) *level {
	levels := c.surveyOf(p).levels
	if levels[version] != nil {
		return levels[version]
	}
	l := new(level)
	levels[version] = l
	var measured hosts
	for _, s := range p.hosts.from(version) {
		if s.refresh(c.h); s.concurrency != nil && !s.draining {
			measured, l.mean = append(measured, s), l.mean+s.concurrency.Mean
		}
	}
	l.mean /= float64(max(1, len(measured)))
	for _, s := range measured {
		above := s.concurrency.Mean - l.mean
		l.excess += max(0, above)
		if above >= 0 || !c.h.fit(s) || c.h.full(s) || c.slow(s, p) {
			continue
		}
		if s.concurrency.AtMost() < underusedBelow*l.mean {
			l.room -= above
		}
		l.takers, l.taken = append(l.takers, s), l.taken+s.concurrency.Mean
		if l.least == nil || s.concurrency.Mean < l.least.concurrency.GetMean() {
			l.least = s
		}
	}
	return l
}

// gap returns how much busier than the least busy a host surely is, or 0 if that is too little to act on.
func (l *level) gap(s *session) float64 {
	if l.least == nil {
		return 0
	}
	if gap := s.concurrency.AtLeast() - l.least.concurrency.AtMost(); gap >= minGap {
		return gap
	}
	return 0
}

// overworked reports whether a host is so much busier than its peers that it would soon be asked to give a new actor up.
// A host that one actor fills has few others, and so would otherwise get every wake.
func (c *chooser) overworked(s *session, p *pool) bool {
	if s.concurrency.AtLeast() < minConcurrency {
		return false
	}
	l := c.levelOf(p, s.version)
	return l.gap(s) > 0 && s.concurrency.AtLeast() > overworkedAbove*l.mean
}

// surplus returns how much concurrency a host should lose to the others of a pool. One that is only a little above the mean
// does its part to fill those that are underused, as when a tenth host joins nine.
func (c *chooser) surplus(s *session, p *pool) float64 {
	l := c.levelOf(p, s.version)
	switch above := s.concurrency.Mean - l.mean; {
	case c.overworked(s, p):
		return above
	case l.gap(s) > 0 && above > 0 && l.excess > 0:
		return above * min(1, l.room/l.excess)
	}
	return 0
}

// review follows each of a host's heartbeats, which came so long after the last. It sets what the host's leases ask.
func (c *chooser) review(s *session, elapsed time.Duration) {
	elapsed = min(elapsed, doubtAfter)
	if s.spread = c.spreadFor(s); !s.spread.GetAgain() {
		s.farOutFor = 0
	} else if s.farOutFor += elapsed; s.farOutFor < againAfter {
		s.spread.Again = false
	}
	if s.spread == nil {
		s.strain = max(0, s.strain-elapsed/2)
	} else if s.strain = min(s.strain+elapsed, maxStrain); s.strain < spreadAfter {
		s.spread = nil
	}
}

// spreadFor returns the next step for a host, or nil if it should take none.
func (c *chooser) spreadFor(s *session) (m *wire.Spread) {
	if s.concurrency.AtLeast() < minConcurrency || s.draining || c.h.needMemory() != nil {
		return nil
	}
	var uneven []*pool
	for _, p := range s.runs.pools[:min(len(s.runs.pools), maxSpreadPools)] {
		surplus := c.surplus(s, p)
		if surplus == 0 {
			continue
		}
		if m == nil {
			actors := min(max(stepOfActors*float64(s.load), fewestActors), mostActors)
			m = &wire.Spread{Largest: largestPart * s.concurrency.Mean, Actors: uint32(actors)}
		}
		m.Concurrency = max(m.Concurrency, min(surplus/2, stepOfConcurrency*s.concurrency.Mean))
		l := c.levelOf(p, s.version)
		m.Largest = min(m.Largest, l.gap(s)) // a larger actor would make its next host the busier one
		m.Again = m.Again || s.concurrency.AtLeast() > farAbove*l.mean || l.least.concurrency.AtMost() < farBelow*l.mean
		uneven = append(uneven, p)
	}
	if m == nil || len(uneven) == len(s.runs.pools) && !slices.ContainsFunc(s.replicated, c.couldNotWake) {
		return m
	}
	for _, kind := range s.runs.kinds {
		_, replicated := slices.BinarySearch(s.replicated, kind)
		if len(m.Kinds) < maxSpreadKinds && slices.Contains(uneven, c.h.byKind[kind]) && (!replicated || !c.couldNotWake(kind)) {
			m.Kinds = append(m.Kinds, kind)
		}
	}
	if len(m.Kinds) == 0 {
		return nil
	}
	return m
}

// couldNotWake is for a replicated kind. Its actors that are awake may go on reading without the copy that a wake needs.
func (c *chooser) couldNotWake(kind string) bool {
	return c.h.Replicated.Standby.LacksRoom(kind+"/") || c.h.Replicated.mayRun(kind+"/") != nil
}

// plan returns the next host of an actor that has stopped for its host's load, or nil.
func (c *chooser) plan(a *actor, m *wire.Stopped) *session {
	if m.Concurrency == 0 || c.h.byKind[wire.KindOf(m.Key)] == nil {
		return nil
	}
	c.h.t.Note("moved an actor off a busy host")
	if c.moves == nil || len(c.moves) == maxMoves {
		c.moves = map[string]move{}
	}
	to := c.drawTaker(a, m.Concurrency)
	c.moves[m.Key] = move{a.session.host, to, c.h.t.Now + moveLasts}
	return to
}

// drawTaker draws a host by the room that it would have left. All shards do so at once, so they must not all take the least busy.
// The actor goes back to the host from which it was moved only if no other has room.
func (c *chooser) drawTaker(a *actor, concurrency float64) *session {
	kind, from := wire.KindOf(a.binding.Key), a.session
	p := c.h.byKind[kind]
	l := c.levelOf(p, from.version)
	if l.least == nil {
		return nil
	}
	// The mean of all is far too high while some are overloaded, and would make the takers all look alike.
	ceiling := min(overworkedAbove*l.mean-concurrency, takersSpread*l.taken/float64(len(l.takers))+minGap)
	room := func(s *session) float64 { return ceiling - s.concurrency.GetMean() }
	takes := func(s *session) bool {
		const scale = 1 << 20
		return s != from && s.host != a.movedFrom && room(s) > 0 && room(s)*scale > room(l.least)*float64(c.h.t.Random()%scale)
	}
	if _, own := c.share(kind, p.hosts.from(from.version)); l.takers.has(own) && takes(own) {
		return own
	}
	for range 4 * maxRedraws {
		if s := l.takers[c.randomIndex(l.takers)]; takes(s) {
			return s
		}
	}
	return l.least
}

// destinationOf returns the host that has been planned for an actor, if that still suits.
func (c *chooser) destinationOf(key string) *session {
	m := c.moves[key]
	if s := m.to; s != nil && c.h.t.Now < m.expires && c.h.sessions[s.number] == s && c.suits(s, wire.KindOf(key)) {
		return s
	}
	return nil
}

// arrive forgets an actor's move as it wakes, and returns the host that it has left that way, or 0.
func (c *chooser) arrive(key string) wire.Addr {
	m := c.moves[key]
	if delete(c.moves, key); c.h.t.Now >= m.expires {
		return 0
	}
	return m.from
}
