package store

import "time"

// A node writes its log once at a time, and its leaders commit a few times a second only to keep their leases. So on a slow disk
// there is always something to write when a sync ends. A caller who was waiting for that sync sends its next write a
// millisecond too late, and waits for two. So after slow syncs the log rests for a moment, as an anticipatory disk scheduler does.
const (
	// After a faster sync than this, a caller could not come back within the rest.
	slowSync = 16 * time.Millisecond
	// The rest is this part of the sync's time, which bounds what it can cost.
	restShare   = 16
	longestRest = 5 * time.Millisecond
)

// anticipator decides how long the log rests after a sync.
type anticipator struct{ last time.Duration }

// rest takes the time of the sync that has just ended. It goes by the faster of the last two, so that one stall is made no longer.
func (a *anticipator) rest(took time.Duration) time.Duration {
	usual := min(took, a.last)
	if a.last = took; usual < slowSync {
		return 0
	}
	return min(usual/restShare, longestRest)
}
