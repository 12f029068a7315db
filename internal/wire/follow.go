package wire

import "time"

const (
	// MinFollow is the least that a kind may wait before it follows its callers. Gateways report once a second, so less could miss some.
	MinFollow = 5 * time.Second
	// MaxFollow is the most.
	MaxFollow = 24 * time.Hour
	// A move is a return if the actor left that datacenter less than this long ago. Users who come with the daylight cause none.
	returnWithin = 6 * time.Hour
)

// ReturnsAfterMoveTo returns what Returns would be after a move.
func (b *Binding) ReturnsAfterMoveTo(dc DC, now time.Time) uint32 {
	if left := OfDC(b.LeftAt, dc); left == 0 || left+uint64(returnWithin.Milliseconds()) <= Millis(now) {
		return 0
	}
	return b.Returns + 1
}
