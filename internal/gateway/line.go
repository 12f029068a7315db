package gateway

import (
	"slices"
	"time"

	"berth.dev/berth/internal/wire"
)

// An actor runs one call at a time, so a crowd of callers must wait somewhere. On the way to its host they would be ahead of
// every other actor's calls. So a key has a number of places at its host, enough for each Save to carry many calls, and its
// other calls wait here, in a line of their own.
const (
	// The places that one key's calls may take up at its host.
	minPlaces, maxPlaces = 256, 4096
	// A call takes one place, and another for each of these in its body.
	placeBytes = 4 << 10
	maxLine    = 8 << 10

	maxSpareLines = 256

	// A slow disk needs more places for the same rate. A key gains them while four in five of its calls
	// queue on the way for less than this, which is then about all that its neighbours lose.
	harmless     = 2 * time.Millisecond
	gain, damage = 1.0 / 16, 4.0 / 16

	// Replies come in bunches, one for each Save, so they are counted over at least this long.
	paceSpan = 100 * time.Millisecond

	// A crowd that comes once, as in a storm, would need two commits for every minPlaces calls. So each gateway has a
	// token bucket of extra places. A key that stays hot soon empties it, and is then held to its usual places.
	burstPlaces, burstPlacesPerSecond = 4096, 1024
	// A key gets extra places only while its actor can run all the calls that it has been sent in this long.
	// Calls that queued at a slow actor would be repeated after patience, and would be in doubt if they timed out there.
	burstWork = timeout / 4

	// slowCopy is longer than a commit and a round trip to any standby.
	slowCopy = 500 * time.Millisecond
)

// line is one key's calls.
type line struct {
	key     keyHash
	places  int // taken
	calls   int // that have taken them
	sockets socketShare
	each    time.Duration // how long the actor has lately taken over one
	quick   int           // how many calls it can run in burstWork, going by its last reply; 0 until it has replied
	pace    pace
	gained  float64    // places, beyond minPlaces
	waiting []*request // oldest first; some may have finished

	slowCopy bool // its kind is replicated, and its last call waited slowCopy for Saves to get to a second datacenter
}

// pace tells a slow actor from one that has paused once, to wake or to stream: only the first is slow in two spans running.
type pace struct {
	since        time.Duration
	lastSince    time.Duration
	replies      int
	last, before time.Duration // from one reply to the next, in the two spans before this
}

// count takes a reply, and returns the time from one reply to the next, by the quicker of the last two spans.
// A span ends at the first reply of a bunch, though the rest of that bunch took the same time.
func (p *pace) count(now time.Duration) time.Duration {
	if p.replies++; now-p.since >= paceSpan {
		*p = pace{since: now, lastSince: p.since, last: (now - p.since) / time.Duration(p.replies), before: p.last}
	}
	return min(p.last, p.before, (now-p.lastSince)/time.Duration(1+p.replies))
}

func (l *line) hasRoom() bool { return l.places < minPlaces+int(l.gained) }

// burstBucket is the token bucket of extra places. The zero value is full.
type burstBucket struct {
	fullAt time.Duration
}

const burstRefill = time.Second / burstPlacesPerSecond // for one place

func (b *burstBucket) hasPlace(now time.Duration) bool { return b.fullAt-now < burstPlaces*burstRefill }

func (b *burstBucket) take(now time.Duration, places int) {
	b.fullAt = max(b.fullAt, now) + time.Duration(places)*burstRefill
}

// canSeat reports whether a line may send its host another call, in one of its own places or in an extra one.
func (g *Gateway) canSeat(l *line) bool {
	return l.hasRoom() || l.calls < l.quick && l.places < maxPlaces && g.burst.hasPlace(g.now)
}

func (g *Gateway) seat(l *line, r *request, as standing) {
	if !l.hasRoom() {
		g.burst.take(g.now, r.places())
	}
	l.places, l.calls = l.places+r.places(), l.calls+1
	r.standing, r.line, r.position = as, l, l.calls
}

// hopeless reports whether a call would spend most of its time behind the others. If all were let
// in, each would reach a slow actor with no time left, and none would be answered.
func (l *line) hopeless(r *request, left time.Duration) bool {
	claimed := l.each*time.Duration(l.calls+len(l.waiting)-l.sockets.events) < left/4 // callers have a share, as sockets do
	if r.Method == wire.SocketMethod {
		claimed = l.sockets.hasRoom(l.each, left)
	}
	return len(l.waiting) >= maxLine || !claimed && l.each*time.Duration(l.calls+len(l.waiting)) > left/2
}

// standing is where a call is in its key's line.
type standing uint8

const (
	outside    standing = iota
	unadmitted          // it is in the admission queue, and has not got as far as a line
	waiting
	placed   // without waiting
	calledUp // after waiting
)

func (r *request) places() int { return 1 + len(r.Body)/placeBytes }

// closesCycle reports whether a call is to an actor that is waiting for it. No handler waits for a host's own methods.
func (r *request) closesCycle(id string) bool {
	return slices.Contains(r.Chain, id) && r.Method != wire.SocketMethod && !betweenHosts(r.Request)
}

// place reports whether a call may go to its host now. If not, it waits its turn or is refused.
func (g *Gateway) place(r *request, id string) bool {
	if r.standing >= placed {
		return true
	}
	l := g.lineOf(r.Key)
	switch {
	case r.closesCycle(id): // the line cannot move until the host has refused it
		g.seat(l, r, placed)
	case l.hopeless(r, r.deadline-g.now):
		g.fail(r, g.lineRefusal(l.slowCopy))
		return false
	case len(l.waiting) == 0 && g.canSeat(l):
		g.seat(l, r, placed)
	default:
		g.next(r)
		r.waited = true
		r.standing, r.lastErr, l.waiting = waiting, errStillInLine, append(l.waiting, r)
		g.use(r.tenant, usage{inLine: 1, load: -r.cost})
		g.timers.Set(&r.timer, r.deadline)
	}
	if r.Method == wire.SocketMethod {
		l.sockets.events++
	}
	return r.standing == placed
}

// lineOf returns a key's line, and opens one if it has none. Most last for a single call, so they are reused.
func (g *Gateway) lineOf(key string) *line {
	hash := hashOf(key)
	l, open := g.lines.get(hash)
	if open {
		return l
	}
	if last := len(g.spareLines) - 1; last >= 0 {
		l, g.spareLines = g.spareLines[last], g.spareLines[:last]
	} else {
		l = new(line)
	}
	l.key, l.pace.since = hash, g.now
	g.lines.put(hash, l)
	return l
}

func (g *Gateway) closeLine(l *line) {
	g.lines.remove(l.key)
	*l = line{}
	if len(g.spareLines) < maxSpareLines {
		g.spareLines = append(g.spareLines, l)
	}
}

// timeCopy takes a host's reply. It may be called on nil.
func (l *line) timeCopy(m *wire.Reply) {
	if l == nil || m.SavingUs == 0 {
		return
	}
	// Many Saves that are each quick enough can hold a call up for as long. The actor then spends most of its time in no handler.
	stalled := m.Held() >= slowCopy && 2*m.HandlerUs < wire.Microseconds(l.each)
	l.slowCopy = m.Replicated && (m.SavingUs >= wire.Microseconds(slowCopy) || stalled)
}

// lineRefusal blames a line on the wait for a second datacenter, if that is what holds it up, and not on the load.
func (g *Gateway) lineRefusal(waitsForCopies bool) *wire.Error {
	if waitsForCopies {
		return notReplicated("too many calls are waiting for a second datacenter to confirm this actor's state")
	}
	return g.refusal(lineFull, "too many calls are waiting for this actor")
}

var errStillInLine = wire.Errorf(wire.CodeTimeout, "the actor's earlier calls took too long")

// timeLine takes how long a call queued among other actors' calls, and then how long its actor and those ahead of it took.
// A refusal shows nothing of how quick the actor is.
func (g *Gateway) timeLine(r *request, queued, served time.Duration, refused bool) {
	l := r.line
	each := served / time.Duration(r.position)
	l.each = min(each, l.pace.count(g.now))
	l.quick = 0
	if !refused {
		l.quick = int(min(burstWork/max(each, 1), maxPlaces))
	}
	switch {
	case r.standing != calledUp:
	case queued < harmless:
		l.gained = min(l.gained+gain, maxPlaces-minPlaces)
	default:
		l.gained = max(l.gained-damage, 0)
	}
}

// leaveLine gives a finished call's places to those that have waited longest.
func (g *Gateway) leaveLine(r *request) {
	was := r.standing
	r.standing = outside
	if was == waiting {
		g.use(r.tenant, usage{inLine: -1, load: r.cost})
	}
	if was >= waiting && r.Method == wire.SocketMethod {
		if l, open := g.lines.get(hashOf(r.Key)); open && l.sockets.events > 0 { // one that is refused as late may have outlasted its line
			l.sockets.events--
		}
	}
	if was < placed {
		return
	}
	l := r.line
	r.line = nil
	l.places, l.calls = l.places-r.places(), l.calls-1
	next := make([]*request, 0, 1)
	var late []*request
	for ; len(l.waiting) > 0 && g.canSeat(l); l.waiting[0], l.waiting = nil, l.waiting[1:] {
		switch w := l.waiting[0]; {
		case w.standing != waiting:
		// The actor is slower than it seemed when the call was let in. With so little time left, the call would
		// time out at the host and be in doubt, and so would each one after it.
		case g.now >= w.admitBy():
			late = append(late, w)
		default:
			g.seat(l, w, calledUp)
			next = append(next, w)
			g.use(w.tenant, usage{inLine: -1, load: w.cost})
		}
	}
	waitsForCopies := l.slowCopy
	if l.places == 0 {
		g.closeLine(l)
	}
	for _, w := range late {
		if w.standing == waiting { // one that left to wait for a copy, and came back, is listed twice but must end once
			g.fail(w, g.lineRefusal(waitsForCopies))
		}
	}
	for _, w := range next {
		g.again(w)
	}
}
