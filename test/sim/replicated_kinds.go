package sim

import (
	"slices"
	"time"

	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/ops/check"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/shard/states"
	"berth.dev/berth/internal/wire"
)

// replicatedKindSeeds is the bit of a seed with standbySeeds in which every kind is replicated. Each call's answer must say so, and
// replicated.go holds it to that, with no allowance for a standby that is out of reach during a rejoin. Unless some datacenter
// has just lost data, or the standby has been turned off, this file also requires that the state behind each result, part, inner call, message and inspection
// is in two datacenters as it leaves.
const replicatedKindSeeds = 1 << 59

func (w *world) planReplicatedKinds() {
	p := &w.plan
	if p.standby.switched && !w.standbyOn() {
		w.setStandby(true, 0)
	}
	p.standby.kindsWait, p.standby.switched = true, false
	if p.standby.queueBytes > 0 && (w.surge != nil || p.singleLinks || p.oneHome) {
		// These have hundreds of calls or messages under way. A queue of a few bytes carries only some of them in a round trip.
		p.standby.queueBytes = leastRealQueue
	}
}

// kindMayWait reports whether a replicated kind need not run while healQuorum's cuts last: its home is cut off,
// or has rejoined without a datacenter that is. Any other waits only if its home has named that one as a holder.
func (w *world) kindMayWait(k *key) bool {
	b := w.latest[k.name]
	if !w.plan.standby.used || !b.Live() {
		return false
	}
	data := w.datacenters[b.Home].groups[k.shard].data
	return slices.ContainsFunc(w.datacenters, func(dc *datacenter) bool {
		if !w.plan.standby.kindsWait {
			named := recordOf[wire.Promises](data, lead.Progress, "promises/"+lead.Number(uint64(b.Home))).GetHolders()
			return w.outcasts&dc.set() != 0 && data.rejoinedWithout(dc) && quorum.Set(named).Has(dc.index)
		}
		return w.outcasts&dc.set() != 0 && (dc.index == b.Home || data.rejoinedWithout(dc))
	})
}

// rejoinedWithout reports whether a shard has yet to hear from a datacenter since its rejoin.
func (d *disk) rejoinedWithout(dc *datacenter) bool {
	seat := d.seat(dc.index)
	return seat.GetUnsurveyed() != nil && seat.GetLife() >= d.firstLife(dc.index)
}

// endCutsForKinds ends the cuts of a drill before it requires service of a replicated kind, which needs a standby and,
// after a restart, every witness. The shards must serve before that, as they must for any kind.
func (w *world) endCutsForKinds(dc *datacenter) {
	cuts := slices.DeleteFunc(slices.Clone(w.faults), func(f *fault) bool { return f.Kind != check.Cut || f.undo == nil })
	if !w.plan.standby.kindsWait || len(cuts) == 0 {
		return
	}
	w.await(promisedRecovery, "slow recovery when "+w.plan.drill.name, dc.idleShard)
	for _, cut := range cuts {
		w.end(cut)
	}
}

// recopying is how long after a loss a state may still be shown on the strength of the copy that has gone.
const recopying = 10 * time.Second

// lastLoss returns when any datacenter last lost data of a key's shard, or 0.
func (w *world) lastLoss(key string) (at time.Duration) {
	for _, dc := range w.datacenters {
		at = max(at, w.replicated.lostAt[dc.groups[wire.ShardOf(key, w.cluster.Shards)]])
	}
	return at
}

// requireCopied fails unless two datacenters have a state of an actor in which an entry is at least so far along.
func (w *world) requireCopied(what, key, id, entry string, farEnough func(value []byte) bool) {
	shard, b := wire.ShardOf(key, w.cluster.Shards), w.latest[key]
	lostLately := w.lastLoss(key) > 0 && w.now < w.lastLoss(key)+recopying
	if !w.plan.standby.kindsWait || w.standbyNow().Version > 1 || !b.Live() || b.Id != id || lostLately {
		return
	}
	has := func(c contents) bool {
		value, _ := (&disk{c}).handlersValue("", entry)
		return farEnough(value)
	}
	holders := 0
	for _, dc := range w.datacenters {
		data := dc.groups[shard].data
		own, record := data.binding(key), data.copyRecord(key)
		atHome := func(b *wire.Binding) bool {
			return b.GetId() == id && b.Home == dc.index && has(data.contents(states.Of(b)))
		}
		if atHome(own) || atHome(b) || record.GetId() == id && record.HasState() && has(data.copyContents(record)) {
			holders++
		}
	}
	if holders < 2 {
		w.failf("not replicated: %s of %s shows state that is in %d datacenters", what, id, holders)
	}
	w.note("sim: a replicated kind let out what was in two datacenters")
}

func (w *world) requireCountCopied(what, key, id string, count uint32) {
	if count > 0 {
		w.requireCopied(what, key, id, counterKey, func(value []byte) bool { return parseResult(value).count >= count })
	}
}

func (w *world) requireDeedCopied(d *deed, number []byte) {
	w.requireCopied("a message", d.key, d.id, deedKey, func(last []byte) bool { return string(last) >= string(number[:4]) })
}
