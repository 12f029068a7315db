package standby

import (
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/shard/states"
	"berth.dev/berth/internal/wire"
)

// To read a small state from the store costs the home ten times as much as to send a delta, and the holder must then erase the old
// copy. So a stale actor keeps the Saves that the standby lacks, merged and encoded as one delta, for as long as they are small and
// there is room. Most actors overwrite the same few keys, so that takes about a hundred bytes however long a cut lasts.

// maxPacked bounds the work of merging, which is repeated for each Save.
const maxPacked = 4 << 10

// pack merges consecutive Saves, and leaves out their brief receipts. It returns nothing if they are too large to keep.
func (o *outbound) pack(b *wire.Binding, saves []queuedSave, replaces string) string {
	room, size := min(o.s.queueBytes(), o.backlogRoom()-o.backlog.bytes)-o.backlog.stale.packed+len(replaces), 0
	for _, save := range saves {
		size += save.bytes
	}
	if len(saves) == 0 || room <= 0 || size > mergeBytes {
		return ""
	}
	first, last := saves[0], saves[len(saves)-1]
	d := wire.Delta{Revision: &wire.Revision{Generation: last.To.Generation, Seq: last.To.Seq}, Traits: last.Traits()}
	if !first.Blank {
		d.Base = &wire.Revision{Generation: first.From.Generation, Seq: first.From.Seq}
	}
	d.Entries, d.OmitsReceipts = o.merge(&queued{binding: b, dropped: len(saves)}, saves)
	if d.SizeVT() > min(room, maxPacked) {
		return ""
	}
	return string(wire.Marshal(&d))
}

// unpack returns the one Save that stands for those that were packed. The first of them was written at a moment, or later.
func unpack(packed string, written moment) queuedSave {
	var d wire.Delta
	lead.Decode([]byte(packed), &d)
	traits := d.GetTraits()
	return queuedSave{
		Save: states.Save{
			From: states.SaveNumber{Generation: d.Base.GetGeneration(), Seq: d.Base.GetSeq()}, Blank: d.Base == nil,
			To: states.SaveNumber{Generation: d.Revision.GetGeneration(), Seq: d.Revision.GetSeq()}, Entries: d.Entries,
			StateBytes: traits.GetStateBytes(), HostVersion: traits.GetHostVersion(), Note: traits.GetNote(), Written: traits.GetWritten(),
		},
		written: written, bytes: weigh(d.Entries), omitsReceipts: d.OmitsReceipts,
	}
}

// staleSaved follows the Save of an actor that has no place in the queue.
func (o *outbound) staleSaved(b *wire.Binding, ns *namespace, save states.Save) {
	old, stale := ns.stale.get(b.Key)
	saves := []queuedSave{{Save: save, bytes: weigh(save.Entries)}}
	switch {
	case !save.To.After(save.From) || stale && old.packed == "":
		saves = nil
	case stale:
		if saves = []queuedSave{unpack(old.packed, moment{}), saves[0]}; saves[0].To != save.From {
			saves = nil
		}
	}
	next := staleActor{packed: o.pack(b, saves, old.packed), saves: max(old.saves, old.saves+1), small: o.isSmall(save.StateBytes)}
	if stale {
		ns.stale.replace(b.Key, old, next)
		return
	}
	o.forget(ns, b.Key, o.s.now(), next)
	if o.owesSaves(ns) {
		o.arrears.stale++
	}
}

// staleChanged follows any other change to an actor that has no place in the queue. No delta describes that.
func (o *outbound) staleChanged(b *wire.Binding, ns *namespace) {
	if old, stale := ns.stale.get(b.Key); stale {
		ns.stale.replace(b.Key, old, staleActor{saves: old.saves})
	} else {
		o.forget(ns, b.Key, o.s.now(), staleActor{})
	}
}

// takeStale makes an actor that has just been queued responsible for its earlier writes.
func (o *outbound) takeStale(a *queued, was staleActor) {
	a.oldest, a.dropped, a.small = earlier(a.oldest, was.cohort.since), int(was.saves), was.small
	if was.packed != "" {
		if save := unpack(was.packed, was.cohort.since); save.To == a.number {
			a.saves, a.base, a.whole, a.dropped = append(a.saves, save), save.From, false, a.dropped-1
			o.hold(a, save.bytes)
			return
		}
	}
	a.whole, a.probe = a.whole || was.small, true
}
