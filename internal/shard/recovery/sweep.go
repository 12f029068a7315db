package recovery

import (
	"cmp"
	"slices"
	"time"

	"berth.dev/berth/internal/base/budget"
	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/shard/directory"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/shard/states"
	"berth.dev/berth/internal/wire"
)

// An actor that nobody calls must be recovered too. Otherwise its alarms would never ring, it would have only one copy, and
// any later cut would stop it. So after a loss a home goes through its own actors, and a holder adopts the orphans that it has
// copies of. Their state is then on its own disks already.
//
// A pass reads the records of copies three times: for the orphans whose alarms are due, for those that were at work, and for the
// rest. After a failover alone, the kinds that fail over come first. Then it reads all bindings.
// Passes are repeated until one leaves no actor out. Only that is saved, so a new leader starts again.
//
// It runs on the node's budget for background work, which is also charged for writing the states that it recovers.
const (
	// Every shard of every survivor makes a pass, and most find nothing. So a page that the loss has not touched is followed by
	// idleStep, or reading millions of them would delay the survivors' own actors. But no pass is slowed once an actor has been missed,
	// or after a loss of this home's own, or if the last leader may have left adopted actors unrecovered.
	idleStep = 250 * time.Millisecond
	// A sweep that has to wait looks again after this long.
	waitStep = 10 * time.Millisecond
	// Until it is recovered an actor has one copy, so the sweep's debt grows, and is whole after this long.
	overdueAfter = 10 * time.Minute
	// A step reads at most so many records of copies, or bindings. It looks up at most sweepReads by their keys, and so begins on no more.
	// That takes about half a millisecond here, and as long wherever their claims and questions arrive together.
	sweepPage, sweepReads = 256, 12
	// An alarm counts as due this long before its time, and an actor was at work if it saved this long before its home was lost.
	dueWithin, workedWithin = time.Minute, 5 * time.Minute

	sweepWindow, sweepQueueing = 64, 80 * time.Millisecond

	adoptionTimeout = 3 * time.Second

	// The pause between passes doubles, since a kind may have no host for good.
	firstPause, longestPause = time.Second, time.Minute

	// Nothing answers the watermarks that are passed on, so they are repeated, ever more seldom.
	firstPassOn, longestPassOn = time.Second, time.Minute

	// sweptKey is where, in the table Progress, the cause of the last complete pass is saved.
	sweptKey = "swept"
)

type phase int

const (
	resting phase = iota
	dueOrphans
	workingOrphans
	leasedOrphans
	otherOrphans
	allBindings
)

// position is how far a pass has come.
type position struct {
	phase phase
	next  string // the first key of the next page
}

// cause is all that can make actors await recovery or adoption, other than a new binding.
type cause struct {
	lossLife     uint32
	declarations uint64
	leaseEnded   bool
	settings     *wire.StandbySettings
}

// declarations returns a number that rises whenever actors become orphans, by an operator's word or by a failover.
// It also rises with each step of a takeover, which may have held a pass up.
func (r *Recoverer) declarations() uint64 {
	return r.dir.Declarations() + r.dir.Failover.Endings() + r.dir.Takeovers.Version()
}

func (r *Recoverer) hasOrphans(home wire.DC) bool {
	return r.dir.EverDeclared(home) || r.dir.Failover.Orphans(home) > 0
}

func (r *Recoverer) homesWithOrphans() []wire.DC {
	return slices.DeleteFunc(slices.Collect(r.t.Cluster.Everyone().All()), func(home wire.DC) bool { return !r.hasOrphans(home) })
}

// sum is 0 if no actor can need the sweep, and otherwise differs from that of any other cause.
func (c cause) sum() uint64 {
	if c.lossLife == 0 && c.declarations == 0 || len(c.settings.EverOn()) == 0 && !c.leaseEnded {
		return 0
	}
	text := lead.Number(uint64(c.lossLife)) + lead.Number(c.declarations)
	for _, namespace := range c.settings.EverOn() {
		text += namespace + lead.Number(c.settings.Of(namespace).Version)
	}
	return wire.HashKey(text) | 1
}

type sweep struct {
	r   *Recoverer
	job lead.Job

	cause    cause
	causedAt time.Duration
	saved    uint64 // under sweptKey
	declared uint64 // Directory.Declarations, when no work was last left
	// ownLoss is set if this home may have lost the state of actors that only a pass over all bindings can find.
	ownLoss bool
	// inherited is set until the first pass of a leader has ended, if the last left its work unfinished. Only that pass finds the
	// orphans that were adopted then, and not yet recovered.
	inherited bool

	position
	interrupted position // where to go on once the alarms that are due have been seen to, or else resting
	nextDue     uint64   // the earliest alarm of an orphan that was not yet due, as in CopyRecord, or 0
	// A page takes many steps, and is read only once. A scan of a table that is written all the time costs milliseconds, however short.
	keys     []string
	bindings []*wire.Binding
	again    bool // another pass is needed
	pause    time.Duration
	restTo   time.Duration
	// lastChange has, by home, when a copy last changed, as in CopyRecord. For one that is lost that is about when it was.
	lastChange map[wire.DC]uint64

	passOnAt, passOnAfter time.Duration
	inReach               uint32 // a bit for each datacenter, when it last looked

	window
	adopting map[string]time.Duration // those in it that have yet to be adopted
	reads    int                      // in this step
}

func (s *sweep) open(r *Recoverer) {
	s.r, s.window, s.job.Step = r, newWindow(sweepWindow, sweepQueueing), s.step
	s.adopting = map[string]time.Duration{}
	if value, ok := r.t.Read(lead.Progress, sweptKey); ok {
		s.saved = lead.ParseNumber(value)
	}
	r.t.Every(lead.ConfirmEvery, s.watch)
}

// watch begins a pass when there is a new cause, and saves when the last has been dealt with.
func (s *sweep) watch() {
	r := s.r
	now := cause{r.home.LossLife(), r.declarations(), r.dir.Failover.Endings() > 0, r.t.StandbySettings()}
	if !r.dir.Serving() || !now.settings.Known() {
		return
	}
	r.watchLoad()
	if now != s.cause {
		s.ownLoss = now.lossLife != 0 && (now.lossLife != s.cause.lossLife || s.cause.sum() != s.saved)
		first := !s.cause.settings.Known()
		s.cause, s.causedAt = now, r.t.Now
		r.called.expectFlood(r.t.Now)
		r.headroom.expectFlood(r.t.Now)
		if sum := now.sum(); sum != 0 && sum != s.saved {
			s.phase, s.again, s.pause, s.restTo = resting, true, 0, 0
			s.inherited = s.inherited || first && now.declarations > 0
		}
	}
	s.watchOrphans()
	r.called.expire(r.t.Now)
	r.exposure.watch(r)
	switch {
	case s.phase != resting:
	case s.again && r.t.Now >= s.restTo:
		s.phase, s.next, s.again, s.lastChange = dueOrphans, "", false, map[wire.DC]uint64{}
		s.keys, s.bindings, s.interrupted, s.nextDue = nil, nil, position{}, 0
		r.t.Then(func() { r.t.Background(&s.job, 0) }) // a pass sees only what is durable
	case !s.again && r.Pending() == 0:
		s.pause, s.declared = 0, r.dir.Declarations()
		clear(s.quickest) // the next loss changes the round trips
		for _, w := range r.called.windows() {
			clear(w.quickest)
		}
		s.save(s.cause.sum())
	}
}

// watchOrphans passes the lost homes' watermarks on, once no orphan has a copy here.
func (s *sweep) watchOrphans() {
	now := s.r.t.Now
	if s.cause.declarations == 0 || s.mayHaveOrphans() {
		s.passOnAt, s.passOnAfter = 0, 0
		return
	}
	// One that returns, or replaces another, may adopt an orphan at once.
	was := s.inReach
	s.inReach = 0
	for dc := range wire.DC(len(s.r.t.Cluster.Datacenters)) {
		if dc != s.r.t.DC() && s.r.dir.MayTell(dc) {
			s.inReach |= 1 << dc
		}
	}
	if s.inReach&^was != 0 {
		s.passOnAt, s.passOnAfter = 0, 0
	}
	if now >= s.passOnAt {
		s.passOnAfter = min(max(firstPassOn, 2*s.passOnAfter), longestPassOn)
		s.passOnAt = now + s.passOnAfter
		s.r.Holder.PassOnWatermarks()
	}
}

// mayHaveOrphans reports whether some orphan with a copy here may be yet to be adopted.
func (s *sweep) mayHaveOrphans() bool {
	return s.cause.declarations > 0 && (s.again || len(s.adopting) > 0 || s.phase != resting && s.phase != allBindings)
}

// mayHaveInherited reports whether this datacenter may have yet to recover an actor that is its own by a takeover.
// Even one that had saved nothing would be held for a restore, if its heir were lost first.
func (s *sweep) mayHaveInherited() bool {
	return s.phase != resting && slices.ContainsFunc(s.r.dir.Takeovers.Decided(), func(t *wire.Takeover) bool { return t.Heir == s.r.t.DC() })
}

func (s *sweep) save(sum uint64) {
	if sum != s.saved {
		s.saved = sum
		s.r.t.PutValue(lead.Progress, sweptKey, []byte(lead.Number(sum)))
	}
}

// unfinished belongs in the batch that makes an actor await recovery, so that the next leader looks for it.
func (s *sweep) unfinished() { s.save(0) }

// missed calls for another pass.
func (s *sweep) missed() {
	s.unfinished()
	s.again = true
}

func (s *sweep) step() {
	t := s.r.t
	s.expireAdoptions()
	s.goBackForAlarms()
	touched, rest := true, time.Duration(0)
	s.reads = 0
	switch {
	case s.phase == resting, s.full(), s.yields(), len(s.r.jobs) > maxJobs/2: // the other half is for callers
		rest = waitStep
	case s.phase == allBindings:
		touched = s.readBindings()
	default:
		touched = s.readRecords()
	}
	if !touched && (s.next != "" || len(s.bindings) > 0) && !s.again && !s.inherited && !s.ownLoss {
		rest = idleStep
	}
	if s.job.Debt = budget.DebtAfter(t.Now-s.causedAt, overdueAfter); s.phase == dueOrphans && touched {
		s.job.Debt = 1 // an alarm is as urgent as a call
	}
	if s.phase != resting || len(s.adopting) > 0 {
		t.Background(&s.job, rest)
	}
}

// mayGoOn reports whether this step may look at another actor.
func (s *sweep) mayGoOn() bool { return !s.full() && !s.yields() && s.reads < sweepReads }

// goBackForAlarms interrupts a pass before the next orphan's alarm is due. On busy survivors a pass may last for hours.
func (s *sweep) goBackForAlarms() {
	soon := wire.Millis(s.r.t.Wall().Add(dueWithin / 2))
	if s.phase <= dueOrphans || s.phase == allBindings || s.nextDue == 0 || s.nextDue > soon {
		return
	}
	s.interrupted = position{s.phase, s.next}
	if len(s.keys) > 0 {
		s.interrupted.next = s.keys[0]
	}
	s.position, s.keys, s.nextDue = position{phase: dueOrphans}, nil, 0
}

// yields reports whether the sweep leaves the room that there is to callers. An alarm is as urgent as a call.
func (s *sweep) yields() bool {
	r := s.r
	switch {
	case r.dir.Takeovers.UnderWay(): // its end begins another pass
		return true
	case s.phase == dueOrphans:
		return false
	case s.phase == allBindings && r.dir.CatchingUp(): // a home that returns would claim each of its actors that has left
		return true
	}
	return r.Rush() || r.t.Now < r.called.crowdedUntil
}

// expireAdoptions gives up on those that have not been decided, since the directory may drop a query without a word.
func (s *sweep) expireAdoptions() {
	var overdue []string
	for key, since := range s.adopting {
		if s.r.t.Now-since > adoptionTimeout {
			overdue = append(overdue, key)
		}
	}
	slices.Sort(overdue)
	for _, key := range overdue {
		s.failAdoption(key)
	}
}

func (s *sweep) failAdoption(key string) {
	if _, ok := s.adopting[key]; ok {
		delete(s.adopting, key)
		delete(s.begun, key)
		s.missed()
	}
}

// readRecords adopts those of a page of copies that the phase is for. It reports whether any is from a home that was lost.
func (s *sweep) readRecords() (touched bool) {
	touched = len(s.keys) > 0 || s.scanRecords()
	for ; len(s.keys) > 0 && s.mayGoOn(); s.keys = s.keys[1:] {
		s.take(s.keys[0])
	}
	switch {
	case s.next != "" || len(s.keys) > 0:
	case s.interrupted.phase != resting:
		s.position, s.interrupted = s.interrupted, position{}
	default:
		if s.phase++; s.phase == leasedOrphans && !s.onlyFailovers() {
			s.phase++
		}
	}
	return touched
}

func (s *sweep) scanRecords() (touched bool) {
	r, from, read := s.r, s.next, 0
	if s.next = ""; s.cause.declarations == 0 {
		return false
	}
	r.Holder.EachRecord(r.homesWithOrphans(), from, func(key string, record *wire.CopyRecord) bool {
		switch kind := wire.KindOf(key); {
		case read == sweepPage:
			s.next = key
		case s.phase < otherOrphans && s.onlyFailovers() && !r.dir.Failover.Home.FailsOver(kind):
			s.next, touched = string(kv.PrefixEnd([]byte(kind+"/"))), true
		case r.hasOrphans(record.Home) && (record.HasState() || states.IsLost(record.Revision)):
			if touched = true; s.comesFirst(record) {
				s.keys = append(s.keys, key)
			}
		}
		read++
		return s.next == ""
	})
	return touched
}

// onlyFailovers reports whether no datacenter has been declared lost since the last complete pass.
func (s *sweep) onlyFailovers() bool { return s.r.dir.Declarations() == s.declared }

func (s *sweep) comesFirst(record *wire.CopyRecord) bool {
	if s.phase == dueOrphans {
		s.lastChange[record.Home] = max(s.lastChange[record.Home], record.ChangedAt)
		if record.Due < wire.Millis(s.r.t.Wall().Add(dueWithin)) {
			return record.Due != 0
		}
		s.nextDue = min(cmp.Or(s.nextDue, record.Due), record.Due)
		return false
	}
	return s.phase > workingOrphans || record.ChangedAt+uint64(workedWithin.Milliseconds()) > s.lastChange[record.Home]
}

// readBindings adopts and recovers whatever is left in a page of bindings, and reports whether anything was.
func (s *sweep) readBindings() (touched bool) {
	begun := len(s.begun)
	if len(s.bindings) == 0 {
		s.next = string(s.r.dir.ScanLive([]byte(s.next), func(b *wire.Binding) bool {
			s.bindings = append(s.bindings, b)
			return len(s.bindings) < sweepPage
		}))
	}
	for ; len(s.bindings) > 0 && s.mayGoOn(); s.bindings = s.bindings[1:] {
		b := s.bindings[0]
		touched = touched || s.r.dir.Takeovers.Decided().Covers(b)
		// A failover is not over until someone has adopted the actors that have saved nothing.
		if s.r.dir.Takeovers.Decided().Covers(b) || s.r.dir.Owns(b) && (s.r.dir.Orphan(b) || s.r.metLoss(b)) || s.r.dir.Orphan(b) && (s.r.dir.Failover.WouldHaveCopy(b) || s.hasCopy(b)) {
			s.take(b.Key)
		}
	}
	if s.next == "" && len(s.bindings) == 0 {
		s.pause = min(max(firstPause, 2*s.pause), longestPause)
		s.phase, s.restTo = resting, s.r.t.Now+s.pause
		s.inherited = false
	}
	return touched || len(s.begun) > begun
}

func (s *sweep) hasCopy(b *wire.Binding) bool {
	s.reads++
	return s.r.Holder.HasCopy(b.Key)
}

// begin gives an actor a place in the window.
func (s *sweep) begin(key string, orphan bool) {
	s.begun[key] = work{since: s.r.t.Now, orphan: orphan}
	s.r.counts[Swept]++
}

// inherit learns an orphan's next version. In its heir that begins its recovery.
func (s *sweep) inherit(b *wire.Binding) {
	r := s.r
	s.begin(b.Key, false)
	s.adopting[b.Key] = r.t.Now
	if r.dir.Takeovers.Inherit(b); r.dir.Orphan(r.dir.Binding(b.Key)) { // the heir has been lost too, or this shard is rejoining
		s.failAdoption(b.Key)
	}
	r.t.FlushIfFull()
}

// take begins to adopt or to recover an actor, if it needs that and nobody has begun.
func (s *sweep) take(key string) {
	r := s.r
	setting := r.t.StandbyOf(wire.NamespaceOf(key))
	if _, begun := s.begun[key]; begun || r.jobs[key] != nil {
		return
	}
	s.reads++
	b := r.dir.Binding(key) // a scan does not see what is yet to commit
	// A home that has only lost its failover lease still has the state, and needs no copy to take the actor back.
	takesBack := r.dir.Owns(b) && r.dir.Orphan(b)
	switch {
	case r.dir.Takeovers.Decided().Covers(b):
		r.t.Note("took up an orphan that nobody had called after a takeover")
		s.inherit(b)
	case !takesBack && !setting.EverOn():
	case !takesBack && r.dir.Orphan(b) && !setting.On && (!r.dir.Holds().Orphan(b) || !r.Holder.HasCopy(key)): // it waits for its home, or for a restore
	case r.dir.Orphan(b):
		r.t.Note("adopted an orphan that nobody had called")
		s.begin(b.Key, true)
		s.adopting[b.Key] = r.t.Now
		r.dir.Resolve(&directory.Query{
			Key: b.Key, Need: directory.Routable, ID: b.Id, Expires: r.t.Now + adoptionTimeout,
			Done: func(directory.Result) { s.failAdoption(b.Key) }, // OnBinding has come first if it succeeded
		})
	case r.dir.Owns(b) && r.Awaits(b):
		s.begin(b.Key, false)
		r.begin(b)
	case r.dir.Owns(b) && r.home.Changing(b.Key) && r.unrecovered(b):
		s.missed() // the change may fail
	}
}
