package node

import (
	"time"

	"berth.dev/berth/internal/base/event"
	"berth.dev/berth/internal/gateway"
	"berth.dev/berth/internal/wire"
)

// statsEvery is how often at most a leader publishes its figures. A scrape reads the last, and so never waits for a leader
// that is stuck on its disk.
const statsEvery = 250 * time.Millisecond

func (l *leader) publishStats(now time.Duration) {
	if l.core == nil {
		l.stats.Store(nil)
		return
	}
	if now-l.statsAt < statsEvery {
		return
	}
	stats := l.core.Stats()
	before := l.stats.Swap(stats)
	l.recoveries.count(l.node.metrics.recoverySteps, stats.Recovery.Counts, before == nil)
	l.recoveries.log(l.node.log, now, l.shard, stats.Recovery)
	if before != nil {
		logFailovers(l.node.log, l.shard, l.node.nodes(), before.Failovers, stats.Failovers)
		logTakeovers(l.node.log, l.shard, l.node.nodes(), stats.Takeovers[min(len(before.Takeovers), len(stats.Takeovers)):])
		for dc, was := range before.Standings {
			if was.Leased && !stats.Standings[dc].Leased {
				l.node.metrics.note(event.FreshnessLapsed)
			}
		}
	}
	l.statsAt = now
}

func (l *leader) inboxLength() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.inbox.len()
}

func (n *node) gatewayStats() (sum gateway.Stats) {
	for _, l := range n.lanes {
		l.addStats(&sum)
	}
	return sum
}

// linked reports whether this node and another hear each other directly, and how long a round trip takes.
func (n *node) linked(other wire.Addr) (up bool, roundTrip time.Duration) {
	if l := n.links()[other]; l != nil && n.view.Load().Via(other) == other {
		if conn := l.main.Load(); conn != nil {
			return true, conn.RoundTrip()
		}
	}
	return false, 0
}
