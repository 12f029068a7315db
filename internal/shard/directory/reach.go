package directory

import (
	"time"

	"berth.dev/berth/internal/wire"
)

// shortestTrip is the least time in which a peer has answered one of this leader's Renews.
type shortestTrip struct {
	time    time.Duration
	samples int
}

func (s *shortestTrip) add(trip time.Duration) {
	if s.samples == 0 || trip < s.time {
		s.time = trip
	}
	s.samples++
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
