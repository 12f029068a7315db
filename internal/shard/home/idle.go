package home

import (
	"time"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// Every host has a session with every shard, but most have actors in only a few. A session is *idle* while both the host and
// this leader say that it has none. The host then needs no lease, so the node holds its heartbeats (lead.IdleHosts). The leader
// reads the latest when it considers the host for an actor, and before it would declare it dead.
//
// To wake an actor there, the leader answers that heartbeat with a lease, which travels with the actor's state. So a lease is
// still only ever the answer to a heartbeat, and is timed from when the node read that. For safety an idle session is therefore
// no different from one whose heartbeats have waited in the inbox, or were lost. See journal/idle-sessions.md.

// goIdle follows the answer to a heartbeat, and does nothing if the leader has any use for the next.
func (s *session) goIdle(h *Home, m *wire.Heartbeat) {
	awaitsWitness := len(s.witness.waiting) > 0 || len(h.skips) > 0 && !s.witness.answered
	if !m.IdleIn(h.t.Shard) || len(s.actors) > 0 || awaitsWitness || s.relistAt != 0 {
		return
	}
	s.idle = true
	s.spread, s.strain, s.farOutFor = nil, 0, 0 // its next lease may be hours away, and must not ask for a step that is long over
	h.t.IdleHosts.Add(h.t.Shard, s.host, lead.Heard{Heartbeat: m, At: s.heardAt})
	s.setExpiry(h)
}

// refresh brings what an idle session knows of its host up to date.
func (s *session) refresh(h *Home) {
	if !s.idle {
		return
	}
	if m := h.t.IdleHosts.Latest(s.host); m.At > s.heardAt {
		s.note(m)
	}
}

// resume answers an idle session's latest heartbeat. The lease may wait for company, since an actor's state follows.
func (s *session) resume(h *Home) {
	if s.idle {
		h.t.Note("leased a shard to an idle host")
		s.endIdle(h)
		h.renew(s, true)
	}
}

// endIdle has the leader handle each of the host's heartbeats again.
func (s *session) endIdle(h *Home) {
	if !s.idle {
		return
	}
	s.idle = false
	if m := h.t.IdleHosts.Remove(h.t.Shard, s.host); m.At > s.heardAt {
		s.note(m)
	}
	h.heard(s)
}

// setExpiry rounds an idle session's time up to when the leader runs anyway. Those timers fire every few seconds for each
// host, and would otherwise each wake it.
func (s *session) setExpiry(h *Home) {
	due := s.endsAt()
	if s.idle {
		due = due.Truncate(lead.ConfirmEvery) + lead.ConfirmEvery
	}
	h.t.Timers.Set(&s.expiry, due)
}

// endsAt returns when the host may be declared dead, if it says no more.
func (s *session) endsAt() time.Duration { return s.heardAt + clock.Outlast(sessionLength) }

func (s *session) onExpiry(h *Home) {
	if s.refresh(h); h.t.Now < s.endsAt() {
		s.setExpiry(h)
	} else {
		h.declareDead(s)
	}
}
