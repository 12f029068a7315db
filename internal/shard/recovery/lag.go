package recovery

import "time"

// The state of a lost home is in one datacenter until it has been adopted, recovered and copied again. An operator takes a lag
// of nothing to mean that a further loss is safe. So that whole time counts as lag, and not only once the sweep has found an orphan.

const (
	// LeastLag is how long a home has been silent before it can be declared lost.
	LeastLag = 3 * time.Second
	// senderTicks covers the age of a sender's figure for its lag.
	senderTicks = 500 * time.Millisecond
)

// exposure is the last period in which some state here may have had no second copy, and was in no sender's queue. Both are 0 if none.
type exposure struct {
	since, until time.Duration
	open         bool
}

func (e *exposure) watch(r *Recoverer) {
	exposed := r.exposed()
	if exposed && !e.open {
		e.since = r.t.Now
	}
	if exposed || e.open {
		e.until = r.t.Now
	}
	e.open = exposed
}

// exposed is true of a declaration that the sweep has yet to take up, too.
func (r *Recoverer) exposed() bool {
	return len(r.jobs) > 0 || r.sweep.mayHaveOrphans() || r.sweep.inherited || r.sweep.mayHaveInherited() || r.declarations() != r.sweep.cause.declarations
}

// Lag returns the lag of the shard's copies, given that of its sender. What has been recovered counts until the sender has passed it.
func (r *Recoverer) Lag(sender time.Duration) time.Duration {
	e, now := &r.exposure, r.t.Now
	if e.watch(r); !e.open && (e.until == 0 || now-sender-senderTicks > e.until) {
		return sender
	}
	return max(sender, LeastLag+now-e.since)
}
