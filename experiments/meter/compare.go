package main

import (
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"text/tabwriter"

	hdr "github.com/HdrHistogram/hdrhistogram-go"

	"berth.dev/berth/internal/ops/bench/report"
)

// With fewer rounds than this, resampling them says little of the error.
const fewestRounds = 8

// change returns how many more microseconds some processes took for an operation under one setting than under another,
// and twice the standard error of that.
//
// Each process's differences are taken round by round, and only their middle half counts. That leaves out the slices in which it
// collected garbage or compacted, which fall on any setting by chance, and would drown a small change.
func change(processes []int, base, other []span) (us, margin float64) {
	differences := make([]float64, len(base))
	estimate := func(rounds []int) (sum float64) {
		for _, p := range processes {
			for i, r := range rounds {
				differences[i] = other[r].cpu[p]/other[r].ops - base[r].cpu[p]/base[r].ops
			}
			sum += interquartileMean(differences)
		}
		return sum
	}
	rounds := make([]int, len(base))
	for r := range rounds {
		rounds[r] = r
	}
	us = estimate(rounds)

	const resamples = 400
	var variance float64
	random := rand.New(rand.NewPCG(1, 1))
	for range resamples {
		for i := range rounds {
			rounds[i] = random.IntN(len(rounds))
		}
		miss := estimate(rounds) - us
		variance += miss * miss / resamples
	}
	return us, 2 * math.Sqrt(variance)
}

func interquartileMean(values []float64) (mean float64) {
	slices.Sort(values)
	middle := values[len(values)/4 : len(values)-len(values)/4]
	for _, v := range middle {
		mean += v / float64(len(middle))
	}
	return mean
}

// perOp is the plain mean, with collections and compactions.
func perOp(processes []int, spans []span) float64 {
	var cpu, ops float64
	for _, s := range spans {
		ops += s.ops
		for _, p := range processes {
			cpu += s.cpu[p]
		}
	}
	return cpu / ops
}

// having returns the places of the processes that have any of some roles.
func (m *meter) having(roles ...string) (places []int) {
	for i, p := range m.processes {
		if slices.Contains(roles, p.Role) {
			places = append(places, i)
		}
	}
	return places
}

func (m *meter) print(out io.Writer, spans [][]span) error {
	if len(spans[0]) < fewestRounds {
		return errors.New("there were too few rounds to compare: give a longer workload, or fewer settings")
	}
	servers := m.having(report.RoleNode, report.RoleHost)
	groups := [][]int{servers, m.having(report.RoleNode), m.having(report.RoleHost), m.having(report.RoleGenerator, report.RoleProxy)}
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintf(table, "%d rounds. CPU is in µs an operation, and waits are in ms at p50/p99. A ± is two standard errors.\n", len(spans[0]))
	fmt.Fprintln(table, "setting\tnodes and hosts\tchange\tof nodes\tof hosts\tof generator and proxy\tlocal read\tlocal write\tfailed\t")
	for i, s := range m.settings {
		fmt.Fprintf(table, "%s\t%.1f\t", s.name, perOp(servers, spans[i]))
		for _, group := range groups {
			if i > 0 {
				us, margin := change(group, spans[0], spans[i])
				fmt.Fprintf(table, "%+.1f ± %.1f", us, margin)
			}
			fmt.Fprint(table, "\t")
		}
		w := m.waits[i]
		fmt.Fprintf(table, "%s\t%s\t%d\t\n", percentiles(w.reads), percentiles(w.writes), w.failed)
	}
	return errors.Join(table.Flush(), m.printSegments(out, spans))
}

func percentiles(h *hdr.Histogram) string {
	return fmt.Sprintf("%.2f/%.1f", float64(h.ValueAtPercentile(50))/1000, float64(h.ValueAtPercentile(99))/1000)
}
