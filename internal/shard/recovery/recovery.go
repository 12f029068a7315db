// Package recovery gives an actor back the newest state that any datacenter has of it, after its home was declared lost or
// has lost data. It is pure, and lives for one leader's term.
//
// Such an actor awaits recovery: it is not woken, moved, restored or sent to the standby. Its home asks every other datacenter
// for its copy, so the datacenters never have to agree on which was the standby. Each learns the actor's binding before it
// answers, and so acknowledges nothing more to an earlier home. The home takes the highest revision, its own included.
//
// Nothing on disk says that a recovery is under way. It ends by giving the state a new number, and the next leader starts
// again with every actor that lacks one.
//
//   - ask.go asks the datacenters, in batches, and chooses among their answers.
//   - inventory.go spares an heir those questions, for the actors of which it has the only copy.
//   - fetch.go brings a copy that did not come with its answer.
//   - called.go bounds the adoptions that callers cause, by what the other survivors have room for (headroom.go), and lets an heir's own actors come first.
//   - sweep.go adopts and recovers the actors that nobody calls, on the node's budget.
//   - counts.go counts all that, for metrics and the log.
//
// The home writes the copy as a restore would (shard/home/recovered.go). The argument: journal/recovering-from-a-copy.md.
package recovery

import (
	"slices"
	"time"

	"berth.dev/berth/internal/base/timer"
	"berth.dev/berth/internal/shard/directory"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/shard/standby"
	"berth.dev/berth/internal/wire"
)

const (
	// maxJobs bounds the actors that are being recovered, and maxHeld the requests that wait for them.
	maxJobs = 1 << 15
	maxHeld = 1 << 16
	// resendAfter is how long a question goes unanswered before it is repeated.
	resendAfter = time.Second
	// A job that gets no further for stallTimeout is dropped, so that it keeps no other out. A call or the sweep starts it again.
	stallTimeout = 15 * time.Second
	// lastRefusal allows for a gateway's pause between attempts, and for the way back to a caller in another datacenter.
	lastRefusal = 600 * time.Millisecond
)

// Home is the keeper of the actors' state, as recovery needs it.
type Home interface {
	// LossLife returns the life after the home's latest loss of data, or 0. It affects the actors that came before that life.
	LossLife() uint32
	// Changing reports whether an actor is being destroyed, moved, rescheduled or restored.
	Changing(key string) bool
	// Unrecovered reports whether an actor has neither been woken nor had a new number since its loss, which came after a generation.
	Unrecovered(b *wire.Binding, floor uint64) bool
	// Revision returns that of the actor's own state, or nil if it has none.
	Revision(b *wire.Binding) *wire.Revision
	// Written returns that revision as of the actor's last write.
	Written(b *wire.Binding) *wire.Revision
	// CompleteUntil returns a time before which that state has every answered write, or 0 or 1 if none is known.
	CompleteUntil(b *wire.Binding) uint64
	// Blank reports whether that state has no entries.
	Blank(b *wire.Binding) bool
	// Keep ends a recovery with the state that the actor has, if any. Copied says that another datacenter has that too, or older.
	Keep(b *wire.Binding, copied, newerMayBeLost bool)
	// Replace returns the writer of a state that is to take the place of the actor's own. It calls done once that is in place.
	Replace(b *wire.Binding, with Copy, onePage bool, done func()) Writer
	// Swapping reports whether a whole state, from a copy or a backup, is still being put in place. The home sees to that by itself.
	Swapping(key string) bool
}

// Copy describes the state that a recovery has chosen.
type Copy struct {
	Revision *wire.Revision
	// It has every write that was answered before CompleteUntil, and none from after WrittenUntil. In milliseconds since 1970.
	CompleteUntil, WrittenUntil uint64
	Traits                      *wire.CopyTraits
	// HostVersion is the highest on which any copy shows the actor to have run.
	HostVersion uint64
	// Accepted says that an operator has agreed to the loss of later writes, by declaring the former home lost.
	Accepted bool
	// Complete says that it has every write that was ever answered. See complete.go.
	Complete bool
	// Bare says that the home is known to have no state of the actor, which spares it the reads.
	Bare bool
	// Awaited says that the actor is about to be woken.
	Awaited bool
	// NewerMayBeLost says that it may lack even writes that had been copied.
	NewerMayBeLost bool
}

// Writer takes a state's pages in order. The actor keeps whatever it has until the last.
type Writer interface {
	Write(entries []*wire.Entry, last bool)
	// Abandon says that no more pages will come. It does nothing after the last.
	Abandon()
}

// Recoverer recovers the actors of one shard that are homed here.
type Recoverer struct {
	// Holder has this datacenter's own copies. It must be set before the first event.
	Holder *standby.Holder

	t    *lead.Term
	dir  *directory.Directory
	home Home

	jobs        map[string]*job // by key
	held        int             // requests, in all jobs
	nonce       uint64          // in this term's questions, or 0 before the first
	asking      line
	fetching    line
	pumping     timer.Timer
	sweep       sweep
	called      called
	inventories inventories
	headroom    headroom
	exposure    exposure
	settings    settingsCheck
	counts      Counts
}

type stage int

const (
	asking   stage = iota
	expiring       // see search.usableAt
	fetching
	swapping // it keeps its place among the fetches, which could otherwise run ahead of the swaps without bound
	committing
)

// job is the recovery of one actor.
type job struct {
	binding *wire.Binding
	stage   stage
	line    *line // that it is in, or nil
	started bool  // it has had its turn in that line
	urgent  bool  // a call or an alarm waits for it
	held    []request
	bare    bool // it began as the actor was inherited, so this home has no state of that

	timer   timer.Timer
	giveUp  time.Duration
	readyAt time.Duration // the end of the stage expiring

	scope  scope
	search search
	fetch  fetch
}

// request waits for the end of a recovery.
type request struct {
	retry   func()
	expires time.Duration
}

// Open takes up the work of the shard's last leader.
func Open(t *lead.Term, dir *directory.Directory, home Home) *Recoverer {
	r := &Recoverer{t: t, dir: dir, home: home, jobs: map[string]*job{}, called: newCalled()}
	r.asking.limit, r.fetching.limit = maxAsking, maxFetching
	r.headroom.expectFlood(t.Now)
	r.pumping.Fire = r.pump
	t.Every(lead.ConfirmEvery, func() { r.settings.watch(r) })
	r.sweep.open(r)
	return r
}

// Pending counts the actors that are being adopted or recovered.
func (r *Recoverer) Pending() int { return len(r.jobs) + len(r.sweep.adopting) }

// Awaits reports whether an actor of this home must be recovered before anything else is done with its state.
func (r *Recoverer) Awaits(b *wire.Binding) bool {
	if j := r.jobs[b.Key]; j != nil && j.stage == committing { // the store does not show its entries yet
		return true
	}
	return r.home.Swapping(b.Key) || r.unrecovered(b) && !r.home.Changing(b.Key)
}

// mayReplace reports whether a recovery may decide on an actor's state now.
func (r *Recoverer) mayReplace(b *wire.Binding) bool { return r.Awaits(b) && !r.home.Swapping(b.Key) }

// Withholds is Awaits for the sender. If its watermark passed an actor whose change then failed, that would show the actor to
// have saved nothing, and it would start empty.
func (r *Recoverer) Withholds(b *wire.Binding) bool {
	return r.Awaits(b) || r.home.Changing(b.Key) && r.unrecovered(b)
}

// unrecovered is also true during a change that began before the actor's namespace had a standby. That is left to end first.
func (r *Recoverer) unrecovered(b *wire.Binding) bool {
	if !r.metLoss(b) {
		return false
	}
	// An orphan that has run out of generations can only be destroyed.
	floor := directory.GenerationFloor(b, r.home.LossLife())
	return r.Prospects().MayHaveCopy(b) && floor < directory.MaxGeneration && r.home.Unrecovered(b, floor)
}

// metLoss reports whether an actor has had to be recovered since it came here. It reads nothing.
func (r *Recoverer) metLoss(b *wire.Binding) bool {
	return r.home.LossLife() > b.HomeLife || directory.Adoption(b) != nil
}

// Need returns nil unless an actor awaits recovery. Then it begins that, ahead of the actors that nobody waits for,
// and returns a retryable error.
func (r *Recoverer) Need(b *wire.Binding) *wire.Error {
	if !r.Awaits(b) {
		return nil
	}
	if _, err := r.demand(b); err != nil {
		return err
	}
	return wire.Errorf(wire.CodeUnavailable, "the actor's state is being recovered from another datacenter")
}

// Outlasts returns an error, which no gateway retries, if an actor's recovery is held up for about as long as a call has left.
// Trying until the deadline would give its caller a timeout in place of the reason.
func (r *Recoverer) Outlasts(b *wire.Binding, deadline time.Duration) *wire.Error {
	if !r.Awaits(b) {
		return nil
	}
	_, err := r.demand(b)
	earliest := r.t.Now
	if j := r.jobs[b.Key]; j != nil && j.stage == expiring {
		earliest = j.readyAt
	}
	if err.GetCode() != wire.CodeUnavailable || earliest+lastRefusal < deadline {
		return nil
	}
	err.CutOff = true
	return err
}

// Hold reports whether an actor awaits a recovery that should end soon. If so, retry is called then, unless it has expired.
func (r *Recoverer) Hold(b *wire.Binding, retry func(), expires time.Duration) bool {
	if !r.Awaits(b) {
		return false
	}
	j, err := r.demand(b)
	if err != nil || r.held == maxHeld {
		return false
	}
	j.held, r.held = append(j.held, request{retry, expires}), r.held+1
	return true
}

// demand makes an actor's recovery urgent, or says why it cannot end soon.
func (r *Recoverer) demand(b *wire.Binding) (*job, *wire.Error) {
	j := r.jobs[b.Key]
	if j == nil || j.stage == asking || j.stage == swapping {
		if err := r.obstacle(b); err != nil {
			return nil, err
		}
	}
	if j == nil {
		if j = r.begin(b); j == nil {
			return nil, wire.Errorf(wire.CodeOverloaded, "too many actors are being recovered")
		}
	}
	if !j.urgent {
		j.urgent = true
		if j.line != nil && !j.started {
			j.line.urgent = append(j.line.urgent, j)
		}
	}
	if err := r.needRoom(&j.fetch); err != nil && j.stage == fetching {
		return nil, err
	}
	if j.stage == expiring {
		return nil, wire.Errorf(wire.CodeUnavailable, "the actor's state is recovered in %v, once no call that it has saved can be repeated",
			(j.readyAt - r.t.Now + time.Second).Truncate(time.Second))
	}
	return j, nil
}

// begin returns a new job, or nil if there are too many.
func (r *Recoverer) begin(b *wire.Binding) *job {
	if len(r.jobs) == maxJobs {
		return nil
	}
	r.t.Remember()
	j := &job{binding: b}
	j.timer.Fire = func() { r.nudge(j) }
	r.jobs[b.Key] = j
	r.enter(j, asking, &r.asking)
	return j
}

// enter takes a job to its next stage, for which it waits in a line unless that is nil.
func (r *Recoverer) enter(j *job, s stage, l *line) {
	r.leaveLine(j)
	r.t.Timers.Stop(&j.timer)
	j.stage = s
	if l != nil {
		l.join(j)
		r.t.Timers.Set(&r.pumping, r.t.Now) // after the frames that came with this one, so that they share a question
	}
}

func (r *Recoverer) leaveLine(j *job) {
	if j.started {
		j.line.active--
		r.t.Timers.Set(&r.pumping, r.t.Now)
	}
	j.line, j.started = nil, false
}

// progress notes that a job has got further, and must be nudged if it gets no further still.
func (r *Recoverer) progress(j *job) {
	j.giveUp = r.t.Now + stallTimeout
	r.t.Timers.Set(&j.timer, r.t.Now+resendAfter)
}

// pump gives their turns to the jobs for which there is room.
func (r *Recoverer) pump() {
	for j := r.fetching.next(); j != nil; j = r.fetching.next() {
		r.askForPages(j)
	}
	var batch []*job
	for len(batch) < maxQueries {
		j := r.asking.next()
		if j == nil {
			break
		}
		batch = append(batch, j)
	}
	if len(batch) == maxQueries {
		r.t.Timers.Set(&r.pumping, r.t.Now+time.Millisecond) // so that calls and heartbeats get turns in between
	}
	r.ask(batch)
}

// nudge repeats what a job is waiting for.
func (r *Recoverer) nudge(j *job) {
	switch {
	case j.stage == swapping:
		r.progress(j)
	case !r.Awaits(j.binding) || j.stage != expiring && r.t.Now >= j.giveUp:
		r.drop(j)
	case j.stage == fetching:
		r.askForPages(j)
	case j.stage == expiring:
		j.search, j.giveUp = search{}, 0
		r.enter(j, asking, &r.asking)
	default:
		r.enter(j, asking, &r.asking) // to share a frame with the others that are overdue
	}
	if r.jobs[j.binding.Key] != j {
		return
	}
	if r.obstacle(j.binding) != nil || j.stage == fetching && r.needRoom(&j.fetch) != nil {
		r.release(j) // they are told why
	}
	before := len(j.held)
	j.held = slices.DeleteFunc(j.held, func(held request) bool { return r.t.Now > held.expires })
	r.held -= before - len(j.held)
}

// charge does some of the work of an actor's recovery, and counts it against the sweep's budget if nobody waits for it.
func (r *Recoverer) charge(j *job, work func()) {
	if _, swept := r.sweep.begun[j.binding.Key]; swept && !j.urgent {
		r.t.Charge(&r.sweep.job, work)
	} else {
		work()
	}
}

// commit follows the last write of a recovery.
func (r *Recoverer) commit(j *job) {
	r.enter(j, committing, nil)
	r.t.Then(func() {
		if r.jobs[j.binding.Key] == j {
			r.counts[Recovered]++
			r.end(j)
		}
	})
}

// drop gives up on a job, which the next pass of the sweep finds again.
func (r *Recoverer) drop(j *job) {
	r.sweep.missed()
	r.end(j)
}

func (r *Recoverer) end(j *job) {
	r.leaveLine(j)
	r.t.Timers.Stop(&j.timer)
	j.fetch.abandon()
	delete(r.jobs, j.binding.Key)
	r.ended(j.binding.Key)
	r.release(j)
}

// release lets the requests that were held go on. That may end the batch.
func (r *Recoverer) release(j *job) {
	held := j.held
	j.held, r.held = nil, r.held-len(held)
	for _, request := range held {
		r.t.FlushIfFull() // each is a request of its own, and may write
		request.retry()
	}
}

// OnBinding begins the recovery of an actor that has been adopted here. It may end the batch, so the caller must have written
// all that belongs with the binding. Stays says that this home had the actor under the same generation.
func (r *Recoverer) OnBinding(next *wire.Binding, stays bool) {
	j := r.jobs[next.Key]
	if j != nil {
		r.leaveLine(j)
		r.t.Timers.Stop(&j.timer)
		j.fetch.abandon()
		delete(r.jobs, next.Key)
	}
	if _, swept := r.sweep.adopting[next.Key]; !swept && directory.Adoption(next) != nil {
		r.called.noteAdoption(r.t.Now)
	}
	delete(r.sweep.adopting, next.Key)
	switch {
	case next.Takeovers.GetPending() != nil:
		r.inventories.ask(r)
	case r.dir.Owns(next) && r.Awaits(next):
		r.sweep.unfinished()
		if begun := r.begin(next); begun == nil {
			r.sweep.missed()
		} else {
			begun.bare = !stays && directory.Adoption(next).GetInherited()
		}
	case r.dir.Orphan(next) && r.t.StandbyOf(wire.NamespaceOf(next.Key)).EverOn(): // news of a move to a datacenter that is lost already
		r.sweep.missed()
	}
	if r.jobs[next.Key] == nil {
		r.ended(next.Key)
	}
	if j != nil {
		r.release(j)
	}
}

// Receive handles another datacenter's answer.
func (r *Recoverer) Receive(from wire.DC, body wire.Message) {
	switch m := body.(type) {
	case *wire.FoundCopy:
		r.dir.Bulletins.NoteLoss(from, m.LossReportedIn)
		if m.Inventory != nil {
			r.inventories.take(r, from, m.Inventory)
			return
		}
		r.noteQueueing(time.Duration(m.QueueingUs) * time.Microsecond)
		for _, found := range m.Found {
			if m.Nonce == r.nonce {
				r.onFound(from, found)
			}
		}
	case *wire.FetchedCopy:
		r.onPage(m)
	}
}

// line lets a bounded number of jobs at a time into a stage, the urgent ones first.
type line struct {
	limit, active      int
	urgent, background []*job // some may have had their turn, or have left
}

func (l *line) join(j *job) {
	j.line = l
	if j.urgent {
		l.urgent = append(l.urgent, j)
	} else {
		l.background = append(l.background, j)
	}
}

// next returns the job whose turn it is, or nil. The last quarter of the room is kept for urgent ones.
func (l *line) next() *job {
	for {
		var j *job
		switch {
		case len(l.urgent) > 0 && l.active < l.limit:
			j, l.urgent[0], l.urgent = l.urgent[0], nil, l.urgent[1:]
		case len(l.background) > 0 && l.active < l.limit-l.limit/4:
			j, l.background[0], l.background = l.background[0], nil, l.background[1:]
		default:
			return nil
		}
		if j.line == l && !j.started {
			j.started, l.active = true, l.active+1
			return j
		}
	}
}
