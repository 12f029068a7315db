package standby

import (
	"time"

	"berth.dev/berth/internal/base/timer"
	"berth.dev/berth/internal/wire"
)

// A home can answer writes faster than they are copied, and all that the copy lacks would be lost with the home. So a Save waits
// in a line, before it is written, while the steady stream has no room for it. An actor has one Save in flight and releases nothing
// without it, so that slows every writer on any host, as a slow disk would. The line empties once the stream stalls.
//
// A Save for the backlog adds no work if its state is small, since that can be sent whole. Those of large states could keep a backlog
// from ever ending. So if their actors are well behind, they wait in a line of their own while they come at over half of the rate
// at which it is sent. None waits there for longer than stallAfter, and nobody is refused for that line.
//
// New callers may come faster than the steady stream's line moves, and would time out in doubt. So hosts refuse them while it is too long.
const (
	// A line must have stood for this long before anyone is refused. That is longer than any which a cut can cause.
	refuseAfter = time.Second
	// A pause of the hosts ends this long after the last acknowledgement, unless the holder is strained.
	pauseFor = 2 * sendEvery
	// A host sends no more Saves of minBulk or more while bulkWindow of them is unanswered.
	minBulk, bulkWindow = 32 << 10, 512 << 10
	// The line empties between a host's windows, however many are to come. So it counts as standing for this much longer.
	lineLingers = 100 * time.Millisecond

	// An actor is well behind after this long. Its Saves may outrun the backlog by the size of the queue, or else by leastGrowth.
	wellBehind, leastGrowth = 2 * targetLag, 1 << 20

	lineEvery    = 10 * time.Millisecond
	savesPerStep = 512
)

// lineName says whose Saves a line has, and for which stream.
type lineName struct {
	namespace string
	backlog   bool
}

// line is Saves that wait, oldest first. The home bounds their memory.
type line struct {
	waiting []waitingSave
	total   amount
	bulk    int // the bytes of those of minBulk or more
	timer   timer.Timer

	since      time.Duration // it has stood from then on
	emptiedAt  time.Duration
	bulkyUntil time.Duration // it had a host's full window of bulky Saves, and any number more may wait on that host
}

type waitingSave struct {
	bytes int
	since time.Duration
	write func()
}

func bulkOf(bytes int) int {
	if bytes < minBulk {
		return 0
	}
	return bytes
}

// lineFor returns the line in which a Save would wait, and reports false if it waits for neither stream.
func (g *Senders) lineFor(m *wire.Save, bytes int) (_ lineName, waits bool) {
	name := wire.NamespaceOf(m.Key)
	s := g.ofNamespace(name)
	ns := s.copied[name]
	if ns == nil {
		return lineName{}, false
	}
	if a := s.main.actors[m.Key]; a != nil && a.inBackground() || ns.stale.has(m.Key) {
		return lineName{name, true}, s.main.growsBacklog(a, m.StateBytes)
	}
	return lineName{name, false}, bytes <= s.main.steadyRoom() // no wait would make room for a larger one
}

// growsBacklog reports whether the Save of an actor in the backlog counts towards its growth. The actor is nil if it is stale.
// Once one has been well behind it counts until it leaves, or its writers would run free each time that it had nearly caught up.
func (o *outbound) growsBacklog(a *queued, stateBytes int64) bool {
	if a != nil && !a.caughtUp() && o.s.t.Now-a.oldest.at >= wellBehind {
		a.wasWellBehind = true
	}
	return stateBytes > int64(o.pageBytes()) && (a == nil || a.wasWellBehind)
}

// mustWait reports whether a line's next Save must wait, given its size.
func (g *Senders) mustWait(name lineName, bytes int) bool {
	s := g.ofNamespace(name.namespace)
	ns, o := s.copied[name.namespace], s.main
	switch {
	case ns == nil:
		return false
	case name.backlog:
		return o.backlog.growth > max(s.queueBytes(), leastGrowth) && g.t.Now-o.backlog.advancedAt < stallAfter && o.flowing()
	case !o.lacksRoom(ns, bytes) || !o.flowing():
		return false
	}
	o.strain.waitedAt = g.t.Now
	o.sendFresh()
	return true
}

// Delays reports whether a Save must go through Delay.
func (g *Senders) Delays(m *wire.Save) bool {
	bytes := weigh(m.Entries)
	if s := g.of(m.Key); len(g.lines) == 0 && s.main.backlog.growth == 0 && !s.main.crowded() && bytes < s.queueBytes()/2 {
		return false // the usual case needs no look at the actor
	}
	name, waits := g.lineFor(m, bytes)
	l := g.lines[name]
	return waits && (l != nil && len(l.waiting) > 0 || g.mustWait(name, bytes))
}

// Delay calls write, in a later event, once a Save has its turn.
func (g *Senders) Delay(m *wire.Save, write func()) {
	bytes := weigh(m.Entries)
	name, _ := g.lineFor(m, bytes)
	l := g.lines[name]
	if l == nil {
		l = &line{since: g.t.Now}
		l.timer.Fire = func() { g.advanceLine(name, l) }
		g.lines[name] = l
		g.t.Timers.Set(&l.timer, g.t.Now+lineEvery)
	}
	l.waiting = append(l.waiting, waitingSave{bytes, g.t.Now, write})
	l.total.add(1, bytes)
	if l.bulk += bulkOf(bytes); l.bulk >= bulkWindow {
		l.bulkyUntil = g.t.Now + lineLingers
	}
}

func (g *Senders) advanceLine(name lineName, l *line) {
	if l.bulk >= bulkWindow {
		l.bulkyUntil = g.t.Now + lineLingers
	}
	o := g.ofNamespace(name.namespace).main
	for n := 0; n < savesPerStep && len(l.waiting) > 0 && !g.t.Congested(); n++ {
		next := l.waiting[0]
		// A Save that one short cut has held up, or what that left to be sent, must not wait through all of the next too.
		hadCut := o.steady.lostAt != 0 && next.since < o.steady.lostAt+refuseAfter && !o.strain.proven()
		if overdue := (name.backlog || hadCut) && g.t.Now-next.since >= stallAfter; !overdue && g.mustWait(name, next.bytes) {
			break
		}
		l.waiting[0], l.waiting, l.emptiedAt = waitingSave{}, l.waiting[1:], g.t.Now
		l.total.add(-1, -next.bytes)
		l.bulk -= bulkOf(next.bytes)
		next.write()
	}
	if o.noRoom || !o.answering() {
		l.since = g.t.Now
	}
	if len(l.waiting) == 0 && g.t.Now >= l.emptiedAt+lineLingers {
		delete(g.lines, name)
	} else {
		g.t.Timers.Set(&l.timer, g.t.Now+lineEvery)
	}
}

// WritePause returns for how long a namespace's hosts should refuse calls that write, and whether it is being slowed at all.
func (g *Senders) WritePause(namespace string) (pause time.Duration, slowed bool) {
	if len(g.lines) == 0 {
		return 0, false
	}
	l, o, now := g.lines[lineName{namespace: namespace}], g.ofNamespace(namespace).main, g.t.Now
	if l == nil {
		return 0, false
	}
	k, bulky := &o.steady, now < l.bulkyUntil
	switch {
	case o.strain.pressing(now): // the next silence makes arrears of the whole line
		if bulky || l.total.exceeds(amount{k.copied.saves / 2, k.copied.bytes / 2}) {
			pause = max(k.advancedAt, o.backlog.advancedAt) + stallAfter - now
			if o.onlySlow() {
				pause = max(pause, sendEvery)
			}
		}
	// Only an acknowledgement shows that the line has stood because of load, and not because of a cut.
	case k.advancedAt-max(l.since, k.lostAt) >= refuseAfter && (bulky || l.total.exceeds(k.copied)):
		pause = k.advancedAt + pauseFor - now
	}
	return max(0, pause), true
}
