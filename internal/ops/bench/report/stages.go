package report

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"
)

// Stages says where the time of local calls went, going by a sample of those that were answered.
type Stages struct {
	Reads  *Breakdown `json:"reads,omitempty"`
	Writes *Breakdown `json:"writes,omitempty"`
}

// Breakdown divides the waits of one kind of call. Its typical figures are the means of the calls from p45 to p55,
// and its slowest those of the slowest 1%. So unlike percentiles, the stages add up to the whole.
type Breakdown struct {
	Sampled   int     `json:"sampled"`
	TypicalMS float64 `json:"typical_ms"`
	SlowestMS float64 `json:"slowest_ms"`
	Stages    []Stage `json:"stages"`
	// SlowestThrough lists the nodes, host processes and generators that the most of the slowest 1% passed through.
	SlowestThrough []Passage `json:"slowest_through"`
}

// Stage is one part of a call's wait.
type Stage struct {
	Name      string  `json:"name"`
	TypicalMS float64 `json:"typical_ms"`
	SlowestMS float64 `json:"slowest_ms"`
}

// Passage compares a process's share of the slowest 1% of calls with its share of all.
type Passage struct {
	Name           string  `json:"name"`
	ShareOfSlowest float64 `json:"share_of_slowest"`
	ShareOfAll     float64 `json:"share_of_all"`
}

const mostPassages = 6

// sampled is a call with the readings that it is from.
type sampled struct {
	*SampledCall
	from *Readings
}

func (c sampled) node() string { return c.from.Names[c.Node] }

// sampledCalls returns those of all machines, with the quickest first.
func sampledCalls(machines []Readings) (calls []sampled) {
	for m := range machines {
		for i := range machines[m].Calls {
			calls = append(calls, sampled{&machines[m].Calls[i], &machines[m]})
		}
	}
	slices.SortFunc(calls, func(a, b sampled) int { return cmp.Compare(a.Wait, b.Wait) })
	return calls
}

// where returns the elements that pass a test, in their order.
func where[T any](all []T, keep func(T) bool) (kept []T) {
	for _, x := range all {
		if keep(x) {
			kept = append(kept, x)
		}
	}
	return kept
}

// atRank returns the element that a share of some sorted ones do not exceed, or zero if there are none.
func atRank[T any](sorted []T, share float64) (x T) {
	if len(sorted) > 0 {
		x = sorted[max(0, int(math.Ceil(share*float64(len(sorted))-1e-9))-1)]
	}
	return x
}

func slowestPercent(sorted []sampled) []sampled { return sorted[len(sorted)*99/100:] }

// stagesOf returns nil if no node has timed any of the calls, as none of release 0.3.0 does.
func stagesOf(sorted []sampled) *Stages {
	s := Stages{
		Reads:  breakDown(where(sorted, func(c sampled) bool { return c.Timed && !c.Write })),
		Writes: breakDown(where(sorted, func(c sampled) bool { return c.Timed && c.Write })),
	}
	if s == (Stages{}) {
		return nil
	}
	return &s
}

func breakDown(sorted []sampled) *Breakdown {
	if len(sorted) == 0 {
		return nil
	}
	typical, slowest := sorted[len(sorted)*45/100:len(sorted)*55/100+1], slowestPercent(sorted)
	wait := func(c sampled) time.Duration { return c.Wait }
	b := &Breakdown{Sampled: len(sorted), TypicalMS: meanMS(typical, wait), SlowestMS: meanMS(slowest, wait)}
	for i, stage := range stages {
		took := func(c sampled) time.Duration { return time.Duration(c.StagesUS[i]) * time.Microsecond }
		b.Stages = append(b.Stages, Stage{stage.name, meanMS(typical, took), meanMS(slowest, took)})
	}
	ofAll, ofSlowest := passages(sorted), passages(slowest)
	for _, name := range slices.Sorted(maps.Keys(ofSlowest)) {
		b.SlowestThrough = append(b.SlowestThrough, Passage{name, ofSlowest[name], ofAll[name]})
	}
	slices.SortStableFunc(b.SlowestThrough, func(a, b Passage) int { return cmp.Compare(b.ShareOfSlowest, a.ShareOfSlowest) })
	b.SlowestThrough = b.SlowestThrough[:min(len(b.SlowestThrough), mostPassages)]
	return b
}

func meanMS(calls []sampled, of func(sampled) time.Duration) float64 {
	var sum time.Duration
	for _, c := range calls {
		sum += of(c)
	}
	return milliseconds(sum / time.Duration(len(calls)))
}

// passages returns the share of the calls that passed through each process.
func passages(calls []sampled) map[string]float64 {
	shares := map[string]float64{}
	generators := map[*Readings]float64{}
	for _, c := range calls {
		shares[c.node()]++
		shares[c.from.Names[c.Host]]++
		generators[c.from]++
	}
	for from, count := range generators {
		if from.Machine != "" {
			shares["generator "+from.Machine] = count
		}
	}
	for name := range shares {
		shares[name] /= float64(len(calls))
	}
	return shares
}
