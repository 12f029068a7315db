package sim

import (
	"encoding/binary"
	"fmt"

	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// receiptStep is how far a home lets an actor's receipts exceed what it is charged for.
const receiptStep = 8 << 10

// noQuotas has leaders check what hosts say of sizes, and refuse nothing.
func noQuotas(string) wire.Standing {
	return wire.Standing{Quotas: wire.Quotas{Actors: wire.Unlimited, Keys: wire.Unlimited, StateBytes: wire.Unlimited, ActorBytes: wire.Unlimited}}
}

// inspectUsage requires that the counts on a disk match the data on it after every commit. Any commit may be the last
// before a crash, or the one that a disk is rolled back to.
func (g *group) inspectUsage(b kv.Batch) {
	if !changesUsage(b) {
		return
	}
	g.inspectLeasedActors()
	var (
		stored wire.Usage
		want   wire.Use
	)
	g.data.record(lead.Usages, namespace, &stored)
	start, end := g.data.span(string(lead.Bindings)+namespace+"/", string(lead.Bindings)+namespace+"0")
	for _, e := range g.data.entries[start:end] {
		var r wire.Record
		lead.Decode(e.value, &r)
		want.Keys++
		if !r.Binding.Live() {
			continue
		}
		want.Actors++
		if r.Binding.Home == g.dc.index {
			size := g.inspectSize(e.key[1:], r.Binding)
			want.StateBytes, want.ReceiptBytes = want.StateBytes+size.State, want.ReceiptBytes+size.Receipts
		}
	}
	if stored.Use() != want || stored.UnderstatedIn != 0 {
		g.w.failf("wrong usage: shard %d of %s counts {%v}, and stores %+v", g.shard, g.dc.name, &stored, want)
	}
}

// inspectLeasedActors requires the same of each home's count of the actors that fail over.
func (g *group) inspectLeasedActors() {
	if !g.w.failovers.used {
		return
	}
	var surplus [maxDCs]int64
	start, end := g.data.span(string(lead.Bindings), string(lead.Bindings+1))
	for _, e := range g.data.entries[start:end] {
		var r wire.Record
		if lead.Decode(e.value, &r); r.Binding.Live() && r.Binding.FailoverLease != 0 {
			surplus[r.Binding.Home]--
		}
	}
	for _, home := range g.w.datacenters {
		for _, leased := range recordOf[wire.FailoverHome](g.data, lead.Progress, fmt.Sprint("/failover/", home.index)).GetActors() {
			surplus[home.index] += leased.Count
		}
		if n := surplus[home.index]; n != 0 {
			g.w.failf("wrong count: shard %d of %s counts %d too many actors of %s as failing over", g.shard, g.dc.name, n, home.name)
		}
	}
}

// inspectSize requires that an actor is charged for the state that it has, and returns that charge.
func (g *group) inspectSize(key string, b *wire.Binding) wire.Size {
	var (
		p    wire.Placement
		size wire.Size
	)
	g.data.record(lead.Placements, key, &p)
	prefix := string(lead.States) + b.Id + lead.Number(b.Generation)
	start, end := g.data.span(prefix, string(kv.PrefixEnd([]byte(prefix))))
	for _, e := range g.data.entries[start:end] {
		size.Add([]byte(e.key[len(prefix):]), e.value)
	}
	mark, applying := g.data.Get([]byte(prefix + wire.JournalKey)) // it is then charged for the journal as it was at its commit
	if applying = applying && !g.data.partial(prefix[1:]); applying {
		if final := size.State + g.data.journalGrowth(prefix); final != int64(binary.BigEndian.Uint64(mark)) {
			g.w.failf("wrong size: the journal of %s will leave %d bytes in %s, and its mark says %x", key, final, g.dc.name, mark)
		}
	}
	if size.State > p.StateBytes || size.State < p.StateBytes && !applying || size.Receipts >= p.ReceiptBytes+receiptStep {
		g.w.failf("wrong size: %s charges %s for %+v, and stores %+v", g.dc.name, key, p.Size(), size)
	}
	return p.Size()
}

func changesUsage(b kv.Batch) (changes bool) {
	_ = b.Each(func(_ kv.Op, key, _ []byte) { // it has been applied, so it is well formed
		switch lead.Table(key[0]) {
		case lead.States, lead.Bindings, lead.Placements, lead.Usages:
			changes = true
		default:
		}
	})
	return changes
}
