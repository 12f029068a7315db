package report

import (
	"fmt"
	"strings"
	"time"

	"berth.dev/berth/internal/ops/bench/workload"
)

// Minute is one whole minute of the timed phases. A long run shows drift as a trend from each to the next.
type Minute struct {
	P99OverFloorMS float64 `json:"p99_over_floor_ms"` // the worst among calls and get-or-creates
	Waits
	Holdings
	// SpaceAmplification is the highest of any second in the minute.
	SpaceAmplification float64 `json:"space_amplification"`
}

// Holdings are the most that any one process held during a minute.
type Holdings struct {
	NodeRSSBytes int64 `json:"node_rss_bytes"`
	HostRSSBytes int64 `json:"host_rss_bytes"`
	DiskBytes    int64 `json:"disk_bytes"`
	DebtBytes    int64 `json:"compaction_debt_bytes"`
}

// minutes is given outcomes in the order in which they fell due.
type minutes struct {
	start  time.Duration
	open   table
	closed []Minute
}

func (m *minutes) add(op workload.Op, o outcome) {
	if op.Due >= m.start {
		m.close(op.Due)
		m.open[op.Verb][op.Class].add(o)
	}
}

// close returns the minutes that are over by now.
func (m *minutes) close(now time.Duration) []Minute {
	for len(m.closed) < int((now-m.start)/time.Minute) {
		rows, waits := m.open.rows()
		minute := Minute{P99OverFloorMS: theNumber(rows), Waits: waits}
		m.closed, m.open = append(m.closed, minute), table{}
	}
	return m.closed
}

func printMinutes(b *strings.Builder, minutes []Minute) {
	if len(minutes) < 2 {
		return
	}
	const layout = "%-6v %7v %11v %19v %6v %18v %6v %6v %16v %14v\n"
	fmt.Fprintf(b, "\n"+layout, "minute", "failed", "worst p99", "all over floor p50", "p99", "largest node, MiB", "host", "disk", "compaction debt", "amplification")
	for i, m := range minutes {
		fmt.Fprintf(b, layout, i+1, m.Failed, figure(m.P99OverFloorMS), figure(m.OverFloorMS.P50), figure(m.OverFloorMS.P99),
			m.NodeRSSBytes>>20, m.HostRSSBytes>>20, m.DiskBytes>>20, m.DebtBytes>>20, fmt.Sprintf("%.2f", m.SpaceAmplification))
	}
}
