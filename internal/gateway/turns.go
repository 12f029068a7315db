package gateway

import (
	"slices"
	"time"

	"berth.dev/berth/internal/base/timer"
	"berth.dev/berth/internal/wire"
)

// After a declared loss thousands of requests wait for actors that have yet to get a new home. An heir with no room puts them off, but
// that costs it about as much as a call. If each then asked again by itself, the heir with least room would get most requests, and would
// refuse its own callers. So they wait at the gateway where they came in, and take turns: only a window of them is under way, which
// follows the share that is put off. See journal/orphans-take-turns.md.
//
// The newest goes first. Otherwise a lasting shortage would give each its turn just before its deadline, and a busy actor would wait as long.
//
// Only a leader can tell such a request from others. So while turns are taken, it puts off each that has none (wire.Ask.LacksTurn).
const (
	leastTurns = 4
	// The window changes once in each turnRound. It grows by turnGrowth if none is put off, and holds if one in five is.
	turnRound  = 200 * time.Millisecond
	turnGrowth = 1.25
	// A request with less than turnTakes left gets no turn. It might time out at its actor, which would turn a sure no into a maybe.
	turnTakes = time.Second
	// Turns are taken until no request has needed one for turnsLast.
	turnsLast = 5 * time.Second
)

// turns is one namespace's requests for orphans.
type turns struct {
	window  float64 // 0 unless turns are taken
	taken   int
	waiting []uint64 // their numbers, the next one last; some may have ended
	again   []uint64 // those that have had a turn in this round. They go after all others, since their actors may be put off for good
	sharing bool     // shareTurns is running

	until time.Duration
	round timer.Timer
	// These count the turns that have ended in this round.
	through, putOff int
}

// full keeps the turn of a request that was put off until the round ends, or an heir nearby would be asked again at once.
func (t *turns) full() bool { return t.taken+t.putOff >= int(t.window) }

func (r *request) lacksTurn() bool { return r.tenant.turns.window > 0 && !r.hasTurn && !r.forwarded() }

// awaitTurn takes a request that has been put off.
func (g *Gateway) awaitTurn(r *request) {
	own, t := r.tenant, &r.tenant.turns
	if t.until = g.now + turnsLast; t.window == 0 {
		t.window, t.round.Fire = leastTurns, func() { g.endRound(own) }
		g.timers.Set(&t.round, g.now+turnRound)
	}
	hadTurn := r.endTurn(false)
	if !hadTurn && !t.full() {
		g.giveTurn(r)
		return
	}
	if r.fillsAWindow() || g.requests > maxPending/2 || g.pendingBytes > g.MaxPendingBytes/2 { // the rest is for survivors' actors
		g.giveBack(r)
		return
	}
	if r.inTurns = true; hadTurn {
		t.again = append(t.again, r.number)
	} else {
		t.waiting = append(t.waiting, r.number)
	}
	g.timers.Set(&r.timer, r.deadline)
}

func (g *Gateway) giveTurn(r *request) {
	r.hasTurn, r.tenant.turns.taken = true, r.tenant.turns.taken+1
	g.again(r)
}

// endTurn reports whether a request had one.
func (r *request) endTurn(gotThrough bool) bool {
	t := &r.tenant.turns
	switch {
	case !r.hasTurn:
		return false
	case gotThrough:
		t.through++
	default:
		t.putOff++
	}
	r.hasTurn, t.taken = false, t.taken-1
	return true
}

// giveBack leaves the waiting to a request's client, which tries again as rarely as across a cut.
func (g *Gateway) giveBack(r *request) {
	g.fail(r, &wire.Error{Code: r.lastErr.Code, Detail: r.lastErr.Detail, CutOff: true})
}

// shareTurns starts the requests for which the window has room.
func (g *Gateway) shareTurns(t *turns) {
	if t.sharing { // a request may end as it starts, and the recursion would have no bound
		return
	}
	t.sharing = true
	for len(t.waiting) > 0 && !t.full() {
		last := len(t.waiting) - 1
		r := g.pending.get(t.waiting[last])
		if t.waiting = t.waiting[:last]; r != nil && r.inTurns {
			g.giveTurn(r)
		}
	}
	t.sharing = false
}

func (g *Gateway) endRound(own *tenant) {
	t := &own.turns
	t.waiting, t.again = slices.Insert(t.waiting, 0, t.again...), nil
	var over []*request
	t.waiting = slices.DeleteFunc(t.waiting, func(number uint64) bool {
		r := g.pending.get(number)
		if r == nil || !r.inTurns {
			return true
		}
		waits := !r.fillsAWindow() && g.now < max(r.admitBy(), r.deadline-turnTakes)
		if !waits {
			r.inTurns, over = false, append(over, r)
		}
		return !waits
	})
	for _, r := range over {
		g.giveBack(r)
	}
	t.resize()
	if g.shareTurns(t); len(t.waiting)+len(t.again) == 0 && g.now >= t.until {
		t.window, t.waiting = 0, nil
		return
	}
	g.timers.Set(&t.round, g.now+turnRound)
}

// resize also grows a window whose turns have yet to end, or a few slow handlers would hold up all who wait.
func (t *turns) resize() {
	through := 1 - float64(t.putOff)/float64(max(1, t.through+t.putOff))
	next := max(t.window*turnGrowth*through+through, t.window/2, leastTurns)
	if next < t.window || len(t.waiting) > 0 || t.full() {
		t.window = next
	}
	t.through, t.putOff = 0, 0
}
