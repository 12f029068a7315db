package home

import (
	"slices"

	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/shard/states"
	"berth.dev/berth/internal/wire"
)

const (
	// A step reads stopPage placements, and looks up at most stopReads of them.
	stopPage, stopReads = 256, 24

	// Under this key, the table Progress says whether any actor may be running from older state that no operator has accepted.
	// Release 0.3.0 would not keep it up, so it is missing until a pass has ended under the cluster's version 4.
	unacceptedKey                  = "unaccepted"
	noneUnaccepted, someUnaccepted = "none", "some"
)

// stopper stops the actors that are running, and have yet to be told of a late loss (late.go), or that an operator has accepted
// their older state. Only the placements show which ones an earlier leader woke, so it reads them all.
//
// A declaration accepts the state that is recovered after it. So the release that follows seldom concerns any actor, and is spared the pass.
type stopper struct {
	h   *Home
	job lead.Job

	begun bool // some pass has, in this term
	woken int  // actors with state that is not accepted, in this term
	pass  stopPass
}

type stopPass struct {
	// These are as of its beginning: how many late losses were known, the version of the decision on holds, and stopper.woken.
	losses  int
	release uint64
	woken   int

	next       []byte // the first key of the next page
	stopped    bool   // some actor
	unaccepted bool   // it has met one that runs from such state
}

func (s *stopper) open(h *Home) {
	s.h, s.job.Step = h, s.step
	s.start()
	h.t.Every(lead.ConfirmEvery, func() {
		if !s.begun && h.t.ClusterVersion() >= wire.Version4 && h.dir.Serving() {
			if s.begun = true; s.saved() == "" {
				s.beginPass(false)
			}
		}
	})
}

func (s *stopper) saved() string {
	value, _ := s.h.t.Read(lead.Progress, unacceptedKey)
	return string(value)
}

// onUnaccepted belongs in the batch that wakes an actor from older state which no operator has accepted.
func (s *stopper) onUnaccepted() {
	if s.woken++; s.saved() == noneUnaccepted {
		s.h.t.PutValue(lead.Progress, unacceptedKey, []byte(someUnaccepted))
	}
}

// start follows a late loss or a release. An actor that wakes from now on is marked, or accepted, as it does.
func (s *stopper) start() {
	h := s.h
	switch release := h.dir.Holds().Decided.GetVersion(); {
	case int(h.losses.LateStopped) != len(h.losses.Late):
	case h.losses.ReleaseStopped == release:
		return
	case s.saved() == noneUnaccepted:
		h.changeLosses(func(all *wire.Losses) { all.ReleaseStopped = release })
		return
	}
	s.begun = true
	s.beginPass(true) // until it ends, those actors answer from state that lacks writes, or refuse their calls
}

// beginPass waits for a commit, since a pass sees only placements that are durable.
func (s *stopper) beginPass(urgent bool) {
	h := s.h
	pass := stopPass{losses: len(h.losses.Late), release: h.dir.Holds().Decided.GetVersion(), woken: s.woken, unaccepted: h.t.ClusterVersion() < wire.Version4}
	h.t.Then(func() {
		if s.pass = pass; urgent {
			s.job.Debt = 1
		}
		h.t.Background(&s.job, 0)
	})
}

// step reads a page of placements. Passes are repeated until one finds nothing, since an order may be lost.
func (s *stopper) step() {
	h, pass := s.h, &s.pass
	for _, key := range s.readPage() {
		b := h.dir.Binding(key)
		if !h.dir.Owns(b) {
			continue
		}
		pass.unaccepted = pass.unaccepted || unaccepted(h, b)
		if unmarkedLateLoss(h.losses, b, h.t.Get) == nil && !h.newlyAccepted(b) {
			continue
		}
		if a, _ := h.placement(b); a != nil {
			h.t.Note("stopped an actor to tell it of a late loss")
			h.order(wire.Order_STOP, a)
			pass.stopped = true
		}
	}
	switch {
	case pass.next != nil:
		h.t.Background(&s.job, 0)
	case pass.stopped:
		pass.stopped = false
		h.t.Background(&s.job, resendEvery)
	default:
		s.endPass()
	}
}

// readPage returns the keys of the actors that may be running, and may have met a loss.
func (s *stopper) readPage() (placed []string) {
	h, from, read := s.h, s.pass.next, 0
	s.pass.next = nil
	h.t.Scan(lead.Placements, "", from, func(key, value []byte) bool {
		if read == stopPage || len(placed) == stopReads {
			s.pass.next = slices.Clone(key)
			return false
		}
		read++
		if a := h.awake[string(key)]; a != nil && !h.stateLost(a.binding) {
			return true
		}
		var p wire.Placement
		if lead.Decode(value, &p); h.sessions[p.Session] != nil && p.ReservedIn != h.t.Number() {
			placed = append(placed, string(key))
		}
		return true
	})
	return placed
}

func (s *stopper) endPass() {
	h, pass := s.h, &s.pass
	if int(h.losses.LateStopped) != pass.losses || h.losses.ReleaseStopped < pass.release {
		h.changeLosses(func(all *wire.Losses) { all.LateStopped, all.ReleaseStopped = uint32(pass.losses), pass.release })
	}
	if !pass.unaccepted && pass.woken == s.woken {
		h.t.PutValue(lead.Progress, unacceptedKey, []byte(noneUnaccepted))
	}
}

// unaccepted reports whether an actor's state is as a loss left it, and a release may yet accept it.
func unaccepted(h *Home, b *wire.Binding) bool {
	if !h.stateLost(b) {
		return false
	}
	note := h.states.Note(states.Of(b))
	return unchanged(note) && note.Token == 0 && !note.Accepted
}
