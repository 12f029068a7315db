package directory

import "berth.dev/berth/internal/wire"

// Report describes each home that has actors which fail over, or has had a failover. It is nil if there is none.
func (f *Failover) Report() (homes []*wire.FailoverReport) {
	d := f.d
	for dc := range d.t.Cluster.Everyone().All() {
		l, own := f.of(dc), dc == d.t.DC()
		if len(l.saved.Actors) == 0 && l.ending == nil && (!own || !f.asks()) {
			continue
		}
		r := &wire.FailoverReport{Home: dc, Lease: l.number(), Last: l.ending.GetFailover(), Actors: l.actorsUnder(l.number()), Orphans: f.Orphans(dc)}
		for _, namespace := range f.tenantsOf(dc) {
			r.Holders |= uint32(l.names().of(namespace))
			r.Doubtful = r.Doubtful || !own && f.inDoubt(dc, namespace)
		}
		if own {
			r.Stopped = r.Actors > 0 && d.t.Now >= max(f.heldUntil, d.listeningSince+FailoverLease) // a new leader's hosts have the last one's
		}
		homes = append(homes, r)
	}
	return homes
}
