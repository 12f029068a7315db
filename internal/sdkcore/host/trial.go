package host

import (
	"slices"
	"sort"
	"time"

	"berth.dev/berth/internal/wire"
)

// An actor is a suspect if its last host died while it owed that actor an answer. Whatever may have caused that runs in a
// trial: the home is told first, and no other suspect runs on this host meanwhile. If this host dies too, the home knows
// whom to quarantine (shard/home/quarantine.go). Actors that are not suspects never wait for any of this.
//
// Most suspects are innocent, so their wait is bounded. One that has waited too long, or is slow while others wait,
// runs on without a trial: see untried.go. If it then kills the host, nobody is blamed, and both bounds are longer on the next host.
const (
	// A trial is cut short after this if other suspects need one. See sureLength.
	firstTrialLength = 50 * time.Millisecond
	// A suspect waits this long for its trial. It is four times as long with each further crash.
	firstTrialWait = 750 * time.Millisecond
	maxDoublings   = 5
	// No repeat of a call that was sent to the last host can arrive later than this.
	suspectFor = wire.MaxTimeout + wire.MaxFrameAge
)

// TrialSlot lets the shards of one host hold one trial at a time.
type TrialSlot struct {
	// Mutex may be nil if all shards run on one thread.
	Mutex interface {
		Lock()
		Unlock()
	}
	// Freed asks for ResumeTrials to be called soon on every shard. It must not block or call back into a Shard.
	Freed func()

	taken   bool
	waiting int // suspects, in all shards
	// A suspect that runs without a trial could kill the host during another's, which would then get the blame.
	// So no trial starts just after one has been let go, and none is long while likelier work runs.
	closedUntil time.Duration
	untried     likelihoods

	lastTriesUntil time.Duration // see reserveLastTry
}

func (t *TrialSlot) locked(do func()) {
	if t.Mutex != nil {
		t.Mutex.Lock()
		defer t.Mutex.Unlock()
	}
	do()
}

// trials is one shard's part in them.
type trials struct {
	suspects map[*actor]*suspect
	queue    []*suspect
	current  *trial
	number   uint64
	untried  []*suspect
	watchAt  time.Duration // of those
}

func (t *trials) active() bool { return t.current != nil || len(t.queue) > 0 || len(t.untried) > 0 }

func (t *trials) begin(p *suspect, deadline time.Duration) *trial {
	t.number++
	t.current = &trial{suspect: p, number: t.number, firstMethod: p.method, deadline: deadline}
	return t.current
}

func (t *trials) holds(p *suspect) bool {
	return t.current != nil && t.current.suspect == p && !t.current.ended
}

type suspect struct {
	actor     *actor
	crashes   uint32
	doublings uint32
	until     time.Duration
	wokeAt    uint64   // by the wall clock
	tried     bool     // it has passed a trial
	streamed  []string // the methods that have streamed in a trial
	free      bool     // it has been let go

	queued    bool
	waitUntil time.Duration
	suspectWork

	untried bool
	counted likelihood // in TrialSlot.untried
}

// suspectWork is the last that has needed a trial.
type suspectWork struct {
	method   string
	call     *Call         // nil until that starts
	calledAt time.Duration // when its turn came
	answered bool
	reported bool // to the home, as a stream that is untried
}

func (w *suspectWork) streams() bool { return w.call != nil && w.call.stream != nil }

func (p *suspect) finished() bool {
	return p.answered || p.actor.work == nil || p.actor.phase >= stopped
}

type trial struct {
	*suspect
	number      uint64
	firstMethod string
	begun       bool // the home knows of it
	ended       bool
	passed      bool
	deadline    time.Duration // of the wait for the home, or once it has begun, of its guaranteed length
	sendAt      time.Duration
}

// streamedEnough reports whether the call is a stream that has outlasted any other handler. Nothing repeats it,
// and it may go on for minutes, in which any death of the host would be blamed on it.
func (w *suspectWork) streamedEnough(now time.Duration) bool {
	return w.streams() && w.call.stream.started && now >= w.calledAt+wire.MaxTimeout
}

// suspect takes what the home says of a generation that has just loaded.
func (s *Shard) suspect(a *actor, crashes uint32) {
	if crashes == 0 || s.cfg.Trials == nil {
		return
	}
	if s.trials.suspects == nil {
		s.trials.suspects = map[*actor]*suspect{}
	}
	s.trials.suspects[a] = &suspect{
		actor: a, crashes: crashes, doublings: min(crashes-1, maxDoublings), until: s.now + suspectFor, wokeAt: wire.Millis(s.cfg.Wall()),
	}
}

// sureLength doubles with the second crash, and then quadruples until it covers any handler.
func (p *suspect) sureLength() time.Duration {
	return min(firstTrialLength<<(max(2*p.doublings, 1)-1), wire.MaxTimeout)
}

// suspicious reports whether a call may be the one that killed the last host. A nil call is the hook for a destroy.
func (p *suspect) suspicious(c *Call, now time.Duration) bool {
	if c != nil && c.alarms != nil && c.alarms.alarm != nil && c.alarms.alarm.Due <= p.wokeAt {
		return true // however late it comes, since a quarantine may have put it off
	}
	if c != nil && c.stream != nil && !slices.Contains(p.streamed, c.Request.Method) {
		return true // a stream that is opened again is not marked as a repeat, and comes whenever its caller likes
	}
	return now < p.until && (c == nil || !p.tried || c.Request.Repeat)
}

// needsTrial reports whether a call, and any hook before it, must wait for a trial to begin.
func (s *Shard) needsTrial(a *actor, c *Call) bool {
	p := s.trials.suspects[a]
	if p == nil || p.untried {
		return false
	}
	if s.trials.holds(p) {
		return !s.trials.current.begun
	}
	return p.suspicious(c, s.now)
}

// awaitTrial queues a suspect. It never waits for more than half of the time that its call has left.
func (s *Shard) awaitTrial(a *actor, method string, expires time.Duration) {
	p := s.trials.suspects[a]
	if p.queued || s.trials.holds(p) {
		return
	}
	p.queued, p.suspectWork, p.waitUntil = true, suspectWork{method: method}, s.now
	if !p.free { // or else it waits only for the trial that is under way, which could get the blame for it
		p.waitUntil += min(firstTrialWait<<(2*p.doublings), (expires-s.now)/2)
	}
	// The likeliest culprit goes first, or it could always wait too long behind the others, and run without a trial.
	at := sort.Search(len(s.trials.queue), func(i int) bool { return s.trials.queue[i].doublings < p.doublings })
	s.trials.queue = slices.Insert(s.trials.queue, at, p)
	s.cfg.Trials.locked(func() { s.cfg.Trials.waiting++ })
}

// coverByTrial keeps a trial, or untried work, going until a call that starts in it has been answered, if that call needs one.
func (s *Shard) coverByTrial(c *Call) {
	if p := s.trials.suspects[c.actor]; p != nil && (p.untried || s.trials.holds(p)) && !c.Hook && p.suspicious(c, s.now) {
		p.suspectWork, p.tried = suspectWork{method: c.Request.Method, call: c, calledAt: s.now}, true
		if c.stream != nil && !slices.Contains(p.streamed, c.Request.Method) {
			p.streamed = append(p.streamed, c.Request.Method)
		}
	}
}

// ResumeTrials is the answer to TrialSlot.Freed.
func (s *Shard) ResumeTrials(now time.Duration) {
	s.setTime(now)
	s.advanceTrials()
}

// onTrial takes the home's echo.
func (s *Shard) onTrial(m *wire.Trial) {
	switch t := s.trials.current; {
	case t == nil || m.Number != t.number || m.Ended != t.ended:
	case t.ended:
		s.freeSlot()
	case !t.begun:
		t.begun, t.deadline = true, s.now+t.sureLength()
		s.resume(t.actor)
	}
}

// advanceTrials comes last in every event, since it advances actors other than the one that the event was for.
func (s *Shard) advanceTrials() {
	if !s.trials.active() {
		return
	}
	if s.trials.current != nil {
		s.watchTrial(s.trials.current)
	}
	if s.trials.current == nil {
		s.startTrial()
	}
	s.watchUntried()
	if t := s.trials.current; t != nil && s.now >= t.sendAt {
		t.sendAt = s.now + TickEvery
		s.send(s.leader, &wire.Trial{
			Key: t.actor.key, Id: t.actor.id, Generation: t.actor.generation, Number: t.number, Method: t.firstMethod, Ended: t.ended, Passed: t.passed,
			LongStream: t.streamedEnough(s.now),
		})
	}
}

// watchTrial ends a trial that is over or out of time. The slot stays taken until the home has heard of the end,
// or the next suspect could kill the host while this one still stood to get the blame.
func (s *Shard) watchTrial(t *trial) {
	slot := s.cfg.Trials
	switch {
	case t.ended && s.now >= t.deadline:
		s.freeSlot()
	case t.ended:
	case t.finished():
		t.ended, t.passed, t.deadline, t.sendAt = true, t.begun, s.now+firstTrialWait, 0
	case s.now >= t.deadline:
		cut := !t.begun
		slot.locked(func() { cut = cut || slot.waiting > 0 || !slot.untried.accuse(t.suspect, s.now) })
		if cut {
			t.ended, t.deadline, t.sendAt = true, s.now+firstTrialWait, 0
			s.letGo(t.suspect)
		}
	}
}

func (s *Shard) freeSlot() {
	slot, wanted := s.cfg.Trials, false
	s.trials.current = nil
	slot.locked(func() { slot.taken, wanted = false, slot.waiting > len(s.trials.queue) })
	if wanted {
		slot.Freed()
	}
}

// startTrial gives the slot to the first suspect that waits, if it is free. Those that have waited too long are let go instead.
func (s *Shard) startTrial() {
	k, slot := &s.trials, s.cfg.Trials
	if len(k.queue) == 0 {
		return
	}
	var (
		overdue []*suspect
		next    *suspect
	)
	slot.locked(func() {
		if slot.taken {
			return
		}
		before := len(k.queue)
		k.queue = slices.DeleteFunc(k.queue, func(p *suspect) bool {
			gone := k.suspects[p.actor] != p || p.actor.work == nil
			if !gone && s.now >= p.waitUntil {
				overdue = append(overdue, p)
			}
			p.queued = !gone && s.now < p.waitUntil
			return !p.queued
		})
		if len(overdue) > 0 {
			slot.closedUntil = s.now + firstTrialLength
		}
		if len(k.queue) > 0 && s.now >= slot.closedUntil {
			next, k.queue, slot.taken = k.queue[0], k.queue[1:], true
		}
		slot.waiting -= before - len(k.queue)
	})
	if next != nil {
		next.queued = false
		k.begin(next, s.now+firstTrialWait)
	}
	for _, p := range overdue {
		s.letGo(p)
	}
}

func (s *Shard) resume(a *actor) {
	if a.work != nil {
		s.advance(a)
	}
}
