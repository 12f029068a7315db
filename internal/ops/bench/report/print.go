package report

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// String is the report for a terminal.
func (r *Report) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "%s at scale %v, over %s, on %d nodes and %d hosts. Times are in ms.\n",
		r.File, r.Scale, r.Protocol, r.Nodes, r.Hosts)
	fmt.Fprintf(&b, "Setup made %d bindings and %d states, and left %d actors awake, in %.0f s, of which %.0f were a wait for the disks.\n",
		r.Setup.Bindings, r.Setup.States, r.Setup.Awake, r.Setup.DurationS, r.Setup.DigestionS)
	for i, phase := range r.Phases {
		if i == 0 {
			phase.Name += " (not timed)"
		}
		phase.print(&b)
		phase.printProfile(&b)
	}
	fmt.Fprintf(&b, "\n== all timed phases\n")
	if len(r.Phases) > 2 {
		r.Timed.printProfile(&b)
	}
	r.Timed.printEachMachine(&b)
	printMinutes(&b, r.Minutes)
	if len(r.Storms) > 0 {
		printHeading(&b, "storm")
	}
	for _, storm := range r.Storms {
		storm.print(&b, fmt.Sprintf("at %v s", storm.AtS), storm.Keys.String())
	}
	printTurns(&b, r.Turns)
	for _, node := range slices.Sorted(maps.Keys(r.TimeoutsByNode)) {
		fmt.Fprintf(&b, "Timed out at %s: %d\n", node, r.TimeoutsByNode[node])
	}
	r.printCatchUps(&b)
	printSteps(&b, r.Steps)
	r.printUsage(&b)
	r.printMachines(&b)
	fmt.Fprintf(&b, "The nodes' folders held at most %d MiB, for %d MiB of replicated bindings and state. The largest compaction debt was %d MiB.\n",
		r.Space.PeakDiskBytes>>20, r.Space.LiveBytes>>20, r.Space.PeakDebtBytes>>20)
	if lag := r.StandbyLagP99S; lag != nil {
		fmt.Fprintf(&b, "99%% of the writes were in a second datacenter within %v s.\n", *lag)
	}
	fmt.Fprintf(&b, "A local read took %.2f at p50 and %.2f at p99, and a local durable write %.2f and %.2f.\n",
		r.LocalReadMS.P50, r.LocalReadMS.P99, r.LocalWriteMS.P50, r.LocalWriteMS.P99)
	r.printDurability(&b)
	r.printRecovery(&b)
	if late := r.ProxyLateness; late != nil {
		fmt.Fprintf(&b, "The proxy delivered late by %.2f at p50, %.2f at p99, %.1f at most.\n", late.P50, late.P99, late.Max)
	}
	fmt.Fprintf(&b, "\nThe sweep made %d lookups and %d calls, of which %d failed, and %d more did at first.\n%s\n",
		r.Sweep.Lookups, r.Sweep.Calls, r.Sweep.Failed, r.SweptLate, strings.TrimSpace(r.Check.String()))
	for _, example := range r.WrongExamples {
		fmt.Fprintf(&b, "Wrong answer: %s\n", example)
	}
	for _, note := range r.Notes {
		fmt.Fprintf(&b, "Note: %s\n", note)
	}
	fmt.Fprintf(&b, "\n%.0f ops/s, %d failed, %d violations, p99 over floor %s, ",
		r.OpsPerS, r.Failed, r.Violations, withUnit(r.P99OverFloorMS))
	if r.StormSlowestMS > 0 {
		fmt.Fprintf(&b, "slowest in a storm %s, ", withUnit(r.StormSlowestMS))
	}
	fmt.Fprintf(&b, "%.1f µs of CPU per op, space amplification %.2f\n", r.CPUUSPerOp, r.SpaceAmplification)
	return b.String()
}

func (p Period) print(b *strings.Builder) {
	fmt.Fprintf(b, "\n== %s: %v s, %.0f ops/s, p99 over floor %s; generator late by %s at p99, %s at most\n",
		p.Name, p.DurationS, p.OpsPerS, withUnit(p.P99OverFloorMS), withUnit(p.Lateness.P99), withUnit(p.Lateness.Max))
	printHeading(b, "operation")
	for _, row := range p.Rows {
		row.print(b, row.Op.String(), row.Keys.String())
	}
	const layout = "%-14s %9v %7v %15s %21s %11s %8v %12s %10v\n"
	fmt.Fprintf(b, "\n"+layout, "origin", "ops", "failed", "p99 over floor", "of local calls alone", "answered/s", "refused", "refusal p99", "timed out")
	for _, o := range p.Origins {
		fmt.Fprintf(b, layout,
			o.Name, o.Ops, o.Failed, figure(o.P99OverFloorMS), figure(o.LocalCalls.OverFloorMS.P99),
			fmt.Sprintf("%.0f", o.AnsweredPerS), o.Refused, figure(o.RefusalMS.P99), o.TimedOut)
	}
	for _, code := range slices.Sorted(maps.Keys(p.FailedByCode)) {
		fmt.Fprintf(b, "failed with %s: %d\n", code, p.FailedByCode[code])
	}
	if refused := p.RefusalMS; refused.Max > 0 {
		fmt.Fprintf(b, "refusals took %.1f at p50 and %.1f at p99; answers, %.1f and %.1f over the floor\n",
			refused.P50, refused.P99, p.ServedMS.P50, p.ServedMS.P99)
	}
}

const rowLayout = "%-14s %-6s %9v %7v %7v %9s %8s %15s %8s %8s %14s %6s\n"

func printHeading(b *strings.Builder, first string) {
	fmt.Fprintf(b, "\n"+rowLayout, first, "keys", "ops", "failed", "skipped", "wait p50", "max", "over floor p50", "p99", "max", "sent late p50", "p99")
}

func (w Waits) print(b *strings.Builder, what, keys string) {
	fmt.Fprintf(b, rowLayout, what, keys, w.Ops, w.Failed, w.Skipped, figure(w.WaitMS.P50), figure(w.WaitMS.Max),
		figure(w.OverFloorMS.P50), figure(w.OverFloorMS.P99), figure(w.OverFloorMS.Max), figure(w.Lateness.P50), figure(w.Lateness.P99))
}

func (r *Report) printUsage(b *strings.Builder) {
	fmt.Fprintf(b, "\n%-14s %9s %7s %8s %10s %17s\n", "role", "processes", "cores", "busiest", "µs per op", "largest RSS, MiB")
	for _, role := range []string{RoleNode, RoleHost, RoleProxy, RoleGenerator} {
		if u, ok := r.Usage[role]; ok {
			fmt.Fprintf(b, "%-14s %9d %7.2f %8.2f %10.1f %17d\n", role, u.Processes, u.CPUS/r.Timed.DurationS, u.MostCPUS/r.Timed.DurationS,
				u.CPUS*1e6/float64(max(1, r.Timed.Ops-r.Timed.Failed)), u.PeakRSSBytes>>20)
		}
	}
}

func (r *Report) printCatchUps(b *strings.Builder) {
	const layout = "%-20s %-8s %7.0f %11s %16d %13d %10d %17d\n"
	if len(r.CatchUps) > 0 {
		fmt.Fprintf(b, "\n%-20s %-8s %7s %11s %16s %13s %10s %17s\n",
			"node", "after", "at, s", "ready in, s", "disk growth, MB", "received, MB", "snapshots", "most of one shard")
	}
	for _, c := range r.CatchUps {
		took := fmt.Sprintf("%.1f", c.DurationS)
		if !c.CaughtUp {
			took = "over " + took
		}
		fmt.Fprintf(b, layout, c.Node, c.Fault, c.AtS, took, c.DiskGrowthBytes/1e6, c.ReceivedBytes/1e6, c.Snapshots, c.MostSnapshotsOfAShard)
	}
}

func (r *Report) printMachines(b *strings.Builder) {
	if len(r.Machines) == 0 {
		return
	}
	var sent, received float64
	for _, m := range r.Machines {
		sent, received = max(sent, m.SentMBPerS), max(received, m.ReceivedMBPerS)
	}
	fmt.Fprintf(b, "Of %d machines, the busiest sent %.1f and received %.1f MB/s. The check allowed for clocks %.1f ms apart.\n",
		len(r.Machines), sent, received, r.ClockSkewMS)
}

func figure(ms float64) string {
	if ms >= milliseconds(MaxWait) {
		return "failed"
	}
	return fmt.Sprintf("%.1f", ms)
}

func withUnit(ms float64) string {
	if ms >= milliseconds(MaxWait) {
		return "a failure"
	}
	return figure(ms) + " ms"
}
