package health

import (
	"slices"
	"time"
)

// windowSamples is about ten seconds of samples.
const windowSamples = 20

// A process is judged by its fourth-worst recent sample, so that up to three pauses, however long, count for nothing.
// Its peers are represented by their second-worst. If trouble reaches all of them at once, the first to have four bad samples
// therefore finds that the others have two, and does not take itself for the only one.
const sustainedRank, peakRank = 4, 2

// Window holds the recent samples of one measure, in which higher is worse. The zero value is ready to use.
type Window struct {
	samples [windowSamples]time.Duration
	next    int
}

// Level summarizes a Window.
type Level struct {
	// Sustained is what a process is judged by.
	Sustained time.Duration
	// Peak is what its peers are compared with.
	Peak time.Duration
}

// Add replaces the oldest sample, and returns the new level.
func (w *Window) Add(sample time.Duration) Level {
	w.samples[w.next] = sample
	w.next = (w.next + 1) % windowSamples
	return w.level()
}

func (w *Window) level() Level {
	sorted := w.samples
	slices.Sort(sorted[:])
	return Level{Sustained: sorted[windowSamples-sustainedRank], Peak: sorted[windowSamples-peakRank]}
}
