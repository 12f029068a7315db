package sim

import (
	"slices"
	"time"

	"berth.dev/berth/internal/attempt"
	"berth.dev/berth/internal/lead"
	"berth.dev/berth/internal/wire"
)

// operatorsDelay is how long an operator takes to end a quarantine. It is the length of a short one.
const operatorsDelay = 18 * time.Second

// endQuarantines is an operator who reads `berth status`, and reschedules the actors that are quarantined for long.
//
// No simulated handler is poison, but a fault that kills a host as its trial begins looks exactly like one. Only that case
// gets help, and the host's own record decides it. Otherwise the actor must come back by itself.
func (w *world) endQuarantines(dc *datacenter, shard wire.Shard) {
	w.after(time.Second, func() { w.endQuarantines(dc, shard) })
	if dc.loss != nil {
		return
	}
	for _, e := range dc.groups[shard].data.table(lead.Suspects) {
		var record wire.Suspect
		lead.Decode(e.value, &record)
		host := w.hosts[wire.Addr(record.MissingHost)]
		if host == nil || host.state != dead || host.lastTried[shard] != record.Key {
			continue
		}
		w.note("sim: an operator ended a quarantine")
		i := slices.IndexFunc(w.keys, func(k *key) bool { return k.name == record.Key })
		switch {
		case i < 0: // an agent, whose operations are not recorded
			dc.client.seek(attempt.Intent{Op: wire.Op_RESCHEDULE, Key: record.Key}, func(*wire.Reply, bool) {})
		case w.keys[i].waiting[dc.index] < maxWaiting:
			w.perform(w.newOperation(dc, w.keys[i], wire.Op_RESCHEDULE), func(*wire.Reply) {})
		}
	}
}
