package gateway

import "time"

// maxSharedEvents bounds a socketShare whose quickest event was no guide to the others.
const maxSharedEvents = minPlaces / 2

// probingEvents may be in a line until two have been in it together. One at a time, they show only how long its queue is.
const probingEvents = 4

// socketShare is the part of a line to which sockets have a claim, however busy their actor is: work for a quarter of a call's time.
// A refusal sets back all of a socket's messages, so callers would otherwise take every free place.
type socketShare struct {
	events int // seated or waiting
	// The least time from one's end to the next's, if that was sent before it, or 0. A line's own pace also counts other gateways' calls, as if they were the sockets'.
	quickest time.Duration
	lastEnd  time.Duration
}

// ended takes the times at which an event was sent, and at which the actor was done with it.
func (s *socketShare) ended(sent, at time.Duration) {
	if gap := at - s.lastEnd; sent < s.lastEnd && gap > 0 && (s.quickest == 0 || gap < s.quickest) {
		s.quickest = gap
	}
	s.lastEnd = at
}

func (s *socketShare) hasRoom(each, left time.Duration) bool {
	if s.quickest != 0 {
		each = min(each, s.quickest)
	} else if s.events < probingEvents {
		return true
	}
	return s.events < maxSharedEvents && each*time.Duration(s.events) < left/4
}
