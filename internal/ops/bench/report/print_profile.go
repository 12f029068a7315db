package report

import (
	"cmp"
	"fmt"
	"strings"
)

// printProfile has what a phase's report can say in a few lines.
func (p Profile) printProfile(b *strings.Builder) {
	const layout = "%-22s %9v %7v %9s %8s %10s %8s %16s %6s\n"
	fmt.Fprintf(b, "\n"+layout, "local calls", "ops", "failed", "p50", "p99", "limit p50", "p99", "times limit p50", "p99")
	for i, calls := range []LocalCalls{p.LocalReads, p.LocalWrites} {
		took, limit := calls.AnsweredMS, calls.LimitMS
		against := [4]string{"-", "-", "-", "-"}
		if limit.P50 > 0 {
			against = [4]string{precise(limit.P50), precise(limit.P99), figure(took.P50 / limit.P50), figure(took.P99 / limit.P99)}
		}
		fmt.Fprintf(b, layout, []string{"answered reads", "answered writes"}[i], calls.Ops, calls.Failed, precise(took.P50), precise(took.P99),
			against[0], against[1], against[2], against[3])
	}
	if trip := p.RoundTripMS; trip.P50 > 0 {
		fmt.Fprintf(b, "a bare round trip took %.2f at p50 and %.2f at p99\n", trip.P50, trip.P99)
	}
	if s := p.NodesMedianCallMS; s.WhoIsLast != "" {
		fmt.Fprintf(b, "the median call took %.2f through the median node, %.2f through nine in ten, and %.2f through %s\n", s.Half, s.NineInTen, s.Last, s.WhoIsLast)
	}
	p.Stages.print(b)
	p.NodeCores.print(b, "nodes")
	p.WorkerCores.print(b, "workers")
	if len(p.Machines) > 0 {
		fmt.Fprintf(b, "for each operation the machines sent %.1f TCP segments, wrote %.0f bytes to disk and read %.0f\n",
			p.TCPSegmentsPerOp, p.BytesWrittenPerOp, p.BytesReadPerOp)
	}
}

func (c Cores) print(b *strings.Builder, whose string) {
	if c != (Cores{}) {
		fmt.Fprintf(b, "cores of the %s' machines: %s computing, %s in the kernel, %s stolen, %s on disk, %s idle\n",
			whose, percent(c.Computing), percent(c.Kernel), percent(c.Stolen), percent(c.Disk), percent(c.Idle))
	}
}

func (s *Stages) print(b *strings.Builder) {
	if s == nil {
		return
	}
	none := &Breakdown{Stages: make([]Stage, len(stages))}
	reads, writes := cmp.Or(s.Reads, none), cmp.Or(s.Writes, none)
	const layout = "%-34s %13.2f %11.2f %14.2f %11.2f\n"
	fmt.Fprintf(b, "\n%-34s %13s %11s %14s %11s\n",
		fmt.Sprintf("stages of %d sampled calls", reads.Sampled+writes.Sampled), "typical read", "slowest 1%", "typical write", "slowest 1%")
	for i, stage := range stages {
		read, write := reads.Stages[i], writes.Stages[i]
		if max(read.TypicalMS, read.SlowestMS, write.TypicalMS, write.SlowestMS) >= 0.005 {
			fmt.Fprintf(b, layout, stage.description, read.TypicalMS, read.SlowestMS, write.TypicalMS, write.SlowestMS)
		}
	}
	fmt.Fprintf(b, layout, "in all", reads.TypicalMS, reads.SlowestMS, writes.TypicalMS, writes.SlowestMS)
	reads.printPassages(b, "reads")
	writes.printPassages(b, "writes")
}

func (d *Breakdown) printPassages(b *strings.Builder, what string) {
	var through []string
	for _, p := range d.SlowestThrough[:min(len(d.SlowestThrough), 4)] {
		through = append(through, fmt.Sprintf("%s %s (%s)", p.Name, percent(p.ShareOfSlowest), percent(p.ShareOfAll)))
	}
	if len(through) > 0 {
		fmt.Fprintf(b, "share of the slowest %s (and of all): %s\n", what, strings.Join(through, ", "))
	}
}

// printEachMachine is only for the timed phases together. The JSON has the same for each phase.
func (p Profile) printEachMachine(b *strings.Builder) {
	const nodeLayout = "%-22s %14v %7v %9s %9s %17s %19v %5v %7v\n"
	if len(p.Nodes) > 0 {
		fmt.Fprintf(b, "\n"+nodeLayout, "node", "sampled calls", "failed", "p50", "p99", "share of slowest", "shards led: fewest", "most", "at end")
	}
	for _, n := range p.Nodes {
		fmt.Fprintf(b, nodeLayout, n.Name, n.Answered+n.Failed, n.Failed, precise(n.P50MS), precise(n.P99MS), percent(n.ShareOfSlowest), n.FewestLed, n.MostLed, n.LastLed)
	}
	if len(p.Machines) < 2 {
		return
	}
	const layout = "%-16s %9s %6s %6s %5s %5s %15s %7s %11s %13s %6s %10s  %s\n"
	fmt.Fprintf(b, "\n"+layout, "machine", "computing", "kernel", "stolen", "disk", "idle", "round trip p50", "p99", "segments/s", "written MB/s", "read", "disk busy", "runs")
	for _, m := range p.Machines {
		c := m.Cores
		fmt.Fprintf(b, layout, m.Address, percent(c.Computing), percent(c.Kernel), percent(c.Stolen), percent(c.Disk), percent(c.Idle),
			precise(m.RoundTripMS.P50), precise(m.RoundTripMS.P99), fmt.Sprintf("%.0f", m.TCPSegmentsPerS),
			figure(m.WrittenMBPerS), figure(m.ReadMBPerS), percent(m.DiskBusy), strings.Join(m.Processes, ", "))
	}
}

func printSteps(b *strings.Builder, steps []Step) {
	if len(steps) > 0 {
		fmt.Fprintf(b, "\n%-56s %8s %14s %7s %7s\n", "step", "machines", "half done, s", "90%", "last")
	}
	for _, s := range steps {
		line := fmt.Sprintf("%-56s %8d %14.1f %7.1f %7.1f  %s", s.Name, s.Machines, s.Seconds.Half, s.Seconds.NineInTen, s.Seconds.Last, s.Seconds.WhoIsLast)
		fmt.Fprintln(b, strings.TrimSpace(line))
	}
}

func precise(ms float64) string { return fmt.Sprintf("%.2f", ms) }

func percent(share float64) string { return fmt.Sprintf("%.0f%%", 100*share) }
