package outbox

import (
	"time"

	"berth.dev/berth/internal/wire"
)

// Each home gives a party sweepAfter to follow, since its gateway starts its own wait again at each move. An actor that
// kept moving more often would so keep a vanished node's connections for ever. So a move takes along how long each has been absent.
const (
	// longestAbsence bounds the wait over all homes.
	longestAbsence = 3 * sweepAfter
	// A move takes no more along. The others' turn comes once these have been swept.
	maxAbsences = 256
)

// Absences returns what an actor's next home is to be told.
func (o *Outboxes) Absences(key string) (absences []*wire.Absence) {
	if x := o.boxes[key]; x != nil {
		for _, party := range x.stored.Parties {
			if since, absent := x.absent[party]; absent && len(absences) < maxAbsences {
				absences = append(absences, &wire.Absence{Party: party, Ms: uint32(min(o.t.Now-since, longestAbsence).Milliseconds())})
			}
		}
	}
	return absences
}

// resumeAbsences is for an outbox that has just arrived.
func (o *Outboxes) resumeAbsences(x *box, absences []*wire.Absence) {
	x.graceUntil = o.t.Now + sweepAfter
	first := x.graceUntil
	for _, a := range absences {
		if _, absent := x.absent[a.Party]; absent {
			x.absent[a.Party] = o.t.Now - time.Duration(a.Ms)*time.Millisecond
			first = min(first, x.sweepAt(x.absent[a.Party]))
			o.t.Timers.Set(&x.sweeping, max(first, o.t.Now))
		}
	}
}

// sweepAt returns when to sweep a party that has been absent since a time.
func (x *box) sweepAt(since time.Duration) time.Duration {
	return min(max(since+sweepAfter, x.graceUntil), since+longestAbsence)
}
