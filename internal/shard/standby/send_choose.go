package standby

import (
	"cmp"
	"math"
	"slices"
	"time"

	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/wire"
)

const (
	// A standby that is replaced must be seeded with all of the home's state, so an ordinary outage is waited out.
	defaultStandbyTimeout = 10 * time.Minute
	// The first choice waits until each datacenter has been timed so often, or for this long after the first has answered.
	tripsToChoose, chooseWithin = 2, 2 * time.Second
	// Round trips that differ by less count as equal, so that a home's shards agree although each measures for itself.
	sameTrip = 5 * time.Millisecond
	// A home's shards share out the datacenters that are at most this much farther than the nearest. So no one of them takes all of
	// its copies, or all of its actors if it is lost. A replicated write may take this much longer. See journal/spread-standbys.md.
	nearSlack = 40 * time.Millisecond
	// The first choice rests on few round trips, at a busy time. It is looked at again once there are so many.
	tripsToSpread = 10
	// A datacenter that has been a better standby for this long takes the place of one that works.
	betterFor = 5 * time.Second
	// A farther one is better if the standby's answers have lately taken over twice as long as its own, and this much more.
	muchSlower = 100 * time.Millisecond
	// A standby that is only busy must not be replaced, since the seeding would add to everyone's load. So it may be slow
	// for this long, unless the shard has so few keys, and so few windows of bytes, that it is seeded in seconds.
	slowFor                       = time.Minute
	cheapKeys, cheapWindows int64 = 16 << 10, 16
	// maxSeats is above the number of any datacenter.
	maxSeats = 32
)

// choice is what a sender knows towards picking a standby.
type choice struct {
	since   time.Duration // when a datacenter was first in reach while there was no standby, or 0
	outdone time.Duration // for how long another has been better than the standby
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
	if stream := s.ownOf(s.t.Progress.Streams); stream != nil && s.allowed(stream.Standby) {
		return stream
	}
	return nil
}

// replaceOwn returns a list with another stream in the place of this sender's, or with none if that is nil.
func (s *sender) replaceOwn(streams []*wire.Stream, next *wire.Stream) []*wire.Stream {
	own := s.ownOf(streams)
	return slices.DeleteFunc(append(slices.Clone(streams), next), func(stream *wire.Stream) bool { return stream == own || stream == nil })
}

// ownOf returns the one of some streams that is for this sender's list, or nil.
func (s *sender) ownOf(streams []*wire.Stream) *wire.Stream {
	for _, stream := range streams {
		if wire.Within(stream.Datacenters) == s.within {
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

// candidatesBut returns the allowed datacenters in reach, but for those that skip names.
func (s *sender) candidatesBut(skip func(wire.DC) bool) quorum.Set {
	return s.permittedBut(func(dc wire.DC) bool { return !s.allowed(dc) || skip(dc) })
}

func (s *sender) permittedBut(skip func(wire.DC) bool) quorum.Set {
	return s.t.Cluster.Those(func(dc wire.DC) bool { return s.permitted(dc) && s.dir.MayTell(dc) && !skip(dc) })
}

// nearest returns the one of some datacenters that has the shortest round trip.
func (s *sender) nearest(of quorum.Set) (best wire.DC) {
	shortest := time.Duration(math.MaxInt64)
	for dc := range of.All() {
		if trip := s.trip(dc); trip+sameTrip < shortest {
			best, shortest = dc, trip
		}
	}
	return best
}

// near returns those of some datacenters that are not much farther than the nearest of them.
func (s *sender) near(of quorum.Set) quorum.Set {
	most := s.trip(s.nearest(of)) + nearSlack
	return s.t.Cluster.Those(func(dc wire.DC) bool { return of.Has(dc) && s.trip(dc) <= most })
}

// inTurn returns this shard's standby among some datacenters. The near ones take turns, and the nearest has the first.
func (s *sender) inTurn(of quorum.Set) wire.DC {
	nearest := s.nearest(of)
	if s.t.ClusterVersion() < wire.Version4 { // a leader of release 0.3.0 would go back to the nearest
		return nearest
	}
	turns := slices.AppendSeq([]wire.DC{nearest}, (s.near(of) &^ quorum.Of(nearest)).All())
	// Nodes take turns at leading too. Unless these shifted, one node of each standby could lead all the shards that it holds, and inherit them all.
	shard, period := int(s.t.Shard), len(turns)*s.t.Cluster.Datacenters[s.t.DC()].Founders()
	return turns[(shard+shard/period)%len(turns)]
}

// timedAll reports whether every allowed datacenter is in reach, and has answered so often.
// Until then the nearest cannot be told from one that only happened to answer first.
func (s *sender) timedAll(times int) bool {
	for dc := range s.dir.Closure.Standbys(s.t.DC(), s.within).All() {
		if _, trips := s.dir.RoundTrip(dc); trips < times || !s.dir.Hears(dc) {
			return false
		}
	}
	return true
}

// reviewStream takes up the saved stream, or begins another if either end may have lost data since. The standby stays the same
// where it can, since it then has most of the copies already.
func (s *sender) reviewStream() {
	saved := s.savedStream()
	switch {
	case saved != nil && s.unbroken(saved) && s.dir.Serving():
		s.follow(saved)
	case saved != nil && s.dir.MayTell(saved.Standby):
		s.beginStream(saved.Standby)
	default:
		s.follow(nil)
	}
	s.reviewSuccessor()
}

// unbroken reports whether neither end of a stream can have lost data since it began.
func (s *sender) unbroken(stream *wire.Stream) bool {
	return stream.Life == s.t.Life(s.t.DC()) && stream.StandbyLife == s.t.Life(stream.Standby)
}

// reviewStandby chooses a standby if there is none, or if the present one has taken nothing for too long. It runs at each tick.
func (s *sender) reviewStandby() {
	saved := s.savedStream()
	has := saved != nil
	others := s.candidatesBut(func(dc wire.DC) bool { return has && dc == saved.Standby })
	switch {
	case has && s.main.takes():
		s.choice.since, saved.StalledMs = 0, 0 // the next frame saves that
		s.reviewPlace(saved)
	case others == 0: // it is this home that is cut off, and the standby may well be the first to be heard again
	case has:
		saved.StalledMs += uint64(sendEvery.Milliseconds())
		s.t.SaveProgress()
		if saved.StalledMs >= uint64(s.patience().Milliseconds()) {
			saved.Failed |= 1 << saved.Standby
			s.beginStream(s.inTurn(others))
		}
	default:
		s.choice.since = cmp.Or(s.choice.since, s.t.Now)
		if s.timedAll(tripsToChoose) || s.t.Now >= s.choice.since+chooseWithin {
			s.beginStream(s.inTurn(others))
		}
	}
}

// takes reports whether the holder has answered, and takes copies.
func (o *outbound) takes() bool { return o.open() && o.answered > 0 && !o.noRoom }

// reviewPlace begins a handover once another datacenter has long been a better standby than one that works.
func (s *sender) reviewPlace(stream *wire.Stream) {
	next, wait := s.better(stream)
	if wait == 0 || s.successor != nil {
		s.choice.outdone = 0
	} else if s.choice.outdone += sendEvery; s.choice.outdone >= wait {
		s.beginHandover(next)
	}
}

// better returns the datacenter that should replace the standby, and for how long it must have been so. That is 0 if none should.
func (s *sender) better(stream *wire.Stream) (next wire.DC, wait time.Duration) {
	standby, recent := stream.Standby, s.dir.RecentRoundTrip
	usable := s.candidatesBut(func(dc wire.DC) bool { return dc != standby && quorum.Set(stream.Failed).Has(dc) })
	if s.t.ClusterVersion() < wire.Version4 || !usable.Has(standby) {
		return 0, 0
	}
	quicker := s.t.Cluster.Those(func(dc wire.DC) bool { return usable.Has(dc) && 2*recent(dc)+muchSlower < recent(standby) })
	if quicker != 0 {
		if next = s.inTurn(quicker); s.cheapToSeed() {
			return next, betterFor
		}
		return next, slowFor
	}
	const slack = nearSlack + 2*sameTrip // the margin keeps one at the very edge from coming and going
	switch next = s.inTurn(usable); {
	case recent(next) > recent(standby)+slack: // it is slow at present
	case s.trip(standby) > s.trip(s.nearest(usable))+slack:
		return next, betterFor
	case !s.timedAll(tripsToSpread): // nothing is evened out while a datacenter is away
	case next != standby && !quorum.Set(stream.Among).Has(next):
		return next, betterFor
	default:
		s.keepStandby(stream, s.near(usable))
	}
	return 0, 0
}

// keepStandby notes that none of some datacenters has a claim on this shard. If one of them is lost, the others' turns change, but
// only its own shards need be seeded again. One that is added takes just the shards whose turn it has, evenly from all the rest.
func (s *sender) keepStandby(stream *wire.Stream, near quorum.Set) {
	if among := uint32(near) | stream.Among; among != stream.Among {
		stream.Among = among
		s.t.SaveProgress()
	}
	if s.successor != nil {
		s.saveSuccessor(nil)
	}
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
		usage := s.t.Usage(ns.name)
		keys, bytes = keys+usage.GetKeys(), bytes+usage.GetStateBytes()
	}
	return keys <= cheapKeys && bytes <= cheapWindows*int64(s.main.window())
}

// newStream numbers a stream by a beat and by this datacenter, so that no other has had that number.
func (s *sender) newStream(to wire.DC) *wire.Stream {
	s.t.Beat()
	return &wire.Stream{
		Number: s.t.OwnBeat()*maxSeats + uint64(s.t.DC()), Life: s.t.Life(s.t.DC()), Standby: to, StandbyLife: s.t.Life(to),
		Datacenters: uint32(s.within),
	}
}

// beginStream gives up the present stream, if there is one, before the next has anything.
func (s *sender) beginStream(to wire.DC) {
	s.t.Note("began a stream to a standby")
	stream := s.newStream(to)
	s.saveStream(stream)
	s.follow(stream)
	s.reviewSuccessor()
}

// saveStream puts a stream in the last one's place. A standby that is left may claim this shard again, once it is fit to.
func (s *sender) saveStream(stream *wire.Stream) {
	progress := &s.t.Progress
	last := s.ownOf(progress.Streams)
	stream.Failed, stream.Among = s.savedStream().GetFailed(), last.GetAmong()
	if last.GetStandby() != stream.Standby {
		stream.Among &^= 1 << last.GetStandby()
	}
	progress.Streams, progress.Successors, s.choice = s.replaceOwn(progress.Streams, stream), s.replaceOwn(progress.Successors, nil), choice{}
	s.t.SaveProgress()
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
	s.attachWaiters()
}

func (s *sender) attachWaiters() {
	for _, w := range s.waits.all {
		if w.done != nil && s.waitable(w.binding) {
			s.main.attach(w)
		}
	}
}
