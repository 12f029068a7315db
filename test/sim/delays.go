package sim

import (
	"slices"
	"time"

	"berth.dev/berth/internal/ops/check"
	"berth.dev/berth/internal/shard/directory"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// The promises let two things delay the recovery of an actor's state: a datacenter that is neither in reach nor declared lost,
// and the 30 s for which a copy's last Save may be repeated. This file finds both from the disks, and not from what Berth says.

// longestReceiptWait bounds how long the checks wait for that, since a shard's age stands still while it has no leader.
const longestReceiptWait = 4 * receiptLife

// awaitsRecovery returns the binding of a key's actor if its home's disks show that it must be recovered, and otherwise nil.
func (w *world) awaitsRecovery(key string) *wire.Binding {
	b := w.latest[key]
	if !w.plan.standby.used || !b.Live() {
		return nil
	}
	home := w.datacenters[b.Home]
	mayHaveCopies := slices.ContainsFunc(home.nodes, func(n *node) bool {
		setting := n.standbySettings().Of(namespace)
		return setting.EverOn() || !setting.Known || setting.Version < w.standbyNow().Version
	})
	if !mayHaveCopies || !home.groups[wire.ShardOf(key, w.plan.shards)].data.unrecovered(b) {
		return nil
	}
	return b
}

// recoveryIsCutOff reports whether an actor's recovery needs an answer that healQuorum keeps from it.
func (w *world) recoveryIsCutOff(k *key) bool {
	b := w.awaitsRecovery(k.name)
	if b == nil {
		return false
	}
	data := w.datacenters[b.Home].groups[k.shard].data
	return slices.ContainsFunc(w.datacenters, func(dc *datacenter) bool {
		lost := data.seat(dc.index).GetLife() < data.firstLife(dc.index)
		replaced := directory.Adoption(b) != nil && b.Adoption.Home == dc.index && data.lossLife() <= b.HomeLife
		replaced = replaced && !w.failoverMayLackCopies(b, data)
		return dc.index != b.Home && !lost && !replaced && w.outcasts&(dc.set()|w.datacenters[b.Home].set()) != 0
	})
}

// waitsForReceipts reports whether some actor must be recovered from a copy that lacks receipts of the last 30 s.
// That wait goes on if the copy is erased meanwhile, as when the standby is turned off and on again.
func (w *world) waitsForReceipts() bool {
	if !w.plan.standby.used {
		return false
	}
	waits := false
	for key := range w.latest {
		b, shard := w.awaitsRecovery(key), wire.ShardOf(key, w.plan.shards)
		if b == nil {
			continue
		}
		own := w.datacenters[b.Home].groups[shard].data.revision(b)
		for _, dc := range w.datacenters {
			data := dc.groups[shard].data
			if r := data.copyRecord(key); r.HasState() && r.Revision.Compare(own) > 0 {
				if r.UsableAt == 0 { // it lacks no receipt
					continue
				}
				left := min(time.Duration(r.UsableAt)*time.Millisecond, time.Duration(r.ChangedAt)*time.Millisecond+receiptLife) - data.age()
				w.receiptsExpire[b.Id] = max(w.receiptsExpire[b.Id], w.now+left)
			}
		}
		waits = waits || w.now < w.receiptsExpire[b.Id]
	}
	return waits
}

func (d *disk) age() time.Duration {
	if value, ok := d.Get([]byte{byte(lead.Ages)}); ok {
		return time.Duration(lead.ParseNumber(value))
	}
	return 0
}

// watchRecoveries notes when each key's actor last awaited its recovery.
func (w *world) watchRecoveries() {
	w.every(raftTick, func() {
		w.waitsForReceipts()
		for _, k := range w.keys {
			if w.awaitsRecovery(k.name) != nil {
				k.recoveringAt = w.now
			}
		}
	})
}

// metRecovery reports whether an operation, which has just failed, was refused or held up by its actor's recovery.
// That the recovery ends in time is for await to require.
func (w *world) metRecovery(op *operation) bool {
	timedOut := op.Code == check.Timeout || op.Code == check.NotReplicated && op.Answered-op.Sent >= op.timeout*9/10 // as a held reply says it
	// A refusal at home takes under a millisecond, so watchRecoveries seldom looks while it is under way.
	return (op.Code == check.Unavailable || timedOut) && (op.key.recoveringAt >= op.Sent || w.awaitsRecovery(op.key.name) != nil)
}

// replacesByRecovery reports whether the state under a prefix awaits recovery, so that inspectRecovery judges what takes its place.
func (g *group) replacesByRecovery(prefix string) bool {
	return slices.ContainsFunc(g.data.table(lead.Bindings), func(e entry) bool {
		b := g.own(e.key[1:])
		return b != nil && statePrefix(b) == prefix && g.w.plan.standby.used && g.data.unrecovered(b)
	})
}
