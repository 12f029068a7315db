package main

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"text/tabwriter"
	"time"

	"berth.dev/berth/internal/ops/bench/workload"
)

// rivalWithin is how soon after a key's first request another may still bear on its creation.
const rivalWithin = 150

// replay prints what a workload's new keys wait beyond their floors, for the sake of other datacenters' claims alone.
func (s study) replay(out io.Writer, file string, scale float64) error {
	w, err := workload.Load(file)
	if err != nil {
		return err
	}
	if w, err = w.Scaled(scale); err != nil {
		return err
	}
	trials := newKeysOf(w)
	contested := 0
	for _, t := range trials {
		if t.contested() {
			contested++
		}
	}
	fmt.Fprintf(out, "%d new keys; %d were asked for elsewhere before their claim could arrive\n\n", len(trials), contested)
	if len(trials) == 0 {
		return nil
	}
	table := tabwriter.NewWriter(out, 0, 0, 3, ' ', 0)
	fmt.Fprintln(table, "ms over the floor\tp50 / p99 / p99.9 / max")
	for _, d := range designs {
		jitter := rand.New(rand.NewPCG(s.seed, 2))
		var over []float64
		for _, t := range trials {
			over = append(over, run(d, t, s.costs, jitter).waits[0]-createFloor(t.requests[0].dc))
		}
		fmt.Fprintf(table, "%s\t%s\n", d.name, quantiles(over, 0.5, 0.99, 0.999, 1))
	}
	return table.Flush()
}

// newKeysOf has a trial for each new key, with the first few requests that would create it.
func newKeysOf(w *workload.Workload) (trials []trial) {
	index := map[workload.Key]int{}
	for op := range w.Schedule() {
		r := request{int(op.Origin), float64(op.Due) / float64(time.Millisecond)}
		switch i, known := index[op.Key]; {
		case op.Verb != workload.Call && op.Verb != workload.GetOrCreate:
		case op.Class == workload.NewKey:
			index[op.Key], trials = len(trials), append(trials, trial{everywhere, []request{r}})
		case known && r.at < trials[i].requests[0].at+rivalWithin:
			trials[i].requests = append(trials[i].requests, r)
		}
	}
	return trials
}

// contested reports whether a second datacenter was asked before light from the first could reach it.
func (t trial) contested() bool {
	first := t.requests[0]
	return slices.ContainsFunc(t.requests, func(r request) bool { return r.at-first.at < roundTrips[first.dc][r.dc]/2 })
}

func createFloor(dc int) float64 {
	return slices.Sorted(slices.Values(roundTrips[dc][:]))[majority-1]
}
