package standby

import (
	"slices"

	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// A lost home's standby has the only copy of nearly all its actors. Each other datacenter tells that heir once which ones it may have
// a copy of too, and is then asked about only those. See recovery/inventory.go.
const (
	// maxInventory is how many keys an inventory may name. A holder with more is asked about every actor.
	maxInventory = 16 << 10
	// A step reads so many entries of the index.
	inventoryPage = 1024
)

// stock has the last inventory that each heir has asked this leader for.
type stock map[wire.DC]*inventory

// inventory reads some sections of the index, on the node's budget. That nearly always takes one step.
type inventory struct {
	h        *Holder
	heir     wire.DC
	query    *wire.InventoryQuery
	job      lead.Job
	sections []section // that are left. Of one with a beat, those with later beats are read too
	from     []byte    // the next key of the first, without its family
	answer   *wire.Inventory
	done     bool
}

// onInventoryQuery says nothing until this shard knows of the declaration, and has its index. The heir repeats.
func (h *Holder) onInventoryQuery(from wire.DC, q *wire.InventoryQuery) {
	last := h.stock[from]
	switch {
	case wire.OfDC(h.t.Progress.FirstLives, q.Home) < q.FirstLife || !h.records.index.whole:
	case len(q.Kinds) == 0 || len(q.Kinds) != len(q.Settings) || len(q.Kinds) != len(q.Beats):
	case last == nil || last.query.Nonce != q.Nonce:
		if last != nil {
			h.t.Cancel(&last.job)
		} else if h.stock == nil {
			h.stock = stock{}
		}
		next := &inventory{h: h, heir: from, query: q, sections: sectionsFor(q), answer: &wire.Inventory{Nonce: q.Nonce}}
		next.job.Step, next.job.Debt, h.stock[from] = next.step, 1, next
		// A scan sees only what is durable. By then that has the declaration, and so the last copy that the home will ever have made here.
		h.t.Confirm(func() {
			if h.stock[from] == next {
				h.t.Background(&next.job, 0)
			}
		})
	case last.done:
		last.send()
	}
}

// sectionsFor lists where a copy that the lost home made can be. Such a record only ever moves to a later one of these, so none is missed.
func sectionsFor(q *wire.InventoryQuery) []section {
	after := slices.Min(q.Beats)
	return []section{{sort: sortHeld, home: q.Home}, {sort: sortPassedOn}, {sort: sortReleased, home: q.Home, beat: after}, {sort: sortBoth, beat: after}}
}

func (in *inventory) step() {
	for room := inventoryPage; len(in.sections) > 0 && len(in.answer.Keys) <= maxInventory; {
		if room -= in.readSection(room); in.from != nil {
			in.h.t.Background(&in.job, 0)
			return
		}
		in.sections = in.sections[1:]
	}
	if in.answer.Complete = len(in.answer.Keys) <= maxInventory && !in.upset(); !in.answer.Complete {
		in.answer.Keys = nil
	}
	slices.Sort(in.answer.Keys)
	in.done = true
	in.send()
}

// readSection reads up to so many entries of the first section, and returns how many it has.
func (in *inventory) readSection(most int) (read int) {
	s, from := in.sections[0], in.from
	if in.from = nil; from == nil {
		from = []byte(s.prefix()[len(s.family()):])
	}
	in.h.t.Scan(lead.CopyIndex, s.family(), from, func(entry, _ []byte) bool {
		if read == most {
			in.from = slices.Clone(entry)
			return false
		}
		read++
		key := string(entry[len(s.prefix())-len(s.family()):])
		// A former standby keeps the record of every copy that it has given up. That tells the heir nothing, if it has all up to then.
		if kind, listed := slices.BinarySearch(in.query.Kinds, wire.KindOf(key)); listed && (!s.hasBeat() || lead.ParseNumber(entry) > in.query.Beats[kind]) {
			in.answer.Keys = append(in.answer.Keys, wire.HashKey(key))
		}
		return true
	})
	return read
}

// upset reports whether some answer to a search would say that a copy may have gone missing.
func (in *inventory) upset() bool {
	h, q := in.h, in.query
	for i, kind := range q.Kinds {
		key := kind + "/"
		if h.dir.Failover.Upset(key, q.Home, q.FirstLife-1) || h.switchedSince(&wire.CopyQuery{Binding: &wire.Binding{Key: key}, Setting: q.Settings[i]}) {
			return true
		}
	}
	return false
}

func (in *inventory) send() {
	t := in.h.t
	t.Send(wire.LeaderAddr(in.heir), &wire.FoundCopy{Inventory: in.answer, LossReportedIn: t.Progress.LossReportedIn})
}

// InventoryQuery returns the question that this datacenter has for the others, as a takeover's heir.
func (h *Holder) InventoryQuery(of *wire.Takeover) *wire.InventoryQuery {
	q := &wire.InventoryQuery{Nonce: h.t.Random(), Home: of.Home, FirstLife: of.FirstLife}
	for _, k := range of.Kinds {
		namespace := wire.NamespaceOf(k.Kind)
		q.Kinds, q.Settings = append(q.Kinds, k.Kind), append(q.Settings, h.t.StandbyOf(namespace).Version)
		q.Beats = append(q.Beats, h.coverage.latest(of.Home, of.FirstLife-1, namespace, false).GetWatermark().GetBeat())
	}
	return q
}

// HasCopyFrom reports whether this datacenter has a copy that the home in a query made while it had the actor.
func (h *Holder) HasCopyFrom(q *wire.CopyQuery) bool {
	r := h.records.get(q.Binding.Key)
	return r.HasState() && r.Id == q.Binding.Id && r.Revision.Arrival == q.Arrival
}
