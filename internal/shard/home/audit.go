package home

import (
	"bytes"
	"slices"
	"time"

	"berth.dev/berth/internal/base/timer"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/shard/states"
	"berth.dev/berth/internal/wire"
)

// A host could fill the disk by saying that its new entries replace old ones. So the home adds up the bytes that it has had
// to take on trust, and at random points in that count it measures the actor that is being saved. On average that is once
// for each auditEvery bytes plus auditRatio times the actor's size, which is also about what a host can hide before it is caught.
//
// From then on this shard charges the namespace for every byte that it writes, until an operator next changes the namespace.

const (
	auditEvery = 16 << 20
	auditRatio = 8
	largeActor = 128 << 20 // a larger one is measured as often
	// An audit reads one page at a time, so that calls do not wait for it.
	auditPageBytes = 64 << 10
	maxAuditPage   = 4 << 20
	auditPause     = 5 * time.Millisecond
	// An actor's age, its mark and the time of its next alarm are not in its size.
	auditSlack = 1 << 10
)

type auditor struct {
	tenants map[string]*audited // by namespace
	queue   []*audited          // those with actors to measure, in turn
	current *audit
	draws   uint64
	timer   timer.Timer

	recounts recounts
}

// audited is one namespace. They take turns, so that one cannot delay another's audits.
type audited struct {
	namespace     string
	understatedIn uint64 // as in its usage
	untilNext     int64  // bytes taken on trust
	actors        []*wire.Binding
	space         spaceUse
	marks         markUse
}

// maxAudits bounds the actors of one namespace that wait to be measured.
const maxAudits = 64

// audit is the measuring of one actor.
type audit struct {
	binding *wire.Binding
	from    []byte
	found   int64
	// allowed is what the actor was charged for at the start, and all that it has written since: the scan may see an entry
	// that is then deleted, and also the entry that takes its place.
	allowed int64
	charged int64 // for its state, at the start
	// recent is what it has written since the last page. The next is twice that, or a host could stay ahead of the scan.
	recent int64
}

// checkSize returns the size to charge an actor for, which is the one that its host has declared unless that is in doubt.
func (h *Home) checkSize(a *actor, m *wire.Save, declared wire.Size) wire.Size {
	written := weigh(m.Entries)
	most := a.size.Plus(written)
	h.auditor.allow(m.Key, written)
	if a.tenant == nil {
		a.tenant = h.audited(m.Key)
	}
	if h.auditor.recounts.pending(m.Key) && !loadsOnDemand(h.t, a) {
		h.auditor.recounts.forget(m.Key)
	}
	// The home stores each party twice, and an honest host has an entry for at least one connection of each.
	parties := int64(len(m.Outbox.GetParties()))
	if declared.State < written.State || declared.Receipts+auditSlack < written.Receipts || declared.Receipts < parties*wire.EntryCharge {
		h.distrust(a.tenant)
	}
	if h.distrusts(a.tenant) {
		// All of it counts as state, which is kept exactly. As receipts, small Saves would be rounded away.
		charged := most.State + written.Receipts + parties*wire.EntryCharge
		return wire.Size{State: charged, Receipts: a.size.Receipts, Surcharge: charged - min(max(declared.State, written.State), charged)}
	}
	if a.size.Surcharge > 0 { // nothing has checked its count while it was charged for every byte
		h.auditor.recounts.add(a)
	}
	// No Save adds more than it writes. This also keeps a made-up size from overflowing the sums.
	declared = wire.Size{State: min(declared.State, most.State), Receipts: min(max(declared.Receipts, 0), most.Receipts+wire.ReceiptStep)}
	claimed := most.State - declared.State + written.Receipts
	if dropped := a.size.Receipts - declared.Receipts; dropped >= wire.ReceiptStep {
		claimed += dropped
	}
	h.takeOnTrust(a, claimed)
	return declared
}

// allow tells the audit of an actor, if there is one, that entries are being written.
func (k *auditor) allow(key string, written wire.Size) {
	if k.current != nil && k.current.binding.Key == key {
		k.current.allowed += written.State + written.Receipts
		k.current.recent += written.State + written.Receipts
	}
}

// weigh is wire.SizeOf, except that it leaves no entry out. Those that no honest host writes count as receipts.
func weigh(entries []*wire.Entry) (size wire.Size) {
	for _, e := range entries {
		if !e.Deleted {
			weighEntry(&size, e.Key, e.Value)
		}
	}
	return size
}

func weighEntry(size *wire.Size, key, value []byte) {
	before := *size
	size.Add(key, value)
	if *size == before {
		size.Receipts += wire.EntrySize(len(key), len(value))
	}
}

// audited returns what is kept for the namespace of a key.
func (h *Home) audited(key string) *audited {
	namespace := wire.NamespaceOf(key)
	tenant := h.auditor.tenants[namespace]
	if tenant == nil {
		tenant = &audited{namespace: namespace, understatedIn: h.t.Usage(namespace).GetUnderstatedIn(), untilNext: h.drawAuditGap()}
		h.auditor.tenants[namespace] = tenant
	}
	return tenant
}

func (h *Home) distrust(tenant *audited) {
	if !h.distrusts(tenant) {
		h.t.Note("caught a host understating an actor's size")
		tenant.understatedIn = h.t.Elsewhere(tenant.namespace).Version + 1
		h.t.ChangeUsage(tenant.namespace).UnderstatedIn = tenant.understatedIn
	}
}

func (h *Home) distrusts(tenant *audited) bool {
	return tenant.understatedIn != 0 && tenant.understatedIn > h.t.Elsewhere(tenant.namespace).Version
}

// takeOnTrust counts bytes that a Save claims to have replaced or deleted, and has its actor measured if that is due.
func (h *Home) takeOnTrust(a *actor, claimed int64) {
	k, b, tenant := &h.auditor, a.binding, a.tenant
	// A large actor costs more to measure, so it is measured less often.
	interval := auditEvery + auditRatio*min(a.size.State+a.size.Receipts, largeActor)
	tenant.untilNext -= (min(claimed, interval)*auditEvery + interval - 1) / interval
	if tenant.untilNext > 0 {
		return
	}
	tenant.untilNext = h.drawAuditGap()
	if len(tenant.actors) >= maxAudits || slices.Contains(tenant.actors, b) {
		return
	}
	tenant.actors = append(tenant.actors, b)
	if len(tenant.actors) == 1 {
		k.queue = append(k.queue, tenant)
	}
	h.nextAudit()
}

// drawAuditGap depends on the shard's secret, so that a host cannot know which of its Saves will be checked.
func (h *Home) drawAuditGap() int64 {
	h.auditor.draws++
	draw := wire.HashKey(string(h.t.Progress.Secret) + lead.Number(h.t.Number()) + lead.Number(h.auditor.draws))
	return int64(draw % (2 * auditEvery))
}

func (h *Home) nextAudit() {
	k := &h.auditor
	if k.current != nil || len(k.queue) == 0 {
		return
	}
	tenant := k.queue[0]
	k.current = &audit{binding: tenant.actors[0]}
	k.queue, tenant.actors = k.queue[1:], tenant.actors[1:]
	if len(tenant.actors) > 0 {
		k.queue = append(k.queue, tenant)
	}
	h.t.Timers.Set(&k.timer, h.t.Now+auditPause)
}

// auditPage measures one more page of the current audit's actor.
func (h *Home) auditPage() {
	k := &h.auditor
	now, b := k.current, k.current.binding
	// An actor that has left has no placement to compare with, and one that is being recounted none that is right.
	present := h.dir.Binding(b.Key)
	if present.GetId() != b.Id || present.Generation != b.Generation || !h.dir.Owns(present) || k.recounts.pending(b.Key) {
		k.current = nil
		h.nextAudit()
		return
	}
	if now.from == nil {
		// The scan sees only what is durable, so it must wait for the Saves that this size already reflects.
		_, last := h.placement(b)
		now.from, now.allowed = []byte{wire.RestorationKey[0] + 1}, last.size.State+last.size.Receipts+wire.ReceiptStep+auditSlack
		now.charged = last.size.State
		h.t.Then(func() { h.t.Timers.Set(&k.timer, h.t.Now) })
		return
	}
	from, room := now.from, int(min(auditPageBytes+2*now.recent, maxAuditPage))
	now.from, now.recent = nil, 0
	var page wire.Size
	h.states.Scan(states.Of(b), "", from, func(key, value []byte) bool {
		if room <= 0 {
			now.from = bytes.Clone(key)
			return false
		}
		if key[0] != wire.OutboxKey {
			weighEntry(&page, key, value)
		}
		room -= len(key) + len(value) + wire.EntryCharge
		return true
	})
	now.found += page.State + page.Receipts
	if now.found > now.allowed {
		h.distrust(h.audited(b.Key))
	} else if now.from != nil {
		h.t.Timers.Set(&k.timer, h.t.Now+auditPause)
		return
	}
	if a := h.awake[b.Key]; a != nil && (now.found > now.allowed || now.found < now.charged) {
		k.recounts.add(a)
	}
	k.current = nil
	h.nextAudit()
}
