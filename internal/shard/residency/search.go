package residency

import (
	"bytes"
	"time"

	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// The pause between passes doubles while they change nothing, since a kind may have no host inside for good.
// It stops at longestPause, or at restFactor times as long as the count took if that is more.
const (
	shortestPause, longestPause = 250 * time.Millisecond, time.Second
	restFactor                  = 8
)

// A pass counts what is outside, table by table, and then moves the actors that it has counted.
type phase int

const (
	resting phase = iota
	committing
	countingActors
	countingArrivals
	countingRemains
	countingCopies
	movingActors
)

var tables = [...]lead.Table{
	countingActors: lead.Bindings, countingArrivals: lead.Arrivals, countingRemains: lead.Remains, countingCopies: lead.Copies,
	movingActors: lead.Bindings,
}

// counts is what one pass has found in this datacenter.
type counts struct{ actors, copies uint64 }

// search makes passes over one namespace until one finds nothing outside its list.
type search struct {
	k         *Keeper
	namespace string
	within    wire.Within

	phase  phase
	from   []byte // the next key
	unsure bool   // the pass may have missed something, so another is needed even if it finds nothing

	found, last counts
	obstacle    string
	obstructed  bool // in this pass

	beganAt, restTo, pause time.Duration
}

func (s *search) due() bool { return s.phase != committing && s.k.t.Now >= s.restTo }

func (s *search) obstruct(why string) { s.obstacle, s.obstructed = why, true }

// advance takes one step, and reports whether the list is met.
func (s *search) advance() (met bool) {
	t := s.k.t
	if s.phase == resting {
		s.begin()
		return false
	}
	keys, next := s.readPage()
	for _, key := range keys {
		if s.phase == movingActors && len(s.k.moving) >= maxMoving {
			s.from = []byte(key)
			return false
		}
		if !s.visit(s.namespace + "/" + key) {
			s.from, s.restTo = []byte(key), t.Now+shortestPause
			return false
		}
		t.FlushIfFull()
	}
	if s.from = next; next != nil {
		return false
	}
	switch {
	case s.phase == movingActors:
		s.rest()
	case s.phase == countingCopies || s.within.Allows(t.DC()):
		return s.endCount()
	default:
		s.phase++
	}
	return false
}

// begin waits until no claim of an earlier time can be decided behind the pass's back, and no move of that time can send a page.
func (s *search) begin() {
	t := s.k.t
	if s.k.dir.ChangesWithout(s.namespace, s.within) || s.k.dir.ClaimsOutside(s.namespace, s.within) {
		s.restTo = t.Now + 5*pollEvery
		return
	}
	if !s.obstructed {
		s.obstacle = ""
	}
	s.phase, s.found, s.unsure, s.obstructed, s.beganAt = committing, counts{}, false, false, t.Now
	t.Then(func() { s.phase = countingActors }) // a pass reads only what is durable
}

func (s *search) endCount() (met bool) {
	if s.found == (counts{}) && !s.unsure {
		return true
	}
	longest := max(longestPause, restFactor*(s.k.t.Now-s.beganAt))
	if s.pause = min(max(shortestPause, 2*s.pause), longest); s.found != s.last {
		s.pause = shortestPause
	}
	if s.last = s.found; s.found.actors > 0 {
		s.phase = movingActors
	} else {
		s.rest()
	}
	return false
}

func (s *search) rest() { s.phase, s.restTo = resting, s.k.t.Now+s.pause }

// readPage returns the keys that are worth a look, without their namespace, and where to go on.
func (s *search) readPage() (keys []string, next []byte) {
	read, table := 0, tables[s.phase]
	s.k.t.Scan(table, s.namespace+"/", s.from, func(key, value []byte) bool {
		if read++; read > pageRecords {
			next = bytes.Clone(key)
			return false
		}
		if s.wants(table, key, value) {
			keys = append(keys, string(key))
		}
		return true
	})
	return keys, next
}

func (s *search) wants(table lead.Table, key, value []byte) bool {
	switch table {
	case lead.Bindings:
		var r wire.Record
		lead.Decode(value, &r)
		r.Binding.Key = s.namespace + "/" + string(key)
		return s.outside(r.Binding)
	case lead.Copies:
		var r wire.CopyRecord
		lead.Decode(value, &r)
		if len(r.SetAside) > 0 {
			s.obstruct("a copy is set aside, because it may have writes that its actor lacks. " +
				"`berth backup salvage` reads it, and `berth backup discard` erases it")
		}
		return r.HasState() || r.Transfer != nil || len(r.SetAside) > 0
	}
	return true
}

// outside leaves out the actors of a home that is lost, since whoever adopts them obeys the list. Any other orphan's home has its state.
// An heir may have been named before there was a list.
func (s *search) outside(b *wire.Binding) bool {
	b = s.k.dir.Takeovers.Decided().Latest(b)
	return b.Live() && !s.within.Allows(b.Home) && !s.k.dir.HomeIsLost(b)
}

// visit deals with one key, or reports false if the pass must wait there.
func (s *search) visit(key string) bool {
	k := s.k
	switch s.phase {
	case countingActors, movingActors:
		switch b := k.dir.Binding(key); {
		case !s.outside(b):
			s.unsure = s.unsure || s.phase == countingActors && !s.within.Allows(k.t.DC()) // it may have left a copy that is yet to commit
		case !k.dir.Owns(b):
			// Its home may not know of it yet, so this shard is not done. One that has nothing to move waits here, and need not read it all again.
			s.unsure = s.unsure || !s.within.Allows(k.t.DC())
			return !s.within.Allows(k.t.DC())
		case s.phase == countingActors:
			s.found.actors++
		default:
			return k.Move(b, func(err *wire.Error) { s.obstruct(err.Detail) })
		}
		return true
	case countingArrivals:
		k.t.Note("asked a home to end a move out of its namespace's datacenters")
		k.endArrival(k.dir.Binding(key))
	case countingCopies:
		k.Shed(key)
	}
	s.found.copies++
	return true
}
