package home

import (
	"cmp"
	"time"

	"berth.dev/berth/internal/base/event"
	"berth.dev/berth/internal/base/limiter"
	"berth.dev/berth/internal/shard/directory"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/shard/outbox"
	"berth.dev/berth/internal/shard/recovery"
	"berth.dev/berth/internal/shard/states"
	"berth.dev/berth/internal/wire"
)

// Home places one shard's actors on this datacenter's hosts, and keeps their state.
type Home struct {
	// Recovery says which actors must get their state back from another datacenter before anything else.
	Recovery *recovery.Recoverer

	// Replicated holds back what shows the state of a replicated kind.
	Replicated *ReplicatedKinds

	// Failover keeps the actors that fail over to hosts that respect their lease.
	Failover *FailoverKinds
	// Stranded has those moved if there are no such hosts left.
	Stranded *Stranded
	// Held knows whether any actor has been refused for a loss that is yet to be released.
	Held HeldActors

	// Tails sends tasks' output to its readers.
	Tails *Tails

	// Keep is offered the state of an actor that has left, and reports whether it has taken it over. See standby.Holder.Keep.
	Keep func(old, next *wire.Binding, state states.Whole, lastGeneration, hostVersion uint64) bool
	// Probe is residency.Keeper.OncePathIsKnown.
	Probe func(to wire.DC, within wire.Within, then func(open bool))

	t      *lead.Term
	dir    *directory.Directory
	states *states.Table

	sessions   map[uint64]*session
	byHost     map[wire.Addr]*session
	byKind     kindIndex
	programs   programs
	newestList newestList
	mayReturn  map[string]time.Duration // by kind: until when a host whose session has ended may yet be back, or be replaced
	chooser    chooser
	missing    missingVersions
	budgets    map[string]*budgets // by namespace

	awake     map[string]*actor // filled from the store as actors are asked for
	changes   map[string]*change
	changing  limiter.Shares // counts those
	saving    limiter.Shares // see maxSaving
	showing   limiter.Shares // see maxShowing
	arrivals  map[string]*wire.Arrival
	remains   map[string]*remains
	swaps     swaps
	copier    copier
	loader    loader
	pages     *pageReads
	ringer    ringer
	working   workingActors
	schedules scheduledKinds
	suspects  suspects
	outboxes  *outbox.Outboxes
	auditor   auditor
	receipts  receiptSweep
	overrun   map[string]int64 // by namespace: how much it has grown here since it reached a quota

	freeSessionsUntil time.Duration
	repeatsDue        time.Duration // see mayWrite
	horizon           horizon
	heartbeatWait     time.Duration // of the last, in the leader's inbox
	silentHosts       int

	savedBeat            uint64               // a durable beat that is at least that of every Save which has committed
	datedAt              uint64               // the last proof of leadership that OnceDated has made durable, in milliseconds since 1970
	skips                []*wire.SkippedBeats // see Directory.UnreportedSkips
	commitWait, commitAt time.Duration        // see CommitWait

	// withdrawals has the key of each earlier leader's reservation that its host has been asked to give up, and the host
	// that should get the actor instead, or nil. To forget one costs only time.
	withdrawals map[string]*session

	losses  *wire.Losses // replaced and never changed, since other threads read it
	stopper stopper
	waker   waker

	backedUp bool // in this term
	readings []*reading
}

// actor is a generation that has been given to a live host.
type actor struct {
	binding    *wire.Binding
	generation uint64
	session    *session
	saved      uint64 // the last Save taken in this term
	refused    bool   // one could not be taken, so the generation is being ended
	dropped    bool   // its latest found no room, and will be repeated
	delayed    bool   // its latest waits for the copy to catch up
	wokeBlank  bool   // it had never run, and had no state
	loaded     bool   // the last page of its state has been sent, so any further page is a repeat

	beforeSaves states.Known // the number of its state, while saved is 0

	note           *wire.Restoration // as of its last Save, or nil
	afterDismissal bool              // see wire.State
	movedFrom      wire.Addr         // the host that it has left for a wire.Spread, or 0
	lacksNote      bool              // see overwritten
	afresh         bool              // it was woken with no state, and an operator has accepted that

	inherited   bool // it is an earlier leader's reservation, which may or may not be running, and is not in Home.awake
	placedEarly bool // its generation was durable before it was started
	unplaced    bool // its generation is so far only in this leader's memory

	place      int32      // in session.actors
	committing int32      // Saves that wait for a commit before they are acknowledged
	gateways   gatewaySet // that may have its route
	load       *load
	size       wire.Size // as in its placement
	tenant     *audited  // nil until its first Save
	overrun    int64     // how much this generation has grown past the quota for one actor

	unansweredAt time.Duration // when its host was last known to owe an overdue answer, or 0
	creditFullAt time.Duration // when it will have all of fenceBurst again
	turnEndsAt   time.Duration // see turn.go

	versionCopied bool // see risen.go
}

// gatewaySet is some of this datacenter's nodes. Nodes share bits if there are many, so it may include others too.
type gatewaySet uint32

const allGateways = ^gatewaySet(0)

func gatewayOf(node wire.Addr) gatewaySet { return 1 << (uint(node.Index()) % 32) }

// Route is where calls to an actor go.
type Route struct {
	Host       wire.Addr
	Generation uint64
	Woke       bool // it had no host until now
}

// Open takes up the work of the shard's last leader. The caller makes OnBinding, OnRejoined and Newest the directory's hooks.
func Open(t *lead.Term, dir *directory.Directory, table *states.Table) *Home {
	h := &Home{
		t: t, dir: dir, states: table, savedBeat: t.StoredBeat(),
		sessions: map[uint64]*session{}, byHost: map[wire.Addr]*session{}, byKind: kindIndex{},
		mayReturn: map[string]time.Duration{},
		awake:     map[string]*actor{}, changes: map[string]*change{}, arrivals: map[string]*wire.Arrival{},
		remains: map[string]*remains{}, overrun: map[string]int64{},
		budgets: map[string]*budgets{}, withdrawals: map[string]*session{},
	}
	h.programs = programs{h: h, byDigest: map[string]*program{}}
	h.chooser.h = h
	h.Replicated = newReplicatedKinds(h)
	h.Failover, h.Stranded = newFailoverKinds(h), newStranded(h)
	h.Tails = newTails(h)
	h.working, h.schedules = workingActors{h, map[string]*workingActor{}}, scheduledKinds{h, map[string]int{}}
	h.pages = newPageReads(h)
	dir.HasHost = func(kind string) bool { return len(h.byKind.of(kind)) > 0 }
	h.outboxes = outbox.Open(t, dir, table, h.awaitsMark, h.Replicated.oncePublishable)
	h.copier.timer.Fire, h.loader.timer.Fire = h.pump, h.sendLoads
	h.auditor.tenants, h.auditor.timer.Fire = map[string]*audited{}, h.auditPage
	h.auditor.recounts.open(h)
	h.receipts.open(h)
	h.horizon = horizon{long: t.Progress.LongHorizon, neededAt: t.Now}
	if dir.ServingAsHome() {
		h.loadSessions()
	}
	h.swaps.open(h)
	h.loadLosses()
	h.Recovery = recovery.Open(t, dir, recovered{h})
	h.skips = dir.UnreportedSkips(h.losses.Losses)
	h.loadArrivals()
	h.loadRemains()
	h.loadAlarms()
	h.loadSuspects()
	return h
}

// Receive handles a message from a host, a gateway that has sockets, or the other end of a move.
func (h *Home) Receive(from wire.Addr, body wire.Message) {
	switch m := body.(type) {
	case *wire.Heartbeat:
		h.onHeartbeat(from, m)
	case *wire.Load:
		h.onLoad(from, m)
	case *wire.ReadPage:
		h.pages.onRead(from, m)
	case *wire.Save:
		if onlyOutput(m) {
			h.t.AtNextTick(func() { h.onSave(from, m, false) })
		} else {
			h.onSave(from, m, false)
		}
	case *wire.Recall:
		h.onRecall(from, m)
	case *wire.Witness:
		h.onWitness(from, m)
	case *wire.Stopped:
		h.onStopped(from, m)
	case *wire.Trial:
		h.onTrial(from, m)
	case *wire.AwaitCopy:
		h.Replicated.onAwaitCopy(from, m)
	case *wire.Ephemeral:
		if a := h.current(from, m.Key, m.Id, m.Generation); a != nil {
			h.outboxes.Ephemeral(m)
		}
	case *wire.Follow:
		h.outboxes.Receive(from, m)
	case *wire.Copy:
		h.onCopy(from.DC(), m)
	case *wire.Copied:
		h.onCopied(from.DC(), m)
	}
}

// Pending counts the actors that are awake, being changed, arriving, being rung or yet to be erased, and what waits for a witness or a change.
func (h *Home) Pending() int {
	n := len(h.awake) + len(h.changes) + len(h.arrivals) + len(h.swaps.byKey) + len(h.remains) + len(h.ringer.rings)
	n += h.outboxes.Pending() + h.Recovery.Pending() + h.Replicated.pending() + len(h.Tails.byName) + len(h.working.byKey)
	for _, s := range h.sessions {
		n += len(s.witness.waiting)
	}
	for _, c := range h.changes {
		n += len(c.held)
	}
	return n
}

// Wake returns the route to a live actor of this home, and gives it a host if it has none.
// The route is for a gateway, and must leave through OncePlaced.
func (h *Home) Wake(b *wire.Binding, gateway wire.Addr) (Route, *wire.Error) {
	route, err := h.wake(b, nil, gateway)
	if err == nil {
		h.awake[b.Key].gateways |= gatewayOf(gateway)
	}
	return route, err
}

// wake is Wake, but chooses the host to avoid only if there is no other. The gateway is 0 if none has asked.
func (h *Home) wake(b *wire.Binding, avoid *session, gateway wire.Addr) (Route, *wire.Error) {
	h.revokeIfSilent(b)
	a, last := h.placement(b)
	asleep := a == nil || a.inherited
	if asleep && h.dir.Outdated() { // the loss has only just shown, and the actor would not be told of it
		return Route{}, wire.Errorf(wire.CodeUnavailable, "the actor's home has lost data, and must rejoin")
	}
	if err := h.Failover.mayRoute(b, a == nil); err != nil {
		return Route{}, err
	}
	if a != nil && a.refused {
		h.refuseSaves(a)
		h.NoteOverdue(b, a.generation, 0)
		return Route{}, errBetweenHosts()
	}
	if a != nil && a.inherited {
		if err := h.wakeInherited(a, gateway); err != nil {
			return Route{}, err
		}
	}
	if a == nil {
		delete(h.withdrawals, b.Key) // its host died before it answered
		if err := h.Recovery.Need(b); err != nil {
			return Route{}, err
		}
		h.markIfOlder(b)
		if h.heldForRestore(b) {
			h.t.Note("held an actor for a restore")
			h.Held.add(lossesMet(h.dir.Holds(), h.losses, b))
			return Route{}, h.errHeld(b)
		}
		if err := h.mayWake(b, last); err != nil {
			return Route{}, err
		}
		if err := h.checkQuarantine(b.Key, &last); err != nil {
			return Route{}, err
		}
		if err := h.needMemory(); err != nil {
			return Route{}, err
		}
		if err := h.Replicated.mayWake(b); err != nil {
			return Route{}, err
		}
		s, err := h.place(b, last, avoid)
		if err != nil {
			h.Stranded.noteUnplaced(b)
			return Route{}, err
		}
		h.t.Note(event.Woke)
		erased := h.erasePartial(b)
		if erased {
			last.size = wire.Size{}
		}
		h.acceptIfReleased(b)
		a = &actor{binding: b, generation: last.generation + 1, session: s, size: last.size, afterDismissal: last.dismissed}
		a.movedFrom = h.chooser.arrive(b.Key)
		a.afresh = h.startsAfresh(b) && h.states.Blank(states.Of(b))
		h.start(a, s == last.reserved && h.wakesPlainly(b))
		risenVersions{h}.onWake(a, last)
		blank := last.generation == 0 && !h.stateLost(b) // neither a generation nor a restore has had the chance to write anything
		h.sendFirstPage(a, gateway, blank)
	}
	return Route{Host: a.session.host, Generation: a.generation, Woke: asleep}, nil
}

// needMemory returns an error if this node has no memory for another awake actor.
func (h *Home) needMemory() *wire.Error {
	if h.t.OutOfMemory != nil && h.t.OutOfMemory() {
		return wire.Errorf(wire.CodeOverloaded, "the node that leads the actor's shard is short of memory, and wakes no actors for now")
	}
	return nil
}

// Cold reports whether Wake would have to read the store.
func (h *Home) Cold(key string) bool { return h.awake[key] == nil }

// past is what an actor's next placement must go on from. See wire.Placement.
type past struct {
	generation, hostVersion, handedTo uint64
	size                              wire.Size
	reserved                          *session // the host that this term has reserved for the next generation, or nil
	// stoppedAt is the generation as saved, not raised to this life's floor, or 0 if the placement names a host. A move
	// may take the number of an unused reservation, so disks that show only that have not seen the move.
	stoppedAt uint64
	dismissed bool // see wire.Placement
}

// placement returns a live actor of this home if it is or may be awake, and its past either way.
func (h *Home) placement(b *wire.Binding) (*actor, past) {
	a := h.awake[b.Key]
	if a == nil {
		p, reserved := new(wire.Placement), (*session)(nil)
		if !neverPlaced(h.t, b) {
			p, reserved = h.readPlacement(b.Key)
		}
		s := h.sessions[p.Session]
		if s == nil {
			floor, _ := h.dir.Generations(b)
			generation := max(p.Generation, floor)
			if generation != p.Generation { // the next generation is not the one that was reserved
				reserved = nil
			}
			var stoppedAt uint64
			if p.Session == 0 {
				stoppedAt = p.Generation
			}
			return nil, past{generation, max(p.HostVersion, b.HostVersion), p.HandedTo, p.Size(), reserved, stoppedAt, p.Dismissed}
		}
		a = &actor{
			binding: b, generation: p.Generation, session: s, size: p.Size(), gateways: allGateways,
			inherited: p.ReservedIn != 0, refused: p.Refused,
		}
		if !a.inherited { // its host may not know of it, and would then never say that it has stopped
			h.addAwake(a)
		}
	}
	return a, past{generation: a.generation, hostVersion: a.session.version, size: a.size}
}

func (h *Home) addAwake(a *actor) {
	s := a.session
	s.resume(h)
	h.awake[a.binding.Key] = a
	a.place, s.actors, s.used = int32(len(s.actors)), append(s.actors, a), true
}

func (h *Home) removeAwake(a *actor) {
	s, last := a.session, len(a.session.actors)-1
	delete(h.awake, a.binding.Key)
	h.working.forget(a.binding.Key)
	s.actors[a.place], s.actors[last].place = s.actors[last], a.place
	s.actors[last], s.actors = nil, s.actors[:last]
}

// putPlacement must follow markIfOlder, since the placement records that the actor's state needs no mark.
// The size is the one that the actor is already charged for.
func (h *Home) putPlacement(key string, p *wire.Placement, size wire.Size) {
	p.StateBytes, p.ReceiptBytes, p.Surcharge = size.State, size.Receipts, size.Surcharge
	p.LastLoss, p.Beat = lastLoss(h.losses), h.t.OwnBeat()
	h.t.Put(lead.Placements, key, p)
}

// current returns the actor that a host speaks of, if that generation is durably the host's to run.
// If it is not the host's, the host is told so, once that is durable.
func (h *Home) current(host wire.Addr, key, id string, generation uint64) *actor {
	a := h.awake[key]
	if a == nil {
		if h.overdrawn(&h.budgetsOf(key).stale) {
			return nil
		}
		if b := h.dir.Binding(key); h.dir.Owns(b) {
			a, _ = h.placement(b)
		}
	}
	if a != nil && a.binding.Id == id && a.generation == generation && a.session.host == host {
		if a.inherited {
			h.t.Note("found an earlier leader's reservation on its host")
			h.start(a, true)
		}
		// Its host has not heard of it from this leader. A successor may have given out the same number, after writes
		// that this store lacks. The host asks again, and is sent its state anyway if the placement does commit.
		if a.unplaced {
			return nil
		}
		return a
	}
	h.t.Note("evicted a stale generation")
	if a == nil || a.inherited { // the store was read in vain
		h.budgetsOf(key).stale.charge(h.t.Now, 1)
	}
	h.t.Send(host, &wire.Order{Term: h.t.Number(), Kind: wire.Order_EVICT, Key: key, Id: id, Generation: generation})
	return nil
}

func (h *Home) order(kind wire.Order_Kind, a *actor) {
	h.t.Send(a.session.host, &wire.Order{
		Term: h.t.Number(), Kind: kind, Key: a.binding.Key, Id: a.binding.Id, Generation: a.generation,
	})
}

func (h *Home) onStopped(host wire.Addr, m *wire.Stopped) {
	revoked := h.confirmRevoked(host, m)
	if revoked {
		return
	}
	a := h.heardFrom(host, m.Key, m.Id, m.Generation, m.LastSave)
	if a == nil || a.session.number != m.Session {
		return
	}
	h.removeAwake(a)
	asleep := &wire.Placement{Generation: a.generation, HostVersion: a.session.version}
	if a.session.draining {
		asleep.HandedTo = h.newest(wire.KindOf(m.Key))
	}
	last := past{generation: a.generation, hostVersion: asleep.HostVersion, handedTo: asleep.HandedTo, size: a.size}
	reserved := h.reserve(a.binding, last, cmp.Or(h.withdrawals[m.Key], h.chooser.plan(a, m)))
	delete(h.withdrawals, m.Key)
	if !reserved {
		h.putPlacement(m.Key, asleep, a.size)
	}
	evict := h.t.Frame(host, &wire.Order{Term: h.t.Number(), Kind: wire.Order_EVICT, Key: m.Key, Id: m.Id, Generation: m.Generation})
	evict.Lazy = !a.session.draining && !a.session.full // only those hosts are waiting for it
	h.t.Then(func() {
		h.t.Transmit(evict)
		h.retireRoute(a)
	})
	if c := h.changes[m.Key]; c != nil && c.stage == stopping {
		c.ready = m.ReadyToDestroy
		if !a.refused { // else the change waits for its timer, since a hook's Save might be refused again at once
			h.stop(c)
		}
	}
}

// retireRoute tells the gateways that have an actor's route that it has left its host. That is only a hint, but a call that
// went there would take two round trips and a commit to find out, before its wake could begin.
func (h *Home) retireRoute(a *actor) {
	for _, node := range h.t.Roster.NodesOf(h.t.DC()) {
		if a.gateways&gatewayOf(node) == 0 {
			continue
		}
		f := h.t.Frame(node, &wire.Answer{Binding: a.binding})
		f.Lazy = true
		h.t.Transmit(f)
	}
}

// OnBinding clears away what a key's new version leaves behind.
func (h *Home) OnBinding(was *wire.Record, next *wire.Binding) {
	old := was.Binding
	stays := h.dir.Owns(next) && next.Id == old.GetId() && next.Generation == old.Generation
	h.Failover.onBinding(old, next, stays)
	if h.dir.Owns(old) {
		forgetPrecopy(h.t, old.Key)
	}
	if h.dir.Owns(old) && !stays {
		if old.FailoverLease != 0 && directory.Adoption(next) != nil { // all that have failed over will follow
			h.t.Remember()
		}
		a, last := h.placement(old)
		if a != nil { // only after a failover, or if this home was wrongly declared lost, or an earlier leader ignored its own reservation
			h.order(wire.Order_EVICT, a)
		}
		if a != nil && !a.inherited {
			h.removeAwake(a)
		}
		h.reportSecondCopy(old, next)
		h.t.Delete(lead.Placements, old.Key)
		h.charge(old.Key, last.size, wire.Size{})
		h.unlistAlarm(old)
		h.forgetSuspect(old.Key)
		h.forgetLateMarks(old)
		h.swaps.offerToKeep(old, next, last)
		if next.Destroyed && next.Version == old.Version+1 && !h.stateLost(old) {
			h.keepRemains(old, last.generation, was.VacatedAt, last.size)
		} else if !h.Keep(old, next, h.states.Own(old, last.size), last.stoppedAt, last.hostVersion) {
			h.states.Erase(states.Of(old))
		}
		h.states.ForgetLast(old.Id)
	}
	if !stays {
		h.swaps.depart(next.Key)
		h.outboxes.Depart(next)
	}
	if !stays && h.lacksCopy(next) {
		h.dir.NoteLostCopy(next)
	}
	if next.ReleasedLives != nil {
		h.stopper.start()
		h.startWaking()
	}
	if !stays && h.awaitsWaking(h.dir.Holds(), next) {
		h.wakeAgain()
	}
	h.settleArrival(old, next)
	if !stays && directory.Adoption(next) == nil {
		h.schedules.list(next)
	}
	if c := h.changes[next.Key]; c != nil {
		h.finish(c, nil)
	}
	h.Recovery.OnBinding(next, stays)
}

// OnRejoined starts a new life. Hosts may have been given actors that are now forgotten, so all sessions end.
func (h *Home) OnRejoined(lostData bool) {
	h.t.Clear(lead.Sessions)
	h.t.Clear(lead.Programs)
	h.freeSessionsUntil = h.t.Now + freeSessionsFor
	if lostData {
		h.recordLoss()
	} else {
		h.recordGap()
		if h.t.Incomplete {
			h.changeLosses(func(all *wire.Losses) { all.DoubtedAt = wire.Millis(h.t.Wall()) })
		}
	}
	h.skips = h.dir.UnreportedSkips(h.losses.Losses)
	h.t.SaveProgress()
}
