package main

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// The rules. PROMISES.md says which promise each stands for.
const (
	oneActor      = "one-actor"
	oneCreator    = "one-creator"
	unasked       = "created-only-if-asked"
	saved         = "gone-only-if-destroyed"
	destroyFinal  = "destroy-is-final"
	homeFollows   = "home-follows-moves"
	pinHolds      = "pin-holds"
	oneCopy       = "one-copy-per-generation"
	onlyCurrent   = "only-current-runs"
	rises         = "generations-rise"
	trueReply     = "reply-is-true"
	noLostEdits   = "no-lost-edits"
	atomicSaves   = "saves-are-atomic"
	atMostOnce    = "at-most-once"
	movesOnce     = "moves-at-most-once"
	restartsOnce  = "reschedules-at-most-once"
	noMeansNo     = "no-means-no"
	lossHasCause  = "state-lost-only-if-lost"
	properError   = "proper-error"
	tenSeconds    = "answered-in-10s"
	servesOwn     = "serves-its-own"
	minorityWaits = "minority-changes-nothing"
	othersGoOn    = "others-go-on"
	brieflyStale  = "lookups-catch-up"
	heals         = "heals"
	underLoad     = "load-was-made"
	stillHeard    = "refuses-to-lose-the-living"

	handledInOrder = "messages-once-in-order"
	heardInOrder   = "posts-once-in-order"
	sentIsSaved    = "sent-only-if-saved"
	attachmentKept = "attachment-is-kept"
	connsKept      = "connections-are-kept"
	properClose    = "proper-close"
	staysOpen      = "socket-stays-open"
	goesOn         = "socket-goes-on-or-closes"
	destroyCloses  = "destroy-closes-sockets"
	lastWords      = "last-messages-arrive"
	closeHookRuns  = "close-hook-runs"

	alarmRings    = "alarm-rings"
	alarmPrompt   = "alarm-is-prompt"
	alarmNotEarly = "alarm-not-early"
	alarmOnce     = "alarm-writes-once"
	alarmWasSet   = "alarm-was-set"
	alarmsKept    = "alarms-are-kept"
	alarmsInOrder = "alarms-earliest-first"
	alarmBacksOff = "alarm-backs-off"

	partsInOrder    = "parts-of-one-run-in-order"
	partsAfterSaves = "parts-follow-saves"
	notRetried      = "stream-not-retried"
	partsLostIsTrue = "parts-lost-is-true"
	streamsCancel   = "stream-is-cancelled"

	innerOnce       = "inner-call-once"
	innerReply      = "inner-reply-is-true"
	innerStays      = "inner-write-stays"
	callsAfterSaves = "calls-follow-saves"
	cycleFails      = "cycle-fails"

	wakesFirst   = "wake-hook-first"
	saysFarewell = "destroy-hook-runs"
	listedOnce   = "listed-once"

	servesAgain       = "serves-within-10s"
	waitsForVoucher   = "waits-for-a-voucher"
	refusesAtOnce     = "refuses-at-once"
	saysWhy           = "status-says-why"
	lossIsReported    = "loss-is-reported"
	noFalseReport     = "no-false-loss-report"
	olderIsKept       = "older-state-is-kept"
	toldTimeIsTrue    = "told-time-is-true"
	toldLate          = "told-once-witnessed"
	operatorVouches   = "operator-can-vouch"
	lossIsDeclared    = "declare-lost-succeeds"
	heldUntilReleased = "held-until-released"
	movedAlarmRings   = "moved-alarm-rings"
	startsInTime      = "starts-before-deadline"
	nothingAfter1011  = "nothing-saved-after-1011"
	keysAreOwn        = "keys-are-the-subjects-own"
	reuseRefused      = "reused-key-is-refused"
)

// rules are all of those that judge a record. The driver sees to heals, stillHeard, operatorVouches, lossIsDeclared and most of heldUntilReleased, and underLoad judges the driver.
var rules = []string{
	oneActor, oneCreator, unasked, saved, destroyFinal, homeFollows, pinHolds, oneCopy, onlyCurrent, rises, trueReply, noLostEdits, atomicSaves,
	atMostOnce, movesOnce, restartsOnce, noMeansNo, lossHasCause, properError, tenSeconds, servesOwn, minorityWaits, othersGoOn, brieflyStale,
	handledInOrder, heardInOrder, sentIsSaved, attachmentKept, connsKept, properClose, staysOpen, goesOn, destroyCloses, lastWords, closeHookRuns,
	alarmRings, alarmPrompt, alarmNotEarly, alarmOnce, alarmWasSet, alarmsKept, alarmsInOrder, alarmBacksOff,
	partsInOrder, partsAfterSaves, notRetried, partsLostIsTrue, streamsCancel, innerOnce, innerReply, innerStays, callsAfterSaves, cycleFails,
	wakesFirst, saysFarewell, listedOnce,
	servesAgain, waitsForVoucher, refusesAtOnce, saysWhy, lossIsReported, noFalseReport, olderIsKept, toldTimeIsTrue, toldLate,
	movedAlarmRings, startsInTime, nothingAfter1011, keysAreOwn, reuseRefused,
}

type violation struct {
	rule  string
	story []any
}

// A life is all that the record says about one actor ID.
type life struct {
	id, key    string
	first      *op   // the earliest answer to name it
	sightings  []*op // answers that say it was the key's actor at some moment of their request, by start
	dead       *op   // the earliest answer that shows it gone
	executions []*execution
	proofs     []proof
}

// A checker accuses only on what no order of concurrent requests could explain.
type checker struct {
	*record
	timed bool
	byKey map[string][]*op // by start
	byRun map[string]*execution
	lives map[string]*life
	// witness has the executions whose results or writes got out, each with an answer that proves it.
	witness map[*execution]*op
	next    map[*execution]*execution // the write that followed, among those

	dcs        []string
	end        moment                  // of the last request
	changes    map[string][]*op        // each key's moves and destroys
	runsOf     map[int][]*execution    // by the first op with their idempotency key
	hooksOf    map[string][]*execution // by connection
	ringsOf    map[setting][]*execution
	calledOff  map[setting]moment // when a run first cancelled or replaced it
	worlds     map[*execution]world
	resumes    map[*execution]bool // it is the first run on state that came through a loss, of an actor with no hook
	firstHeard map[string]moment   // by run: when a client first heard something that it had sent

	violations []violation
	judged     map[string]int // how many cases each rule had that could have broken it
	checked    map[string]int // how often the rarer situations arose
	slowest    time.Duration
	measured   []string // how long each recovery took
}

func check(r *record, timed bool) *checker {
	c := &checker{
		record: r, timed: timed, byKey: map[string][]*op{}, byRun: map[string]*execution{}, lives: map[string]*life{},
		witness: map[*execution]*op{}, next: map[*execution]*execution{}, checked: map[string]int{}, judged: map[string]int{},
		changes: map[string][]*op{}, runsOf: map[int][]*execution{}, hooksOf: map[string][]*execution{}, ringsOf: map[setting][]*execution{},
		calledOff: map[setting]moment{}, resumes: map[*execution]bool{}, worlds: map[*execution]world{},
	}
	c.index()
	c.indexLive()
	c.indexHeard()
	livesOf := map[string][]*life{}
	for _, id := range slices.Sorted(maps.Keys(c.lives)) {
		l := c.lives[id]
		livesOf[l.key] = append(livesOf[l.key], l)
	}
	for _, key := range slices.Sorted(maps.Keys(livesOf)) {
		c.checkKey(c.byKey[key], livesOf[key])
		for _, l := range livesOf[key] {
			homes := c.checkHomes(l)
			c.checkGenerations(l, homes)
			c.checkHooks(l, homes)
			if !c.lostUnwitnessed(l) {
				c.findResumptions(l, homes)
				c.checkState(l, homes)
				c.checkLive(l, homes)
			}
			if in(key, emigrant) {
				c.checkEmigrant(l)
			}
		}
	}
	c.checkEffects()
	c.checkAnswers()
	c.checkListings()
	c.checkExpectations()
	c.checkReports()
	c.checkHolds()
	c.checkSleepers()
	if timed && r.Skipped > r.Stories/20 {
		c.violate(underLoad, "the run shows too little: stories left out", r.Skipped, "of", r.Stories)
	}
	for _, complaint := range r.Complaints {
		c.violate(complaint.Rule, complaint.Text)
	}
	return c
}

func (c *checker) violate(rule string, story ...any) {
	c.violations = append(c.violations, violation{rule, story})
}

func (c *checker) judge(rules ...string) {
	for _, rule := range rules {
		c.judged[rule]++
	}
}

func (c *checker) op(n int) *op { return c.Ops[n-1] }

func (c *checker) life(id, key string, evidence any) *life {
	l := c.lives[id]
	if l == nil {
		l = &life{id: id, key: key}
		c.lives[id] = l
	}
	if l.key != key {
		c.violate(oneActor, "one ID has two keys", l.key, evidence)
	}
	return l
}

func (c *checker) index() {
	for _, e := range slices.SortedFunc(slices.Values(c.Executions), func(a, b *execution) int { return cmp.Compare(a.At, b.At) }) {
		c.byRun[e.Run] = e
		l := c.life(e.ID, e.Key, e)
		l.executions = append(l.executions, e)
	}
	for _, o := range slices.SortedFunc(slices.Values(c.Ops), func(a, b *op) int { return cmp.Compare(a.Start, b.Start) }) {
		c.byKey[o.Key] = append(c.byKey[o.Key], o)
		if c.end = max(c.end, o.End); !slices.Contains(c.dcs, o.DC) {
			c.dcs = append(c.dcs, o.DC)
		}
		if !o.ok() {
			continue
		}
		l := c.life(o.ID, o.Key, o)
		if l.first == nil || o.End < l.first.End {
			l.first = o
		}
		if o.authoritative() {
			l.sightings = append(l.sightings, o)
		}
		if o.call() {
			c.follow(o)
		}
	}
}

// authoritative reports whether the answer speaks of the present. A repeat may be answered from the past.
func (o *op) authoritative() bool { return o.Kind != lookup && o.Repeats == 0 }

// follow matches a reply to its execution.
func (c *checker) follow(o *op) {
	e := c.byRun[o.Run]
	c.judge(trueReply)
	// A remembered reply may be handed over by a later generation.
	if e == nil || e.ID != o.ID || e.Op == 0 || c.op(e.Op).first() != o.first() || o.Generation < e.Generation ||
		o.Generation == e.Generation && (o.Host != e.Host || o.Home != e.DC) {
		c.violate(trueReply, o, e)
		return
	}
	if e.Op != o.N || o.Generation != e.Generation {
		c.checked["remembered replies"]++
	}
	c.testify(e, o)
}

// testify marks an execution, and all that it built on, as having got out.
func (c *checker) testify(e *execution, o *op) {
	for ; e != nil && c.witness[e] == nil; e = c.byRun[e.Prev] {
		c.witness[e] = o
		if prev := c.byRun[e.Prev]; e.Prev != "" && (prev == nil || prev.ID != e.ID) {
			c.violate(trueReply, "the state is not this actor's", o, e, prev)
			return
		}
	}
}

// before calls visit for each op, in order of start, with the greatest of those that had ended by then.
func before(ops []*op, compare func(a, b *op) int, visit func(earlier, o *op)) {
	ended := slices.SortedFunc(slices.Values(ops), func(a, b *op) int { return cmp.Compare(a.End, b.End) })
	var greatest *op
	for _, o := range ops {
		for ; len(ended) > 0 && ended[0].End < o.Start; ended = ended[1:] {
			if greatest == nil || compare(ended[0], greatest) > 0 {
				greatest = ended[0]
			}
		}
		if greatest != nil {
			visit(greatest, o)
		}
	}
}
