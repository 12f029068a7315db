package shard

import (
	"cmp"
	"time"
)

// A turn is the frames that a leader receives between two calls of Settle. Only between turns does it hear of commits,
// fire its timers, and measure and report its backlog. Those measurements and reports expire after 150 ms, so a leader
// with longer turns would seem to have no backlog just when it is furthest behind, and gateways would admit without limit.
//
// A count of frames cannot bound a turn. Most frames take microseconds, but a wake may wait milliseconds for the disk.
const (
	// MaxTurn is the most frames in one turn.
	MaxTurn = 256
	// minTurn keeps a leader efficient after a turn that was slow only because the process was paused.
	minTurn  = 8
	turnTime = reportEvery / 2
)

// TurnSize says how many frames a leader should take in its next turn, so that the turn lasts about turnTime at most.
// The zero value is ready for use.
type TurnSize struct{ frames int }

// Frames is the size of the next turn.
func (s *TurnSize) Frames() int { return cmp.Or(s.frames, MaxTurn) }

// Observe takes the number of frames in a turn, and how long they took.
func (s *TurnSize) Observe(frames int, took time.Duration) {
	if frames == 0 {
		return
	}
	fit := time.Duration(frames) * turnTime / max(took, 1)
	// A few cheap frames say little about the next ones, so the size at most doubles.
	s.frames = max(minTurn, min(int(fit), 2*s.Frames(), MaxTurn))
}
