// Package quota adds up what each namespace stores in the whole cluster, as one node knows it.
//
// Each shard's leader counts its own part exactly, and its node tells every other node. Reports carry totals, so they may be
// lost, repeated or reordered, and no request ever waits for one. A datacenter that is cut off keeps counting as it last did.
//
// # Quotas
//
// Each shard counts each namespace's actors, keys and bytes, in the same batch as the writes (shard/lead/usage.go).
// Nodes tell each other their shards' counts, and add them up (ledger.go). The directory refuses a create before it
// makes a claim (shard/directory/quota.go: needRoom). A host refuses a call that grows its actor
// (sdkcore/host/quota.go: chargeGrowth), by the room that the home last told it of.
//
// Each Save says how large its actor is (shard/home/quota.go), and the home measures a sample of actors to check that
// (shard/home/audit.go).
package quota

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"berth.dev/berth/internal/tenant/namespace"
	"berth.dev/berth/internal/wire"
)

const (
	// A change is reported at once if its namespace is this close to a quota, and otherwise in the next round.
	nearActors = 100_000
	nearBytes  = 2 << 30
	// Each round also repeats this many of a shard's unchanged counts, for nodes that have restarted or missed a report.
	repeatsPerRound = 256
)

// Ledger is safe for concurrent use.
type Ledger struct {
	self       wire.DC
	namespaces *namespace.Set

	urgent atomic.Bool // some change that has yet to be reported is near a quota

	mu       sync.Mutex
	accounts map[string]*account
	led      map[wire.Shard]*ledShard
	seq      uint64
	lostBy   map[wire.Shard]uint32 // a bit for each datacenter
}

// account is one namespace.
type account struct {
	parts map[place]part
	sums  []wire.Use // of the parts, by datacenter
	// What two parts of a shard both count, since it has failed over. It is nil until something has.
	twice    map[wire.Shard]wire.Use
	allTwice wire.Use
}

type place struct {
	dc    wire.DC
	shard wire.Shard
}

type part struct {
	term, seq     uint64
	use           wire.Use
	failoverLease uint64
	takenOver     []*wire.TakenOver
}

// ledShard is what this node has to tell others about a shard that it leads.
type ledShard struct {
	term    uint64
	lost    uint32
	lease   uint64 // as wire.ShardUsage.FailoverLease
	counts  map[string]*wire.Usage
	order   []string // the namespaces, for repeating them in turn
	next    int      // in order
	changed map[string]bool
}

// NewLedger returns an empty Ledger for a node of a datacenter.
func NewLedger(self wire.DC, namespaces *namespace.Set) *Ledger {
	return &Ledger{
		self: self, namespaces: namespaces,
		accounts: map[string]*account{}, led: map[wire.Shard]*ledShard{}, lostBy: map[wire.Shard]uint32{},
	}
}

// Record takes the changed counts of a shard that this node leads. It keeps the message.
func (l *Ledger) Record(m *wire.ShardUsage) {
	l.mu.Lock()
	defer l.mu.Unlock()
	shard := l.led[wire.Shard(m.Shard)]
	if shard == nil {
		shard = &ledShard{counts: map[string]*wire.Usage{}, changed: map[string]bool{}}
		l.led[wire.Shard(m.Shard)] = shard
	}
	if shard.lost != m.Lost { // until they hear of it, the other nodes count a lost datacenter's bytes beside their restored copy
		for _, namespace := range shard.order {
			shard.changed[namespace] = true
		}
		l.urgent.Store(true)
	}
	shard.term, shard.lost, shard.lease = m.Term, m.Lost, cmp.Or(m.FailoverLease, shard.lease)
	for _, usage := range m.Namespaces {
		if shard.counts[usage.Namespace] == nil {
			shard.order = append(shard.order, usage.Namespace)
		}
		shard.counts[usage.Namespace], shard.changed[usage.Namespace] = usage, true
	}
	l.seq++
	m.Seq = l.seq
	l.enter(l.self, m)
	if slices.ContainsFunc(m.Namespaces, func(u *wire.Usage) bool { return l.nearQuota(u.Namespace) }) {
		l.urgent.Store(true)
	}
}

// Resign stops reporting a shard that this node no longer leads.
func (l *Ledger) Resign(shard wire.Shard) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.led, shard)
}

// Learn takes a report from a node of a datacenter.
func (l *Ledger) Learn(from wire.DC, m *wire.UsageReport) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, shard := range m.Shards {
		l.enter(from, shard)
	}
}

func (l *Ledger) enter(dc wire.DC, m *wire.ShardUsage) {
	at := place{dc, wire.Shard(m.Shard)}
	if dc == l.self && l.lostBy[at.shard] != m.Lost {
		l.lostBy[at.shard] = m.Lost
		l.forget(at.shard, m.Lost)
	}
	if dc != l.self && l.lostBy[at.shard]&(1<<dc) != 0 {
		return // it may have been sent before the loss
	}
	for _, usage := range m.Namespaces {
		a := l.accounts[usage.Namespace]
		if a == nil {
			a = &account{parts: map[place]part{}}
			l.accounts[usage.Namespace] = a
		}
		old := a.parts[at]
		if cmp.Or(cmp.Compare(m.Term, old.term), cmp.Compare(m.Seq, old.seq)) < 0 {
			continue
		}
		for len(a.sums) <= int(dc) {
			a.sums = append(a.sums, wire.Use{})
		}
		a.parts[at] = part{m.Term, m.Seq, usage.Use(), m.FailoverLease, usage.TakenOver}
		a.sums[dc] = a.sums[dc].Minus(old.use).Plus(usage.Use())
		if a.twice == nil && len(usage.TakenOver) > 0 {
			a.twice = map[wire.Shard]wire.Use{}
		}
		a.findTwice(at.shard)
	}
}

// findTwice follows any change to a shard's parts.
func (a *account) findTwice(shard wire.Shard) {
	if a.twice == nil {
		return
	}
	taken := make([]wire.Use, len(a.sums))
	for dc := range a.sums {
		for _, t := range a.parts[place{wire.DC(dc), shard}].takenOver {
			if former := a.parts[place{t.Home, shard}]; former.failoverLease != 0 && former.failoverLease <= t.FailoverLease {
				taken[t.Home] = taken[t.Home].Plus(wire.Use{StateBytes: t.StateBytes, ReceiptBytes: t.ReceiptBytes})
			}
		}
	}
	var twice wire.Use
	for dc, t := range taken {
		counted := a.parts[place{wire.DC(dc), shard}].use
		twice = twice.Plus(wire.Use{StateBytes: min(t.StateBytes, counted.StateBytes), ReceiptBytes: min(t.ReceiptBytes, counted.ReceiptBytes)})
	}
	a.allTwice, a.twice[shard] = a.allTwice.Minus(a.twice[shard]).Plus(twice), twice
}

// forget drops what lost datacenters stored in a shard. An empty replacement reports nothing, so that would count again once it is met.
func (l *Ledger) forget(shard wire.Shard, lost uint32) {
	for _, a := range l.accounts {
		for i := range a.sums {
			if at := (place{wire.DC(i), shard}); lost&(1<<i) != 0 && at.dc != l.self {
				a.sums[i] = a.sums[i].Minus(a.parts[at].use)
				delete(a.parts, at)
			}
		}
		a.findTwice(shard)
	}
}

// total takes actors and keys from this datacenter, which has every binding, and bytes from all.
func (l *Ledger) total(namespace string) (total wire.Use) {
	a := l.accounts[namespace]
	if a == nil {
		return total
	}
	for i, sum := range a.sums {
		if wire.DC(i) == l.self {
			total = total.Plus(sum)
		} else {
			total = total.Plus(wire.Use{StateBytes: sum.StateBytes, ReceiptBytes: sum.ReceiptBytes})
		}
	}
	return total.Minus(a.allTwice)
}

// Total returns what a namespace stores in the whole cluster.
func (l *Ledger) Total(namespace string) wire.Use {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.total(namespace)
}

// Elsewhere returns a namespace's standing without the part of one of this datacenter's shards, whose leader knows better.
func (l *Ledger) Elsewhere(namespace string, shard wire.Shard) wire.Standing {
	record := l.namespaces.Get(namespace)
	s := wire.Standing{Quotas: l.namespaces.QuotasOf(record), Version: record.GetVersion()}
	l.mu.Lock()
	defer l.mu.Unlock()
	if a := l.accounts[namespace]; a != nil {
		s.Used = l.total(namespace).Minus(a.parts[place{l.self, shard}].use)
	}
	return s
}

// Reports returns what to send to every other node now: the changes that are urgent, or for a round all changes and some repeats.
func (l *Ledger) Reports(round bool) (reports []*wire.UsageReport) {
	urgent := l.urgent.Swap(false)
	if !round && !urgent {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.seq++
	room := 0
	for index, shard := range l.led {
		due := l.takeDue(shard, round)
		if len(due) == 0 {
			continue
		}
		if room <= 0 {
			reports, room = append(reports, new(wire.UsageReport)), wire.PageBytes
		}
		m, last := &wire.ShardUsage{Shard: uint32(index), Term: shard.term, Seq: l.seq, Lost: shard.lost, FailoverLease: shard.lease, Namespaces: due}, reports[len(reports)-1]
		last.Shards = append(last.Shards, m)
		room -= m.SizeVT()
	}
	return reports
}

func (l *Ledger) takeDue(shard *ledShard, round bool) (due []*wire.Usage) {
	if round {
		for range min(len(shard.order), repeatsPerRound) {
			shard.next = (shard.next + 1) % len(shard.order)
			shard.changed[shard.order[shard.next]] = true
		}
	}
	for namespace := range shard.changed {
		if round || l.nearQuota(namespace) {
			due = append(due, shard.counts[namespace])
			delete(shard.changed, namespace)
		}
	}
	return due
}

func (l *Ledger) nearQuota(namespace string) bool {
	q, used := l.namespaces.QuotasOf(l.namespaces.Get(namespace)), l.total(namespace)
	return min(q.Actors-used.Actors, q.Keys-used.Keys) < nearActors || q.StateBytes-max(used.StateBytes, used.ReceiptBytes) < nearBytes
}
