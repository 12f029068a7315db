package home

import (
	"time"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/base/event"
	"berth.dev/berth/internal/base/timer"
	"berth.dev/berth/internal/cluster/health"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

const (
	// A host that has sent no heartbeat for this long is declared dead. No lease is longer.
	sessionLength = lead.LongestLease
	// A host that has missed two heartbeats keeps its actors, but gets no more.
	doubtAfter = 1200 * time.Millisecond
)

// session is one host's standing with this shard. Placements name a session, so
// ending it puts all of the host's actors to sleep with a single write.
type session struct {
	*program
	number    uint64
	host      wire.Addr
	name      string
	version   uint64
	heardAt   time.Duration
	idle      bool // see idle.go
	draining  bool
	load      uint64 // its awake actors, as it last reported
	placed    uint64 // by this shard, since then
	full      bool   // it is near its memory budget
	roundTrip health.Level
	expiry    timer.Timer
	actors    []*actor // those of Home.awake that are placed on it, in no order
	used      bool     // an actor may have been placed on it, in this term or an earlier one
	trial     trial
	unasked   loadLine
	witness   witness

	beside bool // see share.go

	// See spread.go.
	concurrency *wire.Concurrency // nil if its host does not measure that
	strain      time.Duration     // for how long it has been too busy
	farOutFor   time.Duration     // and for how long by far
	spread      *wire.Spread      // what its leases ask, or nil

	dismissedAt time.Duration // when a node last disconnected it on an operator's word, or 0

	// See lease.go.
	usualLease time.Duration // the length that its host asked for
	lease      time.Duration // the length for its last heartbeat
	lateUntil  time.Duration // until when it gets the longest lease
	askedAt    int64         // of its last heartbeat
	leaseEnd   time.Duration // by when all its leases will have run out, including those from earlier leaders
	confirming bool          // a lease waits for a commit

	// See revoke.go.
	silent   bool
	silence  timer.Timer
	silentAt time.Duration         // when that fires, or 0
	revoked  map[revocation]string // with their keys
	record   *wire.Session         // while it is suspended
}

func (h *Home) loadSessions() {
	h.t.Scan(lead.Sessions, "", nil, func(key, value []byte) bool {
		var stored wire.Session
		lead.Decode(value, &stored)
		s := h.addSession(lead.ParseNumber(key), &stored, h.programs.load(&stored))
		s.used = true
		s.leaseEnd = max(s.leaseEnd, h.t.Inherited(h.horizonOf(s)))
		h.t.SendNow(s.host, &wire.Lease{Term: h.t.Number(), Session: s.number})
		return true
	})
	h.programs.sweep()
}

// addSession assumes that the host has just been given a full lease.
func (h *Home) addSession(number uint64, stored *wire.Session, p *program) *session {
	s := &session{program: p, number: number, host: wire.Addr(stored.Host), name: stored.Name, version: stored.HostVersion, draining: stored.Draining}
	s.usualLease = leaseLength(stored.Lease)
	s.lease, s.heardAt = s.usualLease, h.t.Now
	p.add(s)
	s.expiry.Fire = func() { s.onExpiry(h) }
	s.silence.Fire = func() { h.onSilence(s) }
	h.sessions[number], h.byHost[s.host] = s, s
	h.heard(s)
	return s
}

// startSession returns nil if the host's namespace is over its budget.
func (h *Home) startSession(host wire.Addr, m *wire.Heartbeat) *session {
	p := h.admit(m)
	if p == nil {
		return nil
	}
	h.t.Progress.Sessions++
	h.t.SaveProgress()
	stored := &wire.Session{Host: uint64(host), Name: m.Name, HostVersion: m.HostVersion, Lease: m.Lease, KnowsTasks: true}
	h.programs.store(p, m.Methods, stored)
	s := h.addSession(h.t.Progress.HostBase+uint64(h.t.Progress.Sessions), stored, p)
	h.t.Put(lead.Sessions, lead.Number(s.number), stored)
	return s
}

// relist tries again to add a host's methods to the catalog, since the hosts that had filled it may have gone.
// That is not charged to the budget for sessions, or a host with too many methods would keep others from starting.
func (h *Home) relist(s *session, m *wire.Heartbeat) {
	s.relistAt = h.t.Now + relistEvery
	if b := &h.budgetsOfHost(m).announcements; !h.overdrawn(b) {
		methods := h.programs.methodsOf(s)
		if h.announce(b, &wire.Heartbeat{Methods: methods}, 1) {
			h.programs.relist(s.program, methods)
		}
	}
}

// note takes what a heartbeat says of its host.
func (s *session) note(m lead.Heard) {
	s.heardAt, s.askedAt = max(s.heardAt, m.At), m.AskedAt
	s.load, s.placed = m.Load, 0
	s.full = m.Full
	s.concurrency, s.beside = m.Concurrency, m.Beside
	s.roundTrip = health.Level{Sustained: time.Duration(m.SustainedRoundTrip), Peak: time.Duration(m.PeakRoundTrip)}
}

// heard notes that a host may be granted a lease for its last heartbeat.
func (h *Home) heard(s *session) {
	s.setExpiry(h)
	s.leaseEnd = max(s.leaseEnd, s.heardAt+clock.Outlast(s.lease))
	h.endSilence(s)
}

// declareDead ends the session of a host that can hold no lease.
func (h *Home) declareDead(s *session) {
	h.t.Note(event.HostLapsed)
	h.findSuspects(s)
	h.endSession(s)
	if s.used { // or else no call can be waiting for it, and each gateway would search all of its own
		h.recallCalls(s)
	}
}

// recallCalls has the gateways repeat the calls that wait for a host. A frozen host keeps its connections, so they cannot
// tell that those wait in vain.
func (h *Home) recallCalls(s *session) {
	for _, node := range h.t.Roster.NodesOf(h.t.DC()) {
		h.t.Send(node, &wire.Answer{Host: uint64(s.host)})
	}
}

// onHeartbeat renews a host's lease. A host that is new, or was declared dead, gets a new session first.
func (h *Home) onHeartbeat(host wire.Addr, m *wire.Heartbeat) {
	s := h.byHost[host]
	if s == nil {
		h.noteReturn(host)
	} else {
		s.endIdle(h)
	}
	if m.Gone {
		if s != nil {
			h.endSession(s)
		}
		return
	}
	if s != nil && h.remindWitness(s) {
		return // so its session ends
	}
	if s == nil {
		if s = h.startSession(host, m); s == nil {
			return
		}
	}
	h.askWitness(s)
	if s.relistAt != 0 && h.t.Now >= s.relistAt && !s.suspended() {
		h.relist(s, m)
	}
	elapsed := max(0, h.t.Now-s.heardAt)
	s.note(lead.Heard{Heartbeat: m, At: h.t.Now})
	h.chooseLease(s, elapsed > s.usualLease)
	h.heard(s)
	if s.suspended() {
		h.recallRevoked(s)
		return
	}
	if m.Draining && !s.draining {
		h.noteDraining(s)
	}
	h.chooser.review(s, elapsed)
	h.renew(s, m.Patient)
	s.goIdle(h, m)
}

// noteDraining saves that a host is draining. The next leader may hear that its actors have stopped before it hears a
// heartbeat, and must know then that they are being handed over.
func (h *Home) noteDraining(s *session) {
	var stored wire.Session
	h.t.Get(lead.Sessions, lead.Number(s.number), &stored)
	s.draining, stored.Draining = true, true
	h.t.Put(lead.Sessions, lead.Number(s.number), &stored)
}

func (h *Home) endSession(s *session) {
	s.endIdle(h)
	h.t.Delete(lead.Sessions, lead.Number(s.number))
	h.t.Timers.Stop(&s.expiry)
	h.endSilence(s)
	delete(h.sessions, s.number)
	delete(h.byHost, s.host)
	h.programs.end(s)
	h.chooser.forgetSurveys()
	for _, a := range s.actors {
		delete(h.awake, a.binding.Key)
	}
	s.actors = nil
	s.witness.showUpTo(s.witness.sent)
}
