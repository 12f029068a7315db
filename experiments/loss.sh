#!/bin/bash
# Loses us-east under workloads/region-loss.json while the four survivors' nodes share two cores, and prints what their own callers saw.
# It needs Linux, jq and seven cores. journal/recovering-with-no-room.md reads it.
#
#   experiments/loss.sh bin/berth SCALE
#
# FIRST_CORE is the first of the seven, PORT the cluster's first, and REPORT a file that keeps the whole report.
set -euo pipefail

berth=$1 scale=$2 first=${FIRST_CORE:-0}
dir=$(mktemp -d)
report=${REPORT:-$dir/report.json} manifest=$dir/cluster/cluster.json
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$dir"' EXIT

jq --argjson scale "$scale" --argjson actors "${ACTORS:-100000}" --argjson locality "${LOCALITY:-0.5}" '
	.awake = ($actors / $scale | ceil) | .population = (1.2 * .awake | ceil) | .sleep_after_s = 600
	| .phases[0].locality = $locality | .faults[0] += {at_s: 10, for_s: 30}
	| .phases = [[.phases, [4, 6, 10, 20, 30]] | transpose[] | .[0] + {duration_s: .[1]}]' workloads/region-loss.json >"$dir/workload.json"

all=(taskset -c "$first-$((first + 6))")
"${all[@]}" "$berth" dev --dir "$dir/cluster" --port "${PORT:-7700}" --nodes-per-dc 1 --hosts-per-dc 1 --node-memory 4GiB >&2 &
until [ -f "$manifest" ]; do kill -0 $! && sleep 0.3 || exit; done
dev=$!
"${all[@]}" "$berth" bench "$dir/workload.json" --scale "$scale" --concurrency 512 --cluster "$manifest" --json "$report" > >(tee "$dir/log" >&2) 2>&1 &
bench=$!

# The setup has all the cores.
until grep -qs "^Time 0" "$dir/log"; do kill -0 $bench && sleep 0.1 || exit; done
survivor='(.role == "node" and .dc != "us-east")'
pids() { jq ".processes[] | select($1) | .pid" "$manifest"; }
pin() { xargs -n1 taskset -apc "$1" >/dev/null; }
pids "$survivor" | head -2 | pin "$first"
pids "$survivor" | tail -2 | pin $((first + 1))
(pids "$survivor | not" && echo $dev $bench) | pin "$((first + 2))-$((first + 6))"
wait $bench || true # a run that fails is a result too

jq -c '{
	scale, violations, recovery_s: (.recovery_s // 0 | . * 10 | round / 10),
	survivors_failed: [.phases[1:][].survivor_calls.failed], survivors_p99_ms: [.phases[1:][].survivor_calls.over_floor_ms.p99 | round],
	all_failed: [.phases[1:][].failed], failed_each_second_once_declared: [.timeline[40:][].failed]
}' "$report"
