package standby

import (
	"time"

	"berth.dev/berth/internal/base/timer"
)

// While a namespace is in debt (send_slow.go), its Saves wait in a line before they are written. An actor has one Save in flight
// and releases nothing without it, so that slows every writer on any host, as a slow disk would.
//
// New callers may come faster than any line moves, and would time out in doubt. So hosts refuse them while it is too long.
const (
	// longestLine is in seconds of copying. Even at highestPrice, a Save at its end is written before a call's usual deadline.
	longestLine = 1
	// A host sends no more Saves of minBulk or more while bulkWindow of them is unanswered.
	minBulk, bulkWindow = 32 << 10, 512 << 10
	// The line empties between a host's windows, however many are to come. So a pause for those lasts this much longer.
	bulkLingers = 100 * time.Millisecond

	lineEvery    = 10 * time.Millisecond
	savesPerStep = 512
)

// line is one namespace's Saves that wait, oldest first. The home bounds their memory.
type line struct {
	waiting []waitingSave
	total   amount
	bulk    int // the bytes of those of minBulk or more
	timer   timer.Timer
}

type waitingSave struct {
	bytes int
	write func()
}

func (l *line) tooLong(w *slowing) bool { return l.total.exceeds(w.copied.times(longestLine)) }

func bulkOf(bytes int) int {
	if bytes < minBulk {
		return 0
	}
	return bytes
}

// slowed returns a namespace's slowing, and for how long that lasts if nothing more is acknowledged. It returns nil if there is none.
func (g *Senders) slowed(name string) (*slowing, time.Duration) {
	s := g.ofNamespace(name)
	if ns := s.copied[name]; ns != nil && ns.slowing.on && s.main.advancing() > 0 {
		return &ns.slowing, s.main.advancing()
	}
	return nil, 0
}

func (g *Senders) mustWait(name string) bool {
	w, _ := g.slowed(name)
	// A Save that found no place would cost another scan, and one that found no room would have its whole state sent.
	if s := g.ofNamespace(name); w == nil || !w.inDebt() && s.hasPlace() && !s.main.crowded() {
		return false
	}
	w.waitedAt = g.t.Now
	return true
}

// Delays reports whether a namespace's next Save must go through Delay.
func (g *Senders) Delays(name string) bool { return g.lines[name] != nil || g.mustWait(name) }

// Delay calls write, in a later event, once a Save of so many bytes has its turn.
func (g *Senders) Delay(name string, bytes int, write func()) {
	l := g.lines[name]
	if l == nil {
		l = new(line)
		l.timer.Fire = func() { g.advanceLine(name, l) }
		g.lines[name] = l
		g.t.Timers.Set(&l.timer, g.t.Now+lineEvery)
	}
	l.waiting, l.total = append(l.waiting, waitingSave{bytes, write}), l.total.plus(oneSave(bytes))
	l.bulk += bulkOf(bytes)
}

// noteBulk takes a full window of bulky Saves for a long line, since any number more may wait on their host.
func (g *Senders) noteBulk(name string) {
	if w, _ := g.slowed(name); w != nil {
		w.bulkyUntil = g.t.Now + bulkLingers
	}
}

func (g *Senders) advanceLine(name string, l *line) {
	if l.bulk >= bulkWindow {
		g.noteBulk(name)
	}
	for n := 0; n < savesPerStep && len(l.waiting) > 0 && !g.t.Congested() && !g.mustWait(name); n++ {
		next := l.waiting[0]
		l.waiting[0], l.waiting, l.total = waitingSave{}, l.waiting[1:], l.total.minus(oneSave(next.bytes))
		l.bulk -= bulkOf(next.bytes)
		next.write()
	}
	if len(l.waiting) == 0 {
		delete(g.lines, name)
	} else {
		g.t.Timers.Set(&l.timer, g.t.Now+lineEvery)
	}
}

// WritePause returns for how long a namespace's hosts should refuse calls that write, and whether it is being slowed at all.
func (g *Senders) WritePause(name string) (pause time.Duration, slowed bool) {
	w, lasts := g.slowed(name)
	if l := g.lines[name]; w != nil && (l != nil && l.tooLong(w) || g.t.Now < w.bulkyUntil) {
		pause = lasts
	}
	return pause, w != nil
}
