package loop

import "time"

const (
	window = 50 * time.Millisecond
	// With fewer frames than this in a window, an interval would gather too few to be worth its delay.
	busyFrames = 200
	// trialEvery is how many windows go by between trials.
	trialEvery = 40
)

// tempo decides whether an interval between passes is of any use. It saves two fifths of the CPU if work arrives at its own rate.
// But callers who each wait for their last answer are only slowed by it, and nothing in a frame says which
// kind it is. So a busy loop now and then tries the other way for one window, and sees how much arrives.
type tempo struct {
	batches    bool // but for trials
	trying     bool
	untilTrial int
	last       int64 // frames in the window before
}

// next takes the frames of the window that has ended, and reports whether the next may have an interval.
func (t *tempo) next(frames int64) bool {
	switch {
	case t.trying:
		with, without := frames, t.last
		if t.batches {
			with, without = without, with
		}
		t.batches, t.trying, t.untilTrial = without < with+with/3, false, trialEvery
	case frames < busyFrames:
		*t = tempo{}
	case t.untilTrial == 0:
		t.trying = true
	default:
		t.untilTrial--
	}
	t.last = frames
	return t.batches != t.trying
}

// compares reports whether the next window is one of the two that a trial compares.
func (t *tempo) compares() bool { return t.trying || t.untilTrial == 0 }
