package node

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/shard/standby"
	"berth.dev/berth/internal/wire"
)

// standbyQueueBytes is one shard's part of the memory for Saves that wait for the standby. It shrinks as the shards grow in
// number, so that a cut takes no more of a node's memory with 120 of them than with 12. A sender takes at most five times this:
// two for its steady stream's Saves and actors, and three for its backlog, with the states that it is reading from the store.
func (n *node) standbyQueueBytes() int {
	return min(max(int(n.memory.Standby)/5/n.mostShardsLed(), standby.LeastQueueBytes), 16<<20)
}

// leastBacklogMs is by how much the whole lag must exceed that of the steady stream to show a backlog. The two are dated differently.
const leastBacklogMs = 1000

// lagBounds are in seconds. They are closest below the one second within which a write should be copied.
var lagBounds = [...]float64{.05, .1, .15, .2, .25, .3, .35, .4, .45, .5, .6, .7, .8, .9, 1, 1.25, 1.5, 2, 3, 5, 7.5, 10, 15, 20, 30, 45, 60, 90, 120, 300, 600}

// lagHistogram counts Saves by how long their copies took. Prometheus's own cannot take many equal samples in one step.
type lagHistogram struct {
	counts [len(lagBounds) + 1]atomic.Uint64
	millis atomic.Int64
}

func (h *lagHistogram) observe(lag time.Duration, saves int) {
	i, _ := slices.BinarySearch(lagBounds[:], lag.Seconds())
	h.counts[i].Add(uint64(saves))
	h.millis.Add(lag.Milliseconds() * int64(saves))
}

func (h *lagHistogram) metric() prometheus.Metric {
	var count uint64
	buckets := map[float64]uint64{}
	for i, bound := range lagBounds {
		count += h.counts[i].Load()
		buckets[bound] = count
	}
	desc := prometheus.NewDesc("berth_standby_copy_seconds", "From a write to hearing that the standby has it on disk.", nil, nil)
	return prometheus.MustNewConstHistogram(desc, count+h.counts[len(lagBounds)].Load(), float64(h.millis.Load())/1000, buckets)
}

func (s scraper) standby(p page) {
	var lag, steadyLag, backlog, stuckLag, queued, seeding, unseeded, full float64
	sending := make([]float64, quorum.MaxDatacenters)
	for _, l := range s.leaders {
		stats := l.stats.Load()
		if stats == nil || stats.Standby == nil {
			continue
		}
		r := stats.StandbyAt(clock.Now())
		lag, queued, full = max(lag, float64(r.LagMs)/1000), queued+float64(r.Queued), full+one(r.NoRoom)
		steadyLag, backlog = max(steadyLag, float64(r.SteadyLagMs)/1000), backlog+float64(r.BacklogActors)
		if !r.BacklogShrinks && !r.Seeding && r.LagMs >= r.SteadyLagMs+leastBacklogMs {
			stuckLag = max(stuckLag, float64(r.LagMs)/1000)
		}
		seeding, unseeded = seeding+one(r.Seeding), unseeded+float64(r.KeysToSeed-r.KeysSeeded)
		for dc := range sending {
			sending[dc] += one(r.Datacenters&(1<<dc) != 0)
		}
	}
	p.metric("berth_standby_lag_seconds", "The age of the oldest write that a standby may lack, in the shards that this node leads.")(lag)
	p.metric("berth_standby_steady_lag_seconds", "The same for only the actors that are in no backlog.")(steadyLag)
	p.metric("berth_standby_stuck_lag_seconds", "The same for only the shards that have a backlog which is not shrinking, or 0.")(stuckLag)
	p.metric("berth_standby_backlog_actors", "Actors of those shards that are known to be in a backlog.")(backlog)
	p.metric("berth_standby_queued_actors", "Actors of those shards that are being sent, or are next.")(queued)
	p.metric("berth_standby_seeding_shards", "Those shards whose standby has yet to get all of their state once.")(seeding)
	p.metric("berth_standby_unseeded_keys", "Keys that their seeding has yet to look at.")(unseeded)
	p.metric("berth_standby_refused_shards", "Those shards whose standby refuses copies for lack of disk space.")(full)
	shards := p.metric("berth_standby_shards", "Those shards that have another datacenter as their standby.", "to")
	for dc, d := range s.nodes().Datacenters {
		if wire.DC(dc) != s.self.DC() {
			shards(sending[dc], d.Name)
		}
	}
	p <- s.copyLag.metric()
}
