package host

import (
	"math"
	"slices"
	"time"
)

const (
	// delaySamples is how many heartbeats' samples are averaged, and recentSamples how many of those make a round.
	delaySamples, recentSamples = 16, 4
	// The delay is at most this many times that of the last round. So it takes seconds to rise, but falls with its cause.
	maxOverRecent = 2
)

// delay measures how long work waits for a host: for its process to run at all, which makes its ticks late, and then for a thread.
// Stolen or throttled cores show in that, and so does whatever else keeps them busy, such as tasks or another process.
type delay struct {
	ticks, calls mean // since the last sample
	sampledAt    time.Duration
	samples      []float64 // in seconds, the latest last
}

type mean struct {
	sum   float64
	count int
}

func (m *mean) add(sum float64, count int) { m.sum, m.count = m.sum+sum, m.count+count }

func (m mean) value() float64 { return m.sum / float64(max(1, m.count)) }

func meanOf(samples []float64) float64 {
	var m mean
	for _, sample := range samples {
		m.add(sample, 1)
	}
	return m.value()
}

// sample is called at each heartbeat. All the waits since the last are one sample, since one pause may have caused them all.
func (d *delay) sample(now time.Duration) {
	if now-d.sampledAt < HeartbeatEvery-TickEvery {
		return
	}
	d.samples = append(slices.Delete(d.samples, 0, max(0, len(d.samples)+1-delaySamples)), d.ticks.value()+d.calls.value())
	d.ticks, d.calls, d.sampledAt = mean{}, mean{}, now
}

// estimate returns the mean delay in seconds, and its standard error.
func (d *delay) estimate() (seconds, err float64) {
	n := len(d.samples)
	all, recent := meanOf(d.samples), meanOf(d.samples[max(0, n-recentSamples):])
	if n < recentSamples || all == 0 {
		return 0, 0
	}
	var squares float64
	for _, sample := range d.samples {
		squares += (sample - all) * (sample - all)
	}
	seconds = min(all, maxOverRecent*recent)
	return seconds, math.Sqrt(squares/float64(n*(n-1))) * seconds / all
}
