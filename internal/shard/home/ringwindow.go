package home

import (
	"math"
	"time"
)

const (
	// A ringer reads the index in steps this far apart.
	ringStep = 10 * time.Millisecond
	// The window is never less than leastWindow, so a backlog ends however slow its hooks are.
	// A step starts at most mostInStep, and one turn of the leader at most ringsInTurn.
	leastWindow, mostInStep, ringsInTurn = 32, 256, 32
)

// ringWindow is how many rings may be recent and unanswered. It follows what the shard and its hosts can do.
//
// A ring takes a call's way: a wake, a handler and a Save. The window is as many as were answered lately in the time that the
// quickest took and one step more, on top of leastWindow. So it grows while nothing queues, and stops once about a step's
// work waits at the slowest part of that way. That is also the most that a call waits behind a backlog.
// journal/pacing-alarms.md has the measurements.
type ringWindow struct {
	rate     float64       // of prompt answers, in a second
	quickest time.Duration // of those, or 0 before the first
	answers  int           // since the last step
}

func (w *ringWindow) onAnswer(took time.Duration) {
	w.answers++
	if took = max(took, 1); w.quickest == 0 || took < w.quickest {
		w.quickest = took
	}
}

// step takes the time since the last one. What was measured before a pause no longer counts.
func (w *ringWindow) step(elapsed time.Duration) {
	if elapsed >= glanceEvery {
		*w = ringWindow{}
	}
	w.rate += (float64(w.answers)/max(elapsed, ringStep).Seconds() - w.rate) / 2
	w.answers = 0
}

// inStep is how many may start in the next step, however quickly they are answered. So the pace grows only by what has been borne.
func (w *ringWindow) inStep() int {
	return min(leastWindow+int(2*w.rate*ringStep.Seconds()), mostInStep)
}

func (w *ringWindow) size() int {
	return leastWindow + int(math.Round(w.rate*(w.quickest+ringStep).Seconds()))
}
