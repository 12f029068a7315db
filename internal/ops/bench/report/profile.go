package report

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"time"
)

// Profile says where the time of a period went, beside the least that its machines could have needed.
type Profile struct {
	// RoundTripMS is of bare TCP echoes between the machines of each datacenter, in the same seconds.
	// On one machine it is the delay that was added inside datacenters, if any.
	RoundTripMS Percentiles `json:"bare_round_trip_ms,omitzero"`
	LocalReads  LocalCalls  `json:"local_reads"`
	LocalWrites LocalCalls  `json:"local_writes"`
	Stages      *Stages     `json:"stages,omitempty"`
	// NodesMedianCallMS is the spread of NodeProfile.P50MS.
	NodesMedianCallMS Spread        `json:"nodes_median_call_ms,omitzero"`
	Nodes             []NodeProfile `json:"nodes,omitempty"`

	// These are of whole machines, whatever else runs on them. A worker is a machine without a node.
	NodeCores         Cores            `json:"node_cores,omitzero"`
	WorkerCores       Cores            `json:"worker_cores,omitzero"`
	TCPSegmentsPerOp  float64          `json:"tcp_segments_per_op,omitempty"`
	BytesWrittenPerOp float64          `json:"disk_bytes_written_per_op,omitempty"`
	BytesReadPerOp    float64          `json:"disk_bytes_read_per_op,omitempty"`
	Machines          []MachineProfile `json:"machines,omitempty"`
}

// LocalCalls are the reads or the writes from an awake actor's own datacenter that wait for no other.
type LocalCalls struct {
	Ops        int         `json:"ops"`
	Failed     int         `json:"failed"`
	AnsweredMS Percentiles `json:"answered_ms"` // unlike other waits, these leave out the failures
	// LimitMS is of as many bare round trips in a row as such a call makes, each drawn at random.
	LimitMS Percentiles `json:"limit_ms,omitzero"`
}

// A read goes from the client to a node, and from there to a host. A write adds the Save, and the commit.
const readTrips, writeTrips = 2, 4

// Spread is the figure that half of some machines or nodes stay within, that nine in ten do, and the last one's.
type Spread struct {
	Half      float64 `json:"half"`
	NineInTen float64 `json:"nine_in_ten"`
	Last      float64 `json:"last"`
	WhoIsLast string  `json:"who_is_last,omitempty"`
}

func spreadOf(figures map[string]float64) Spread {
	names := slices.Sorted(maps.Keys(figures))
	slices.SortStableFunc(names, func(a, b string) int { return cmp.Compare(figures[a], figures[b]) })
	last := atRank(names, 1)
	return Spread{figures[atRank(names, 0.5)], figures[atRank(names, 0.9)], figures[last], last}
}

// NodeProfile is one node's part in a period. Its calls are the sampled ones whose last attempt went to it.
type NodeProfile struct {
	Name           string  `json:"name"`
	Answered       int     `json:"sampled_answers"`
	Failed         int     `json:"sampled_failures"`
	P50MS          float64 `json:"p50_ms"`
	P99MS          float64 `json:"p99_ms"`
	ShareOfSlowest float64 `json:"share_of_slowest"`
	// These count the shards that it led, at the end of each second.
	FewestLed int `json:"fewest_shards_led"`
	MostLed   int `json:"most_shards_led"`
	LastLed   int `json:"shards_led_at_end"`
}

// Step is a part of the run that is not timed, and how long the machines that had work in it took.
type Step struct {
	Name     string `json:"name"`
	Machines int    `json:"machines"`
	Seconds  Spread `json:"seconds"`
}

// AddStep adds a step that only the writer of the report has made.
func (r *Report) AddStep(name string, took time.Duration) {
	r.Steps = append(r.Steps, Step{name, 1, spreadOf(map[string]float64{"": took.Seconds()})})
}

// profile fills in each period's Profile, and the steps. It needs the timeline.
func (r *Report) profile() {
	slices.SortFunc(r.Readings, func(a, b Readings) int { return cmp.Compare(a.Machine, b.Machine) })
	calls := sampledCalls(r.Readings)
	for i := range r.Phases {
		r.profilePhases(&r.Phases[i], calls, i, i+1)
	}
	r.profilePhases(&r.Timed, calls, 1, len(r.Phases))
	r.Stages, r.Steps = r.Timed.Stages, stepsOf(r.Readings)
	r.Readings = nil
}

// profilePhases is for a period that runs from the start of one phase to the start of another.
func (r *Report) profilePhases(p *Period, calls []sampled, first, next int) {
	from, to := r.Workload.PhaseStart(first), r.Workload.PhaseStart(next)
	calls = where(calls, func(c sampled) bool { return from <= c.Due && c.Due < to })
	p.Stages = stagesOf(calls)
	p.profileNodes(calls, r.Timeline[from/time.Second:to/time.Second])

	var trips []time.Duration
	var used Counters
	for _, m := range r.Readings {
		own := m.tripsBetween(from, to)
		trips = append(trips, own...)
		if next < len(m.Counters) {
			gained := m.Counters[next].minus(m.Counters[first])
			p.addMachine(m, gained, own)
			used.TCPSegments += gained.TCPSegments
			used.BytesWritten += gained.BytesWritten
			used.BytesRead += gained.BytesRead
		}
	}
	p.NodeCores, p.WorkerCores = p.NodeCores.shares(), p.WorkerCores.shares()
	answered := float64(max(1, p.Ops-p.Failed))
	p.TCPSegmentsPerOp, p.BytesWrittenPerOp, p.BytesReadPerOp = used.TCPSegments/answered, used.BytesWritten/answered, used.BytesRead/answered
	p.RoundTripMS, p.LocalReads.LimitMS, p.LocalWrites.LimitMS = percentilesOf(trips), inARow(trips, readTrips), inARow(trips, writeTrips)
}

func (p *Profile) profileNodes(sorted []sampled, seconds []Second) {
	nodes := map[string]*NodeProfile{}
	node := func(name string) *NodeProfile {
		if nodes[name] == nil {
			nodes[name] = &NodeProfile{Name: name}
		}
		return nodes[name]
	}
	for i, second := range seconds {
		for name, sample := range second.Nodes {
			n := node(name)
			if i == 0 {
				n.FewestLed = sample.ShardsLed
			}
			n.FewestLed, n.MostLed, n.LastLed = min(n.FewestLed, sample.ShardsLed), max(n.MostLed, sample.ShardsLed), sample.ShardsLed
		}
	}
	waits := map[string][]time.Duration{}
	for _, c := range sorted {
		if c.Failed {
			node(c.node()).Failed++
		} else {
			waits[c.node()] = append(waits[c.node()], c.Wait)
		}
	}
	ofSlowest, medians := passages(slowestPercent(where(sorted, func(c sampled) bool { return !c.Failed }))), map[string]float64{}
	for name, own := range waits {
		n := node(name)
		n.Answered, n.ShareOfSlowest = len(own), ofSlowest[name]
		n.P50MS, n.P99MS = milliseconds(atRank(own, 0.5)), milliseconds(atRank(own, 0.99))
		if len(own)*len(waits)*20 >= len(sorted) { // the few calls of a node that leads nothing say little
			medians[name] = n.P50MS
		}
	}
	p.NodesMedianCallMS = spreadOf(medians)
	for _, name := range slices.Sorted(maps.Keys(nodes)) {
		p.Nodes = append(p.Nodes, *nodes[name])
	}
}

func (m *Readings) tripsBetween(from, to time.Duration) (trips []time.Duration) {
	for _, echo := range m.Echoes {
		if from <= echo.At && echo.At < to {
			trips = append(trips, echo.Trip)
		}
	}
	return trips
}

func percentilesOf(times []time.Duration) Percentiles {
	times = slices.Sorted(slices.Values(times))
	at := func(share float64) float64 { return milliseconds(atRank(times, share)) }
	return Percentiles{P50: at(0.5), P99: at(0.99), P999: at(0.999), Max: at(1)}
}

// inARow returns the time of several round trips, each drawn at random.
func inARow(trips []time.Duration, count int) Percentiles {
	if len(trips) == 0 {
		return Percentiles{}
	}
	const draws = 50_000
	sums, random := make([]time.Duration, draws), rand.New(rand.NewPCG(1, 1))
	for i := range draws * count {
		sums[i/count] += trips[random.IntN(len(trips))]
	}
	return percentilesOf(sums)
}

// stepsOf lists the steps in the order in which they first ended.
func stepsOf(machines []Readings) (steps []Step) {
	seconds, ended := map[string]map[string]float64{}, map[string]time.Time{}
	for _, m := range machines {
		for _, s := range m.Steps {
			if seconds[s.Name] == nil {
				seconds[s.Name], ended[s.Name] = map[string]float64{}, s.Ended
			}
			seconds[s.Name][m.Machine] += s.Seconds
			if s.Ended.Before(ended[s.Name]) {
				ended[s.Name] = s.Ended
			}
		}
	}
	for name, each := range seconds {
		steps = append(steps, Step{name, len(each), spreadOf(each)})
	}
	slices.SortFunc(steps, func(a, b Step) int { return cmp.Or(ended[a.Name].Compare(ended[b.Name]), cmp.Compare(a.Name, b.Name)) })
	return steps
}
