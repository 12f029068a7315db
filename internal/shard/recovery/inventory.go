package recovery

import (
	"slices"
	"time"

	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/wire"
)

// inventories is what the other datacenters have said of their copies, for this one's latest takeover.
//
// A search costs each of them a commit, and its caller the longest round trip. But if the heir has a copy that the lost home made,
// only another of those can be newer. So a datacenter whose inventory shows that it has none counts as having answered.
type inventories struct {
	query *wire.InventoryQuery // nil before the first
	askAt time.Duration
	of    [quorum.MaxDatacenters]heardInventory
}

type heardInventory struct {
	*wire.Inventory        // nil until it has come
	life            uint32 // of its sender. A later one may have other disks
}

func (in *inventories) heard(r *Recoverer, dc wire.DC) *wire.Inventory {
	if in.of[dc].life != r.t.Life(dc) {
		return nil
	}
	return in.of[dc].Inventory
}

// ask asks for those that are missing, unless it has just done so.
func (in *inventories) ask(r *Recoverer) {
	takeover := r.dir.Takeovers.LastFor(r.t.DC())
	if takeover == nil {
		return
	}
	if q := in.query; q == nil || q.Home != takeover.Home || q.FirstLife != takeover.FirstLife {
		*in = inventories{query: r.Holder.InventoryQuery(takeover)}
	}
	if r.t.Now < in.askAt {
		return
	}
	in.askAt = r.t.Now + resendAfter
	for dc := range r.t.Cluster.Everyone().All() {
		if in.heard(r, dc) == nil && r.dir.Hears(dc) {
			r.t.Send(wire.LeaderAddr(dc), &wire.FindCopy{Inventory: in.query})
		}
	}
}

func (in *inventories) take(r *Recoverer, from wire.DC, m *wire.Inventory) {
	if in.query != nil && m.Nonce == in.query.Nonce {
		in.of[from] = heardInventory{m, r.t.Life(from)}
	}
}

// ruleOut returns the datacenters whose answers to a query could change nothing, and why any others must be asked.
func (in *inventories) ruleOut(r *Recoverer, q *wire.CopyQuery) (without quorum.Set, why Step) {
	b := q.Binding
	// An heir that has rejoined since may have forgotten that it had recovered the actor, and had sent its standby more.
	source, adopted := r.source(b)
	if !adopted || !source.Inherited || b.HomeLife != r.t.Life(r.t.DC()) || b.FailoverLease != 0 {
		return 0, Searched
	}
	if in.ask(r); in.query == nil || source.Home != in.query.Home || source.FirstLife != in.query.FirstLife {
		return 0, SearchedNoInventory
	}
	if i, listed := slices.BinarySearch(in.query.Kinds, wire.KindOf(b.Key)); !listed || in.query.Settings[i] != q.Setting {
		return 0, SearchedNoInventory
	}
	if !r.Holder.HasCopyFrom(q) {
		return 0, SearchedNoCopy
	}
	why = SearchedNoInventory
	for dc := range r.t.Cluster.Everyone().All() {
		heard := in.heard(r, dc)
		_, named := slices.BinarySearch(heard.GetKeys(), wire.HashKey(b.Key))
		if heard.GetComplete() && !named {
			r.t.Note("recovered an actor after a takeover without asking some datacenter")
			without = without.With(dc)
		}
		if named {
			why = SearchedNamed
		}
	}
	return without, why
}
