package home

import (
	"slices"
	"time"

	"berth.dev/berth/internal/shard/directory"
	"berth.dev/berth/internal/wire"
)

// An actor fails over if its binding names a failover lease (directory/failover.go). The home passes that lease on to its hosts,
// and places such an actor only on a host that has announced its kind as failing over, since any other would ignore the lease.
//
// Hosts say what a kind should do, and bindings what each actor does. After a deploy that turns the option on or off they differ,
// and the home gives each actor a new binding in place (enrol.go). It does so only while all of the kind's hosts agree.

// shortLease is too little of the home's lease for its hosts to wait until their next heartbeats.
const shortLease = directory.FailoverLease / 2

// FailoverKinds is the home's part in the kinds that fail over by themselves. It implements directory.FailoverHome.
type FailoverKinds struct {
	h        *Home
	byKind   kindIndex // those that have announced it as failing over
	enroller enroller
}

func newFailoverKinds(h *Home) *FailoverKinds {
	k := &FailoverKinds{h: h, byKind: kindIndex{}}
	k.enroller.open(k)
	return k
}

// Wanted reports whether some host runs a kind that fails over.
func (k *FailoverKinds) Wanted() bool { return len(k.byKind) > 0 }

// FailsOver reports whether a kind has hosts, and all of them say that it fails over.
func (k *FailoverKinds) FailsOver(kind string) bool {
	n := len(k.byKind.of(kind))
	return n > 0 && n == len(k.h.byKind.of(kind)) && k.h.t.ClusterVersion() >= wire.Version2
}

// Enrolling reports whether a key's actor is getting a failover lease.
func (k *FailoverKinds) Enrolling(key string) bool {
	c := k.h.changes[key]
	return c != nil && c.togglesLease && c.Binding.FailoverLease == 0
}

// Extended tells hosts of a lease that had run out, or nearly.
func (k *FailoverKinds) Extended(left time.Duration) {
	if left >= shortLease {
		return
	}
	var waiting hosts
	for _, s := range k.h.sessions {
		if len(s.failsOver.kinds) > 0 && s.askedAt != 0 && !s.suspended() && !s.idle {
			waiting = append(waiting, s)
		}
	}
	slices.SortFunc(waiting, compareHosts)
	for _, s := range waiting {
		k.h.renew(s, false)
	}
}

// passOn adds the home's lease to a host's. The host's clock read AskedAt before s.heardAt, so its lease ends first.
func (k *FailoverKinds) passOn(s *session, m *wire.Lease) *wire.Lease {
	if len(s.failsOver.kinds) > 0 {
		number, until := k.h.dir.Failover.Lease()
		m.FailoverLease, m.FailoverDuration = number, int64(max(0, until-s.heardAt))
	}
	return m
}

// mayRoute returns an error unless an actor may run under its binding. One that is asleep first gets the binding that its hosts want.
func (k *FailoverKinds) mayRoute(b *wire.Binding, asleep bool) *wire.Error {
	if b.FailoverLease == 0 && len(k.byKind) == 0 {
		return nil
	}
	if asleep {
		if err := k.enroller.beforeWake(b); err != nil {
			return err
		}
	}
	return k.h.dir.Failover.NeedLease(b)
}

// mayChange returns an error unless an actor is surely still this home's. A move to here, or a repeat, is answered with no vote.
func (k *FailoverKinds) mayChange(c Change) *wire.Error {
	if err := k.h.dir.Failover.NeedLease(c.Binding); err != nil && c.Op != wire.Op_DESTROY {
		return err
	}
	if c.Binding.FailoverLease == 0 || c.Op == wire.Op_MOVE {
		return nil
	}
	return k.enroller.beforeWake(c.Binding) // a destroy's hook and a reschedule wake it, and its binding cannot change in their midst
}

// onceCopied holds up a change whose work a failover would otherwise undo, unknown to anyone. Any other goes on at once.
func (k *FailoverKinds) onceCopied(c *change, next func()) {
	h := k.h
	if c.Binding.FailoverLease == 0 && !c.togglesLease {
		next()
		return
	}
	h.enter(c, committing)
	h.Replicated.onceCopied(c.Binding, func(copied bool) {
		if copied && h.changes[c.Binding.Key] == c { // or else it is given up in time
			next()
		}
	})
}

// onceRestoreIsCopied holds back every verdict that says "restored" until no failover can undo that. A repeat has to wait too:
// its first try may have been given up, or its leader deposed, before the copy was made.
func (k *FailoverKinds) onceRestoreIsCopied(b *wire.Binding, done func(wire.Verdict_Kind)) func(wire.Verdict_Kind) {
	return func(verdict wire.Verdict_Kind) {
		if b.FailoverLease == 0 || verdict != wire.Verdict_RESTORED && verdict != wire.Verdict_RESTORED_BEFORE {
			done(verdict)
			return
		}
		k.h.Replicated.onceCopied(b, func(copied bool) {
			if !copied || k.h.dir.Failover.NeedLease(b) != nil { // a failover ends the wait too, with no copy
				verdict = startAgain
			}
			done(verdict)
		})
	}
}

// place is Home.place for an actor that fails over.
func (k *FailoverKinds) place(b *wire.Binding, last past, avoid *session) (*session, *wire.Error) {
	kind := wire.KindOf(b.Key)
	if b.FailoverLease == 0 || len(k.byKind.of(kind)) == len(k.h.byKind.of(kind)) {
		return nil, nil // any host will do
	}
	if s := k.h.chooser.choose(kind, k.byKind.of(kind).from(last.hostVersion), avoid); s != nil {
		return s, nil
	}
	return nil, wire.Errorf(wire.CodeNoHost, "the actor fails over by itself, and no host of %s that can take it has that option", kind)
}

// suits reports whether a host would respect an actor's lease.
func (k *FailoverKinds) suits(s *session, b *wire.Binding) bool {
	return b.FailoverLease == 0 || k.byKind.of(wire.KindOf(b.Key)).has(s)
}

// onBinding comes before the home clears away what a key's new version leaves behind.
func (k *FailoverKinds) onBinding(old, next *wire.Binding, stays bool) {
	h := k.h
	k.enroller.onBinding(next)
	if h.dir.Owns(old) && old.FailoverLease != 0 && (!stays || next.FailoverLease == 0) {
		risenVersions{h}.forget(old)
	}
	switch {
	case !h.dir.Owns(old):
	case !stays:
		// Unless this home made the change, the actor has gone on without the posts that were yet to be copied.
		if old.FailoverLease != 0 && (next.Version > old.Version+1 || directory.Adoption(next) != nil) {
			h.outboxes.Erase(old)
		}
	case next.FailoverLease != old.FailoverLease:
		if a, _ := h.placement(next); a != nil { // its host waits for a lease that has ended
			h.t.Note("ended a generation whose failover lease had ended")
			h.refuseSaves(a)
		} else if next.FailoverLease == 0 {
			k.recopyConnections(next)
		}
	}
}

// recopyConnections has a sleeping actor sent whole, if it has connections that its copy must now gain or lose.
// State that may have gone back in time must not get a new number, with which it would pass for the newest.
func (k *FailoverKinds) recopyConnections(b *wire.Binding) {
	h := k.h
	if _, unsurveyed := h.dir.Unsurveyed(); unsurveyed || !h.outboxes.HasParties(b.Key) || h.Recovery.Withholds(b) {
		return
	}
	h.markIfOlder(b)
	_, last := h.placement(b)
	h.putPlacement(b.Key, &wire.Placement{Generation: last.generation, HostVersion: last.hostVersion}, last.size)
	h.states.Renumber(b, last.generation)
}
