package home

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// A host that stops answering may be dead or only paused, and the home cannot tell which. It goes by three steps.
//
//  1. The host is *silent* once its lease has run out, and it has also left some work unanswered for as long as a lease.
//     So a pause that is shorter than the lease costs nothing, wherever it falls between two heartbeats.
//  2. A silent host's generation is *revoked* when something needs that actor, which then wakes elsewhere. The host keeps the rest.
//     If it comes back, it gets no lease until it has said that it has stopped each revoked generation.
//  3. If it does not come back, its session ends (session.go).
//
// Only this leader knows what it has revoked. So the session's record is deleted with the first revocation, and written
// again once the host has stopped them all. A leader that is elected in between takes the host for dead.
//
// A closed connection only shortens the second condition of step 1. Nothing is revoked before the lease has run out.

// maxRevoked bounds a session's revoked generations. A host that would lose more is declared dead, unless it is holding a trial.
const maxRevoked = 1 << 10

// revocation is a generation that was taken from a host.
type revocation struct {
	id         string
	generation uint64
}

// suspended reports whether the session has revoked generations that its host may not know of. It then has no record on disk.
func (s *session) suspended() bool { return len(s.revoked) > 0 }

// NoteOverdue hears that a generation's host has owed an answer for some time.
func (h *Home) NoteOverdue(b *wire.Binding, generation uint64, waited time.Duration) {
	a, _ := h.placement(b)
	if a == nil || a.generation != generation {
		return
	}
	s := a.session
	s.resume(h) // only a heartbeat that the leader handles can show that the host is not silent
	due := max(s.leaseEnd, h.t.Now+s.lease-waited)
	if !s.silent && (s.silentAt == 0 || due < s.silentAt) {
		s.silentAt = due
		h.t.Timers.Set(&s.silence, due)
	}
}

// NoteUnreachable hears that a gateway has no connection to a generation's host. There is then no answer to wait for.
func (h *Home) NoteUnreachable(b *wire.Binding, generation uint64) {
	h.NoteOverdue(b, generation, lead.LongestLease)
}

// onSilence lets whatever waits for a host try again, which revokes those actors.
func (h *Home) onSilence(s *session) {
	h.t.Note("found a host silent")
	s.silent, s.silentAt = true, 0
	h.silentHosts++
	h.recallCalls(s)
	for _, key := range slices.Sorted(maps.Keys(h.changes)) {
		if c := h.changes[key]; c != nil && c.stage == stopping && c.ranOn == s {
			h.stop(c)
			h.t.FlushIfFull()
		}
	}
}

// endSilence is called for each heartbeat, and when a session ends.
func (h *Home) endSilence(s *session) {
	if s.silentAt != 0 {
		h.t.Timers.Stop(&s.silence)
	}
	if s.silent {
		h.silentHosts--
	}
	s.silent, s.silentAt = false, 0
}

// revokeIfSilent puts an actor to sleep if its host is silent, and another could run it.
func (h *Home) revokeIfSilent(b *wire.Binding) {
	if h.silentHosts == 0 {
		return
	}
	a, _ := h.placement(b)
	if a == nil || !a.session.silent || !h.hasOtherHost(a) {
		return
	}
	s := a.session
	// This actor may have silenced its last host too. If its handler merely blocks for longer than a lease, it would never
	// finish anywhere. And if it kills hosts, only the end of this session can quarantine it.
	if s.trial.actor != nil && s.trial.actor.binding.Key == b.Key {
		return
	}
	if len(s.revoked) == maxRevoked {
		// The end of the session would quarantine an actor on trial, though its host may only have paused for a lease.
		if s.trial.actor == nil {
			h.declareDead(s)
		}
		return
	}
	h.t.Note("revoked a generation")
	if !s.suspended() {
		s.record, s.revoked = new(wire.Session), map[revocation]string{}
		h.t.Get(lead.Sessions, lead.Number(s.number), s.record)
		h.t.Delete(lead.Sessions, lead.Number(s.number))
	}
	s.revoked[revocation{b.Id, a.generation}] = b.Key
	if s.mayBlame(a.unansweredAt) {
		h.addSuspect(b.Key, a.generation, maxSuspects)
	}
	if !a.inherited {
		h.removeAwake(a)
	}
	h.putPlacement(b.Key, &wire.Placement{Generation: a.generation, HostVersion: s.version}, a.size)
}

// hasOtherHost reports whether an actor could wake on another host than its own.
func (h *Home) hasOtherHost(a *actor) bool {
	return slices.ContainsFunc(h.byKind.of(wire.KindOf(a.binding.Key)).from(a.session.version), func(s *session) bool {
		return s != a.session && h.fit(s) && !s.full
	})
}

// recallRevoked answers the heartbeat of a host whose session is suspended. EVICT ends a generation at once, and STOP then
// has the host say so.
func (h *Home) recallRevoked(s *session) {
	h.t.Send(s.host, &wire.Lease{Term: h.t.Number(), Session: s.number}) // its Stopped must name this session
	for _, r := range slices.SortedFunc(maps.Keys(s.revoked), revocation.compare) {
		key := s.revoked[r]
		budget := &h.budgetsOf(key).stale
		if h.overdrawn(budget) {
			return
		}
		budget.charge(h.t.Now, 1)
		for _, kind := range [...]wire.Order_Kind{wire.Order_EVICT, wire.Order_STOP} {
			h.t.Send(s.host, &wire.Order{Term: h.t.Number(), Kind: kind, Key: key, Id: r.id, Generation: r.generation})
		}
	}
}

func (r revocation) compare(other revocation) int {
	return cmp.Or(cmp.Compare(r.id, other.id), cmp.Compare(r.generation, other.generation))
}

// confirmRevoked takes a Stopped that is for a revoked generation, and reports whether it was. The last one resumes the session.
func (h *Home) confirmRevoked(host wire.Addr, m *wire.Stopped) bool {
	s, r := h.byHost[host], revocation{m.Id, m.Generation}
	if s == nil || s.number != m.Session || s.revoked[r] != m.Key || m.Key == "" {
		return false
	}
	delete(s.revoked, r)
	// The host may have stopped it of its own accord, and then waits for this.
	h.t.Send(host, &wire.Order{Term: h.t.Number(), Kind: wire.Order_EVICT, Key: m.Key, Id: m.Id, Generation: m.Generation})
	if !s.suspended() {
		h.t.Note("resumed a session")
		h.t.Put(lead.Sessions, lead.Number(s.number), s.record)
		s.record, s.revoked = nil, nil
		h.renew(s, false)
	}
	return true
}
