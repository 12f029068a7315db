package health

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"berth.dev/berth/internal/wire"
)

const (
	// standardHalfLife is how fast the standard of a troubled node follows its peers as they get worse.
	standardHalfLife = 2 * time.Minute
	// spikeFactor is how many times worse than the peers' peak one sample must be to count as an incident.
	spikeFactor = 3
	// A process that computes for less than 1/leastComputing of a period does not show how it would fare under load.
	leastComputing = 10
)

// kind is one way in which a node can be slow. Its samples are durations, and higher is worse.
type kind struct {
	// A level costs no speed up to the floor, below which callers gain too little to be worth an election,
	// nor up to tolerance times the level of the peers. Where those two are alike, noise passes both, so a little more is allowed.
	floor     time.Duration
	tolerance float64
	// spike is the least single sample that counts as an incident.
	spike time.Duration
	// peakOf returns a peer's level. A peer that does not write or compute does not show that it would do better.
	peakOf  func(*wire.Health) (_ time.Duration, known bool)
	symptom string
}

var (
	stalls = &kind{
		floor: 75 * time.Millisecond, tolerance: 1.5, spike: 200 * time.Millisecond, symptom: "its process is paused for %v of each second",
		peakOf: func(h *wire.Health) (time.Duration, bool) { return time.Duration(h.Stalled), true },
	}
	computing = &kind{
		tolerance: 1.2, spike: never, symptom: "it waits for cores, and takes %v for each second of computing",
		peakOf: func(h *wire.Health) (time.Duration, bool) { return time.Duration(h.Computing), h.Computing > 0 },
	}
	syncing = &kind{
		floor: 5 * time.Millisecond, tolerance: 1.5, spike: 50 * time.Millisecond, symptom: "its disk takes %v to sync the log",
		peakOf: func(h *wire.Health) (time.Duration, bool) { return time.Duration(h.Sync), h.Sync > 0 },
	}
	linking = &kind{
		floor: 10 * time.Millisecond, tolerance: 1.5, spike: 100 * time.Millisecond, symptom: "a round trip to its neighbours takes %v",
		peakOf: func(h *wire.Health) (time.Duration, bool) { return time.Duration(h.RoundTrip), h.RoundTrip > 0 },
	}
)

// never stands for the level of peers that cannot be compared with.
const never = time.Duration(math.MaxInt64)

// measure is a node's samples of one kind.
type measure struct {
	*kind
	window Window
	latest time.Duration
	level  Level
	held   time.Duration // see standard
}

func (m *measure) add(sample time.Duration) { m.latest, m.level = sample, m.window.Add(sample) }

// typical returns the median of the peers' peaks, or never.
func (m *measure) typical(peers []*wire.Health) time.Duration {
	if peak, known := median(peers, m.peakOf); known {
		return peak
	}
	return never
}

// standard returns the level by which the node's recovery is judged. That is its peers' typical one, but while the node is
// troubled it rises only slowly. The peers then carry its shards, and if it counted as well once that load shows in them,
// it would take the shards back. Only a node that is clearly better than its peers is let off.
func (m *measure) standard(typical, period time.Duration, troubled bool) time.Duration {
	switch clearlyBetter := typical != never && m.tolerance*float64(m.level.Peak) < float64(typical); {
	case !troubled || clearlyBetter || typical < m.held || m.held == never:
		m.held = typical
	case typical != never:
		m.held = typical - time.Duration(float64(typical-m.held)*fade(period, standardHalfLife))
	}
	return m.held
}

// speedBeside falls with the square of the excess, as the wait for a pause does with its length.
// A node that is three times worse than its peers thus has a quarter of their speed, which is too little to lead anything.
func (m *measure) speedBeside(standard, negligible time.Duration) float64 {
	allowed := math.Hypot(float64(max(m.floor, negligible)), m.tolerance*float64(standard))
	if float64(m.level.Sustained) <= allowed {
		return 1
	}
	return max(LeastSpeed, square(allowed/float64(m.level.Sustained)))
}

func (m *measure) spiked(typical time.Duration) bool {
	return m.latest >= m.spike && m.latest/spikeFactor > typical
}

func (m *measure) describe() string {
	return fmt.Sprintf(m.symptom, m.level.Sustained.Round(time.Millisecond))
}

// median takes the worse of two middle values, and an unknown value for the worst of all. So a node is held only to
// what more than half of its peers achieve, and the shards of a bad majority do not crowd onto the rest.
func median[T cmp.Ordered](peers []*wire.Health, of func(*wire.Health) (T, bool)) (middle T, known bool) {
	var values []T
	for _, peer := range peers {
		if peer == nil {
			continue
		}
		if value, ok := of(peer); ok {
			values = append(values, value)
		}
	}
	if len(values) <= len(peers)/2 {
		return middle, false
	}
	slices.Sort(values)
	return values[len(peers)/2], true
}

// negligible returns a delay that would add little to what the peers' commits take already.
func negligible(peers []*wire.Health) time.Duration {
	commit, _ := median(peers, func(h *wire.Health) (time.Duration, bool) { return time.Duration(h.RoundTrip + h.Sync), true })
	return commit / 3
}

func square(x float64) float64 { return x * x }

func perSecond(amount, period time.Duration) time.Duration {
	return time.Duration(float64(amount) / period.Seconds())
}

// timeToCompute returns how long one second of computing took in a period, or 0 if there was too little to tell.
func timeToCompute(computed, denied, period time.Duration) time.Duration {
	if computed < period/leastComputing {
		return 0
	}
	return perSecond(computed+denied, computed)
}

// fade returns the share of something that is left after a period.
func fade(period, halfLife time.Duration) float64 {
	return math.Exp2(-float64(period) / float64(halfLife))
}
