package directory

import (
	"maps"
	"slices"

	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// A leader of release 0.2.0 goes on counting a deleted namespace's actors under their leases, and saves that.
// So a shard that counts any such actor counts again once it has erased a namespace, whichever release did the erasing.
const (
	// recountedKey is where, in the table Progress, the number of namespaces that had been erased at the last recount is saved.
	recountedKey = "recounted-leases"

	recountPage = 512
)

// leaseRecount is one pass over a shard's bindings. Each leader begins again.
type leaseRecount struct {
	f      *Failover
	erased uint64
	job    lead.Job

	next   string                                  // the keys before this one are in counts
	counts [quorum.MaxDatacenters]map[uint64]int64 // by home and lease
	// unsure has the later keys that have changed since the step began, which a scan may not show.
	unsure map[string]bool
}

func (f *Failover) watchDeletions() {
	t, erased := f.d.t, f.d.Deletions.finished()
	if erased == 0 || f.recount != nil {
		return
	}
	if value, ok := t.Read(lead.Progress, recountedKey); ok && lead.ParseNumber(value) == erased {
		return
	}
	r := &leaseRecount{f: f, erased: erased}
	f.recount, r.job.Step = r, r.beginStep
	if t.Cluster.Those(func(dc wire.DC) bool { return len(f.of(dc).saved.Actors) > 0 }) == 0 {
		r.finish()
	} else {
		r.beginStep()
	}
}

func (r *leaseRecount) beginStep() {
	r.unsure = map[string]bool{}
	t := r.f.d.t
	t.Then(func() { t.Charge(&r.job, r.readPage) })
}

// count follows Failover.count.
func (r *leaseRecount) count(b *wire.Binding, actors int64) {
	if b.Key < r.next {
		r.add(b, actors)
	} else {
		r.unsure[b.Key] = true
	}
}

func (r *leaseRecount) add(b *wire.Binding, actors int64) {
	if !underLease(b) {
		return
	}
	if r.counts[b.Home] == nil {
		r.counts[b.Home] = map[uint64]int64{}
	}
	r.counts[b.Home][b.FailoverLease] += actors
}

func (r *leaseRecount) readPage() {
	d, read := r.f.d, 0
	r.next = string(d.ScanLive([]byte(r.next), func(b *wire.Binding) bool {
		if read++; !r.unsure[b.Key] {
			r.add(b, 1)
		}
		return read < recountPage
	}))
	for _, key := range slices.Sorted(maps.Keys(r.unsure)) {
		if r.next == "" || key < r.next {
			r.add(d.Binding(key), 1)
		}
	}
	if r.next == "" {
		r.finish()
	} else {
		d.t.Background(&r.job, 0)
	}
}

func (r *leaseRecount) finish() {
	f := r.f
	for dc := range f.d.t.Cluster.Everyone().All() {
		l := f.of(dc)
		l.saved.Actors = nil
		for _, lease := range slices.Sorted(maps.Keys(r.counts[dc])) {
			l.add(lease, r.counts[dc][lease])
		}
		f.save(l)
	}
	f.recount = nil
	f.d.t.PutValue(lead.Progress, recountedKey, []byte(lead.Number(r.erased)))
}
