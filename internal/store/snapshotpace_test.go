package store

import (
	"testing"
	"time"
)

func TestSnapshotsTakeOnlyWhatCommitsLeave(t *testing.T) {
	var p snapshotPace
	run := func(ticks int, sending bool, latency time.Duration) uint64 {
		for range ticks {
			p.noteCommit(latency)
			p.held = sending && p.perSecond < 200<<20 // the link carries no more
			p.tick(sending)
		}
		return p.perSecond
	}
	run(50, false, 5*time.Millisecond)
	if rate := run(50, true, 7*time.Millisecond); rate < 200<<20 || rate > 250<<20 {
		t.Errorf("with commits about as fast as usual the rate is %d MiB/s, want what the link carries", rate>>20)
	}
	if rate := run(10, true, 20*time.Millisecond); rate != minSnapshotRate {
		t.Errorf("after a second of slow commits the rate is %d MiB/s, want the minimum", rate>>20)
	}
	if rate := run(1000, true, 20*time.Millisecond); rate != minSnapshotRate {
		t.Errorf("slow commits came to count as usual: the rate is %d MiB/s", rate>>20)
	}
}
