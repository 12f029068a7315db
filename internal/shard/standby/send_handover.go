package standby

import (
	"slices"

	"berth.dev/berth/internal/wire"
)

// A standby that works is replaced by a handover. A second sender, the successor, seeds the next standby while the first goes on.
// So writes are copied within a second throughout, and no replicated call waits for a seeding, however long that takes.
//
// Until it takes over, nothing counts on the successor: no caller or writer waits for it, and it sends no watermark.
// Its holder is like that of a detour, except that the home releases none of its copies.

func (s *sender) beginHandover(to wire.DC) {
	s.t.Note("began to seed a standby's successor")
	s.saveSuccessor(s.newStream(to))
}

// saveSuccessor gives up any earlier one. The next may be nil.
func (s *sender) saveSuccessor(next *wire.Stream) {
	s.t.Progress.Successors = s.replaceOwn(s.t.Progress.Successors, next)
	s.t.SaveProgress()
	s.reviewSuccessor()
}

// reviewSuccessor keeps a sender for the saved stream's successor, for as long as that may go on.
func (s *sender) reviewSuccessor() {
	saved := s.ownOf(s.t.Progress.Successors)
	if s.stream == nil {
		saved = nil
	} else if saved != nil && (!s.allowed(saved.Standby) || !s.unbroken(saved)) {
		s.saveSuccessor(nil)
		return
	}
	if s.successor != nil && s.successor.stream != saved {
		s.successor.end()
		s.successor = nil
	}
	if s.successor == nil && saved != nil {
		s.successor = newSender(s.origin, s.within)
		s.successor.succeeding = true
		s.successor.adoptSettings()
		s.successor.follow(saved)
	}
}

// reviewHandover runs at each tick, after both senders' own. It returns the one that has the standby from now on.
func (s *sender) reviewHandover() *sender {
	next := s.successor
	switch {
	case next == nil || len(s.ordered) == 0:
	case next.main.takes():
		if next.stream.StalledMs = 0; s.succeeded() {
			s.handOver()
			return next
		}
	case s.main.takes():
		next.stream.StalledMs += uint64(sendEvery.Milliseconds())
		if next.stream.StalledMs >= uint64(s.patience().Milliseconds()) {
			s.stream.Failed |= 1 << next.stream.Standby
			s.saveSuccessor(nil)
		}
		s.t.SaveProgress()
	}
	return s
}

// successorSeeded reports whether the handover waits only for the successor to pass the last watermarks, which then stand still.
func (s *sender) successorSeeded() bool {
	next := s.successor
	return next != nil && next.main.flowing() && !slices.ContainsFunc(next.ordered, func(ns *namespace) bool { return ns.mark.beat == 0 })
}

// succeeded reports whether the successor has passed every watermark that the standby was sent.
// Other datacenters take the highest for that of the present standby.
func (s *sender) succeeded() bool {
	return s.successorSeeded() && !slices.ContainsFunc(s.ordered, func(ns *namespace) bool {
		return s.successor.copied[ns.name].mark.beat <= ns.reported
	})
}

func (s *sender) handOver() {
	s.t.Note("handed over to a standby's successor")
	next := s.successor
	s.saveStream(next.stream)
	s.successor, next.succeeding = nil, false
	next.waits, s.waits = s.waits, waits{}
	s.end()
	for _, w := range next.waits.all {
		w.detoured = nil
	}
	next.attachWaiters()
	next.main.report = true // in the batch that saves the stream, or an election would cost another seeding
	next.main.ping()
}

// keepsCopiesAt reports whether a datacenter is the standby, or its successor. That one's watermark will count on all that it has taken.
func (s *sender) keepsCopiesAt(dc wire.DC) bool {
	stream, next := s.savedStream(), s.ownOf(s.t.Progress.Successors)
	return stream != nil && stream.Standby == dc || next != nil && next.Standby == dc
}
