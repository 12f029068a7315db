package host

import (
	"math"
	"slices"
	"time"

	"berth.dev/berth/internal/wire"
)

// A host measures its *concurrency*: how many of its handlers run at a time, on average. It also reports its delay (delay.go) and its
// capacity (capacity.go). If those stay well out of line with its peers', its leases ask it to spread (shard/home/spread.go). It then stops some
// actors as their calls end, and their next calls wake them elsewhere.
const (
	// loadRound is how long one measurement takes. The host takes at most one step in each.
	loadRound = 2 * time.Second
	// maxRounds is how many of those it averages while nothing changes.
	maxRounds = 8
	// callOverhead is about what a call costs a host outside its handler, and what a part of a stream costs.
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
	// For so long a step takes only actors that have had another call in the last round or two. A move costs each actor the same,
	// and those gain the most by it.
	busiestFirst = loadRound / 4
)

// Load is a host's concurrency, and what is left of its present step. Its shards share it. The zero value is ready for use.
type Load struct {
	// Mutex may be nil if all shards run on one thread.
	Mutex interface {
		Lock()
		Unlock()
	}

	delay    delay
	capacity capacity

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
	anyFrom     time.Duration // see busiestFirst
}

// handlerTimes has the times of some handlers, in seconds.
type handlerTimes struct {
	sum, squares, during float64
	queued               float64 // for how long they waited for a thread
	ended, arrived       int     // calls
}

func (t handlerTimes) plus(u handlerTimes) handlerTimes {
	return handlerTimes{t.sum + u.sum, t.squares + u.squares, t.during + u.during, t.queued + u.queued, t.ended + u.ended, t.arrived + u.arrived}
}

// concurrencyOf takes calls to arrive at random, so a few long ones give a far less certain figure than many short ones.
func concurrencyOf(rounds ...handlerTimes) *wire.Concurrency {
	var all handlerTimes
	for _, t := range rounds {
		all = all.plus(t)
	}
	mean := all.sum / all.during
	return &wire.Concurrency{
		Mean: mean, Error: math.Hypot(math.Sqrt(all.squares)/all.during, roundNoise*mean/math.Sqrt(float64(len(rounds)))),
		Rate: float64(all.ended) / all.during,
	}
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
	now := time.Duration(beat.AskedAt)
	l.delay.sample(now)
	switch {
	case l.estimate == nil:
		l.began, l.estimate = now, new(wire.Concurrency)
	case now-l.began >= loadRound-TickEvery:
		l.endRound(now)
	}
	beat.Concurrency = l.estimate
}

// Ticked says how late one of the host's ticks has come.
func (l *Load) Ticked(late time.Duration) {
	defer l.lock()()
	l.delay.ticks.add(late.Seconds(), 1)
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
	l.estimate.Delay, l.estimate.DelayError = l.delay.estimate()
	l.estimate.Capacity = l.capacity.regain(now-l.began, l.estimate)
	// Handlers wait for cores until the last of a backlog is gone. A host that stepped for so long would give up far too much.
	l.stepped = 2*l.open.ended > 3*l.open.arrived+minBacklog
	l.began, l.open, l.given, l.received, l.left = now, handlerTimes{}, 0, false, step{}
}

// begin starts the open round's step. A lease for an earlier heartbeat goes by figures that the last step has outdated.
func (l *Load) begin(m *wire.Lease) {
	defer l.lock()()
	askedAt := time.Duration(m.AskedAt)
	if l.stepped || askedAt < l.began {
		return
	}
	l.stepped, l.left = true, step{m.Spread.Concurrency, m.Spread.Actors, maxStepBytes, askedAt + busiestFirst}
	if m.Spread.Capacity > 0 {
		l.capacity.lower(askedAt, m.Spread.Capacity, l.estimate)
	}
}

// take reports whether the step has room for an actor. Its last may have more concurrency than is left, or a host with a few
// large ones could never move any.
func (l *Load) take(now time.Duration, concurrency float64, bytes int64, busy bool) bool {
	defer l.lock()()
	if l.left.concurrency <= 0 || l.left.actors == 0 || bytes > l.left.bytes || !busy && now < l.left.anyFrom {
		return false
	}
	l.left = step{l.left.concurrency - concurrency, l.left.actors - 1, l.left.bytes - bytes, l.left.anyFrom}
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
		to.delay.calls.add(l.unreported.queued, l.unreported.ended)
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

// add returns the actor's concurrency over the last loadRound, and whether it has had another call in these two rounds.
func (l *actorLoad) add(now time.Duration, took float64) (concurrency float64, busy bool) {
	switch round := roundAt(now); round {
	case l.round:
	case l.round + 1:
		l.round, l.current, l.previous = round, 0, l.current
	default:
		l.round, l.current, l.previous = round, 0, 0
	}
	busy = l.current+l.previous > 0
	l.current += float32(took)
	ahead := 1 - float64(now%loadRound)/float64(loadRound)
	return (float64(l.current) + ahead*float64(l.previous)) / loadRound.Seconds(), busy
}

// arrive is for an actor that has left another host for its load.
func (l *actorLoad) arrive(s *Shard) {
	l.staysUntil = roundAt(s.now+settleTime) + 1
	defer s.cfg.Load.lock()()
	s.cfg.Load.received = true
}

// countPart counts what a stream has sent. Its handler mostly waits, as a task does, so their own time counts for nothing.
// If they keep the cores busy, that shows in the host's delay.
func (l *shardLoad) countPart() { l.unreported.sum += callOverhead.Seconds() }

// endTurn counts a handler that has just ended, and reports whether its actor is to move.
func (l *shardLoad) endTurn(s *Shard, c *Call) (moves bool) {
	if c.Hook || c.stream != nil {
		return false
	}
	a := c.actor
	took := (a.work.pace.last - a.work.pace.queued + callOverhead).Seconds()
	l.unreported = l.unreported.plus(handlerTimes{sum: took, squares: took * took, queued: a.work.pace.queued.Seconds(), ended: 1})
	concurrency, busy := a.load.add(s.now, took)
	if l.spread == nil || concurrency+2*math.Sqrt(concurrency*took/loadRound.Seconds()) > l.spread.Largest {
		return false
	}
	var bytes int64
	if a.cache == nil {
		bytes = a.size.State
	}
	named := len(l.spread.Kinds) == 0 || slices.Contains(l.spread.Kinds, a.kind.Name)
	settled := a.load.staysUntil == 0 || l.spread.Again && roundAt(s.now) >= a.load.staysUntil
	// It was picked for this call, so only its others say how busy it is. Otherwise a step of seldom called actors would end far too soon.
	others := max(0, concurrency-took/loadRound.Seconds())
	if !named || !settled || !a.movable(s) || !s.cfg.Load.take(s.now, others, bytes, busy) {
		return false
	}
	a.work.spread = concurrency
	return true
}

// movable reports whether a stop would cost an actor no more than its sleep does, and fail nothing.
func (a *actor) movable(s *Shard) bool {
	if a.phase != serving || a.sleepEndsSockets() || a.tasks.keepAwake() || s.quotas.couldNotWake(s.now, a) {
		return false
	}
	for c := a.work.queued.head; c != nil; c = c.next {
		if c.submitted != nil { // no gateway would take it to the next host
			return false
		}
	}
	return true
}
