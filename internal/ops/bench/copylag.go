package bench

import (
	"context"
	"strings"

	"berth.dev/berth/internal/ops/bench/report"
	"berth.dev/berth/internal/ops/provision"
)

const copyLagBucket = `berth_standby_copy_seconds_bucket{le="`

// nodeMetrics returns the metrics of the nodes that answer, by name.
func (t *target) nodeMetrics(ctx context.Context) map[string]metrics {
	processes, _ := t.processes(ctx) // a node that is left out only makes the sample smaller
	byName := map[string]metrics{}
	for i, m := range t.scrapeAll(ctx, processes) {
		if m != nil && processes[i].Role == provision.RoleNode {
			byName[processes[i].Name] = m
		}
	}
	return byName
}

// copyLagsBetween counts the writes whose copies were acknowledged between two readings. What a node counted before it died is lost.
func copyLagsBetween(before, after map[string]metrics) report.CopyLags {
	const started = "process_start_time_seconds"
	lags := report.CopyLags{}
	for node, last := range after {
		first, read := before[node]
		if !read { // its counts would include the setup's
			continue
		}
		if first[started] != last[started] {
			first = nil
		}
		for name, count := range last {
			if bound, ok := strings.CutPrefix(name, copyLagBucket); ok {
				lags[strings.TrimSuffix(bound, `"}`)] += count - first[name]
			}
		}
	}
	return lags
}
