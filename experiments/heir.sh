#!/bin/bash
# Loses us-east, declares that GAP seconds later, or 14, and prints what callers saw and what the leaders counted in the next 25 s.
# It needs Linux and jq. journal/an-heirs-pace.md reads it.
#
#   experiments/heir.sh bin/berth SCALE [region-loss-reconnect | region-brownout]
#
# ACTORS is the number that are awake, NODES and HOSTS are for each datacenter, PORT is the cluster's first, and KEEP a folder for the report and the logs.
# BENCH is another build to make the load with, so that an older one's report has the same figures.
set -euo pipefail

berth=$1 scale=$2 workload=${3:-region-loss}
dir=$(mktemp -d)
keep=${KEEP:-$dir} manifest=$dir/cluster/cluster.json
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$dir"' EXIT

jq --argjson scale "$scale" --argjson actors "${ACTORS:-100000}" --argjson gap "${GAP:-14}" '
	.awake = ($actors / $scale | ceil) | .population = (2 * .awake) | .sleep_after_s = 600
	| .faults[].at_s -= 30 | (.faults[] | select(.do == "lose")).for_s = $gap
	| .phases[] |= (.duration_s = ({"warm-up": 4, "before": 6, "failing-over": 7, "failed-over": ($gap - 7), "declared": 25}[.name] // .duration_s))' "workloads/$workload.json" >"$dir/workload.json"

"$berth" dev --dir "$dir/cluster" --port "${PORT:-7700}" --nodes-per-dc "${NODES:-3}" --hosts-per-dc "${HOSTS:-2}" --node-memory 4GiB >&2 &
until [ -f "$manifest" ]; do kill -0 $! && sleep 0.3 || exit; done
steal() { awk '/^cpu /{print $9}' /proc/stat; }
before=$(steal)
"${BENCH:-$berth}" bench "$dir/workload.json" --scale "$scale" --concurrency "${CONCURRENCY:-2048}" --cluster "$manifest" --json "$keep/report.json" >&2 || true # a run that fails is a result too

(cd "$dir/cluster/logs" && grep '' ./*-node-*.log) >"$keep/nodes.txt"
jq -c --argjson steal $((($(steal) - before) / 100)) '{
	scale, steal_s: $steal, violations, recovery_s: (.recovery_s * 10 | round / 10), declared_recovery_s: (.declared_recovery_s * 10 | round / 10),
	declared_failed: .declared_calls.failed, survivors_failed: [.phases[1:][].survivor_calls.failed],
	survivors_p99_ms: [.phases[1:][].survivor_calls.over_floor_ms.p99 | round], p99_each_second_once_declared: [.timeline[-25:][].over_floor_ms.p99 | round]
}' "$keep/report.json"
grep -a 'recovers actors after a loss' "$keep/nodes.txt" | grep -oE '\b(inherited|adopted|swept|searched|recovered|put_off)[a-z_]*=[0-9]+' |
	awk -F= '{sum[$1] += $2} END {for (step in sum) printf "%s=%d\n", step, sum[step]}' | sort | xargs || true # release 0.3.0 logs none
