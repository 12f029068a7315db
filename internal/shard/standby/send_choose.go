package standby

import (
	"cmp"
	"slices"
	"time"

	"berth.dev/berth/internal/wire"
)

const (
	// A standby that is replaced must be seeded with all of the home's state, so an ordinary outage is waited out.
	defaultStandbyTimeout = 10 * time.Minute
	// The first choice waits until each datacenter has been timed so often, or for this long after the first has answered.
	tripsToChoose, chooseWithin = 2, 2 * time.Second
	// Round trips that differ by less count as equal, so that a home's shards agree although each measures for itself.
	sameTrip = 5 * time.Millisecond
	// A datacenter that has been nearer than the standby for this long takes its place, if the shard is small enough to be seeded in
	// seconds. So a first choice is mended that was made while the nearest was slow or down.
	// Replicated calls wait meanwhile, so its bytes are counted in windows, of which each takes a round trip.
	nearerFor                     = 5 * time.Second
	cheapKeys, cheapWindows int64 = 16 << 10, 16
	// So does one that is farther, if the standby's answers have lately taken over twice as long as its own, and this much more.
	// A standby that is only busy must not be replaced, since the seeding would add to everyone's load.
	muchSlower = 100 * time.Millisecond
	// maxSeats is above the number of any datacenter.
	maxSeats = 32
)

// choice is what a sender knows towards picking a standby.
type choice struct {
	since   time.Duration // when a datacenter was first in reach while there was no standby, or 0
	outdone time.Duration // for how long another has been nearer than the standby
}

// allowed reports whether a datacenter may be this sender's standby.
func (s *sender) allowed(dc wire.DC) bool {
	return s.dir.Closure.Standbys(s.t.DC(), s.within).Has(dc)
}

// permitted is also true of a datacenter that is evacuated. A call that waits may use that if no other takes its copy.
func (s *sender) permitted(dc wire.DC) bool {
	return dc != s.t.DC() && s.within.Allows(dc) && s.dir.Lost()&(1<<dc) == 0
}

// savedStream returns the stream that the shard has saved for this sender's list, or nil if it has none that may go on.
func (s *sender) savedStream() *wire.Stream {
	for _, stream := range s.t.Progress.Streams {
		if wire.Within(stream.Datacenters) == s.within && s.allowed(stream.Standby) {
			return stream
		}
	}
	return nil
}

// inReach reports whether some datacenter that may hold a copy has been heard of late.
func (s *sender) inReach() bool {
	for dc := range wire.DC(len(s.t.Cluster.Datacenters)) {
		if s.permitted(dc) && s.dir.Hears(dc) {
			return true
		}
	}
	return false
}

// nearest returns the allowed datacenter in reach with the shortest round trip, but for those that skip names.
func (s *sender) nearest(skip func(wire.DC) bool) (best wire.DC, found bool) {
	return s.nearestPermitted(func(dc wire.DC) bool { return !s.allowed(dc) || skip(dc) })
}

func (s *sender) nearestPermitted(skip func(wire.DC) bool) (best wire.DC, found bool) {
	var shortest time.Duration
	for dc := range wire.DC(len(s.t.Cluster.Datacenters)) {
		if !s.permitted(dc) || !s.dir.MayTell(dc) || skip(dc) {
			continue
		}
		if trip := s.trip(dc); !found || trip+sameTrip < shortest {
			best, shortest, found = dc, trip, true
		}
	}
	return best, found
}

// timedAll reports whether the nearest datacenter can be told from one that only happened to answer first.
func (s *sender) timedAll() bool {
	for dc := range wire.DC(len(s.t.Cluster.Datacenters)) {
		if !s.allowed(dc) {
			continue
		}
		if _, trips := s.dir.RoundTrip(dc); trips < tripsToChoose {
			return s.t.Now >= s.choice.since+chooseWithin
		}
	}
	return true
}

// reviewStream takes up the saved stream, or begins another if either end may have lost data since. The standby stays the same
// where it can, since it then has most of the copies already.
func (s *sender) reviewStream() {
	saved := s.savedStream()
	switch {
	case saved != nil && saved.Life == s.t.Life(s.t.DC()) && saved.StandbyLife == s.t.Life(saved.Standby) && s.dir.Serving():
		s.follow(saved)
	case saved != nil && s.dir.MayTell(saved.Standby):
		s.beginStream(saved.Standby)
	default:
		s.follow(nil)
	}
}

// reviewStandby chooses a standby if there is none, or if the present one has taken nothing for too long. It runs at each tick.
func (s *sender) reviewStandby() {
	saved := s.savedStream()
	has := saved != nil
	next, found := s.nearest(func(dc wire.DC) bool { return has && dc == saved.Standby })
	switch {
	case has && s.main.open() && s.main.answered > 0 && !s.main.noRoom:
		s.choice.since, saved.StalledMs = 0, 0 // the next frame saves that
		s.preferNearer(saved)
	case !found: // it is this home that is cut off, and the standby may well be the first to be heard again
	case has:
		saved.StalledMs += uint64(sendEvery.Milliseconds())
		s.t.SaveProgress()
		if saved.StalledMs >= uint64(s.patience().Milliseconds()) {
			saved.Failed |= 1 << saved.Standby
			s.beginStream(next)
		}
	default:
		s.choice.since = cmp.Or(s.choice.since, s.t.Now)
		if s.timedAll() {
			s.beginStream(next)
		}
	}
}

// preferNearer replaces a standby that works.
func (s *sender) preferNearer(stream *wire.Stream) {
	next, found := s.nearest(func(dc wire.DC) bool { return stream.Failed&(1<<dc) != 0 || !s.outdoes(dc, stream.Standby) })
	if !found || !s.cheapToSeed() {
		s.choice.outdone = 0
	} else if s.choice.outdone += sendEvery; s.choice.outdone >= nearerFor {
		s.beginStream(next)
		// A short round trip does not show that it has room for copies. So it has only nearerFor to show that, under any leader.
		s.stream.StalledMs = uint64(max(0, s.patience()-nearerFor).Milliseconds())
		s.t.SaveProgress()
	}
}

// outdoes reports whether a datacenter would be a better standby than the present one. The margin for being nearer is twice that
// of a tie, so that two at the same distance never take turns. One that was left for being slow is taken back only once it is quick again.
func (s *sender) outdoes(dc, standby wire.DC) bool {
	recent, standbysRecent := s.dir.RecentRoundTrip(dc), s.dir.RecentRoundTrip(standby)
	if s.trip(dc)+2*sameTrip < s.trip(standby) {
		return recent < standbysRecent
	}
	return 2*recent+muchSlower < standbysRecent
}

// patience is how long the standby may take nothing.
func (s *sender) patience() time.Duration { return cmp.Or(s.t.StandbyTimeout, defaultStandbyTimeout) }

func (s *sender) trip(dc wire.DC) time.Duration {
	shortest, _ := s.dir.RoundTrip(dc)
	return shortest
}

func (s *sender) cheapToSeed() bool {
	var keys, bytes int64
	for _, ns := range s.ordered {
		if !ns.scanned() { // it may be waiting for recoveries, which need the watermark that the standby has
			return false
		}
		usage := s.t.Usage(ns.name)
		keys, bytes = keys+usage.GetKeys(), bytes+usage.GetStateBytes()
	}
	return keys <= cheapKeys && bytes <= cheapWindows*int64(s.main.window())
}

// beginStream numbers a stream by a beat and by this datacenter, so that no other has had that number.
func (s *sender) beginStream(to wire.DC) {
	s.t.Note("began a stream to a standby")
	s.t.Beat()
	stream := &wire.Stream{
		Number: s.t.OwnBeat()*maxSeats + uint64(s.t.DC()), Life: s.t.Life(s.t.DC()), Standby: to, StandbyLife: s.t.Life(to),
		Datacenters: uint32(s.within), Failed: s.savedStream().GetFailed(),
	}
	others := slices.DeleteFunc(slices.Clone(s.t.Progress.Streams), func(old *wire.Stream) bool { return old.Datacenters == stream.Datacenters })
	s.t.Progress.Streams, s.choice = append(others, stream), choice{}
	s.t.SaveProgress()
	s.follow(stream)
}

// follow starts over on a stream, which may be nil. Nothing that an earlier one's standby has acknowledged counts for it.
func (s *sender) follow(stream *wire.Stream) {
	if stream == s.stream {
		return
	}
	s.main.close()
	s.stream, s.main = stream, newOutbound(s)
	if stream != nil {
		s.main.address(stream.Standby, stream.Number)
	}
	if d := s.detourTo(stream.GetStandby()); d != nil && stream != nil {
		s.closeDetour(d)
	}
	for _, ns := range s.ordered {
		s.resume(ns)
	}
	for _, w := range s.waits.all {
		if w.done != nil && s.waitable(w.binding) {
			s.main.attach(w)
		}
	}
}
