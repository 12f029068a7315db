package workload

import (
	"cmp"
	"iter"
	"math/rand/v2"
	"slices"
	"time"
)

// Op is one operation of a schedule.
type Op struct {
	Number uint64 // its place in the schedule, from 1
	Due    time.Duration
	Key    Key
	Verb   Verb
	Class  Class
	Origin DC
	To     DC  // of a move
	Storm  int // of an operation on a StormKey: its storm's place in the file

	// Of a call.
	Write                    bool
	RequestBytes, ReplyBytes int
}

// Schedule yields every operation of a scaled workload, in the order in which they fall due.
func (w *Workload) Schedule() iter.Seq[Op] {
	return func(yield func(Op) bool) { newSchedule(w).each(yield) }
}

type schedule struct {
	w      *Workload
	r      *rand.Rand
	keys   *keyspace
	number uint64

	phase   *Phase
	steady  arrivals
	origins weighted
	ranks   weighted
	payload logNormal

	coming []int // the storms that have not begun, in order of time
	crowds crowds
}

func newSchedule(w *Workload) *schedule {
	s := &schedule{w: w, r: rand.New(rand.NewPCG(w.Seed, 0)), keys: newKeyspace(w)}
	for storm := range w.Storms {
		s.coming = append(s.coming, storm)
	}
	slices.SortStableFunc(s.coming, func(a, b int) int { return cmp.Compare(w.Storms[a].AtS, w.Storms[b].AtS) })
	return s
}

func (s *schedule) each(yield func(Op) bool) {
	for phase := range s.w.Phases {
		s.enter(phase)
		for op, ok := s.next(); ok; op, ok = s.next() {
			if !yield(op) {
				return
			}
		}
	}
}

func (s *schedule) enter(phase int) {
	p := &s.w.Phases[phase]
	if s.phase == nil || s.phase.Skew != p.Skew {
		s.ranks = newZipf(s.w.Awake/s.w.DCs(), p.Skew)
	}
	s.phase, s.origins, s.payload = p, newWeighted(p.Weights), p.PayloadBytes.distribution()
	s.steady = newArrivals(s.r, s.w.PhaseStart(phase), p.DurationS, p.Rates)
}

// next draws the earliest operation left in the phase, whether its own or a storm's.
func (s *schedule) next() (Op, bool) {
	due := s.steady.end
	if s.steady.total > 0 {
		due = s.steady.due
	}
	for len(s.coming) > 0 && s.w.Storms[s.coming[0]].AtS.Duration() <= s.crowds.earliest(due) {
		s.gather(s.coming[0])
		s.coming = s.coming[1:]
	}
	var op Op
	switch {
	case s.crowds.earliest(due) < due:
		op = s.stormOp()
	case s.steady.total > 0:
		op = s.steadyOp()
	default:
		return op, false
	}
	s.number++
	op.Number, op.Origin = s.number, s.w.reconnected(op)
	if op.Verb.Calls() {
		op.Write = s.r.Float64() < s.phase.WriteShare
		op.RequestBytes, op.ReplyBytes = s.payload.draw(s.r), s.payload.draw(s.r)
	}
	return op, true
}

func (s *schedule) steadyOp() Op {
	var op Op
	op.Due, op.Verb = s.steady.take(s.r)
	op.Origin = DC(s.origins.draw(s.r))
	target := op.Origin
	if s.r.Float64() >= s.phase.Locality {
		target = s.another(op.Origin)
	}
	op.Key, op.Class, target = s.chooseKey(op.Due, op.Verb, op.Origin, target)
	s.follow(&op, target)
	return op
}

// chooseKey also says in which datacenter it found the key.
func (s *schedule) chooseKey(due time.Duration, verb Verb, origin, target DC) (Key, Class, DC) {
	chance := s.r.Float64()
	if chance -= s.phase.NewShare[verb]; chance < 0 {
		return s.seat(s.keys.fresh(), origin), NewKey, origin
	}
	if chance -= s.phase.ColdShare[verb]; chance < 0 {
		return s.seat(s.keys.cold(target), target), ColdKey, target
	}
	if chance -= s.phase.RaceShare[verb]; chance < 0 {
		if e, ok := s.keys.raced(s.r, due); ok {
			return e.key, RaceKey, e.in
		}
	}
	if verb.Disturbs() {
		return *s.keys.anySlot(s.r, target), AwakeKey, target
	}
	return s.keys.slots[target][s.ranks.draw(s.r)], AwakeKey, target
}

func (s *schedule) seat(key Key, dc DC) Key {
	*s.keys.anySlot(s.r, dc) = key
	return key
}

// follow applies what an operation is meant to do to its key.
func (s *schedule) follow(op *Op, foundIn DC) {
	if op.Verb == Move {
		op.To = s.another(s.keys.home(op.Key, foundIn))
		s.keys.moved[s.seat(op.Key, op.To)] = op.To
	}
	if op.Class == NewKey || op.Class != RaceKey && op.Verb.Disturbs() {
		s.keys.note(event{due: op.Due, key: op.Key, in: foundIn})
	}
}

// another draws any datacenter but one, by weight, or evenly if the others have none.
func (s *schedule) another(not DC) DC {
	var weights [MaxDCs]float64
	dcs := copy(weights[:], s.phase.Weights)
	if dcs == 1 {
		return not
	}
	weights[not] = 0
	var total float64
	for _, weight := range weights {
		total += weight
	}
	chosen, chance := (not+1+DC(s.r.IntN(dcs-1)))%DC(dcs), s.r.Float64()*total
	for dc, weight := range weights {
		if weight > 0 && chance >= 0 {
			chosen, chance = DC(dc), chance-weight
		}
	}
	return chosen
}
