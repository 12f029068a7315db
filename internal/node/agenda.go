package node

import (
	"slices"
	"time"

	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// maxTaken is how many letters of each kind a leader has out of its inbox at a time.
const maxTaken = 256

// agenda is the letters that a leader has taken from its inbox, and says which is next. Only that leader's turns use it.
//
// Letters go in the order in which they came, but one that keeps a lease passes the calls once it has waited for wire.ControlPatience.
// Claims from abroad come at the pace of the quickest majority, so they can bury a slower leader for as long as they last.
// Its hosts would then lose their actors, and its actors fail over, though nothing had failed.
type agenda struct {
	calls, leases       []letter
	reads, patientReads readQueue
	// These count from the start of those.
	doneCalls, doneLeases int
}

func (a *agenda) len() int {
	return len(a.calls) - a.doneCalls + len(a.leases) - a.doneLeases + len(a.reads) + len(a.patientReads)
}

// fill begins a turn.
func (a *agenda) fill(in *inbox) {
	a.calls, a.leases = in.calls.take(a.calls), in.leases.take(a.leases)
}

// next returns a letter, if there is one. Unless mayPass is set it keeps to their order, so that a flood of heartbeats starves no call.
func (a *agenda) next(now time.Duration, mayPass bool) (_ letter, ok bool) {
	calls, leases := a.calls[a.doneCalls:], a.leases[a.doneLeases:]
	switch {
	case len(leases) > 0 && (len(calls) == 0 || leases[0].at <= calls[0].at || mayPass && now-leases[0].at >= wire.ControlPatience):
		a.doneLeases++
		return leases[0], true
	case len(calls) > 0:
		a.doneCalls++
		return calls[0], true
	}
	return letter{}, false
}

// dropAll counts everything as done.
func (a *agenda) dropAll() {
	a.doneCalls, a.doneLeases, a.reads, a.patientReads = len(a.calls), len(a.leases), nil, nil
}

// tidy ends a turn. It lets go of the letters that are done.
func (a *agenda) tidy() {
	a.calls, a.leases = slices.Delete(a.calls, 0, a.doneCalls), slices.Delete(a.leases, 0, a.doneLeases)
	a.doneCalls, a.doneLeases = 0, 0
}

// addReads takes reads that have run.
func (a *agenda) addReads(reads []*lead.Read) {
	for _, r := range reads {
		if r.Patient {
			a.patientReads = append(a.patientReads, r)
		} else {
			a.reads = append(a.reads, r)
		}
	}
}

// readQueue is first in, first out.
type readQueue []*lead.Read

// pop returns nil if there is none.
func (q *readQueue) pop() (r *lead.Read) {
	if len(*q) > 0 {
		r, (*q)[0], *q = (*q)[0], nil, (*q)[1:]
	}
	return r
}
