package health

import (
	"slices"
	"time"
)

// slowFactor is how many times worse than its peers a slow host is.
const slowFactor = 3

// MinHostRoundTrip is the sustained round trip up to which no host is slow, whatever its peers do.
const MinHostRoundTrip = 15 * time.Millisecond

// HostLimit returns the sustained round trip above which a host is slow, given the peak round trips of all the hosts of its kind.
// It goes by their median, so at least half of them are within it. It reorders peaks, which must not be empty.
func HostLimit(peaks []time.Duration) time.Duration {
	slices.Sort(peaks)
	return max(MinHostRoundTrip, slowFactor*peaks[(len(peaks)-1)/2])
}
