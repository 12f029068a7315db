package directory

import (
	"time"

	"berth.dev/berth/internal/wire"
)

// tripPeriod is a few Renews long. A round trip counts as recent for one to two of these.
const tripPeriod = 2 * time.Second

// shortestTrip is the least time in which a peer has answered one of this leader's Renews.
type shortestTrip struct {
	time    time.Duration
	samples int

	inPeriod, inLastPeriod time.Duration
	periodEnd              time.Duration
}

func (s *shortestTrip) add(now, trip time.Duration) {
	if s.samples == 0 {
		s.time, s.inPeriod = trip, trip
	}
	if now >= s.periodEnd {
		s.inLastPeriod, s.inPeriod, s.periodEnd = s.inPeriod, trip, now+tripPeriod
	}
	s.time, s.inPeriod, s.samples = min(s.time, trip), min(s.inPeriod, trip), s.samples+1
}

// RecentRoundTrip is RoundTrip for only the last few seconds in which the datacenter has answered. It includes a commit at each end.
func (d *Directory) RecentRoundTrip(dc wire.DC) time.Duration {
	trip := d.peer(dc).trip
	return min(trip.inPeriod, trip.inLastPeriod)
}

// RoundTrip returns the shortest round trip to another datacenter in this term, and of how many that is.
func (d *Directory) RoundTrip(dc wire.DC) (shortest time.Duration, samples int) {
	trip := d.peer(dc).trip
	return trip.time, trip.samples
}

// MayTell reports whether another datacenter is in reach, and may be given a beat from BeatFor. It must first have shown this
// leader the highest that it has heard. Otherwise a shard on old disks would count past the one witness of its loss.
func (d *Directory) MayTell(dc wire.DC) bool {
	return d.Serving() && d.founded() && !d.Outdated() && d.Hears(dc) && d.peer(dc).echoed
}
