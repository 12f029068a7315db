package follow

import (
	"slices"
	"time"

	"berth.dev/berth/internal/wire"
)

const (
	// A call from a trend's datacenter counts 1 for it, and any other this much against it. So only a share of over three quarters adds up.
	againstWeight = 3
	// A trend needs this much. Callers who are split evenly between two datacenters reach it about once in a million tries.
	enough = 24
	// maxDoublings bounds how much longer an actor waits for having gone back and forth.
	maxDoublings = 8
)

// trend is the evidence that an actor's callers are in another datacenter: a cumulative sum, which starts again whenever it falls to nothing.
type trend struct {
	toward         wire.DC
	due            bool // it has said to move
	sum            int64
	since, heardAt time.Duration
}

type verdict int

const (
	undecided verdict = iota
	refuted
	confirmed // the sum is enough, and the latest calls agree
)

func (r *trend) add(now time.Duration, byDatacenter []uint32) verdict {
	if r.sum > 0 && r.stale(now) {
		return refuted
	}
	var gain int64
	for dc, calls := range byDatacenter {
		if wire.DC(dc) == r.toward {
			gain += int64(calls)
		} else {
			gain -= againstWeight * int64(calls)
		}
	}
	switch r.sum, r.heardAt = r.sum+gain, now; {
	case r.sum <= 0:
		return refuted
	case r.sum >= enough && gain > 0:
		return confirmed
	}
	return undecided
}

func (r *trend) stale(now time.Duration) bool { return now-r.heardAt >= forgetAfter }

func busiest(byDatacenter []uint32) wire.DC {
	return wire.DC(slices.Index(byDatacenter, slices.Max(byDatacenter)))
}

// waitFor returns how long a trend must have lasted. A host says what its kind asks for, and is not trusted with less than the least.
func waitFor(afterSeconds, returns uint32) time.Duration {
	return min(max(time.Duration(afterSeconds)*time.Second, wire.MinFollow), wire.MaxFollow) << min(returns, maxDoublings)
}
