package home

import (
	"math"
	"time"

	"berth.dev/berth/internal/lead"
	"berth.dev/berth/internal/timer"
	"berth.dev/berth/internal/valve"
	"berth.dev/berth/internal/wire"
)

// To ring an actor is to wake it and tell its host that an alarm is due. The ringer reads the index with two cursors. The
// front follows the wall clock and never waits, so alarms that cannot run hold up no others. Those stay in the index, and
// the rear goes over them again and again.
//
// It writes nothing that it has read off the wall clock, so a wrong clock does no harm that outlasts it.
const (
	// A backlog starts at most ringWindow rings in each step, less those that are recent and unanswered.
	// So it slows down when hosts or disks do, and a call waits behind few of them.
	ringStep   = 10 * time.Millisecond
	ringWindow = 32
	// The rear reads at least this many in a step.
	rearShare = ringWindow / 4
	// maxRings bounds those that are in line or unanswered. Namespaces share it.
	maxRings = 8 << 10
	// In a step the front passes over at most this many alarms of namespaces that have their share, and leaves them to the rear.
	maxPassed = 1 << 10

	// A ring is repeated after firstRepeat, since the host's clock may be a little behind, and then after twice as long each time.
	firstRepeat = 25 * time.Millisecond
	recentTries = 2 // 75 ms: after that it is taken for a slow hook, and leaves the window
	maxTries    = 9 // 13 s: longer than a hook may run, or a dead host go unnoticed
	rearPause   = 2 * time.Second

	// glanceEvery is how soon a step of the wall clock is noticed.
	glanceEvery = time.Second

	noAlarm = math.MaxUint64
)

// ringer is a shard's alarms that are due.
type ringer struct {
	rings  map[listing]*ring
	line   ringLine
	shares valve.Shares // of the rings that are in either of those
	recent int

	front listing // all before it have been rung, or left to the rear
	next  uint64  // none from there on is due before this

	rear   listing       // "" between passes
	missed listing       // where the next pass starts, or "" if none is needed
	rearAt time.Duration // and when

	timer   timer.Timer
	stepped time.Duration
}

// ring is the effort to have one actor run its earliest alarm. It ends when a Save lists the actor anew.
type ring struct {
	listing listing
	tries   int
	repeat  timer.Timer
	inLine  bool

	generation uint64 // that was last rung, or 0
}

func (r *ring) recent() bool { return 0 < r.tries && r.tries <= recentTries }

// ringLine has the rings that are yet to be sent, of which some may have ended. Namespaces take turns, each with its oldest.
type ringLine struct {
	byNamespace map[string][]*ring
	turns       []string
	length      int
}

func (q *ringLine) push(r *ring) {
	namespace := r.listing.namespace()
	if len(q.byNamespace[namespace]) == 0 {
		q.turns = append(q.turns, namespace)
	}
	q.byNamespace[namespace] = append(q.byNamespace[namespace], r)
	r.inLine, q.length = true, q.length+1
}

func (q *ringLine) pop() *ring {
	namespace := q.turns[0]
	own := q.byNamespace[namespace]
	r := own[0]
	if own[0], q.turns = nil, q.turns[1:]; len(own) == 1 {
		delete(q.byNamespace, namespace)
	} else {
		q.byNamespace[namespace], q.turns = own[1:], append(q.turns, namespace)
	}
	r.inLine, q.length = false, q.length-1
	return r
}

func (h *Home) loadAlarms() {
	k := &h.ringer
	k.rings, k.front, k.next, k.timer.Fire = map[listing]*ring{}, listing(lead.Number(0)), noAlarm, h.stepRinger
	k.line.byNamespace = map[string][]*ring{}
	h.t.Scan(lead.Alarms, "", nil, func(first, _ []byte) bool {
		h.onListed(listing(first))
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
		h.lineUp(l)
	default:
		k.miss(l)
	}
	h.armRinger()
}

func (k *ringer) miss(l listing) {
	if k.missed == "" || l < k.missed {
		k.missed = l
	}
}

// armRinger sets the timer for the next step, unless the shard has no alarms.
func (h *Home) armRinger() {
	k, wait := &h.ringer, glanceEvery
	switch {
	case k.line.length > 0 || k.rear != "":
		wait = 0
	case k.next != noAlarm:
		now := wire.Millis(h.t.Wall())
		wait = time.Duration(min(max(k.next, now)-now, uint64(wait.Milliseconds()))) * time.Millisecond
	case k.missed == "" && len(k.rings) == 0:
		return
	}
	h.t.Timers.Set(&k.timer, max(h.t.Now+wait, k.stepped+ringStep))
}

// stepRinger moves both cursors on, and sends as many rings as the window has room for.
func (h *Home) stepRinger() {
	k, now := &h.ringer, wire.Millis(h.t.Wall())
	k.stepped = h.t.Now
	if k.front.due() > now {
		h.t.Note("went back for alarms with the wall clock")
		k.front, k.next = listing(lead.Number(now)), now
	}
	if k.rear == "" && h.t.Now >= k.rearAt {
		k.rear, k.missed = k.missed, ""
	}
	// The rear's share comes first, since the front takes all the room that there is.
	if k.rear != "" {
		h.stepRear()
	}
	if k.next <= now {
		k.front, k.next = h.readIndex(k.front, listing(lead.Number(now+1)), 2*ringWindow, maxPassed)
	}
	for room := ringWindow - k.recent; room > 0 && k.line.length > 0 && !h.t.Congested(); room-- {
		if r := k.line.pop(); k.rings[r.listing] == r {
			h.ring(r)
		} else {
			k.shares.Add(r.listing.namespace(), -1)
		}
	}
	h.armRinger()
}

func (h *Home) stepRear() {
	k := &h.ringer
	var next uint64
	k.rear, next = h.readIndex(k.rear, k.front, max(rearShare, ringWindow-k.line.length), 0)
	if next != 0 {
		h.t.Note("went back over alarms that had not run")
		k.rear, k.rearAt = "", h.t.Now+rearPause
	}
}

// readIndex lines up a number of the listings in [from, to), and may pass over some that have no room. It returns where to go on,
// and when the first at or after to is due, or 0 if it did not get that far.
func (h *Home) readIndex(from, to listing, limit, mayPass int) (_ listing, next uint64) {
	next = noAlarm
	h.t.Scan(lead.Alarms, "", []byte(from), func(key, _ []byte) bool {
		switch l := listing(key); {
		case l >= to:
			next = max(1, l.due())
		case limit <= 0:
			next = 0
		case h.ringer.shares.Admits(l.namespace(), maxRings):
			h.lineUp(l)
			from, limit = l+"\x00", limit-1
		case mayPass > 0:
			h.ringer.miss(l)
			from, mayPass = l+"\x00", mayPass-1
		default:
			next = 0
		}
		return next == noAlarm
	})
	return from, next
}

func (h *Home) lineUp(l listing) {
	if k := &h.ringer; k.rings[l] == nil {
		r := &ring{listing: l}
		r.repeat.Fire = func() { h.ring(r) }
		k.rings[l] = r
		k.line.push(r)
		k.shares.Add(l.namespace(), 1)
	}
}

// ring makes one try. It wakes the actor only where a call would.
func (h *Home) ring(r *ring) {
	key, now := r.listing.key(), wire.Millis(h.t.Wall())
	b, c := h.dir.Binding(key), h.changes[key]
	switch {
	case r.tries == maxTries || r.listing.due() > now || h.dir.Waiting() != nil:
		h.giveUp(r)
	case !h.dir.Owns(b) || h.listingOf(b) != r.listing:
		h.unlist(r.listing) // its deletion has yet to commit, or this home was declared lost
	case h.alarmsWait(key):
		h.giveUp(r)
	case h.dir.InFlight(key) || c != nil && c.stage != marking:
		h.t.Note("held an alarm for a change")
		h.tryAgain(r)
	default:
		if r.generation != 0 {
			h.NoteUnanswered(b, r.generation)
			h.NoteOverdue(b, r.generation, firstRepeat<<r.tries-firstRepeat) // the sum of its waits
		}
		route, err := h.wake(b, nil, 0)
		_, withdrawing := h.withdrawals[key]
		if err != nil && withdrawing { // the rear would not come back to it for a second or more
			h.tryAgain(r)
			return
		}
		if err != nil {
			h.giveUp(r)
			return
		}
		h.t.Note("rang an alarm")
		r.generation = route.Generation
		m := &wire.Ring{Key: key, Id: b.Id, Generation: route.Generation, Now: now}
		h.OncePlaced(key, func() { h.t.SendNow(route.Host, m) })
		h.tryAgain(r)
	}
}

func (h *Home) tryAgain(r *ring) {
	h.t.Timers.Set(&r.repeat, h.t.Now+firstRepeat<<r.tries)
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
	h.ringer.miss(r.listing)
}

func (h *Home) endRing(r *ring) {
	h.setTries(r, 0)
	h.t.Timers.Stop(&r.repeat)
	if h.ringer.rings[r.listing] == r && !r.inLine {
		h.ringer.shares.Add(r.listing.namespace(), -1)
	}
	delete(h.ringer.rings, r.listing)
}
