package transport

import "time"

// overtaken knows how old the calls are that pings have passed. It belongs to the driver.
//
// An echo bounds the age of what was sent after it. So a frame that it has passed must say how long it has waited, or it
// could be delivered more than its MaxAge after it was sent.
type overtaken struct {
	runs  []overtakenRun // they cover the first of the calls that have yet to leave
	bytes int            // of all runs
	// Whatever no run covers was sent after this, since the pings that were made then had passed or followed all the rest.
	pingedAt time.Duration
}

type overtakenRun struct {
	bytes     int
	sentAfter time.Duration
}

// pass notes that pings have left, and that so many bytes of the calls that were sent before they were made have not.
func (o *overtaken) pass(madeAt time.Duration, waiting int) {
	if waiting > o.bytes {
		o.runs, o.bytes = append(o.runs, overtakenRun{waiting - o.bytes, o.pingedAt}), waiting
	}
	o.pingedAt = madeAt
}

// age returns the most that the next frame can have waited, if pings have passed it.
func (o *overtaken) age(now time.Duration) (_ time.Duration, passed bool) {
	if o.bytes == 0 {
		return 0, false
	}
	return max(0, now-o.runs[0].sentAfter), true
}

// advance follows the departure of the next bytes. If pings had passed them, they are of one frame.
func (o *overtaken) advance(bytes int) {
	if o.bytes == 0 {
		return
	}
	o.bytes -= bytes
	if o.runs[0].bytes -= bytes; o.runs[0].bytes == 0 {
		o.runs = o.runs[1:]
	}
}
