package home

import (
	"math"
	"time"

	"berth.dev/berth/internal/base/event"
	"berth.dev/berth/internal/base/limiter"
	"berth.dev/berth/internal/base/timer"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/shard/states"
	"berth.dev/berth/internal/wire"
)

// To ring an actor is to wake it and tell its host that an alarm is due. The ringer reads the index with two cursors. The
// front follows the wall clock and never waits, so alarms that cannot run hold up no others. Those stay in the index, and
// the rear goes over them again and again. So does a backlog: what the front has no room for, it leaves to the rear.
// Each kind has a rear of its own, which waits when it has no room. ringline.go says whose turn it is, and ringwindow.go how many go.
//
// It writes nothing that it has read off the wall clock, so a wrong clock does no harm that outlasts it.
const (
	// maxRings bounds those that are in line or unanswered. Namespaces share it.
	maxRings = 8 << 10
	// In a step the front passes over at most this many alarms that have no room, and leaves them to their rears.
	// The rears together pass over as many of other kinds. To start reading the index counts for scanCost of those.
	maxPassed = 1 << 10
	scanCost  = 32
	// After passing over so many of one kind that are due at the same time, a cursor seeks the end of those.
	longRun = 8

	// A ring is repeated after firstRepeat, since the host's clock may be a little behind, and then after twice as long each time.
	// That stops at 0.8 s. If this node's clock is far ahead, the alarm is as late as the wait in which it falls due.
	firstRepeat = 25 * time.Millisecond
	doublings   = 5
	recentTries = 2  // 75 ms: after that it is taken for a slow hook, and leaves the window
	maxTries    = 20 // 13 s: longer than a hook may run, or a dead host go unnoticed
	rearPause   = 2 * time.Second

	// glanceEvery is how soon a step of the wall clock is noticed.
	glanceEvery = time.Second

	noAlarm = math.MaxUint64
)

// ringer is a shard's alarms that are due.
type ringer struct {
	rings  map[listing]*ring
	sent   map[states.Copy]*ring // those that were found to be their actors' listings. A Save that answers one need not read that again
	line   ringLine
	shares limiter.Shares // of the rings that are in either of those
	recent int
	window ringWindow

	front listing // all before it have been rung, or left to the rear
	next  uint64  // none from there on is due before this
	// What is left of the listings that a new leader found before the front. Those are mostly actors at work, which need a Ring only
	// if their host has died too. So they are read as a rear reads, and thousands of them make no alarm late.
	inherited span

	rears   map[string]*rear // by kind
	turns   []*rear
	passing int // those of them that are in a pass

	timer, sender timer.Timer
	stepped       time.Duration
	room          int // for rings, in what is left of that step
	fetching      int // rings whose records are being read
}

// rear goes back over the alarms of one kind that have not run.
type rear struct {
	kind    string
	pass    span          // what is left of it, or empty between passes
	missed  span          // the next pass
	startAt time.Duration // and when that may start
}

// span is the listings in [from, to). It is empty if from is "".
type span struct{ from, to listing }

// ring is the effort to have one actor run its earliest alarm. It ends when a Save lists the actor anew.
type ring struct {
	listing listing
	tries   int
	firstAt time.Duration // of those
	repeat  timer.Timer
	inLine  bool

	generation uint64      // that was last rung, or 0
	state      states.Copy // its key in sent
}

func (r *ring) recent() bool { return 0 < r.tries && r.tries <= recentTries }

func (h *Home) loadAlarms() {
	k := &h.ringer
	k.rings, k.front, k.next, k.timer.Fire = map[listing]*ring{}, listing(lead.Number(wire.DueAtWork+1)), noAlarm, h.stepRinger
	k.line, k.rears, k.sent, k.sender.Fire = newRingLine(), map[string]*rear{}, map[states.Copy]*ring{}, h.sendRings
	h.t.Scan(lead.Alarms, "", nil, func(first, _ []byte) bool {
		if listing(first) < k.front {
			k.inherited = span{listing(first), k.front}
		}
		h.onListed(max(listing(first), k.front))
		return false
	})
}

// onListed takes note of a listing that has become durable.
func (h *Home) onListed(l listing) {
	switch k := &h.ringer; {
	case l >= k.front && l.due() >= k.next:
		return
	case l >= k.front:
		k.next = l.due()
	case k.shares.Admits(l.namespace(), maxRings/2): // the other half is the cursors', or actors that ring without end could take it all
		h.t.Note("rang an alarm that was set for the past")
		h.lineUp(l, false)
	default:
		k.miss(span{l, l + "\x00"})
	}
	h.armRinger()
}

// miss leaves some listings of one kind to its rear, and returns that.
func (k *ringer) miss(s span) *rear {
	r := k.rears[s.from.kind()]
	if r == nil {
		r = &rear{kind: s.from.kind()}
		k.rears[r.kind], k.turns = r, append(k.turns, r)
	}
	if r.missed.from == "" || s.from < r.missed.from {
		r.missed.from = s.from
	}
	r.missed.to = max(r.missed.to, s.to)
	return r
}

// armRinger sets the timer for the next step, unless the shard has no alarms.
func (h *Home) armRinger() {
	k, wait := &h.ringer, glanceEvery
	switch {
	case k.line.length > 0 || k.passing > 0 || k.inherited.from != "":
		wait = 0
	case k.next != noAlarm:
		now := wire.Millis(h.t.Wall())
		wait = time.Duration(min(max(k.next, now)-now, uint64(wait.Milliseconds()))) * time.Millisecond
	case len(k.rears) == 0 && len(k.rings) == 0:
		return
	}
	h.t.Timers.Set(&k.timer, max(h.t.Now+wait, k.stepped+ringStep))
}

// stepRinger moves both cursors on, and sends as many rings as the window has room for.
func (h *Home) stepRinger() {
	k, now := &h.ringer, wire.Millis(h.t.Wall())
	k.window.step(h.t.Now - k.stepped)
	k.stepped, k.room = h.t.Now, k.window.inStep()
	if h.t.Backlog() > 0 { // answers do not show that, since a Save is one before it has committed
		k.room = leastWindow - k.recent
	}
	if k.front.due() > now {
		h.t.Note("went back for alarms with the wall clock")
		k.front, k.next = listing(lead.Number(now)), now
	}
	// The rears' share comes first, since the front takes all the room that there is.
	h.stepRears()
	if k.inherited.from != "" {
		var next uint64
		if k.inherited.from, next = h.readIndex(k.inherited, nil, newAllowance(true)); next != 0 {
			k.inherited = span{}
		}
	}
	if k.next <= now {
		k.front, k.next = h.readIndex(span{k.front, listing(lead.Number(now + 1))}, nil, newAllowance(false))
	}
	h.sendRings()
	h.armRinger()
}

// sendRings fills some of the window. It leaves the rest to later turns, so that calls pass between.
// Those also refill what answers have freed, which would otherwise lie unused until the next step.
func (h *Home) sendRings() {
	k := &h.ringer
	var due []*ring
	for free := min(k.window.size()-k.recent-k.fetching, ringsInTurn); k.room > 0 && k.line.length > 0 && len(due) < free && !h.t.Congested(); k.room-- {
		if r := k.line.pop(); k.rings[r.listing] == r {
			due = append(due, r)
		} else {
			k.shares.Add(r.listing.namespace(), -1)
		}
	}
	if k.room > 0 && k.line.length > 0 {
		h.t.Timers.Set(&k.sender, h.t.Now+time.Millisecond)
	}
	if len(due) == 0 {
		return
	}
	k.fetching += len(due)
	h.t.Fetch(&lead.Fetch{
		Wants: func() {
			for _, r := range due {
				Expect(h).Ring(r.listing.key())
			}
		},
		Done: func() {
			k.fetching -= len(due)
			for _, r := range due {
				if k.rings[r.listing] == r {
					h.ring(r)
				}
			}
		},
	})
}

// allowance is how many more listings a step may line up, and pass over.
type allowance struct {
	lineUp, pass int
	late         bool // which lanes they join
}

func newAllowance(late bool) *allowance { return &allowance{maxInLane, maxPassed, late} }

// stepRears lets the rears take turns, and forgets those that have nothing to do. One that finds no room keeps its place.
func (h *Home) stepRears() {
	k, left := &h.ringer, newAllowance(true)
	var waiting []*rear
	for n := len(k.turns); n > 0 && left.lineUp > 0 && left.pass > 0; n-- {
		r := k.turns[0]
		k.turns[0], k.turns = nil, k.turns[1:]
		if r.pass.from == "" && h.t.Now >= r.startAt {
			if r.missed.from == "" {
				delete(k.rears, r.kind)
				continue
			}
			r.pass, r.missed, k.passing = r.missed, span{}, k.passing+1
			r.startAt = math.MaxInt64 // until the pass ends, or the front hurries it
		}
		// It waits for half of its lane, since to start reading costs as much as a hundred listings.
		if own := (lane{r.kind, true}); r.pass.from == "" || !k.hasRoom(own) || len(k.line.lanes[own]) > maxInLane/2 {
			waiting = append(waiting, r)
			continue
		}
		k.turns = append(k.turns, r)
		var next uint64
		r.pass.from, next = h.readIndex(span{r.pass.from, min(r.pass.to, k.front)}, r, left)
		if next != 0 {
			h.t.Note("went back over alarms that had not run")
			r.pass, r.startAt, k.passing = span{}, min(r.startAt, h.t.Now+rearPause), k.passing-1
		}
	}
	if len(waiting) > 0 {
		k.turns = append(waiting, k.turns...)
	}
}

func (k *ringer) hasRoom(in lane) bool {
	return k.line.hasRoom(in) && k.shares.Admits(wire.NamespaceOf(in.kind), maxRings)
}

// readIndex lines up some of a span's listings, for a rear or else for the front. A rear passes over those of other kinds,
// and the front those that have no room. It returns where to go on, and when the first after the span is due, or 0 if it did not get that far.
func (h *Home) readIndex(s span, r *rear, left *allowance) (from listing, next uint64) {
	k := &h.ringer
	from = s.from
	for seek := true; seek; {
		seek, next, left.pass = false, noAlarm, left.pass-scanCost
		run := 0
		h.t.Scan(lead.Alarms, "", []byte(from), func(key, _ []byte) bool {
			l := listing(key)
			switch own := r == nil || l.kind() == r.kind; {
			case l < from: // it is in a run that has been passed over
				run, left.pass = run+1, left.pass-1
				seek = run >= longRun
			case l >= s.to:
				next = max(1, l.due())
			case left.lineUp <= 0:
				next = 0
			case own && k.hasRoom(lane{l.kind(), left.late}):
				h.lineUp(l, left.late)
				from, left.lineUp = l+"\x00", left.lineUp-1
			case left.pass <= 0 || own && r != nil:
				next = 0
			default:
				from, run, left.pass = l.endOfRun(), 0, left.pass-1
				if own {
					k.miss(span{l, from}).startAt = 0 // these have not been tried, so they need no pause
				}
			}
			return next == noAlarm && !seek
		})
	}
	return from, next
}

func (h *Home) lineUp(l listing, late bool) {
	if k := &h.ringer; k.rings[l] == nil && !h.working.holds(l) {
		r := &ring{listing: l}
		r.repeat.Fire = func() { h.ring(r) }
		k.rings[l] = r
		k.line.push(r, lane{l.kind(), late})
		k.shares.Add(l.namespace(), 1)
	}
}

// ring makes one try. It wakes the actor only where a call would.
func (h *Home) ring(r *ring) {
	key, now := r.listing.key(), wire.Millis(h.t.Wall())
	b, c := h.dir.Binding(key), h.changes[key]
	starts := r.listing.due() == 0 && h.dir.Owns(b) && h.schedules.mayNeedStart(b) && !h.schedules.leftBlank(b)
	switch {
	case r.tries == maxTries || r.listing.due() > now || h.dir.Waiting() != nil:
		h.giveUp(r)
	case !h.dir.Owns(b) || h.listingOf(b) != r.listing && !starts:
		h.unlist(r.listing) // its deletion has yet to commit, or this home was declared lost
	case h.alarmsWait(key), starts && h.schedules.awaitsState(b):
		h.giveUp(r)
	case h.dir.InFlight(key) || c != nil && c.stage >= stopping:
		h.t.Note("held an alarm for a change")
		h.tryAgain(r)
	default:
		if r.generation != 0 {
			h.NoteUnanswered(b, r.generation)
			h.NoteOverdue(b, r.generation, timeForTries(r.tries))
		}
		route, err := h.wake(b, nil, 0)
		_, withdrawing := h.withdrawals[key]
		if err != nil && withdrawing { // the rear would not come back to it for a second or more
			h.tryAgain(r)
			return
		}
		if err != nil || starts && !h.schedules.knownTo(h.awake[key]) {
			h.giveUp(r)
			return
		}
		h.t.Note(event.RangAlarm)
		if r.generation = route.Generation; r.listing.due() != 0 && r.state == (states.Copy{}) {
			r.state = states.Of(b)
			h.ringer.sent[r.state] = r
		}
		m := &wire.Ring{Key: key, Id: b.Id, Generation: route.Generation, Now: now, StartsSchedules: starts}
		if starts && h.olderTime(b) != 0 { // a host starts none before the hook for lost state has run
			m.StartsSchedules, m.TellsOfLoss = false, true
		}
		h.OncePlaced(key, func() { h.t.SendNow(route.Host, m) })
		h.tryAgain(r)
	}
}

// timeForTries is the sum of the waits that follow so many tries.
func timeForTries(tries int) time.Duration {
	return firstRepeat<<min(tries, doublings) - firstRepeat + time.Duration(max(0, tries-doublings))*(firstRepeat<<doublings)
}

func (h *Home) tryAgain(r *ring) {
	if r.tries == 0 {
		r.firstAt = h.t.Now
	}
	h.t.Timers.Set(&r.repeat, h.t.Now+timeForTries(r.tries+1)-timeForTries(r.tries))
	h.setTries(r, r.tries+1)
}

func (h *Home) setTries(r *ring, tries int) {
	if r.recent() {
		h.ringer.recent--
	}
	if r.tries = tries; r.recent() {
		h.ringer.recent++
	}
}

// giveUp leaves an alarm to the rear.
func (h *Home) giveUp(r *ring) {
	h.endRing(r)
	h.ringer.miss(span{r.listing, r.listing + "\x00"})
}

func (h *Home) endRing(r *ring) {
	h.setTries(r, 0)
	h.t.Timers.Stop(&r.repeat)
	if h.ringer.rings[r.listing] == r && !r.inLine {
		h.ringer.shares.Add(r.listing.namespace(), -1)
	}
	delete(h.ringer.rings, r.listing)
	delete(h.ringer.sent, r.state)
}
