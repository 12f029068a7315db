package gateway

import "time"

// maxSharedEvents bounds a socketShare whose quickest event was no guide to the others.
const maxSharedEvents = minPlaces / 2

// socketShare is the part of a line to which sockets have a claim, however busy their actor is: work for a quarter of a call's time.
// A refusal sets back all of a socket's messages, so callers would otherwise take every free place.
type socketShare struct {
	events int // seated or waiting
	// The least time from one's end to the next's, or 0. A line's own pace also counts other gateways' calls, as if they were the sockets'.
	quickest time.Duration
	lastEnd  time.Duration
}

// ended takes the time at which the actor was done with an event.
func (s *socketShare) ended(at time.Duration) {
	if gap := at - s.lastEnd; s.lastEnd != 0 && gap > 0 && (s.quickest == 0 || gap < s.quickest) {
		s.quickest = gap
	}
	s.lastEnd = at
}

func (s *socketShare) hasRoom(each, left time.Duration) bool {
	if s.quickest != 0 {
		each = min(each, s.quickest)
	}
	return s.events < maxSharedEvents && each*time.Duration(s.events) < left/4
}
