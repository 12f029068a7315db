package standby

import (
	"cmp"
	"slices"
	"time"

	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/shard/states"
	"berth.dev/berth/internal/wire"
)

const (
	maxWaiters = 16 << 10
	// An actor that has gone by the detour stays in its queue for this long, so that its next Saves follow as deltas.
	detourLife = 30 * time.Second
	// A standby that is out of reach for this long may have been destroyed. A shorter cut stops no actor that only reads.
	doubtAfter = 3 * time.Second
)

// Copied says that a state is on disk in another datacenter.
type Copied struct {
	// Revision is nil if the actor has no state to copy.
	Revision *wire.Revision
	// Beat is that of the frame which the holder acknowledged, or 0 if that was some time ago.
	Beat   uint64
	Holder wire.DC

	number      states.SaveNumber
	hostVersion uint64 // as in the delta
}

// waiter waits for a holder to have a state, or a later one of the same binding.
type waiter struct {
	binding *wire.Binding
	number  states.SaveNumber
	// If afterBeat is not 0, only the standby counts, and only in a frame with a later beat.
	afterBeat   uint64
	hostVersion uint64 // that the copy must show
	expires     time.Duration
	detoured    *outbound
	done        func(Copied, bool) // nil once it is over
}

// waits is a sender's waiters.
type waits struct {
	all  []*waiter
	open int
	// Waiters are answered at the end of an event, since each may come straight back.
	answers []func()
	// failed has a bit for each datacenter that has been tried as a detour in this silence, and has been silent too.
	failed uint32
	// lastResortUntil follows the failure of them all. See room.go.
	lastResortUntil time.Duration
}

func (s *sender) await(b *wire.Binding, hostVersion uint64, done func(Copied, bool)) {
	if !s.waitable(b) {
		done(Copied{}, false)
		return
	}
	number := s.states.Last(b.Id)
	if copied, ok := s.alreadyCopied(b, number); ok && (hostVersion == 0 || copied.Revision == nil) {
		done(copied, true)
		return
	}
	s.wait(&waiter{binding: b, number: number, hostVersion: hostVersion, done: done})
}

func (s *sender) confirm(b *wire.Binding, done func(Copied, bool)) {
	if !s.waitable(b) || !s.main.open() || s.waits.open >= maxWaiters/2 || !s.main.backlogHasPlace() {
		done(Copied{}, false)
		return
	}
	// The copy that is to go may be the only one to show the actor's latest version.
	var p wire.Placement
	if b.FailoverLease != 0 {
		s.t.Get(lead.Placements, b.Key, &p)
	}
	s.wait(&waiter{binding: b, number: s.states.Last(b.Id), afterBeat: s.t.OwnBeat(), hostVersion: p.HostVersion, done: done})
}

func (s *sender) waitable(b *wire.Binding) bool {
	if !s.dir.Owns(b) || s.copied[wire.NamespaceOf(b.Key)] == nil {
		return false
	}
	present := s.main.actors[b.Key]
	if present != nil {
		return states.Of(present.binding) == states.Of(b)
	}
	now := s.dir.Binding(b.Key)
	return s.dir.Owns(now) && states.Of(now) == states.Of(b)
}

func (s *sender) alreadyCopied(b *wire.Binding, number states.SaveNumber) (Copied, bool) {
	for _, d := range s.detours {
		if a := d.actors[b.Key]; a != nil && a.caughtUp() && d.open() {
			return a.acked, true
		}
	}
	ns := s.copied[wire.NamespaceOf(b.Key)]
	if s.main.actors[b.Key] != nil || ns.stale.has(b.Key) || s.standbyFails() { // a silent standby may have been destroyed, with all that it had
		return Copied{}, false
	}
	scanned := ns.scanned() && !s.Withheld(b)
	if number == (states.SaveNumber{}) {
		return Copied{}, scanned
	}
	return Copied{Revision: number.Revision(b), Holder: s.main.to}, scanned
}

func (s *sender) wait(w *waiter) {
	if !s.inReach() || s.waits.open >= maxWaiters {
		w.done(Copied{}, false)
		return
	}
	w.expires = s.t.Now + wire.MaxTimeout
	s.waits.all, s.waits.open = append(s.waits.all, w), s.waits.open+1
	s.main.attach(w)
	s.divert(w)
}

// attach has an actor sent for a waiter.
func (o *outbound) attach(w *waiter) {
	s := o.s
	ns := s.copied[wire.NamespaceOf(w.binding.Key)]
	isNew := o.actors[w.binding.Key] == nil
	if isNew { // it says which entries are copied, and the waiter's may be old
		w.binding = s.dir.Binding(w.binding.Key)
	}
	// A scan answers for any earlier change. Dating this by the watermark would hold that still for as long as any call waits.
	a := o.check(w.binding, ns, s.now())
	a.surplus = a.surplus || isNew && (len(o.all) > o.maxActors() || a.behind && o.backlog.actors > o.backlogPlaces())
	if o != s.main {
		a.whole, a.keepUntil = a.whole || isNew, s.t.Now+detourLife
	}
	a.waiters = append(a.waiters, w)
	a.probe = a.probe || a.caughtUp() || w.afterBeat != 0 || w.hostVersion > a.hostVersion
	a.hostVersion = max(a.hostVersion, w.hostVersion)
	if w.afterBeat != 0 {
		return
	}
	o.list(a)
	s.stepBy(s.t.Now) // after the other frames of this turn, whose actors can then share a frame
}

// awaited reports whether a caller waits for the actor.
func (a *queued) awaited() bool {
	return a.expected || slices.ContainsFunc(a.waiters, func(w *waiter) bool { return w.done != nil && w.afterBeat == 0 })
}

// divert also sends a waiter's actor by the detour, if the standby takes nothing.
func (s *sender) divert(w *waiter) {
	key := w.binding.Key
	if w.afterBeat != 0 || !s.standbyFails() && s.earlierCopyOf(key) == nil && !s.useEvacuatedCopy(key) {
		return
	}
	if len(s.detours) == 0 {
		if s.main.noRoom && s.main.open() && s.t.Now < s.waits.lastResortUntil-lastResortFor/2 {
			return
		}
		tried := func(dc wire.DC) bool { return s.main.addressed && dc == s.main.to || s.waits.failed&(1<<dc) != 0 }
		untried := cmp.Or(s.candidatesBut(tried), s.permittedBut(tried))
		if untried == 0 {
			if s.main.noRoom {
				s.waits.lastResortUntil = s.t.Now + lastResortFor
			}
			s.waits.failed = 0
			return
		}
		s.t.Note("sent state round a silent standby")
		s.openDetour(s.nearest(untried))
	}
	if d := cmp.Or(s.earlierCopyOf(key), s.detours[0]); w.detoured != d && s.waitable(w.binding) {
		w.detoured = d
		d.attach(w)
	}
}

// standbyFails allows a new leader the time to hear from its standby.
func (s *sender) standbyFails() bool {
	return s.main.noRoom || s.main.silent() || !s.main.reachable() && s.t.Now >= s.main.answeredAt+silentAfter
}

func (s *sender) detourThat(matches func(*outbound) bool) *outbound {
	if i := slices.IndexFunc(s.detours, matches); i >= 0 {
		return s.detours[i]
	}
	return nil
}

func (s *sender) detourTo(dc wire.DC) *outbound {
	return s.detourThat(func(d *outbound) bool { return d.to == dc })
}

func (s *sender) openDetour(to wire.DC) *outbound {
	d := s.detourTo(to)
	if d == nil {
		d = newOutbound(s)
		d.address(to, 0)
		s.detours = append(s.detours, d)
	}
	return d
}

// closeDetour leaves alone any list that is being ranged over.
func (s *sender) closeDetour(d *outbound) {
	d.close()
	s.detours = slices.DeleteFunc(slices.Clone(s.detours), func(other *outbound) bool { return other == d })
}

// reviewWaiters runs at each tick.
func (s *sender) reviewWaiters() {
	for _, d := range s.detours {
		switch d.arrivals = slices.DeleteFunc(d.arrivals, func(key string) bool { return !s.unsentArrival(d, key) }); {
		case !d.open() || d.noRoom || !s.allowed(d.to) && !s.standbyFails() && len(d.arrivals) == 0:
			s.waits.failed |= 1 << d.to
			s.closeDetour(d)
		case len(d.all) == 0:
			s.waits.failed = 0
			s.closeDetour(d)
		}
	}
	inReach := s.inReach()
	for _, w := range s.waits.all {
		if s.t.Now >= w.expires || !inReach {
			s.waits.finish(w, Copied{}, false)
		} else if w.done != nil {
			s.divert(w)
		}
	}
	s.waits.all = slices.DeleteFunc(s.waits.all, (*waiter).over)
}

func (w *waiter) over() bool { return w.done == nil }

// satisfy ends the waits that an actor's latest acknowledgement covers.
func (k *waits) satisfy(a *queued) {
	for _, w := range a.waiters {
		if !w.number.After(a.acked.number) && a.acked.Beat > w.afterBeat && a.acked.hostVersion >= w.hostVersion {
			k.finish(w, a.acked, true)
		}
	}
	a.waiters = slices.DeleteFunc(a.waiters, (*waiter).over)
}

func (k *waits) refuse(waiters []*waiter) {
	for _, w := range waiters {
		k.finish(w, Copied{}, false)
	}
}

func (k *waits) finish(w *waiter, copied Copied, ok bool) {
	if done := w.done; done != nil {
		w.done, k.open = nil, k.open-1
		k.answers = append(k.answers, func() { done(copied, ok) })
	}
}

func (k *waits) answer() {
	answers := k.answers
	k.answers = nil
	for _, answer := range answers {
		answer()
	}
}
