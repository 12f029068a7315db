package check

import (
	"slices"
	"time"
)

// An actor that fails over gives up two promises, and no others: its home may change with no move, once a fault has struck that home,
// and it does not run in a home that has no majority. P1, P3, P4, P6 and P9 hold across a failover as they do across a move.

// hostlessFor is how long the guarantees keep such an actor in a home that has no host for it.
const hostlessFor = 30 * time.Second

// silences returns the datacenters that a fault may keep from being heard.
func (f *Fault) silences() DCs {
	switch {
	case f.cuts():
		return f.In | f.To
	case f.Nodes > 0 || f.Kind == Lose || f.Kind == Pause && f.In.len() > 1: // the last is a network that loses packets everywhere
		return f.In
	}
	return 0
}

// appendFailovers lets a key's actor leave each home from the time of a fault there, or from when that has long had no host.
func (k *key) appendFailovers(steps []step) []step {
	var struck DCs
	for i := range k.faults {
		f := &k.faults[i]
		for dc := range (f.silences() &^ struck).all() {
			steps = append(steps, step{mayRehome, 0, dc, f.Start, f.Start, nil})
		}
		struck |= f.silences()
		if at := f.Start + hostlessFor; f.AllHosts && f.during(at, at, healing) {
			for dc := range (f.In &^ f.silences()).all() {
				steps = append(steps, step{mayRehome, 0, dc, at, at, nil})
			}
		}
	}
	return steps
}

// mayHaveFailedOver reports whether a fault may have ended the lease of one of some homes in an interval, or just before.
func (k *key) mayHaveFailedOver(homes DCs, from, to time.Duration) bool {
	return slices.ContainsFunc(k.faults, func(f Fault) bool { return f.silences()&homes != 0 && f.during(from, to, restoring) })
}

// mayFollowFailover goes by the generations of two calls, since a new home starts a new range of those.
func (k *key) mayFollowFailover(earlier, later *Op) bool {
	const generationsPerLife = 1_000_000_000
	return k.failsOver && later.Generation/generationsPerLife > earlier.Generation/generationsPerLife
}
