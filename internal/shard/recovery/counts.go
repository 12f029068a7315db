package recovery

import "time"

// Step is something that can happen to an actor, or to a request for it, after a loss.
type Step int

// The steps that are counted.
const (
	// A request has made this datacenter inherit an actor, or propose to adopt one.
	Inherited Step = iota
	Adopted
	// The sweep has begun on an actor that nobody had called.
	Swept
	// An heir has asked other datacenters for an actor's copies: it has none itself, an inventory is missing, or one names the actor.
	SearchedNoCopy
	SearchedNoInventory
	SearchedNamed
	// Any other recovery has asked them, as each must.
	Searched
	Recovered
	// A request was told to try again: a takeover is pending, this node is short of room, or too many adoptions are under way.
	PutOffPending
	PutOffBusy
	PutOffAdoptions
	// A request was sent back to its gateway for a turn, as most are once.
	PutOffTurn

	steps
)

// String names a step in metrics and in the log.
func (s Step) String() string {
	return [steps]string{
		"inherited", "adopted", "swept", "searched_no_copy", "searched_no_inventory", "searched_named", "searched", "recovered",
		"put_off_pending", "put_off_busy", "put_off_adoptions", "put_off_turn",
	}[s]
}

// Counts has how often each step was taken in a term.
type Counts [steps]uint64

// Report is what a leader has done after losses, and how it stands.
type Report struct {
	Counts   Counts
	UnderWay int
	// Queueing is as in lead.Term.
	Queueing time.Duration
}

// Report returns the present figures.
func (r *Recoverer) Report() Report { return Report{r.counts, r.Pending(), r.t.Queueing} }
