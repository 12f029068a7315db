package home

import (
	"cmp"
	"math"
	"slices"
	"time"

	"berth.dev/berth/internal/cluster/health"
)

// A host's *load* is how many of its calls are under way at a time, on average, apart from the wait that they would have on any host.
// That is its concurrency, and if it is *slow*, the calls that are waiting for it to get to them. Its fair part of its pool's load
// goes by its capacity, which is equal until it is found slow. So one figure covers a host that has too much work, too few cores, or a machine whose cores are stolen.
const (
	// A host's delay is compared with that of the host at this rank among its peers. Most of the machines may be slow at once.
	goodRank = 0.25
	// It is slow beyond slowFactor times that, plus delaySlack, plus this part of its handlers' own time.
	slowFactor, delaySlack, slackOfHandler = 1.5, 0.002, 0.25
)

// estimate is a figure with its standard error.
type estimate struct{ mean, err float64 }

func (e estimate) atLeast() float64 { return e.mean - 2*e.err }
func (e estimate) atMost() float64  { return e.mean + 2*e.err }

// lateness returns how many seconds more a call takes on a host than on a good one of its pool, or 0 if it is within the slack.
func (c *chooser) lateness(s *session, p *pool) estimate {
	m := s.concurrency
	if m.GetDelay() <= delaySlack {
		return estimate{}
	}
	good := c.standardOf(p)
	limit := slowFactor*good.delay*c.crowding(s, p) + slackOf(s)
	if over := m.GetDelay() - limit; over > 0 {
		late := m.Delay - good.delay
		return estimate{late, m.DelayError * late / over} // so it is surely above 0 just if the delay is surely over the limit
	}
	return estimate{}
}

func slackOf(s *session) float64 {
	return delaySlack + slackOfHandler*s.concurrency.GetMean()/max(s.concurrency.GetRate(), 1)
}

// crowding is 1, or more if work waits even for a pool's good hosts. Those are then nearly full: their queues swing widely by chance,
// and a little more load overwhelms them. So a host must be later by that factor to count as slow, and its steps are smaller by it.
func (c *chooser) crowding(s *session, p *pool) float64 {
	return max(1, c.standardOf(p).delay/slackOf(s))
}

// slow reports whether a host is surely slower than the others of a pool.
func (c *chooser) slow(s *session, p *pool) bool { return c.lateness(s, p).atLeast() > 0 }

// far reports whether a host's round trips are much longer than the others'. That keeps actors away, but takes none from it:
// the figure includes this node's own trouble, and outlasts a host's by eight seconds, in which that would give up far too much.
func (c *chooser) far(s *session, p *pool) bool {
	return s.roundTrip.Sustained > health.MinHostRoundTrip && s.roundTrip.Sustained > c.standardOf(p).longestTrip
}

// standard is what may be expected of a pool's hosts.
type standard struct {
	delay       float64
	longestTrip time.Duration // see health.HostLimit
}

func (c *chooser) standardOf(p *pool) *standard {
	survey := c.surveyOf(p)
	if survey.standard != nil {
		return survey.standard
	}
	var peaks []time.Duration
	var delays []float64
	for _, s := range p.hosts {
		s.refresh(c.h)
		if peaks = append(peaks, s.roundTrip.Peak); s.concurrency.GetDelay() > 0 && c.h.fit(s) {
			delays = append(delays, s.concurrency.Delay)
		}
	}
	survey.standard = &standard{longestTrip: health.HostLimit(peaks)}
	if slices.Sort(delays); len(delays) > 0 {
		survey.standard.delay = delays[int(goodRank*float64(len(delays)-1))]
	}
	return survey.standard
}

func (c *chooser) loadOf(s *session, p *pool) estimate {
	m := s.concurrency
	load := estimate{m.GetMean(), m.GetError()}
	if late := c.lateness(s, p); late.atLeast() > 0 {
		load = estimate{load.mean + m.GetRate()*late.mean, math.Hypot(load.err, m.GetRate()*m.GetDelayError())}
	}
	return load
}

func (s *session) capacity() float64 { return cmp.Or(s.concurrency.GetCapacity(), 1) }

// pressure is the load for each unit of capacity of some hosts.
type pressure struct{ load, capacity float64 }

func (p *pressure) add(s *session, load float64) {
	p.load, p.capacity = p.load+load, p.capacity+s.capacity()
}

// partOf returns the load that would put a host under the same pressure.
func (p pressure) partOf(s *session) float64 {
	if p.capacity == 0 {
		return 0
	}
	return p.load / p.capacity * s.capacity()
}

// level is how busy some hosts are. It leaves out those that do not measure that.
type level struct {
	all, prompt, ofTakers pressure // prompt hosts are those that are not slow
	// excess is by how much the hosts that have more than their fair part do so, together. room is the same for those that are underused.
	excess, room float64
	// takers have less than their part, and could be given actors. least is the one under the least pressure, or nil.
	takers hosts
	least  *session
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
		if s.refresh(c.h); s.concurrency == nil || s.draining {
			continue
		}
		measured = append(measured, s)
		if l.all.add(s, c.loadOf(s, p).mean); !c.slow(s, p) {
			l.prompt.add(s, s.concurrency.Mean)
		}
	}
	for _, s := range measured {
		load, fair := c.loadOf(s, p), l.all.partOf(s)
		l.excess += max(0, load.mean-fair)
		if load.mean >= fair || !c.h.fit(s) || c.h.full(s) || c.lateness(s, p).mean > 0 || c.far(s, p) {
			continue
		}
		if load.atMost() < underusedBelow*fair {
			l.room += fair - load.mean
		}
		l.takers = append(l.takers, s)
		l.ofTakers.add(s, load.mean)
		if l.least == nil || load.mean/s.capacity() < l.least.concurrency.GetMean()/l.least.capacity() {
			l.least = s
		}
	}
	return l
}

// leastLoad returns a figure that the load of l.least is very likely below.
func (l *level) leastLoad() float64 {
	return estimate{l.least.concurrency.GetMean(), l.least.concurrency.GetError()}.atMost()
}

// gap returns how much the least busy host could surely take before it was under the same pressure as s, or 0 if that is too little to act on.
func (l *level) gap(s *session, load estimate) float64 {
	if l.least == nil {
		return 0
	}
	if gap := (pressure{load.atLeast(), s.capacity()}).partOf(l.least) - l.leastLoad(); gap >= minGap {
		return gap
	}
	return 0
}
