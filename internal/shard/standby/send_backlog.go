package standby

import (
	"slices"
	"time"

	"berth.dev/berth/internal/base/budget"
)

// The backlog remembers an actor in one of three ways, each cheaper to keep and dearer to send than the last: in the queue; among
// the stale actors (send_stale.go), with its Saves packed if those fit; or not at all, so that a scan must find it (send_scan.go).
//
// It is sent from the queue, in steps, on the node's budget for background work. An actor that is written to gets a place in the
// queue ahead of the others. Once it has been sent, its later writes are copied within a second again.
const (
	// The queue is topped up while fewer actors than this wait to be sent.
	readAhead = 256
)

// These size a step, in about the microseconds that reading takes. The budget charges for the time that the step really took.
const (
	stepEffort                           = 2048
	scanEffort, readEffort, cursorEffort = 1, 16, 64 // of a record in a scan, of one by its key, and of opening a cursor
	bytesPerEffort                       = 512
)

// backlog is the queued part of an outbound's backlog.
type backlog struct {
	usage
	checking   int // see queued.checking
	stale      staleUsage
	advancedAt time.Duration // when the holder last acknowledged some of it
	deadline   deadline

	// growth is by how many bytes the Saves of large states have outrun half of what was sent. See send_line.go.
	growth int
	window pacedWindow
	trend  trend
}

func (o *outbound) backlogPlaces() int { return max(minActors, o.maxActors()/4) }

// backlogRoom is for the backlog's Saves. Those in the queue and those that are packed may each have up to queueBytes of it.
func (o *outbound) backlogRoom() int { return o.s.queueBytes() * 5 / 4 }

// backlogHasPlace leaves a quarter of the places to the actors that nobody writes to, which would otherwise never get one.
func (o *outbound) backlogHasPlace() bool {
	return o.backlog.actors < o.backlogPlaces()*3/4 && o.backlog.bytes < o.backlogRoom()
}

// wantsMore reports whether another actor should be queued from the stale ones or from a scan.
func (o *outbound) wantsMore() bool {
	k := &o.backlog
	return o.open() && k.actors < o.backlogPlaces() && k.bytes < o.backlogRoom() &&
		(len(o.behind)+len(o.wholes) < readAhead || k.checking < o.backlogPlaces()/8)
}

// evict takes an actor out of the queue, though the standby may lack some of its writes.
func (o *outbound) evict(a *queued) {
	saves, lacked := slices.Clone(a.saves), a.dropped+len(a.saves)
	o.remove(a)
	if a.caughtUp() {
		return
	}
	stale := staleActor{saves: int32(lacked), small: a.small && (a.whole || lacked > 0)}
	if !a.whole {
		stale.packed = o.pack(a.binding, saves, "")
	}
	o.forget(a.namespace, a.binding.Key, a.oldest, stale)
	if a.owed {
		o.arrears.stale++
	}
}

// forget adds an actor to the stale ones, or else leaves it to a scan.
func (o *outbound) forget(ns *namespace, key string, since moment, a staleActor) {
	if o.backlog.stale.keys+staleBytes+len(key) > o.s.queueBytes() {
		ns.miss(since)
		ns.missedSaves += int(a.saves)
		return
	}
	ns.stale.add(o.s.t.Now, key, since, a)
}

// queueStale queues the oldest stale actors, until a part of the step is left. The namespaces take turns, a step each.
func (s *sender) queueStale(leave int) {
	o := s.main
	for n := len(s.ordered); n > 0 && o.backlog.stale.keys > 0 && s.effort > leave; n-- {
		s.staleTurn = (s.staleTurn + 1) % len(s.ordered)
		for ns := s.ordered[s.staleTurn]; ns.stale.len() > 0 && s.effort > leave && o.wantsMore(); {
			s.queueNextStale(ns)
		}
	}
}

func (s *sender) queueNextStale(ns *namespace) {
	key, present := ns.stale.next()
	if s.effort -= scanEffort; !present {
		return
	}
	s.effort -= readEffort
	b := s.dir.Binding(key)
	if s.dir.Owns(b) && !s.Withheld(b) {
		s.main.list(s.main.check(b, ns, s.now()))
	} else if was, _ := ns.stale.take(key); s.dir.Owns(b) { // a scan waits for its recovery, without taking a place
		ns.miss(was.cohort.since)
	}
}

// wakeBacklog asks for a step if there may be anything to do.
func (s *sender) wakeBacklog() {
	waiting := func(o *outbound) bool {
		return o.open() && len(o.behind)+len(o.wholes)+len(o.larges)+len(o.uploads) > 0
	}
	if waiting(s.main) || slices.ContainsFunc(s.detours, waiting) || (s.main.backlog.stale.keys > 0 || len(s.scans.active) > 0) && s.main.wantsMore() {
		s.job.Debt = s.debt()
		s.job.Insist(s.job.Debt >= 1)
		s.t.Background(&s.job, 0)
	}
}

// stepBacklog is one step of the background work. If it cannot use the whole step, an answer or a tick asks for the next.
func (s *sender) stepBacklog() {
	s.effort, s.stepping = stepEffort, true
	s.queueStale(stepEffort * 3 / 4)
	s.scan(s.effort - stepEffort/4)
	s.main.sendBehind(s.effort / 2)
	for _, o := range slices.Backward(s.outbounds()) {
		o.sendWholes()
	}
	s.main.sendBehind(0)
	s.queueStale(0)
	s.scan(0)
	for _, o := range s.outbounds() {
		o.flush()
	}
	s.stepping = false
	if rest := s.main.backlog.window.restUntil - s.t.Now; s.effort < stepEffort {
		s.wakeBacklog()
	} else if rest > 0 {
		s.t.Background(&s.job, rest)
	}
	if len(s.main.urgent)+len(s.main.ready) > 0 {
		s.stepBy(s.t.Now)
	}
	s.waits.answer()
}

// sendBehind sends the backlog's deltas and probes, until a part of the step is left.
func (o *outbound) sendBehind(leave int) {
	for len(o.behind) > 0 && o.s.effort > leave && o.open() && o.backlogHasWindow() {
		o.s.effort -= scanEffort
		// A holder with no room would refuse any Save. It still gets probes, which may let a spare copy go.
		if a := o.takeTurn(&o.behind); a != nil && (!o.noRoom || a.base == a.number) {
			o.s.effort -= readEffort + a.bytes/bytesPerEffort
			o.sendDeltas(a, true)
		}
	}
}

func (o *outbound) backlogHasWindow() bool {
	return o.backlogBytes < o.wholeWindow() && (o != o.s.main || o.backlog.window.hasRoom(o.s.t.Now, o.s.job.Debt))
}

func (o *outbound) hasWindowFor(a *queued) bool {
	return a.owed && o.backlogBytes < o.arrearsWindow() || o.backlogHasWindow()
}

// reviewBacklog runs at each tick.
func (s *sender) reviewBacklog() {
	k := &s.main.backlog
	// A seeding is never overdue. It may take hours, just when the home has taken over a lost datacenter's actors.
	late := slices.ContainsFunc(s.ordered, func(ns *namespace) bool {
		return (ns.mark.beat != 0 || ns.shortcut.takenAt != 0) && ns.lag > targetLag
	})
	s.reviewTrend()
	if !s.main.flowing() || k.actors == 0 && k.stale.keys == 0 {
		k.growth = 0
	}
	k.deadline.review(s.t.Now, s.main.open(), late)
	if !s.main.open() {
		k.window.restart()
	}
}

func (s *sender) debt() budget.Debt {
	awaited := func(o *outbound) bool {
		return slices.ContainsFunc(o.larges, (*queued).awaited) // it waits for a place among the uploads
	}
	if awaited(s.main) || slices.ContainsFunc(s.detours, awaited) {
		return 1
	}
	return s.main.backlog.deadline.debt(s.t.Now)
}
