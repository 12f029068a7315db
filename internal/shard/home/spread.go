package home

import (
	"math"
	"slices"
	"time"

	"berth.dev/berth/internal/wire"
)

// An actor that is called often never sleeps, so choosing a host at each wake cannot even out the busy ones.
//
// Each host reports how busy it is and what it can do, and how uncertain those figures are (level.go).
// If its load has stayed well above its fair part, the shard's leases ask it to *spread*: to stop some actors as their calls end, as if they
// had fallen asleep. The host picks them, since only it knows what a stop would interrupt (sdkcore/host/load.go). The home wakes each
// on a host that has room for it.
//
// Every shard works out the same request from the same heartbeats, and the host obeys it once in all. A step closes at most
// half of a gap, and a gap counts only beyond the figures' uncertainty, so noise moves nothing. See journal/spreading-busy-actors.md.
const (
	// A host is left alone if it is within minGap of the least busy, or has less than minLoad and is not slow.
	minLoad, minGap = 0.3, 0.1
	// A host is overworked above the first share of its fair part, and underused below the second.
	overworkedAbove, underusedBelow = 1.1, 0.85
	// A host must have been too busy for spreadAfter, so that a burst moves nothing. Each second in which it is not takes back half a second.
	spreadAfter, maxStrain = 4 * time.Second, 12 * time.Second
	// An actor moves a second time only if its host has been far above its part, or another far below, for againAfter without a break.
	farAbove, farBelow = 1.2, 0.75
	againAfter         = 10 * time.Second

	// One step moves at most these parts of a host's load and of its actors, but may always move fewestActors.
	stepOfLoad, stepOfActors = 0.2, 0.2
	fewestActors, mostActors = 16, 4 << 10
	// The steps of all of a pool's hosts together move about this many actors for each node.
	stepOfNode = 512
	// An actor with more than this part of its host's concurrency stays, and its neighbours go. But one with a harmless concurrency
	// cannot be what makes its host slow.
	largestPart, harmless = 0.75, 0.1

	// A host that has turned slow is taken to bear this part of what it then had. With more it would hover at that edge.
	bearable = 0.66

	// A host with this many times the pressure of those that could take an actor gets none.
	takersSpread = 1.5

	// These bound the work for a host whose kinds each have other peers.
	maxSpreadPools, maxSpreadKinds = 8, 256

	// A destination is forgotten if its actor is not called within moveLasts, or if there are maxMoves.
	moveLasts, maxMoves = 30 * time.Second, 16 << 10
)

// move is where an actor that has stopped for its host's load should wake.
type move struct {
	from    wire.Addr
	to      *session // nil if any will do
	expires time.Duration
}

// loaded reports whether a host has enough load for its callers to gain by having less.
func (c *chooser) loaded(s *session, p *pool) bool {
	if m := s.concurrency; m.GetMean()+m.GetRate()*m.GetDelay() < minGap { // this spares most leaders a survey of all hosts
		return false
	}
	load := c.loadOf(s, p).atLeast()
	return load >= minLoad || load >= minGap && c.slow(s, p)
}

// overworked reports whether a host is so much busier than its peers that it would soon be asked to give a new actor up.
// A host that one actor fills has few others, and so would otherwise get every wake.
func (c *chooser) overworked(s *session, p *pool) bool {
	if !c.loaded(s, p) {
		return false
	}
	l, load := c.levelOf(p, s.version), c.loadOf(s, p)
	return l.gap(s, load) > 0 && load.atLeast() > overworkedAbove*l.all.partOf(s)
}

// surplus returns how much load a host should lose to the others of a pool. One that has only a little more than its part
// helps to fill those that are underused, as when a tenth host joins nine.
func (c *chooser) surplus(s *session, p *pool) float64 {
	if !c.loaded(s, p) {
		return 0
	}
	l, load := c.levelOf(p, s.version), c.loadOf(s, p)
	switch above := load.mean - l.all.partOf(s); {
	case c.overworked(s, p):
		return above
	case l.gap(s, load) > 0 && above > 0 && l.excess > 0:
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
	if s.concurrency.GetMean() == 0 || s.draining || c.h.needMemory() != nil || c.h.t.Congested() {
		return nil
	}
	var uneven []*pool
	for _, p := range s.runs.pools[:min(len(s.runs.pools), maxSpreadPools)] {
		if surplus := c.surplus(s, p); surplus > 0 {
			m, uneven = merged(m, c.step(s, p, surplus)), append(uneven, p)
		}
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

// step returns what a host should give up next for its surplus in one pool.
func (c *chooser) step(s *session, p *pool, surplus float64) *wire.Spread {
	l, load, concurrency := c.levelOf(p, s.version), c.loadOf(s, p), s.concurrency.Mean
	// A slow machine may have hundreds of hosts, whose wakes elsewhere all go through the same leaders.
	allowance := stepOfNode * float64(len(c.h.t.Roster.NodesOf(c.h.t.DC()))) * surplus / max(surplus, l.excess)
	m := &wire.Spread{
		Concurrency: min(surplus/2/load.mean, stepOfLoad/c.crowding(s, p)) * concurrency,
		Actors:      uint32(math.Ceil(min(max(stepOfActors*float64(s.load), fewestActors), mostActors, allowance))),
		Largest:     largestPart * concurrency,
		Again:       load.atLeast() > farAbove*l.all.partOf(s) || l.leastLoad() < farBelow*l.all.partOf(l.least),
	}
	if c.slow(s, p) {
		m.Largest = max(m.Largest, harmless)
		if l.prompt.load > 0 && c.crowding(s, p) == 1 {
			m.Capacity = bearable * concurrency * l.prompt.capacity / l.prompt.load
		}
	}
	m.Largest = min(m.Largest, l.gap(s, load)) // a larger actor would make its next host the busier one
	return m
}

// merged returns one step for two pools. The first may be nil.
func merged(a, b *wire.Spread) *wire.Spread {
	if a == nil {
		return b
	}
	return &wire.Spread{
		Concurrency: max(a.Concurrency, b.Concurrency), Actors: max(a.Actors, b.Actors), Largest: min(a.Largest, b.Largest),
		Again: a.Again || b.Again, Capacity: max(a.Capacity, b.Capacity),
	}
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
	room := func(s *session) float64 {
		return min(overworkedAbove*l.all.partOf(s)-concurrency, takersSpread*l.ofTakers.partOf(s)+minGap) - s.concurrency.GetMean()
	}
	takes := func(s *session) bool {
		const scale = 1 << 20
		return s != from && s.host != a.movedFrom && room(s) > 0 && room(s)*scale > room(l.least)*float64(c.h.t.Random()%scale)
	}
	share, own := c.share(kind, p.hosts.from(from.version))
	for range min(len(share), maxRedraws) {
		if l.takers.has(own) && takes(own) {
			return own
		}
		_, own = c.share(kind, p.hosts.from(from.version))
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
