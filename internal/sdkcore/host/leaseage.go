package host

import (
	"time"

	"berth.dev/berth/internal/wire"
)

// A machine that is paused with its clocks wakes with leases that still seem good. Only the clock of a node tells it otherwise,
// and each call brings a reading of that. See journal/bugs/outside-the-assumptions.md.

// leaseAge says whether the leases were asked for after the host's clock may last have stood still.
type leaseAge struct {
	needed           time.Duration
	shard, failovers time.Duration // when each lease was last asked for
}

// note reports whether some actor may have been waiting for m.
func (r *leaseAge) note(m *wire.Lease) (resumed bool) {
	asked := time.Duration(m.AskedAt)
	resumed = r.shard < r.needed
	r.shard = max(r.shard, asked)
	if m.FailoverDuration > 0 {
		resumed = resumed || r.failovers < r.needed
		r.failovers = max(r.failovers, asked)
	}
	return resumed
}

func (r *leaseAge) covers(a *actor) bool {
	return r.shard >= r.needed && (a.failoverLease == 0 || r.failovers >= r.needed)
}

// NeedLeaseFrom starts no more calls until a lease has come that was asked for at that time or later.
// It must precede each Request, with the time since which its connection shows that the host's clock has run.
func (s *Shard) NeedLeaseFrom(since time.Duration) {
	r := &s.leaseAge
	if since <= r.needed {
		return
	}
	if r.needed = since; r.shard < since {
		s.driver.Heartbeat()
	}
}
