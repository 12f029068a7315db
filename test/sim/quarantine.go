package sim

import (
	"slices"
	"time"

	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// No simulated handler is poison, but a fault that kills a host during a trial looks exactly like one. The guarantees then let Berth
// refuse that one actor for 18 s, and four times as long for each further such host. This file works that time out from what really
// happened to the hosts. Outside it a refusal counts against Berth like any other. Nobody ends a quarantine by hand.

// firstQuarantine has a second to spare, since a shard's age runs a little behind the true time.
const firstQuarantine = 19 * time.Second

// quarantine is the last that a key's home has saved.
type quarantine struct {
	hosts []*host
	// Its time runs only while its shard has a leader, which is certain only once the faults have ended.
	since time.Duration
}

// inspectSuspect requires that a host counts against an actor only if it held a trial of that actor.
func (w *world) inspectSuspect(value []byte) {
	var record wire.Suspect
	lead.Decode(value, &record)
	q := quarantine{since: w.now}
	for _, addr := range record.LostHosts {
		h := w.hosts[wire.Addr(addr)]
		if q.hosts = append(q.hosts, h); !h.tried[record.Key] {
			w.failf("wrongly blamed: %s never held a trial of %s", h.name, record.Key)
		}
	}
	if old := w.quarantines[record.Key]; len(q.hosts) == 0 || slices.Contains(old.hosts, q.hosts[len(q.hosts)-1]) {
		q.since = old.since
	}
	w.quarantines[record.Key] = q
}

// mayRefuseUntil returns when a quarantine must have ended. Hosts that are still alive earn it no time.
func (w *world) mayRefuseUntil(q quarantine) time.Duration {
	if len(q.hosts) == 0 || q.hosts[len(q.hosts)-1].state != dead {
		return 0
	}
	length := firstQuarantine
	for _, h := range q.hosts[:len(q.hosts)-1] {
		if h.state == dead {
			length *= 4
		}
	}
	return max(q.since, w.faultsEnded) + length
}

// longQuarantinesEnd returns when the last of those must have that are longer than a first one.
func (w *world) longQuarantinesEnd() (end time.Duration) {
	for _, q := range w.quarantines {
		if until := w.mayRefuseUntil(q); until > max(q.since, w.faultsEnded)+firstQuarantine {
			end = max(end, until)
		}
	}
	return end
}

// inspectRefusal notes that an operation has met a quarantine which the guarantees allow.
func (w *world) inspectRefusal(op *operation, err *wire.Error) {
	if !err.GetQuarantined() {
		return
	}
	if !err.Retryable() {
		w.failf("not retryable: operation %d gets {%v}", op.Number, err)
	}
	until := w.mayRefuseUntil(w.quarantines[op.key.name])
	op.quarantined = op.quarantined || until != 0 && (w.turmoil || w.now <= until)
}
