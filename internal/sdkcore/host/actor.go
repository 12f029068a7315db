package host

import (
	"math"
	"time"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/base/timer"
	"berth.dev/berth/internal/wire"
)

// phase is where a generation is in its life. It only ever rises.
type phase uint8

const (
	loading  phase = iota // queues calls until the home has sent its state
	serving               // runs calls
	stopping              // refuses calls, and finishes those that it started
	stopped               // has said so, and repeats it until the home evicts it
	over                  // is remembered for a while, so that late frames cannot revive it
)

const never = time.Duration(math.MaxInt64)

// actor is one generation of an actor. Millions are idle at once, so all that only a busy one needs is in work.
type actor struct {
	key, id    string
	generation uint64
	kind       *Kind
	state      *table // with every finished call's writes, saved or not
	cache      *cache // which of its keys that has; nil if it has all
	journal    *journal
	receipts   *receipts
	sockets    *sockets
	shared     *[]byte // see wire.SharedKey; nil if it has none
	tasks      *tasks
	work       *work
	size       wire.Size // with every finished call's writes
	watch      Watch     // on what its last handler may still change
	saved      uint64    // the last Save acknowledged
	lastSave   []byte    // the home's name for that, or for the last of the state that was loaded
	commits    uint64    // how many of its calls have committed a write
	changedIn  uint64    // see wire.ChangedKey
	lineage    uint64    // see lineageEnd; 0 until RecentAnswers has an answer of it
	load       actorLoad
	waking     need // of its hook for waking

	failoverLease uint64 // the number that came with its state, or 0

	lastUsed   time.Duration
	sleepAfter time.Duration
	doubtUntil time.Duration // an earlier run of a handler, here or on another host, may have calls on their way until then
	timer      timer.Timer
	due        time.Duration // of the timer
	stateAsOf  uint64        // while lost: the time up to which its state is complete, if it has any

	phase    phase
	restored bool // while lost: its state is from a backup
	lost     bool // its state was lost, and no hook has dealt with that
	onceLost bool // its state was lost, however long ago
	garbled  bool // some of its state cannot be read, so it runs nothing
	woken    bool // it has run a handler, or its hook for waking
	tidy     bool // its receipts were put in order for sleep, and it has had no call since
}

// work is what an actor has under way. A call passes from queued to running, or to recalling, and then to held.
type work struct {
	place int // in Shard.busy

	queued    calls
	running   *Call
	ring      *Call // the one, in any of these, that is for an alarm
	recalling calls
	early     earlyMessages
	recalls   map[uint64]struct{} // the slots that have been asked for
	recallAt  time.Duration       // when to ask for them again
	held      calls
	heldBytes int
	admitted  usage
	pending   callsByKey // those that are admitted, have an idempotency key, and are not yet released
	outcalls  *outcalls  // of the running handler
	pace      pace

	load    *load
	page    *pageRead
	backlog backlog    // for the next Save
	saving  *wire.Save // in flight

	uncopied uncopied // see replicated.go

	askedIn uint64        // the term in which its Load, Save or Stopped was last sent
	askAt   time.Duration // when to send it again
	repeats uint8         // how often it has been sent again to this leader

	firstSentAt, sentAt time.Duration // its first and last copies to this leader

	// The size in the last Save of a backlog, without any journal.
	declared, declaredReceipts int64

	savingBytes int
	savingStep  stepKind
	phaseBegan  time.Duration // when its journal began with steps of that kind
	staged      uint64        // the acknowledged Saves that have only staged a part, and do not count until their commit
	bulky       question
	inLine      bool // for its turn to ask that

	spread float64 // its concurrency, if it stops for a wire.Spread

	farewell farewell
	parting  bool // the hooks that now run are for a destroy
	unsaved  bool // one of those had no room. So that the next still runs, their writes stay in memory, and end with the generation
}

func (w *work) quiet() bool {
	return w.queued.head == nil && w.running == nil && w.recalling.head == nil && w.early.head == nil && w.held.head == nil &&
		w.saving == nil && len(w.uncopied.saves) == 0 && w.backlog.empty()
}

// meet returns the actor of a generation that the home has spoken of, or nil if it cannot run here.
// A new one is busy, and does nothing until it is advanced.
func (s *Shard) meet(key, id string, generation uint64) *actor {
	old := s.actors[id]
	switch {
	case s.closed, old != nil && (old.key != key || old.generation > generation):
		return nil
	case old != nil && old.generation == generation:
		return old
	case old != nil:
		// Only the home makes generations, and it speaks of one only after the last is durably over.
		s.evict(old)
		s.timers.Stop(&old.timer)
	}
	// Every call compares both strings, so keep them in one allocation, where they cost one cache miss.
	both := id + key
	id, key = both[:len(id)], both[len(id):]
	a := &actor{key: key, id: id, generation: generation, kind: s.cfg.kindOf(key), due: never}
	a.timer.Fire = func() { s.onTimer(a) }
	s.actors[id] = a
	s.awake++
	w := s.engage(a)
	if s.drain != nil || a.kind == nil || s.outOfMemory() {
		a.phase = stopped
	}
	if a.phase == loading {
		a.state, a.sleepAfter, w.load = new(table), a.kind.SleepAfter, new(load)
	}
	return a
}

// advance does all that a busy actor can do now. Every event that concerns one ends here.
func (s *Shard) advance(a *actor) {
	w := a.work
	a.sockets.advance(s, a)
	s.flush(a)
	s.release(a)
	for s.startNext(a) {
		s.release(a)
	}
	if a.tasks != nil {
		s.advanceTasks(a)
	}
	if a.phase == stopping {
		if s.bidFarewell(a); w.quiet() && w.farewell != destroyOwed {
			a.phase, w.askAt = stopped, 0
		}
	}
	if c := w.running; c != nil && c.stream != nil {
		s.pour(c)
	}
	if w.outcalls != nil {
		s.pursue(w.outcalls)
	}
	s.askWhatIsOwed(a)
	if a.cache != nil {
		s.askForPage(w.page)
		s.askForPage(a.tasks.valuesPage())
	}
	s.lineUp(a, a.bulkyQuestion())
	s.ask(a)
	if a.phase == serving {
		if w.quiet() && a.tasks.quiet() && w.page == nil && len(a.receipts.questions()) == 0 {
			s.disengage(a)
		}
		s.arm(a)
	}
}

// progress is how far the leader has got through this host's Saves.
type progress struct {
	newestAt time.Duration // when the newest was first sent
	sentAt   time.Duration // of the last that it answered
	until    time.Duration // when it counts as silent, if it answers no other
}

// stillAhead reports whether the leader is still answering Saves that were sent before a question. That question is then
// most likely in its queue. Repeats would keep the queue long, since alarms pass no gateway that could refuse them.
func (p progress) stillAhead(now, sentAt time.Duration) bool {
	return now < p.until && p.sentAt < sentAt
}

// leftToNewest reports whether a later Save is unanswered too. Only the newest is then repeated, since its answer shows which of
// the others are lost. A leader whose commits wait behind its queue answers none for a while, and repeats of all would keep it so.
// The newest may never be answered, if its generation ends, so the others wait no longer than between their last repeats.
func (p progress) leftToNewest(now, sentAt time.Duration) bool {
	return p.sentAt < sentAt && sentAt < p.newestAt && now < sentAt+resendEvery<<maxResendDoublings
}

// ask sends the actor's one open question to the leader, if it is new or overdue, or the leader is.
func (s *Shard) ask(a *actor) {
	w := a.work
	if s.leader == 0 || w.inLine {
		return
	}
	queued := s.progress.stillAhead(s.now, w.sentAt) || w.saving != nil && s.progress.leftToNewest(s.now, w.sentAt)
	if w.askedIn == s.term && (s.now < w.askAt || w.askAt != 0 && queued) {
		return
	}
	switch {
	case w.uncopied.any() && w.saving == nil:
		s.askForCopy(a)
	case a.phase == loading && s.leased():
		s.send(s.leader, &wire.Load{Session: s.session, Key: a.key, Id: a.id, Generation: a.generation, From: w.load.from, LastSave: a.lastSave})
	case w.saving != nil:
		w.saving.Term = s.term
		s.send(s.leader, w.saving)
	case a.phase == stopped:
		assert(w.quiet(), "a stopped actor has nothing left to release")
		s.send(s.leader, &wire.Stopped{
			Session: s.session, Key: a.key, Id: a.id, Generation: a.generation, ReadyToDestroy: w.farewell == readyToDestroy,
			LastSave: a.lastSave, Concurrency: w.spread,
		})
	default:
		return
	}
	if w.askedIn != s.term || w.askAt == 0 {
		if w.repeats, w.firstSentAt = 0, s.now; w.saving != nil {
			s.progress.newestAt = s.now
		}
	} else if w.repeats < maxResendDoublings {
		w.repeats++
	}
	w.sentAt = s.now
	wait := min(w.bulky.timeout()<<w.repeats, resendEvery<<maxResendDoublings)
	if w.bulky.bytes > 0 && w.repeats > 0 {
		wait -= wait / 2 * a.jitter() / jitterSteps
	}
	w.askedIn, w.askAt = s.term, s.now+wait
}

const jitterSteps = 16

// jitter is below jitterSteps, and differs from actor to actor. Large Saves that a leader has dropped together would otherwise
// come back together each time, and it has room for only a few at once.
func (a *actor) jitter() (steps time.Duration) {
	for i := range len(a.id) {
		steps += time.Duration(a.id[i])
	}
	return steps % jitterSteps
}

func (s *Shard) stop(a *actor) {
	if a.phase >= stopping {
		return
	}
	w := s.engage(a)
	if a.phase == loading {
		w.uncopied.page = nil
	}
	a.phase = stopping
	w.early.resumeOverdue(w, never)
	a.tasks.stop()
	a.receipts.eachQuestion(s.dropOutcalls)
	s.turnAway(&w.recalling)
	s.turnAway(&w.queued)
	if w.farewell == nothingOwed && a.kind.Sleeps {
		w.farewell = sleepOwed
	}
	if c := w.running; c != nil && c.stream != nil { // it might last for minutes
		s.interrupt(c, wire.Errorf(wire.CodeStaleRoute, "the actor is being moved, rescheduled or destroyed"))
	} else {
		s.advance(a)
	}
}

// disown drops an actor because the host was declared dead. One that is loading may belong
// to either session, and can stay: only State of the new session will let it run.
func (s *Shard) disown(a *actor) {
	if a.phase == serving || a.phase == stopping {
		s.evict(a)
	}
}

// evict ends a generation at once, releasing nothing.
func (s *Shard) evict(a *actor) {
	if a.phase == over {
		return
	}
	a.tasks.drop()
	a.receipts.eachQuestion(s.dropOutcalls)
	if w := a.work; w != nil {
		if c := w.running; c != nil {
			s.abandon(c)
			s.halt(c)
			if !c.Hook {
				s.hold(c, nil, nil)
			}
		}
		w.early.resumeOverdue(w, never)
		s.turnAway(&w.held)
		s.turnAway(&w.recalling)
		s.turnAway(&w.queued)
		s.reportUnsavedCloses(a)
		s.dropPageRead(&w.page)
		a.tasks.stopReading()
		s.disengage(a)
	}
	s.leaveToRunaways(a)
	s.cfg.Answers.suspend(a, s.now)
	s.receipts -= a.receipts.count()
	s.dropLocals(a)
	a.sockets.end(s)
	a.setWatch(nil)
	a.cache.close()
	delete(s.alarms, a)
	delete(s.trials.suspects, a)
	a.phase, a.state, a.receipts, a.sockets = over, nil, nil, nil
	a.shared, a.tasks = nil, nil
	s.awake--
	// A late State would otherwise be taken for leave to run. Each was sent before the generation ended.
	s.timers.Set(&a.timer, s.now+clock.Outlast(wire.MaxFrameAge))
}

// arm sees that the timer fires by the time many receipts have expired or the actor should sleep.
// It never postpones the timer, so that a call seldom touches the heap.
func (s *Shard) arm(a *actor) {
	due := max(a.receipts.nextExpiry(), s.now+1) // those that one step has left wait for another
	if a.work == nil {
		due = min(due, a.sleepAt(), a.nextQuestion())
	}
	if a.size.Receipts >= wire.ReceiptStep { // its namespace may run short of room for them
		due = min(due, s.now+wire.BriefReceiptLife)
	}
	if due < a.due {
		a.due = due
		s.timers.Set(&a.timer, due)
	}
}

func (a *actor) sleepAt() time.Duration { return a.lastUsed + min(a.sleepAfter, never-a.lastUsed) }

func (s *Shard) onTimer(a *actor) {
	a.due = never
	if a.phase == over {
		delete(s.actors, a.id)
	}
	if a.phase != serving {
		return
	}
	s.dropReceipts(a)
	switch frees := a.work == nil && s.quotas.freesReceipts(s.now, a); {
	case s.now >= a.nextQuestion():
		s.engage(a)
		s.advance(a)
	case frees && len(a.receipts.spent) > 0:
		s.saveAge(a)
	case a.work != nil || s.now < a.sleepAt():
		s.arm(a)
	case a.sleepAfter != 0 && (s.quotas.couldNotWake(s.now, a) || frees || a.sleepEndsSockets() || a.tasks.keepAwake()): // one whose host needs its memory still sleeps
		a.due = s.now + stayAwakeFor
		s.timers.Set(&a.timer, a.due)
	case a.receipts.any() && !a.tidy:
		s.tidyUp(a) // while it still takes calls; the timer fires again once that is saved
	default:
		s.stop(a)
	}
}

func (s *Shard) engage(a *actor) *work {
	if a.work == nil {
		a.work = s.spare.takeWork()
		*a.work = work{place: len(s.busy), declared: a.size.State, declaredReceipts: a.size.Receipts}
		s.busy = append(s.busy, a)
	}
	return a.work
}

func (s *Shard) disengage(a *actor) {
	assert(a.work.admitted == usage{}, "every call is answered before its actor rests")
	s.lineUp(a, question{})
	last := len(s.busy) - 1
	s.busy[last].work.place = a.work.place
	s.busy[a.work.place] = s.busy[last]
	s.busy[last] = nil
	s.spare.keepWork(a.work)
	s.busy, a.work = s.busy[:last], nil
}
