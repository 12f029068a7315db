package status

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/wire"
)

// Failover describes the actors of one home that fail over by themselves.
type Failover struct {
	Actors int64 `json:"actors"`
	// Obstacle says why they would not fail over if their home died now.
	Obstacle string `json:"obstacle,omitempty"`
	// StoppedShards counts the home's shards in which they do not run, for lack of a lease.
	StoppedShards int           `json:"stopped_shards,omitempty"`
	Last          *LastFailover `json:"last,omitempty"`
}

// LastFailover is the latest time that a home's shards lost their failover leases.
type LastFailover struct {
	At time.Time `json:"at"`
	// Cause is "silent", or "no_lease" for a home that was heard.
	Cause  string   `json:"cause"`
	Kinds  []string `json:"kinds,omitempty"`
	Shards int      `json:"shards"`
	Actors int64    `json:"actors"`
	// ActorsLeft have yet to get a new home, or to be given back to their own.
	ActorsLeft int64  `json:"actors_left"`
	Summary    string `json:"summary"`
}

// exception qualifies what is said of all of a silent home's actors.
func (f *Failover) exception() string {
	if f == nil || f.Last == nil || f.Actors > 0 {
		return ""
	}
	return ", except those that have failed over"
}

// sameFailover is how far apart the shards' decisions may be, and count as one event.
const sameFailover = 10 * time.Second

// failover returns nil unless a home has such actors, or has had.
func (a *assembly) failover(home wire.DC) *Failover {
	var (
		f                 Failover
		doubters, holders quorum.Set
		latest            = make([]*wire.FailoverReport, a.cluster.Shards)
	)
	for dc := range a.cluster.Everyone().All() {
		for _, leader := range latestLeaders(a.cluster, dc, a.reports) {
			for _, r := range leader.GetFailovers() {
				if r.Home != home {
					continue
				}
				if best := latest[leader.Shard]; r.Lease > best.GetLease() || r.Lease == best.Lease && r.Orphans < best.Orphans {
					latest[leader.Shard] = r
				}
				if r.Doubtful && r.Actors > 0 {
					doubters = doubters.With(dc)
				}
				if r.Actors > 0 {
					holders |= quorum.Set(r.Holders)
				}
				if f.Obstacle = cmp.Or(f.Obstacle, r.Obstacle); r.Stopped {
					f.StoppedShards++
				}
			}
		}
	}
	if latest = slices.DeleteFunc(latest, func(r *wire.FailoverReport) bool { return r == nil }); len(latest) == 0 {
		return nil
	}
	for _, r := range latest {
		f.Actors += r.Actors
	}
	f.Obstacle, f.Last = cmp.Or(a.obstacleToFailover(home, doubters, holders), f.Obstacle), lastFailover(a.dcName(home), latest)
	return &f
}

func (a *assembly) obstacleToFailover(home wire.DC, doubters, holders quorum.Set) string {
	voters, others := a.cluster.Voters(), a.cluster.Everyone()&^quorum.Of(home)
	away := holders & a.cluster.Those(func(dc wire.DC) bool { return a.stateOf(dc) == Unreachable })
	switch {
	case !voters.SurviveOne():
		return "the cluster has fewer than three voters"
	case away != 0:
		return a.cluster.List(wire.Within(away)) + " may have the newest copies, and is out of reach but not declared lost"
	case !voters.Quorum(others & a.cluster.Those(a.reached)):
		return "the voters that would be left are no majority"
	case doubters != 0:
		return "their state is being copied again, after a datacenter has restarted or been lost"
	}
	return ""
}

func lastFailover(home string, shards []*wire.FailoverReport) *LastFailover {
	var newest uint64
	for _, r := range shards {
		newest = max(newest, r.Last.GetAt())
	}
	if newest == 0 {
		return nil
	}
	last, why := &LastFailover{At: time.UnixMilli(int64(newest)).UTC(), Cause: "no_lease"}, "it was heard, but had had no lease for seconds"
	for _, r := range shards {
		last.ActorsLeft += r.Orphans
		if r.Last.GetAt()+uint64(sameFailover.Milliseconds()) < newest {
			continue
		}
		last.Shards, last.Actors, last.Kinds = last.Shards+1, last.Actors+r.Last.Actors, append(last.Kinds, r.Last.Kinds...)
		if !r.Last.Heard {
			last.Cause, why = "silent", "no other datacenter had heard it serve for 3 s"
		}
	}
	kinds, rest := "", "All have a home again."
	if last.Kinds = slices.Compact(slices.Sorted(slices.Values(last.Kinds))); len(last.Kinds) > 0 {
		kinds = " Kinds that ask for it there: " + list(last.Kinds) + "."
	}
	if last.ActorsLeft > 0 {
		rest = fmt.Sprintf("Yet to get a home: %d.", last.ActorsLeft)
	}
	last.Summary = fmt.Sprintf("%d of the actors of %s failed over on %s, because %s. %s%s",
		last.Actors, home, last.At.Format("2 January at 15:04:05 MST"), why, rest, kinds)
	return last
}

// diagnoseFailovers blames no datacenter, since the cause has a problem of its own.
func (a *assembly) diagnoseFailovers() {
	var obstacles []string
	hindered := map[string][]string{}
	for _, d := range a.Datacenters {
		f := d.Failover
		if f == nil || d.State == Lost {
			continue
		}
		if f.Last != nil && (d.State == Unreachable && f.Actors == 0 || f.Last.ActorsLeft > 0) {
			a.report(Warning, "", f.Last.Summary, "They have every write that they answered. None goes back by itself: `berth actor move` does that.")
		}
		if f.StoppedShards > 0 {
			a.report(Error, d.Name, fmt.Sprintf("The actors that fail over are stopped in %d of the shards of %s, which have no lease from a majority.", f.StoppedShards, d.Name),
				"Mend its links. After a restart it must hear from every datacenter that is not declared lost.")
		}
		if f.Obstacle != "" && f.Actors > 0 {
			obstacles, hindered[f.Obstacle] = append(obstacles, f.Obstacle), append(hindered[f.Obstacle], d.Name)
		}
	}
	for _, obstacle := range slices.Compact(slices.Sorted(slices.Values(obstacles))) {
		a.report(Warning, "", fmt.Sprintf("The actors of %s cannot fail over now: %s.", list(hindered[obstacle]), obstacle),
			"A failover needs three voters, a datacenter that can run them, another as its standby, and each datacenter that holds their copies, unless that is declared lost. Until then only `berth dc declare-lost` gives those actors a new home.")
	}
}
