package directory

import (
	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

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
			r.Obstacle = f.outlook.obstacle
			r.Stopped = r.Actors > 0 && d.t.Now >= max(f.heldUntil, d.listeningSince+FailoverLease) // a new leader's hosts have the last one's
		}
		homes = append(homes, r)
	}
	return homes
}

// outlook goes round this home's kinds, a few at a time, and stays at one whose actors could not go on elsewhere.
type outlook struct {
	next     int
	obstacle string
}

const kindsPerOutlook = 16

// reviewOutlook runs twice a second.
func (f *Failover) reviewOutlook() {
	o, kinds := &f.outlook, f.d.newest.list
	o.obstacle = ""
	for seen, judged := 0, 0; f.HasActors() && seen < len(kinds) && judged < kindsPerOutlook; seen, o.next = seen+1, o.next+1 {
		hosts := kinds[o.next%len(kinds)]
		if !hosts.FailsOver || !f.mayHaveActors(wire.NamespaceOf(hosts.Kind)) {
			continue
		}
		judged++
		if obstacle := f.obstacleFor(hosts); obstacle != "" {
			f.d.t.Scan(lead.Placements, hosts.Kind+"/", nil, func(_, _ []byte) bool {
				o.obstacle = obstacle
				return false
			})
			if judged = kindsPerOutlook; o.obstacle != "" { // one read of the store is enough for a turn
				return
			}
		}
	}
}

func (f *Failover) obstacleFor(hosts *wire.Newest) string {
	d, namespace, here := f.d, wire.NamespaceOf(hosts.Kind), quorum.Of(f.d.t.DC())
	switch setting := d.t.StandbyOf(namespace); {
	case !setting.Known:
		return ""
	case !setting.On:
		return "the standby of the namespace " + namespace + " is off"
	case (d.t.Cluster.Those(setting.Within.Allows) &^ quorum.Set(d.Lost()) &^ here).Len() < 2:
		return "the namespace " + namespace + " may use fewer than two other datacenters, and a new home needs a standby"
	}
	if _, err := d.centralHome(Needs{Key: hosts.Kind + "/", HostVersion: hosts.HostVersion, FailsOver: true, Host: Always}, here); err != nil {
		return "no other datacenter that may hold " + hosts.Kind + " is in reach, can get a lease, and has a host for it that is new enough"
	}
	return ""
}
