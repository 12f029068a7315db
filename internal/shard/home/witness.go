package home

import (
	"time"

	"berth.dev/berth/internal/wire"
)

// Disks that have gone back in time look just like disks that lost power before a commit. Only a process that has heard of
// the commit can tell. So nothing that shows a write leaves before the actor's host has heard a beat that covers it.
//
// The host sees to that for all that it sends itself, since it has a beat from Saved or State. Before the home shows a write, in
// a post or an inspection, it sends the host the beat, and waits to hear that the host has kept it. The wait ends with the
// host's session, since a write that has committed must be shown even if its host has died.
//
// A host that was away during a rejoin is asked for its beat when it returns.

// witnessTimeout is how long a host's heartbeats count while it leaves a beat unanswered. One that sent only heartbeats
// could otherwise have the leader keep what waits for ever.
const witnessTimeout = wire.MaxTimeout

// witness is what a session's host and this leader have told each other of the beat.
type witness struct {
	sent, kept uint64
	waiting    []showing // oldest first
	answered   bool      // it has told this leader of the beats that it has
}

// showing is something that may leave once a host has kept a beat.
type showing struct {
	beat  uint64
	since time.Duration
	send  func()
}

// onceWitnessed calls send once an actor's host is a witness of every Save that has committed, or at once if it has no host.
func (h *Home) onceWitnessed(key string, send func()) {
	s := h.sessionOf(key)
	if s == nil || s.witness.kept >= h.savedBeat {
		send()
		return
	}
	w := &s.witness
	w.waiting = append(w.waiting, showing{h.savedBeat, h.t.Now, send})
	if w.sent < h.savedBeat {
		h.sendBeat(s)
	}
}

// sessionOf returns the session in which an actor is or may be awake, or nil.
func (h *Home) sessionOf(key string) *session {
	if a := h.awake[key]; a != nil {
		return a.session
	}
	p, _ := h.readPlacement(key)
	return h.sessions[p.Session]
}

func (h *Home) sendBeat(s *session) {
	s.witness.sent = h.savedBeat
	h.t.SendNow(s.host, &wire.Witness{Beat: h.savedBeat, Seal: h.t.Seal(h.savedBeat), Session: s.number})
}

// remindWitness sends the beat again if anything still waits for it, and reports whether the answer is overdue.
func (h *Home) remindWitness(s *session) (overdue bool) {
	waiting := s.witness.waiting
	if len(waiting) == 0 {
		return false
	}
	h.sendBeat(s)
	return h.t.Now-waiting[0].since > witnessTimeout
}

// askWitness asks a host for its beats until it answers, if it may have been away while the shard went on from old disks.
func (h *Home) askWitness(s *session) {
	if len(h.skips) > 0 && !s.witness.answered {
		h.t.SendNow(s.host, new(wire.Witness))
	}
}

// onWitness takes a host's word that it has kept a beat, which is only its own actors' concern, or else the beats that it has.
func (h *Home) onWitness(host wire.Addr, m *wire.Witness) {
	s := h.byHost[host]
	if m.Kept != 0 {
		if s != nil {
			s.witness.showUpTo(min(m.Kept, s.witness.sent))
		}
		return
	}
	if s != nil {
		s.witness.answered = true
	}
	if m.Seal == h.t.Seal(m.Beat) {
		h.dir.Witness(m.Beat)
		h.dir.WitnessLate(m.Beat, h.skips)
	}
	if m.EarlierBeat != 0 && m.EarlierSeal == h.t.Seal(m.EarlierBeat) {
		h.dir.WitnessLate(m.EarlierBeat, h.skips)
	}
	for _, older := range m.Older[:min(len(m.Older), wire.MaxOlderBeats)] {
		if older.Seal == h.t.Seal(older.Beat) {
			h.dir.WitnessLate(older.Beat, h.skips)
		}
	}
}

func (w *witness) showUpTo(beat uint64) {
	w.kept = max(w.kept, beat)
	for len(w.waiting) > 0 && w.waiting[0].beat <= w.kept {
		send := w.waiting[0].send
		w.waiting[0], w.waiting = showing{}, w.waiting[1:]
		send()
	}
}
