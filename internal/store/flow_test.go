package store

import (
	"testing"
	"time"
)

// Each round, the sender fills its window, and a round trip later hears that all of it has come.
func TestTheWindowGrowsOnALongPath(t *testing.T) {
	const floor, wanted, trip = 1 << 20, 8 << 20, 2 * linkDelay
	var f flow
	for now := trip; now < 3*time.Second; now += trip {
		f.sent++
		f.trip.sent(now-trip, f.sent)
		f.sent += min(max(floor, f.window), wanted)
		if f.hear(now, flowReport{received: f.sent}); now%tickInterval == 0 {
			f.tick()
		}
	}
	if f.window < wanted || f.window > 2*wanted {
		t.Errorf("the window is %d bytes, for %d in each round trip", f.window, wanted)
	}
}

func TestASmallBatchPassesOtherShardsLargeOnes(t *testing.T) {
	const shards, large = 13, 256 << 10
	s := newSim(t, 1, 1, shards)
	s.converge()
	n, quiet, busy := s.machines[0].node, s.ledgers[0], s.ledgers[1:]
	n.writeBytes, s.syncSteps = 2*large, 3
	logged := func() (total uint64) {
		for _, r := range n.replicas {
			total += r.log.Total()
		}
		return total
	}
	s.flushAtOnce()
	flush, batches := s.afterStep, map[*ledger]int{}
	s.afterStep = func() {
		flush()
		for _, l := range busy {
			if l.pad("padding", large, 2) {
				batches[l]++
			}
		}
	}
	for range 20 {
		before := logged()
		if quiet.write(1); logged()-before > 3*(n.writeBytes+large) {
			t.Fatalf("%d bytes were logged while a small batch waited", logged()-before)
		}
	}
	for _, l := range busy {
		if batches[l] <= 2 {
			t.Errorf("shard %d never had its turn", l.shard)
		}
	}
}
