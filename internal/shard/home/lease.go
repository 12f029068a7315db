package home

import (
	"time"

	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// A lease lets a host run handlers and release results. It is shorter than the host's session, so that a silent host's
// actors can be taken from it one by one (revoke.go) well before it is declared dead and loses them all.
//
// A leader may have been replaced without knowing it. So no lease ends later than a *horizon* after the leader last
// committed, and a new leader waits for that long before it takes any actor. The horizon is normally just over the lease,
// which keeps that wait short. But then no lease could be granted while commits are slow. So a leader whose last commit
// is old saves that it uses the longest horizon, and goes back once commits have been prompt for a while.
//
// A short lease suits only a host that is prompt. An overloaded one would spend much of its time without a lease, and each
// revocation would add wakes, trials and repeated calls to the load of the others. So a host that has been *late* gets the
// longest lease for a while, which also needs the longest horizon.
const (
	horizonMargin = 100 * time.Millisecond
	// A lease that the short horizon cuts by more than this might not last until the next heartbeat is answered.
	maxLeaseCut = 400 * time.Millisecond
	// longHorizonLasts must exceed the longest horizon. A successor would otherwise not wait for the leases of
	// this leader's predecessor, or for a late host's.
	longHorizonLasts = 4 * time.Second
	// latenessLasts is how long a host keeps the longest lease after it was last late.
	latenessLasts = 10 * time.Second
)

// horizon says how far beyond its last commit this leader may grant leases.
type horizon struct {
	long     bool          // Progress.LongHorizon is set and durable
	neededAt time.Duration // when the short one last would not have done, or when the term began
}

// leaseLength returns the length of the leases of a host that has asked for the given one.
func leaseLength(asked int64) time.Duration {
	if asked == 0 {
		return lead.LongestLease
	}
	return min(max(time.Duration(asked), wire.ShortestLease), lead.LongestLease)
}

func (s *session) shortHorizon() time.Duration {
	return min(s.usualLease+horizonMargin, lead.LongestLease)
}

func (h *Home) horizonOf(s *session) time.Duration {
	if h.horizon.long {
		return lead.LongestLease
	}
	return s.shortHorizon()
}

// renew answers a host's last heartbeat with a lease.
func (h *Home) renew(s *session, patient bool) {
	// The closure must not read s.askedAt or s.lease. By the time that it runs, those may be from a heartbeat which came
	// after a revocation, and the commit that it waited for would not cover the session's return.
	askedAt, length := s.askedAt, s.lease
	h.t.Once(lead.Sessions, lead.Number(s.number), func() { h.grant(s, askedAt, length, patient) })
	h.adjustHorizon(s)
	if h.t.Lease(h.horizonOf(s)) >= s.usualLease-maxLeaseCut || s.confirming {
		return
	}
	// This leader is new, or has not committed for a while. Without a second answer the host would stall until its next heartbeat.
	s.confirming = true
	h.t.Confirm(func() {
		s.confirming = false
		h.grant(s, askedAt, length, false)
	})
}

// grant sends a lease. The host's clock read askedAt before s.heardAt, so the lease ends before s.leaseEnd.
//
// An idle session's heartbeat may have come after this turn began, and long after if the leader was held up meanwhile.
// Its lease must be that much shorter, or it would end beyond the horizon.
func (h *Home) grant(s *session, askedAt int64, length time.Duration, patient bool) {
	duration := min(length, h.t.Lease(h.horizonOf(s)-max(0, s.heardAt-h.t.Now)))
	f := h.t.Frame(s.host, h.Failover.passOn(s, &wire.Lease{
		Term: h.t.Number(), Session: s.number, AskedAt: askedAt, Duration: int64(duration), Quotas: h.quotas(s),
		ClusterVersion: h.t.ClusterVersion(), TakesEphemeral: true, RejoinFence: h.dir.RejoinFence(), Spread: s.spread,
	}))
	f.Lazy = patient
	h.t.Transmit(f)
}

// adjustHorizon changes to the long horizon if the short one would cut a host's lease too much, and back again.
func (h *Home) adjustHorizon(s *session) {
	hasCommitted := !h.t.ConfirmedAt().IsZero()
	commitIsOld := hasCommitted && h.t.Lease(s.shortHorizon()) < s.usualLease-maxLeaseCut
	needed := s.shortHorizon() < lead.LongestLease && (commitIsOld || s.lease > s.usualLease)
	if needed {
		h.horizon.neededAt = h.t.Now
	}
	switch {
	case needed && !h.t.Progress.LongHorizon:
		h.t.Note("lengthened the horizon of leases")
		h.t.Progress.LongHorizon = true
		h.t.SaveProgress()
		// It counts only once every successor is sure to read it.
		h.t.Then(func() { h.horizon.long = true })
	case h.horizon.long && h.t.Now-h.horizon.neededAt > longHorizonLasts:
		h.t.Note("shortened the horizon of leases")
		h.horizon.long, h.t.Progress.LongHorizon = false, false
		h.t.SaveProgress()
	}
}

// NoteHeartbeatWait hears how long the next heartbeat was in the leader's inbox, where it queues behind its namespace's Saves.
func (h *Home) NoteHeartbeatWait(wait time.Duration) { h.heartbeatWait = wait }

// chooseLease sets the length of the lease that answers a heartbeat. It must come before Home.heard.
func (h *Home) chooseLease(s *session, lapsed bool) {
	// A lease runs from when it was asked for, so if answers took as long as a lease, each would have run out when it arrived.
	delayed := s.roundTrip.Sustained+h.heartbeatWait > s.usualLease/3
	if lapsed || delayed {
		s.lateUntil = h.t.Now + latenessLasts
	}
	length := s.usualLease
	if h.t.Now < s.lateUntil {
		length = lead.LongestLease
	}
	if length > s.lease {
		h.t.Note("lengthened a late host's lease")
	}
	s.lease = length
}
