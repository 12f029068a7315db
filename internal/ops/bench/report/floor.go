package report

import (
	"cmp"
	"slices"
	"time"

	"berth.dev/berth/internal/ops/bench/workload"
	"berth.dev/berth/internal/ops/check"
)

// floors says what light cost each operation, going by what really happened to it.
// journal/bench.md gives the rules and their reasons.
type floors struct {
	trips          RoundTrips
	create, lookup [workload.MaxDCs]time.Duration
	// standby is each home's round trip to the nearest other datacenter, whichever it really copies to.
	standby [workload.MaxDCs]time.Duration
	// born has every actor that was created after time 0, and when a caller was first told of it.
	born map[check.ID]time.Duration
	// afterLoss takes the place of these from lostAt on, when majorities and standbys are further away.
	afterLoss *floors
	lostAt    time.Duration
}

func newFloors(facts Facts, history *check.History) *floors {
	return floorsOf(facts, births(facts.Plan, history))
}

func (f *floors) lose(facts Facts, loss *firstLoss) {
	for from := range facts.Workload.DCs() {
		for to := range facts.Workload.DCs() {
			if loss.in.Has(check.DC(to)) && from != to {
				facts.RoundTrips[from][to] = MaxWait
			}
		}
	}
	f.afterLoss, f.lostAt = floorsOf(facts, f.born), loss.at
	f.afterLoss.trips = f.trips // it may have answered in its last moments
}

func floorsOf(facts Facts, born map[check.ID]time.Duration) *floors {
	f := &floors{trips: facts.RoundTrips, born: born}
	var voters []workload.DC
	for dc := range workload.DC(facts.Workload.DCs()) {
		if !slices.Contains(facts.NonVoters, dc) {
			voters = append(voters, dc)
		}
	}
	for dc, trips := range f.trips {
		slices.SortFunc(voters, func(a, b workload.DC) int { return cmp.Compare(trips[a], trips[b]) })
		f.lookup[dc] = trips[voters[len(voters)/2]]
		slices.Sort(trips[:facts.Workload.DCs()])
		f.standby[dc] = trips[1] // the first is to itself
	}
	copy(f.create[:], f.lookup[:])
	for _, dc := range facts.NonVoters { // its claim goes by way of a voter
		via := func(voter workload.DC) time.Duration { return f.trips[dc][voter] + f.lookup[voter] }
		f.create[dc] = via(slices.MinFunc(voters, func(a, b workload.DC) int { return cmp.Compare(via(a), via(b)) }))
	}
	return f
}

// births does not go by which answers claim to have created an actor: that would take the system's word for its own floor.
// Every actor of a new key was born in the run. So was every actor of a key of the population but the one that was named first.
func births(plan workload.Plan, history *check.History) map[check.ID]time.Duration {
	type naming struct {
		id check.ID
		at time.Duration
	}
	original := map[check.Key]naming{} // of the keys of the population that may have had another actor since
	for op := range history.Ops() {
		if op.Kind != check.Destroy || int(op.Key) >= plan.Population {
			continue
		}
		if first, ok := original[op.Key]; !ok || op.Sent < first.at {
			original[op.Key] = naming{op.Pin, op.Sent}
		}
	}
	born := map[check.ID]time.Duration{}
	for op := range history.Ops() {
		first, destroyed := original[op.Key]
		if op.Code != check.OK || op.ID == first.id || !destroyed && int(op.Key) < plan.Population {
			continue
		}
		if at, ok := born[op.ID]; !ok || op.Answered < at {
			born[op.ID] = op.Answered
		}
	}
	return born
}

// of is the floor of an operation that was answered.
func (f *floors) of(due time.Duration, op *check.Op) time.Duration {
	if f.afterLoss != nil && due >= f.lostAt {
		f = f.afterLoss
	}
	if op.Kind == check.LookupAuth {
		return f.lookup[op.Origin]
	}
	if op.Code != check.OK {
		return 0
	}
	var floor time.Duration
	if op.Kind == check.Call {
		floor = f.trips[op.Origin][op.Home]
	}
	if at, ok := f.born[op.ID]; mayCreate(op) && ok && due < at {
		floor = max(floor, f.create[op.Origin])
	}
	if op.Has(check.WantsReplicated) {
		floor += f.standby[op.Home]
	}
	return floor
}
