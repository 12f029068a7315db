package budget

import (
	"slices"
	"time"
)

const (
	// Calls are late if they wait half as long again as usual, and this much more. A fixed bound would hold a machine that has
	// lost cores to other tenants at the floor for good.
	slack = 3 * time.Millisecond
	// They are also late once a queue this long stands, however usual that has become. Gateways refuse calls at twice this,
	// and so keep the wait steady: background work would otherwise take the place of every call that they refused.
	longestQueue = 40 * time.Millisecond

	// The usual delay is a moving average over so many periods.
	usualOver = 16
	// maxSamples bounds those of a period.
	maxSamples = 1024
)

type verdict int

const (
	noCalls verdict = iota
	prompt
	late
)

// delay is how long calls wait: the 90th percentile of each period. A step of background work holds up only the calls that
// come just then, so the median hardly moves.
type delay struct {
	samples  []time.Duration
	standing time.Duration // the longest in this period

	last, usual time.Duration
}

func (d *delay) add(wait, standing time.Duration) {
	if d.standing = max(d.standing, standing); len(d.samples) < maxSamples {
		d.samples = append(d.samples, wait)
	}
}

// judge ends a period. Only one with little background work shows what is usual.
func (d *delay) judge(littleWork bool) verdict {
	samples, standing := d.samples, d.standing
	if d.samples, d.standing, d.last = d.samples[:0], 0, 0; len(samples) == 0 {
		return noCalls
	}
	slices.Sort(samples)
	d.last = samples[len(samples)*9/10]
	allowed := d.usual*3/2 + slack
	if littleWork {
		d.usual += (d.last - d.usual) / usualOver
	}
	if d.last > allowed || standing >= longestQueue {
		return late
	}
	return prompt
}
