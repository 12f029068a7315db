package host

import (
	"math"
	"slices"
	"time"

	"berth.dev/berth/internal/wire"
)

// A host measures its *concurrency*: how many of its handlers run at a time, on average. If that stays well above its peers', its
// leases ask it to spread (shard/home/spread.go). It then stops some actors as their calls end, and their next calls wake them elsewhere.
const (
	// loadRound is how long one measurement takes. The host takes at most one step in each.
	loadRound = 2 * time.Second
	// maxRounds is how many of those it averages while nothing changes.
	maxRounds = 8
	// callOverhead is about what a call costs a host outside its handler.
	callOverhead = 20 * time.Microsecond
	// A round's figure is taken to vary by this part even if it has countless calls, since machines do.
	roundNoise = 0.1
	// A step that moves less than this part of the concurrency leaves the average as it is.
	noticeablePart = 1.0 / 32
	// A host is working off a backlog if it ends half as many calls again as arrive, and half of minBacklog more.
	minBacklog = 16
	// An actor that has been moved stays for at least so long.
	settleTime = time.Minute
	// One step moves no more state than this.
	maxStepBytes = 16 << 20
)

// Load is a host's concurrency, and what is left of its present step. Its shards share it. The zero value is ready for use.
type Load struct {
	// Mutex may be nil if all shards run on one thread.
	Mutex interface {
		Lock()
		Unlock()
	}

	began    time.Duration // the open round
	open     handlerTimes
	rounds   []handlerTimes // since the concurrency last changed
	estimate *wire.Concurrency

	// These are of the open round.
	given    float64 // the concurrency of the actors that it has stopped
	received bool    // it has got one from another host
	stepped  bool    // or it is to take no step
	left     step
}

// step is how much a host may yet give up.
type step struct {
	concurrency float64
	actors      uint32
	bytes       int64
}

// handlerTimes has the times of some handlers, in seconds.
type handlerTimes struct {
	sum, squares, during float64
	ended, arrived       int // calls
}

func (t handlerTimes) plus(u handlerTimes) handlerTimes {
	return handlerTimes{t.sum + u.sum, t.squares + u.squares, t.during + u.during, t.ended + u.ended, t.arrived + u.arrived}
}

// concurrencyOf takes calls to arrive at random, so a few long ones give a far less certain figure than many short ones.
func concurrencyOf(rounds ...handlerTimes) *wire.Concurrency {
	var all handlerTimes
	for _, t := range rounds {
		all = all.plus(t)
	}
	mean := all.sum / all.during
	return &wire.Concurrency{Mean: mean, Error: math.Hypot(math.Sqrt(all.squares)/all.during, roundNoise*mean/math.Sqrt(float64(len(rounds))))}
}

func (l *Load) lock() (unlock func()) {
	if l.Mutex == nil {
		return func() {}
	}
	l.Mutex.Lock()
	return l.Mutex.Unlock
}

// Report adds the concurrency to a heartbeat, after each Shard has added its part.
func (l *Load) Report(beat *wire.Heartbeat) {
	defer l.lock()()
	switch now := time.Duration(beat.AskedAt); {
	case l.estimate == nil:
		l.began, l.estimate = now, new(wire.Concurrency)
	case now-l.began >= loadRound-TickEvery:
		l.endRound(now)
	}
	beat.Concurrency = l.estimate
}

func (l *Load) endRound(now time.Duration) {
	l.open.during = (now - l.began).Seconds()
	// An average that still had the time before a step would have the host take that step again.
	last := concurrencyOf(l.open)
	changed := math.Abs(last.Mean-l.estimate.Mean) > 3*l.estimate.Error*math.Sqrt(float64(len(l.rounds)+1))
	if changed || l.received || l.given > noticeablePart*l.estimate.Mean {
		l.rounds = l.rounds[:0]
	}
	l.rounds = append(slices.Delete(l.rounds, 0, max(0, len(l.rounds)+1-maxRounds)), l.open)
	l.estimate = concurrencyOf(l.rounds...)
	// Handlers wait for cores until the last of a backlog is gone. A host that stepped for so long would give up far too much.
	l.stepped = 2*l.open.ended > 3*l.open.arrived+minBacklog
	l.began, l.open, l.given, l.received, l.left = now, handlerTimes{}, 0, false, step{}
}

// begin starts the open round's step. A lease for an earlier heartbeat goes by figures that the last step has outdated.
func (l *Load) begin(m *wire.Lease) {
	defer l.lock()()
	if !l.stepped && time.Duration(m.AskedAt) >= l.began {
		l.stepped, l.left = true, step{m.Spread.Concurrency, m.Spread.Actors, maxStepBytes}
	}
}

// take reports whether the step has room for an actor. Its last may have more concurrency than is left, or a host with a few
// large ones could never move any.
func (l *Load) take(concurrency float64, bytes int64) bool {
	defer l.lock()()
	if l.left.concurrency <= 0 || l.left.actors == 0 || bytes > l.left.bytes {
		return false
	}
	l.left = step{l.left.concurrency - concurrency, l.left.actors - 1, l.left.bytes - bytes}
	l.given += concurrency
	return true
}

// shardLoad is one shard's part in its host's Load.
type shardLoad struct {
	unreported handlerTimes
	spread     *wire.Spread // as in the last lease
}

func (l *shardLoad) report(to *Load) {
	if l.unreported != (handlerTimes{}) {
		defer to.lock()()
		to.open, l.unreported = to.open.plus(l.unreported), handlerTimes{}
	}
}

func (l *shardLoad) onLease(to *Load, m *wire.Lease) {
	if l.spread = m.Spread; m.Spread != nil {
		to.begin(m)
	}
}

// actorLoad has the time of one actor's handlers, in this round and the one before. These rounds are multiples of loadRound.
type actorLoad struct {
	current, previous float32 // seconds
	round             uint32
	staysUntil        uint32 // a round, or 0 if it was not moved here
}

func roundAt(now time.Duration) uint32 { return uint32(now / loadRound) }

// add returns the actor's concurrency over the last loadRound.
func (l *actorLoad) add(now time.Duration, took float64) float64 {
	switch round := roundAt(now); round {
	case l.round:
	case l.round + 1:
		l.round, l.current, l.previous = round, 0, l.current
	default:
		l.round, l.current, l.previous = round, 0, 0
	}
	l.current += float32(took)
	ahead := 1 - float64(now%loadRound)/float64(loadRound)
	return (float64(l.current) + ahead*float64(l.previous)) / loadRound.Seconds()
}

// arrive is for an actor that has left another host for its load.
func (l *actorLoad) arrive(s *Shard) {
	l.staysUntil = roundAt(s.now+settleTime) + 1
	defer s.cfg.Load.lock()()
	s.cfg.Load.received = true
}

// endTurn counts a handler that has just ended, and reports whether its actor is to move. A stream mostly waits, and counts for nothing.
func (l *shardLoad) endTurn(s *Shard, c *Call) (moves bool) {
	if c.Hook || c.stream != nil {
		return false
	}
	a := c.actor
	took := (a.work.pace.last - a.work.pace.queued + callOverhead).Seconds()
	l.unreported = l.unreported.plus(handlerTimes{sum: took, squares: took * took, ended: 1})
	concurrency := a.load.add(s.now, took)
	if l.spread == nil || concurrency+2*math.Sqrt(concurrency*took/loadRound.Seconds()) > l.spread.Largest {
		return false
	}
	var bytes int64
	if a.cache == nil {
		bytes = a.size.State
	}
	named := len(l.spread.Kinds) == 0 || slices.Contains(l.spread.Kinds, a.kind.Name)
	settled := a.load.staysUntil == 0 || l.spread.Again && roundAt(s.now) >= a.load.staysUntil
	if !named || !settled || !a.movable(s) || !s.cfg.Load.take(concurrency, bytes) {
		return false
	}
	a.work.spread = concurrency
	return true
}

// movable reports whether a stop would cost an actor no more than its sleep does, and fail nothing.
func (a *actor) movable(s *Shard) bool {
	if a.phase != serving || a.sleepEndsSockets() || a.tasks.keepAwake() || s.couldNotWake(a) {
		return false
	}
	for c := a.work.queued.head; c != nil; c = c.next {
		if c.submitted != nil { // no gateway would take it to the next host
			return false
		}
	}
	return true
}
