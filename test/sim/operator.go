package sim

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"berth.dev/berth/internal/ops/backup"
	"berth.dev/berth/internal/ops/check"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// restoreSeeds is the bit of a seed that adds an operator with backups to its run. Other seeds keep their course.
const restoreSeeds = 1 << 44

// aRound is longer than any run, and than any error of a wall clock.
const aRound = 100 * 365 * 24 * time.Hour

// operator is a reckless one: it restores any backup anywhere at any time, many at once, and walks away from some.
// It holds and releases at random. backups.go has the checks.
type operator struct {
	files [][]byte
	taken map[uint64]bool

	counts   map[backedUp]uint32
	restored map[string]*wire.Revision // by ID: the lowest that a restore has given it
	// lossTimes has those that shards have dated their losses at, in Unix milliseconds.
	lossTimes map[int64]bool
	rejoins

	// These are true times, which no wall clock can put out of order.
	ended    []time.Duration          // when each of the files was finished
	restores map[uint64]time.Duration // by token: the same, for the restore's file
	written  map[string]time.Duration // by ID and count's value: when a handler first wrote that
	erased   map[string]time.Duration // by prefix: the same, for the state that a restore has just erased
}

// admin is what every run needs of an operator, since a loss holds actors until somebody releases them.
type admin struct {
	lastSeq    uint64
	awaiting   map[uint64]func(wire.Message)
	busy       int
	holding    bool          // a datacenter has lost everything
	heldFrom   time.Duration // no shard held before this
	clearAt    time.Duration // every shard had rejoined by then, and no disk showed a hold
	released   bool          // for good
	asked      bool          // for a release
	accepted   map[acceptance]bool
	adopted    map[string]bool   // by ID: a declaration of loss has accepted the state that it was recovered with
	wentOnIn   map[string]uint64 // by ID: the last generation that took up older state, or none, with no hook
	wentOnWith map[string]string // by ID: the counter in that state

	askedAfresh bool              // for a release that starts actors afresh
	allAfresh   bool              // every actor of every loss has been told
	emptiedIn   map[string]uint64 // by ID: the first generation that went on with nothing, and with no hook
}

// acceptance is a generation that was given older state, which an operator had accepted.
type acceptance struct {
	id         string
	generation uint64
}

func (w *world) noteAccepted(m *wire.State) {
	if !w.admin.asked && !w.operator.hasRestored(m.Id) && !w.admin.adopted[m.Id] {
		w.failf("not told: the state of %s is said to be accepted, and no operator has done that", m.Id)
	}
	if w.admin.accepted == nil {
		w.admin.accepted, w.admin.wentOnIn = map[acceptance]bool{}, map[string]uint64{}
		w.admin.emptiedIn, w.admin.wentOnWith = map[string]uint64{}, map[string]string{}
	}
	w.inspectAccepted(m)
	w.admin.accepted[acceptance{m.Id, m.Generation}] = true
	if !w.plan.restores && slices.ContainsFunc(m.Entries, func(e *wire.Entry) bool { return string(e.Key) == wire.OlderKey }) {
		w.admin.wentOnIn[m.Id] = max(w.admin.wentOnIn[m.Id], m.Generation)
		b := w.latest[m.Key]
		data := w.datacenters[b.Home].groups[wire.ShardOf(m.Key, w.cluster.Shards)].data
		if stored, found := data.handlersValue(string(lead.States)+statePrefix(b), counterKey); found && b.Id == m.Id {
			w.admin.wentOnWith[m.Id] = string(stored)
		}
	}
}

// failedOverAsAccepted reports whether a call finds the very count that an operator accepted, before the actor failed over.
// The home's note of the acceptance is not copied, and the next home needs none once the state's mark is gone.
func (w *world) failedOverAsAccepted(m *wire.Request, stored []byte) bool {
	accepted, known := w.admin.wentOnWith[m.Id]
	adopted := w.failovers.adopted[m.Id]
	return known && accepted == string(stored) && w.admin.wentOnIn[m.Id] < adopted && adopted < m.Generation
}

func (o *operator) hasRestored(id string) bool { return o != nil && o.restored[id] != nil }

// forgetRestoresAfter hears that an actor goes on from a complete copy. If that is from before every restore, it has nothing of any.
func (o *operator) forgetRestoresAfter(id string, taken *wire.Revision) {
	if o.hasRestored(id) && taken.Compare(o.restored[id]) < 0 {
		delete(o.restored, id)
	}
}

func (w *world) hireOperator() {
	w.operator = &operator{counts: map[backedUp]uint32{}, restored: map[string]*wire.Revision{}, taken: map[uint64]bool{}}
	w.operator.lossTimes, w.operator.restores = map[int64]bool{}, map[uint64]time.Duration{}
	w.operator.written, w.operator.erased = map[string]time.Duration{}, map[string]time.Duration{}
	w.operator.rejoins = rejoins{map[*group]time.Duration{}, map[*group]time.Duration{}}
	p := &w.plan
	p.faults = append(p.faults[:min(2, len(p.faults))], named(pick(w, "wipe", "lose"), pick(w, "wipe", "lose", "roll back", "depose"))...)
	p.length, p.keys, p.bigState, p.hostsWitness = p.length+8*time.Second, p.keys+2, w.oneIn(3), false
	p.ops = append(p.ops, slices.Repeat([]wire.Op{wire.Op_CALL}, pick(w, 0, 8, 24))...) // or few actors would outlive a backup
}

func (w *world) operate() {
	if w.operator == nil || !w.turmoil {
		return
	}
	w.noteRejoins()
	switch dc, files := pick(w, w.datacenters...), w.operator.files; {
	case w.admin.busy >= 6:
	case w.oneIn(8):
		w.hold(dc, w.drawHold(!w.oneIn(4)), func(bool) {})
	case len(files) == 0 || w.oneIn(2):
		w.backUp(dc)
	default:
		w.restoreFile(dc, pick(w, files...), pick(w, 1, 2, 30, 30), func(bool) {})
	}
	w.after(w.upTo(400*time.Millisecond), w.operate)
}

// askLeader is what a node's admin does, once. done gets nil if there is no answer.
func askLeader[A wire.Message](w *world, from *datacenter, home string, shard uint32, question wire.Message, seq *uint64, done func(A)) {
	o, n := &w.admin, pick(w, from.nodes...)
	to, named := w.cluster.DC(home)
	if !named {
		to = from.index
	}
	o.lastSeq++
	*seq = o.lastSeq
	number := *seq
	o.busy++
	if o.awaiting == nil {
		o.awaiting = map[uint64]func(wire.Message){}
	}
	o.awaiting[number] = func(m wire.Message) {
		delete(o.awaiting, number)
		answer, _ := m.(A)
		w.after(w.spread(100*time.Millisecond), func() {
			o.busy--
			done(answer)
		})
	}
	n.do(func() {
		n.transmit(wire.Frame{From: n.addr, To: wire.LeaderAddr(to), Shard: wire.Shard(shard), Body: question})
	})
	w.after(time.Second, func() { o.receive(number, nil) })
}

func (o *admin) receive(seq uint64, m wire.Message) {
	if done := o.awaiting[seq]; done != nil {
		done(m)
	}
}

func (w *world) mayHold() bool { return (w.operator != nil || w.admin.holding) && !w.admin.released }

// takes reports whether a message was for the operator.
func (o *admin) takes(m wire.Message) bool {
	switch m.(type) {
	case *wire.BackedUp, *wire.Restored, *wire.Held:
		o.receive(m.(interface{ GetSeq() uint64 }).GetSeq(), m)
		return true
	}
	return false
}

func (w *world) backUp(dc *datacenter) {
	taken := wire.Millis(dc.nodes[0].wall())
	if w.operator.taken[taken] { // the checks tell backups apart by their times
		return
	}
	w.operator.taken[taken] = true
	inspect := w.expectBackup(dc)
	w.takeBackup(dc, taken, func(file []byte, actors int) {
		if actors > 0 {
			w.operator.files, w.operator.ended = append(w.operator.files, file), append(w.operator.ended, w.now)
		}
		if file != nil {
			inspect(w.readFile(file))
		}
	})
}

// takeBackup gives no file after three failed questions, or if it began amid faults and those have stopped.
func (w *world) takeBackup(dc *datacenter, taken uint64, done func(file []byte, actors int)) {
	var file bytes.Buffer
	taker, turmoil := backup.NewTaker(&file, taken, backup.Options{Round: aRound}), w.turmoil
	var step func(m *wire.Backup, tries int)
	step = func(m *wire.Backup, tries int) {
		switch {
		case m == nil:
			done(file.Bytes(), taker.Actors)
		case tries == 0 || w.turmoil != turmoil:
			done(nil, 0)
		default:
			askLeader(w, dc, m.Datacenter, m.Shard, m, &m.Seq, func(answer *wire.BackedUp) {
				if answer == nil || answer.Error != nil {
					step(m.CloneVT(), tries-1)
					return
				}
				if err := taker.Take(m, answer); err != nil {
					w.failf("a backup fails: %v", err)
				}
				step(taker.Next(), tries)
			})
		}
	}
	step(taker.Next(), 3)
}

func (w *world) readFile(file []byte) (_ *wire.BackupHeader, bundles []*wire.Bundle) {
	r, err := backup.NewReader(bytes.NewReader(file))
	for err == nil {
		var bundle *wire.Bundle
		if bundle, err = r.Next(); err == nil {
			bundles = append(bundles, bundle)
		}
	}
	if !errors.Is(err, io.EOF) {
		w.failf("a backup cannot be read: %v", err)
	}
	return r.Header, bundles
}

// restoreFile gives up after so many questions, and tells whether it finished.
func (w *world) restoreFile(dc *datacenter, file []byte, questions int, done func(ok bool)) {
	dc, refused := w.inside(dc), false
	header, bundles := w.readFile(file)
	token := w.Uint64() | 1
	w.operator.restores[token] = w.operator.ended[slices.IndexFunc(w.operator.files, func(f []byte) bool { return bytes.Equal(f, file) })]
	w.logf("the operator restores the backup of %v in %s", time.UnixMilli(int64(header.Taken)).Sub(genesis), dc.name)
	var step func(*backup.Offer)
	next := func() {
		if len(bundles) == 0 {
			done(!refused)
			return
		}
		bundle := bundles[0]
		bundles = bundles[1:]
		step(backup.NewOffer(header, token, bundle, func(key string, v *wire.Verdict) {
			if v.Error.GetCode() == wire.CodeUnknownHome && w.everOutside(dc.index) { // the list of datacenters has changed meanwhile
				refused = true
				return
			}
			w.inspectVerdict(bundle, key, v)
		}))
	}
	step = func(offer *backup.Offer) {
		switch m := offer.Next(); {
		case m == nil:
			next()
		case questions == 0:
			done(false)
		default:
			questions--
			askLeader(w, dc, m.Datacenter, m.Shard, m, &m.Seq, func(answer *wire.Restored) {
				offer.Take(answer.GetVerdicts())
				step(offer)
			})
		}
	}
	next()
}

// restoreWhole allows two questions for each bundle of a large file: one finds its actors' home, and one goes there.
func (w *world) restoreWhole(dc *datacenter, file []byte, done func(ok bool)) {
	_, bundles := w.readFile(file)
	w.restoreFile(dc, file, max(30, 2*len(bundles)), done)
}

// hold takes one shard after another, and stops at the first that fails.
func (w *world) hold(dc *datacenter, want *wire.Hold, done func(ok bool)) {
	w.admin.asked, w.admin.askedAfresh = w.admin.asked || !want.On, w.admin.askedAfresh || want.Afresh
	var step func(shard uint32, m *wire.Hold)
	step = func(shard uint32, m *wire.Hold) {
		if int(shard) == w.plan.shards {
			done(true)
			return
		}
		askLeader(w, dc, "", shard, m, &m.Seq, func(answer *wire.Held) {
			if answer == nil || answer.Error != nil {
				done(false)
			} else if next := m.Follow(answer); next != nil {
				step(shard, next)
			} else {
				step(shard+1, want.CloneVT())
			}
		})
	}
	step(0, want.CloneVT())
}

// holding reports whether any shard's disks have a hold that is yet to be released.
func (w *world) holding() bool {
	return slices.ContainsFunc(w.datacenters, func(dc *datacenter) bool {
		return dc.loss == nil && slices.ContainsFunc(dc.groups, func(g *group) bool { return g.data.holding(dc.index) || g.hasEmptiedActor() })
	})
}

// watchHolds is an operator who has no backups, and so releases each hold soon after it shows.
func (w *world) watchHolds() {
	again := func(bool) { w.after(pollEvery, w.watchHolds) }
	switch {
	case w.operator != nil || w.admin.released:
	case w.holding():
		w.expectHold()
		w.after(w.spread(time.Second), func() { w.hold(pick(w, w.datacenters...), w.drawHold(false), again) })
	default:
		if !slices.ContainsFunc(w.datacenters, func(dc *datacenter) bool { return dc.loss == nil && !dc.sound() }) {
			w.admin.clearAt = w.now
		}
		again(true)
	}
}

// expectHold follows the first sign that a datacenter has lost everything.
func (w *world) expectHold() {
	if !w.admin.holding && w.operator == nil {
		w.admin.holding, w.admin.heldFrom = true, max(0, w.now-pollEvery)
		for _, f := range w.faults {
			if f.Kind == check.Rollback { // its first refusal may leave before its disks show the hold
				w.admin.heldFrom = min(w.admin.heldFrom, max(f.Start, w.admin.clearAt-pollEvery))
			}
		}
	}
}

// releaseForGood requires that a release ends every hold, in every datacenter. No call may be held after that.
func (w *world) releaseForGood(alive []*datacenter) {
	if w.plan.afresh || slices.ContainsFunc(alive, func(dc *datacenter) bool { return w.damaged().Has(dc.index) }) {
		w.awaitRejoins(alive)
	}
	if w.plan.afresh {
		if w.untoldActor() != nil {
			w.note("sim: an actor was left to be woken afresh")
		}
	} else if w.operator == nil && !w.admin.holding && !w.holding() && !slices.ContainsFunc(alive, (*datacenter).empty) {
		return
	}
	w.require(func(e errands) {
		e.run("release", func(report func(bool)) {
			w.hold(pick(w, alive...), &wire.Hold{Afresh: w.plan.afresh}, func(ok bool) {
				report(ok && !w.holding() && !slices.ContainsFunc(alive, (*datacenter).empty) && !w.owesAfresh(alive))
			})
		})
	})
	w.admin.released = true
	w.history.AddFault(check.Fault{Kind: check.Hold, Start: w.admin.heldFrom, End: w.now})
	if w.plan.afresh {
		w.awaitAfresh()
	}
	w.awaitAlarms(alive)
}

// empty reports whether a shard has yet to rejoin with nothing, after which it will hold its actors.
func (dc *datacenter) empty() bool {
	return slices.ContainsFunc(dc.groups, func(g *group) bool { return g.data.seat(dc.index).GetBeat() == 0 })
}

// dismissOperator requires that a restore can finish, and that the hold can be ended.
func (w *world) dismissOperator(alive []*datacenter) {
	if w.operator == nil {
		w.releaseForGood(alive)
		return
	}
	w.await(2*recoveryTime, "no progress", func() string {
		if w.admin.busy > 0 {
			return "the operator is still at work"
		}
		return ""
	})
	w.runFor(wire.MaxFrameAge)
	for i, file := range slices.Backward(w.operator.files[max(0, len(w.operator.files)-3):]) {
		w.require(func(e errands) {
			e.run(fmt.Sprint("restore ", i), func(report func(bool)) { w.restoreWhole(pick(w, alive...), file, report) })
		})
		w.inspectRestored(file)
	}
	w.releaseForGood(alive)
}
