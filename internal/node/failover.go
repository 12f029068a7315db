package node

import (
	"log/slog"
	"slices"

	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/wire"
)

// logFailovers logs what has changed between two of a leader's reports.
func logFailovers(log *slog.Logger, shard wire.Shard, c *cluster.Cluster, before, after []*wire.FailoverReport) {
	for _, is := range after {
		i := slices.IndexFunc(before, func(r *wire.FailoverReport) bool { return r.Home == is.Home })
		if i < 0 {
			continue
		}
		was := before[i]
		if is.Lease > was.Lease {
			because := "it was silent"
			if is.Last.GetHeard() {
				because = "it was heard, but got no lease from a majority"
			}
			log.Warn("a home's actors fail over", "shard", shard, "home", c.Datacenters[is.Home].Name, "actors", is.Last.GetActors(), "because", because)
		}
		if is.Stopped && !was.Stopped {
			log.Warn("no majority has renewed the failover lease: the actors here that fail over are stopped", "shard", shard)
		} else if was.Stopped && !is.Stopped && is.Lease == was.Lease {
			log.Info("has the failover lease again", "shard", shard)
		}
	}
}

func (s scraper) failover(p page) {
	type figures struct{ actors, orphans, lastAt float64 }
	homes, stopped := map[wire.DC]figures{}, 0.0
	for _, l := range s.leaders {
		stats := l.stats.Load()
		if stats == nil {
			continue
		}
		for _, r := range stats.Failovers {
			f := homes[r.Home]
			homes[r.Home] = figures{f.actors + float64(r.Actors), f.orphans + float64(r.Orphans), max(f.lastAt, float64(r.Last.GetAt())/1000)}
			stopped += one(r.Stopped)
		}
	}
	p.metric("berth_failover_stopped_shards", "Shards that this node leads whose actors that fail over are stopped, for lack of a lease.")(stopped)
	actors := p.metric("berth_failover_actors", "Actors of a home that fail over by themselves, in the shards that this node leads.", "home")
	orphans := p.metric("berth_failover_waiting_actors", "Actors whose home has lost its failover lease, and that have yet to get a home again.", "home")
	lastAt := p.metric("berth_failover_last_timestamp_seconds", "When a home last lost its failover lease in one of those shards, or 0.", "home")
	for dc, d := range s.nodes().Datacenters {
		f := homes[wire.DC(dc)]
		actors(f.actors, d.Name)
		orphans(f.orphans, d.Name)
		lastAt(f.lastAt, d.Name)
	}
}

// logTakeovers logs those that have just been decided.
func logTakeovers(log *slog.Logger, shard wire.Shard, c *cluster.Cluster, decided []*wire.Takeover) {
	for _, t := range decided {
		log.Warn("a lost home's actors go to their heir", "shard", shard, "home", c.Datacenters[t.Home].Name, "heir", c.Datacenters[t.Heir].Name, "kinds", len(t.Kinds))
	}
}
