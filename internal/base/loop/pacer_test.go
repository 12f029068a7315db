package loop

import (
	"testing"
	"time"
)

// shareAfter gives a load some samples of a machine with eight cores, each with so many cores idle and so many used by the process.
func shareAfter(l *load, samples int, idle, own float64, processors int) float64 {
	for range samples {
		u := l.last
		u.at, u.cores = u.at+sampleEvery, 8
		u.idle += time.Duration(idle * float64(sampleEvery))
		u.own += time.Duration(own * float64(sampleEvery))
		l.add(u, processors)
	}
	return l.taken.get()
}

func TestTheIntervalFollowsTheShortageOfCores(t *testing.T) {
	var l load
	if got := intervalFor(shareAfter(&l, 20, 6, 1, 8)); got != 0 {
		t.Errorf("with most cores idle it is %v", got)
	}
	if got := intervalFor(shareAfter(&l, 1, 0, 1, 8)); got != longestInterval {
		t.Errorf("one sample after other processes have taken every core it is %v", got)
	}
	if got := intervalFor(shareAfter(&l, 20, 2, 1, 8)); got <= 0 || got >= longestInterval {
		t.Errorf("with a few cores idle it is %v", got)
	}
	if got := intervalFor(shareAfter(&l, 1, 6, 2, 2)); got != longestInterval {
		t.Errorf("with idle cores that a quota forbids it is %v", got)
	}
	if got := intervalFor(shareAfter(&l, 10, 7, 1, 8)); got != 0 {
		t.Errorf("a second after the load has gone it is %v", got)
	}
}

// A node on a machine that loses a quarter of its time to other guests batches, but must still use the cores that are idle.
func TestStolenTimeMakesCoresShortButNotCrowded(t *testing.T) {
	for _, c := range []struct {
		idle, stolen time.Duration // of 8 cores
		crowded      bool
	}{{2, 2, false}, {0, 1, true}} {
		var p pacer
		p.load.sampling.Lock()
		for range 20 {
			u := p.load.last
			p.load.add(usage{at: u.at + sampleEvery, idle: u.idle + c.idle*sampleEvery, stolen: u.stolen + c.stolen*sampleEvery, cores: 8}, 8)
		}
		p.frames.Store(2 * busyFrames)
		if p.endWindow(0); !p.batching() || p.crowded != c.crowded {
			t.Errorf("with %d cores idle and %d stolen, batching is %t and crowded is %t", c.idle, c.stolen, p.batching(), p.crowded)
		}
	}
}

func TestAProcessWithFewFramesNeverWaits(t *testing.T) {
	var p pacer
	p.load.sampling.Lock()
	p.load.taken.set(1)
	for i, frames := range []int64{busyFrames / 2, 2 * busyFrames, busyFrames / 2} {
		p.frames.Store(frames)
		if p.endWindow(time.Duration(i) * window); (p.interval() > 0) != (frames > busyFrames) {
			t.Errorf("after %d frames on a saturated machine the interval is %v", frames, p.interval())
		}
	}
}

func TestCallersWhoWaitAreNotSlowedToSpareCores(t *testing.T) {
	var p pacer
	p.load.sampling.Lock()
	const windows, roundTrip, unslowed = 400, time.Millisecond, 10 * busyFrames
	total := 0.0
	for i := range time.Duration(windows) {
		speed := float64(roundTrip) / float64(roundTrip+p.interval())
		total += speed
		p.load.taken.set(0.76)
		p.frames.Store(int64(speed * unslowed))
		p.endWindow(i * window)
	}
	if total < 0.97*windows {
		t.Errorf("they make %.0f%% of the calls that they could", 100*total/windows)
	}
}
