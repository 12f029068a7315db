package bench

import (
	"context"
	"os"
	"regexp"
	"time"

	"berth.dev/berth/internal/ops/bench/report"
	"berth.dev/berth/internal/ops/dev"
)

// installedSnapshot matches a node's log line in either format. No metric counts snapshots by shard in every build.
var installedSnapshot = regexp.MustCompile(`installed a snapshot.*\bshard"?[=:]"?(\d+)`)

// watchCatchUp follows a node that has just been started, until it says that it is ready or the last phase ends.
func (g *generator) watchCatchUp(ctx context.Context, p dev.Process, fault string) {
	const pollEvery = 250 * time.Millisecond
	began, diskBefore, logBefore := g.now(), allocatedBytes(p.Data), len(g.readLog(p))
	_, receivedBefore := g.traffic()
	c := report.CatchUp{Node: p.Name, Fault: fault, AtS: began.Seconds()}
	for !c.CaughtUp && g.now() < g.w.End() && pause(ctx, pollEvery) {
		c.CaughtUp = g.cluster.scrapeAll(ctx, []dev.Process{p})[0]["berth_ready"] == 1
	}
	_, received := g.traffic()
	c.DurationS = (g.now() - began).Seconds()
	c.DiskGrowthBytes, c.ReceivedBytes = allocatedBytes(p.Data)-diskBefore, received-receivedBefore
	log, byShard := g.readLog(p), map[string]int{}
	for _, match := range installedSnapshot.FindAllSubmatch(log[min(logBefore, len(log)):], -1) {
		shard := string(match[1])
		byShard[shard]++
		c.Snapshots++
		c.MostSnapshotsOfAShard = max(c.MostSnapshotsOfAShard, byShard[shard])
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.facts.CatchUps = append(g.facts.CatchUps, c)
}

func (g *generator) readLog(p dev.Process) []byte {
	log, _ := os.ReadFile(p.Log) // without it, no snapshots are counted
	return log
}

// traffic is that of this machine, if the run is on separate machines.
func (g *generator) traffic() (sent, received int64) {
	if g.machine == nil {
		return 0, 0
	}
	return g.machine.network.traffic()
}
