package standby

import "time"

// Reading the store for copies runs on the leader's thread. It yields to the home's own work until an answered Save is overdue
// at the standby. From then on it has half of the time, however busy the leader is: the copy of an overloaded home would
// otherwise fall behind without bound, and all of that would be lost with the home.
const (
	// Otherwise it takes at most workPerStep of each stepEvery.
	stepEvery   = 20 * time.Millisecond
	workPerStep = 4 * time.Millisecond
	// longestStep bounds what a step that comes late makes up for, since calls wait behind it.
	longestStep  = 40 * time.Millisecond
	overdueAfter = 3 * sendEvery
)

// About what reading takes. The package has no clock with which to measure that.
const (
	scanCost   = time.Microsecond      // of one record
	readCost   = 20 * time.Microsecond // of one record by its key
	cursorCost = 60 * time.Microsecond
	byteCost   = 2 * time.Nanosecond
)

// share is a sender's part of the leader's time.
type share struct {
	credit time.Duration // what is left of this step's
	paidAt time.Duration
	behind bool // a Save was overdue at the last tick
}

// divided gives the senders with a list one budget between them.
func (s *sender) divided(budget time.Duration) time.Duration {
	if s.within == 0 {
		return budget
	}
	return budget / time.Duration(max(1, s.confined))
}

func (s *sender) workPerStep() time.Duration { return s.divided(workPerStep) }

// pay begins a new step's credit, if that is due.
func (s *sender) pay() {
	elapsed, budget := s.t.Now-s.paidAt, workPerStep
	if elapsed < stepEvery {
		return
	}
	if s.behind {
		budget = min(elapsed/2, longestStep)
	}
	s.credit, s.paidAt = min(s.credit, 0)+s.divided(budget), s.t.Now
}

// mayRead reports whether this step has time left to read the store, and need not leave that to the home's own writes.
func (s *sender) mayRead() bool { return s.credit > 0 && (s.behind || !s.t.Congested()) }

// hasOverdueSave counts only this term's Saves. A seeding, or a search after an election, makes nothing overdue by itself.
// Nor do the Saves that a seeding's last standby missed: it may last for hours, beside the recovery of that datacenter's actors.
func (s *sender) hasOverdueSave() bool {
	for _, ns := range s.ordered {
		if ns.missedSaves > 0 || ns.scan != nil && ns.scan.saves > 0 && ns.scan.since.beat != 0 {
			return true
		}
	}
	for _, a := range s.main.all {
		if a.dropped > 0 || len(a.saves) > 0 && s.t.Now-a.saves[0].written.at >= overdueAfter {
			return true
		}
	}
	return false
}

// keptForScans returns how many more of the queue's places only a scan may have. Busy actors would keep theirs, and newer
// Saves would take each that came free, so a Save that had found none would never be copied.
func (s *sender) keptForScans() int {
	if !s.behind || len(s.scans.active) == 0 {
		return 0
	}
	return max(0, s.main.maxActors()/4-s.main.checking)
}
