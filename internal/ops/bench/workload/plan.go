package workload

import (
	"fmt"
	"math"
)

// Plan is what a dry walk through a schedule found.
type Plan struct {
	Ops uint64 `json:"ops"`
	// Digest tells schedules apart, so that generators can show that they drew the same one.
	Digest     uint64 `json:"digest,string"`
	Population int    `json:"population"`
	// Of the population, the run touches no key from this one on.
	Touched int `json:"touched"`
	// ColdEnds is the same limit for each home. Datacenters with less traffic draw fewer cold keys.
	ColdEnds []Key `json:"cold_ends"`
	NewKeys  int   `json:"new_keys"`
}

// Plan walks the schedule of a scaled workload, and shows each operation to visit.
func (w *Workload) Plan(visit func(Op)) (Plan, error) {
	s := newSchedule(w)
	plan := Plan{Population: w.Population, Touched: w.Awake}
	s.each(func(op Op) bool {
		plan.Ops++
		plan.Digest = scramble(plan.Digest ^ uint64(op.Due) ^ uint64(op.Key)<<32 ^ uint64(op.Origin)<<8 ^ uint64(op.Verb))
		visit(op)
		return s.keys.nextNew < math.MaxInt32
	})
	if s.keys.nextNew >= math.MaxInt32 {
		return Plan{}, fmt.Errorf("the run needs more than %d keys", math.MaxInt32)
	}
	for dc, next := range s.keys.nextCold {
		last := int(next) - w.DCs()
		if last >= w.Population {
			return Plan{}, fmt.Errorf("the run draws %d cold keys in %s, which has only %d",
				(int(next)-w.Awake)/w.DCs(), DC(dc), (w.Population-w.Awake)/w.DCs())
		}
		plan.Touched = max(plan.Touched, last+1)
	}
	plan.ColdEnds, plan.NewKeys = s.keys.nextCold, int(s.keys.nextNew)-w.Population
	return plan, nil
}

// Touches reports whether a key of the population starts in a slot, or is drawn as a cold key.
func (p *Plan) Touches(key Key) bool { return key < p.ColdEnds[key.FirstHome(len(p.ColdEnds))] }

// Keys is the number of keys that the run may touch.
func (p *Plan) Keys() int { return p.Touched + p.NewKeys }

// Index numbers those keys from 0 with no gaps, so that facts about them fit in a slice.
func (p *Plan) Index(key Key) int {
	if int(key) >= p.Population {
		return int(key) - p.Population + p.Touched
	}
	return int(key)
}

// Key undoes Index.
func (p *Plan) Key(index int) Key {
	if index >= p.Touched {
		return Key(index - p.Touched + p.Population)
	}
	return Key(index)
}
