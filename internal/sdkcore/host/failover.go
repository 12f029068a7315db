package host

import (
	"time"

	"berth.dev/berth/internal/wire"
)

// An actor that fails over may be given to another datacenter once its home has lost touch with the others. So besides the
// shard's lease it needs the home's failover lease, under the number that came with its state. See journal/automatic-failover.md.

// failoverLease is the highest that the shard has passed on.
type failoverLease struct {
	number uint64
	until  time.Duration
	// stoppedTasks says that tasks have been interrupted since it ran out.
	stoppedTasks bool
}

// extend reports whether some actor may have been waiting for m.
func (l *failoverLease) extend(now time.Duration, m *wire.Lease) (resumed bool) {
	if m.FailoverDuration <= 0 || m.FailoverLease < l.number {
		return false
	}
	if m.FailoverLease > l.number {
		l.number, l.until = m.FailoverLease, 0
	}
	resumed = now >= l.until
	l.until, l.stoppedTasks = max(l.until, time.Duration(m.AskedAt+m.FailoverDuration)), false
	return resumed
}

func (s *Shard) lacksFailoverLease(a *actor) bool {
	return a.failoverLease != 0 && (a.failoverLease != s.failover.number || s.now >= s.failover.until)
}

// leasedFor reports whether an actor may run, and let anything out.
func (s *Shard) leasedFor(a *actor) bool { return s.leased() && !s.lacksFailoverLease(a) }

// interruptFailedOver stops the tasks that may be about to resume in another datacenter. Their steps run outside any turn.
func (s *Shard) interruptFailedOver() {
	l := &s.failover
	if l.number == 0 || l.stoppedTasks || s.now < l.until || s.tasks.runs == 0 {
		return
	}
	l.stoppedTasks = true
	s.eachActor(func(a *actor) {
		if a.failoverLease != 0 && a.tasks != nil {
			a.tasks.interrupt()
		}
	})
}
