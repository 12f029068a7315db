// Package evacuation empties one shard of a datacenter that an operator has closed. It is pure, and lives for one leader's term.
//
// Creates, moves, adoptions and senders avoid a closed datacenter from the moment that they know of it. What is left for this
// package is what came before: it moves the actors out, and has the copies released. Nothing on disk says how far it has come,
// so the next leader counts again.
//
// It guarantees that once the shard has decided that the datacenter is emptied, no actor is homed there, and none will be.
// Nor does it hold a copy that another datacenter could hold, unless that has been set aside.
//
//   - evacuation.go makes passes over the bindings and the copies.
//   - window.go paces the moves.
//
// # An evacuation
//
// Each shard decides which datacenters are closed. Proposers of creates, moves and adoptions avoid those, and so do
// senders while they have another standby (shard/directory/closure.go). A closed datacenter's leader moves its actors
// out in batches (window.go), and asks for the release of its copies. It decides that it is emptied after a search that
// found nothing, and that began once no claim could name it any more (evacuation.go; see journal/evacuation.md).
//
// A shard retires a datacenter once that has no actor and no vote. The decision is also a declaration of loss that
// holds no actor, and the first shard's removes the nodes from the roster (shard/directory/retire.go; see
// journal/retiring.md).
package evacuation

import (
	"bytes"
	"time"

	"berth.dev/berth/internal/shard/directory"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/shard/residency"
	"berth.dev/berth/internal/shard/standby"
	"berth.dev/berth/internal/wire"
)

const (
	// A step reads one page.
	pageRecords = 512
	// A step that has to wait for a commit or for moves looks again after this long.
	pollEvery = 10 * time.Millisecond
	// A home takes so long over one question about copies.
	shedEvery = 50 * time.Millisecond
	// The first pass waits up to this long for the others to know of it. Only then do they say which hosts they have.
	hearWithin = 2 * time.Second
	// The rest between passes is restFactor times as long as the count took if they change nothing, since an obstacle may be for good.
	shortestRest, restFactor = 250 * time.Millisecond, 4
)

// A pass counts what is here. It then moves the actors, or if there are none, asks about the copies.
type phase int

const (
	resting phase = iota
	committing
	countingActors
	countingCopies
	movingActors
	sheddingCopies
)

// counts is as in wire.EvacuationReport.
type counts struct{ actors, copies, kept, setAside uint64 }

// Evacuator does nothing unless its datacenter is closed.
type Evacuator struct {
	t      *lead.Term
	dir    *directory.Directory
	holder *standby.Holder
	window window
	job    lead.Job

	running   bool
	startedAt time.Duration
	phase     phase
	from      []byte // the next key
	// sealedAt is the version of the closure if no actor could come after the pass began, and none has. Otherwise it is 0.
	sealedAt uint64

	found, left counts
	counted     bool
	outdated    bool // something has come since the last pass began
	beganAt     time.Duration
	rest        time.Duration
}

// Open takes up an evacuation that is under way. The caller tells OnBinding of every new binding.
func Open(t *lead.Term, dir *directory.Directory, keeper *residency.Keeper, holder *standby.Holder) *Evacuator {
	e := &Evacuator{t: t, dir: dir, holder: holder, window: newWindow(t, dir, keeper)}
	e.job.Step = e.takeStep
	holder.OnCopy = func() {
		if dir.Closure.Leaving(t.DC()) {
			e.sealedAt = 0 // the pass may be past it
		}
		e.start()
	}
	e.start()
	return e
}

// start has another pass begin, even in an emptied datacenter, for the report.
func (e *Evacuator) start() {
	if e.outdated = true; !e.running && e.dir.Closure.Closed(e.t.DC()) {
		e.running, e.counted, e.startedAt = true, false, e.t.Now
		e.t.Background(&e.job, 0)
	}
}

// OnBinding belongs in the batch that saves a key's next binding.
func (e *Evacuator) OnBinding(old, next *wire.Binding) {
	if old.Live() && e.dir.Closure.Closed(old.Home) { // in every datacenter
		e.t.Remember()
	}
	if !e.dir.Closure.Closed(e.t.DC()) {
		return
	}
	e.window.decided(next.Key)
	switch was, is := e.dir.Owns(old), e.dir.Owns(next); {
	case was && !is:
		e.sealedAt = 0 // it may have left a copy behind the pass's back
		if e.left.actors > 0 {
			e.left.actors--
		}
	case is && !was:
		e.sealedAt = 0
		e.left.actors++
		e.start()
	case next.Closure != nil:
		e.start()
	}
}

func (e *Evacuator) takeStep() {
	wait := pollEvery
	switch here := e.t.DC(); {
	case e.phase == committing:
	case !e.dir.Closure.Closed(here):
		e.t.Note("called off an evacuation")
		e.running, e.phase, e.counted, e.left = false, resting, false, counts{}
		e.window.forget()
		return
	case !e.dir.Serving(), e.t.Now < e.startedAt+hearWithin && e.dir.Closure.Awaited() != 0:
		wait = shortestRest
	case e.phase == resting && e.counted && !e.outdated && e.left.actors+e.left.copies == 0 && e.dir.Closure.Emptied(here):
		e.running = false
		return
	case e.phase == resting:
		e.begin()
	case e.phase == movingActors:
		wait = e.moveActors()
	case e.phase == sheddingCopies:
		wait = e.shedCopies()
	default:
		wait = e.count()
	}
	e.t.Background(&e.job, wait)
}

func (e *Evacuator) begin() {
	e.phase, e.from, e.found, e.sealedAt, e.beganAt = committing, nil, counts{}, 0, e.t.Now
	if e.outdated = false; e.dir.Closure.Sealed() {
		e.sealedAt = e.dir.Closure.Record().Version
	}
	e.t.Then(func() { e.phase = countingActors }) // a pass reads only what is durable
}

// readPage visits a table's next records until visit returns false, and reports whether it has reached the end.
func (e *Evacuator) readPage(table lead.Table, visit func(key, value []byte) (more bool)) (end bool) {
	from, read, more := e.from, 0, true
	e.from = nil
	e.t.Scan(table, "", from, func(key, value []byte) bool {
		if read++; read > pageRecords || !more {
			e.from = bytes.Clone(key)
			return false
		}
		more = visit(key, value)
		return true
	})
	return e.from == nil
}

// readActors is readPage for the actors of this home.
func (e *Evacuator) readActors(visit func(key []byte) (more bool)) (end bool) {
	record := wire.Record{Binding: new(wire.Binding)}
	return e.readPage(lead.Bindings, func(key, value []byte) bool {
		record.Binding.Reset()
		lead.Decode(value, &record)
		if e.dir.HomeIsLost(record.Binding) { // it may be this home's by a takeover, and yet to be learned
			record.Binding.Key = string(key)
		}
		return !e.dir.Owns(e.dir.Takeovers.Decided().Latest(record.Binding)) || visit(key)
	})
}

// weighCopy says what one record of a copy adds to the counts.
func (e *Evacuator) weighCopy(key, value []byte) (c counts) {
	var r wire.CopyRecord
	lead.Decode(value, &r)
	switch c.setAside = uint64(len(r.SetAside)); {
	case !r.HasState():
	case e.dir.Closure.Leaving(e.t.DC()): // what it kept would go with it
		c.copies = 1
	case e.dir.Closure.Standbys(r.Home, e.t.StandbyOf(wire.NamespaceOf(string(key))).Within).Has(e.t.DC()):
		c.kept = 1
	default:
		c.copies = 1
	}
	return c
}

func (e *Evacuator) count() (wait time.Duration) {
	if e.phase == countingActors {
		if e.readActors(func([]byte) bool { e.found.actors++; return true }) {
			e.phase = countingCopies
		}
		return 0
	}
	end := e.readPage(lead.Copies, func(key, value []byte) bool {
		c, all := e.weighCopy(key, value), &e.found
		all.copies, all.kept, all.setAside = all.copies+c.copies, all.kept+c.kept, all.setAside+c.setAside
		return true
	})
	if !end {
		return 0
	}
	if e.rest = shortestRest; e.found == e.left {
		e.rest = max(shortestRest, restFactor*(e.t.Now-e.beganAt))
	}
	switch e.left, e.counted = e.found, true; {
	case e.left.actors > 0:
		e.phase = movingActors
		e.window.beginPass()
	case e.left.copies > 0:
		e.phase = sheddingCopies
	default:
		if e.phase = resting; e.sealedAt != 0 && !e.dir.Closure.Emptied(e.t.DC()) {
			e.t.Note("found an evacuated datacenter empty")
			e.dir.Closure.ProposeEmptied(e.sealedAt)
		}
		return 2 * shortestRest // for that to be decided
	}
	return 0
}

// moveActors ends the pass only once its moves have ended, or the next would count their actors.
func (e *Evacuator) moveActors() (wait time.Duration) {
	w := &e.window
	if !w.readAll && w.wantsMore() {
		w.readAll = e.readActors(func(key []byte) bool { return w.add(string(key)) })
	}
	if w.advance(); !w.readAll && w.wantsMore() {
		return 0
	} else if !w.readAll || !w.idle() {
		return pollEvery
	}
	e.phase = resting
	return e.rest
}

func (e *Evacuator) shedCopies() (wait time.Duration) {
	var keys []string
	end := e.readPage(lead.Copies, func(key, value []byte) bool {
		if e.weighCopy(key, value).copies > 0 {
			keys = append(keys, string(key))
		}
		return len(keys) < standby.MaxSpares
	})
	if len(keys) > 0 {
		e.t.Note("asked for the release of an evacuated datacenter's copies")
		e.holder.AskToRelease(keys)
		wait = shedEvery * time.Duration(len(keys)) / standby.MaxSpares
	}
	if end {
		e.phase, wait = resting, e.rest+2*shortestRest // for the last answers
	}
	return wait
}

// Report returns nil unless the datacenter is closed.
func (e *Evacuator) Report() *wire.EvacuationReport {
	if !e.dir.Closure.Closed(e.t.DC()) {
		return nil
	}
	r := &wire.EvacuationReport{
		Counting: !e.counted, Actors: e.left.actors, Copies: e.left.copies, Kept: e.left.kept, SetAside: e.left.setAside,
		Awaited: uint32(e.dir.Closure.Awaited()),
	}
	if e.left.actors > 0 {
		r.Obstacle = e.window.obstacle
	}
	return r
}
