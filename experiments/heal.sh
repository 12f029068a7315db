#!/bin/bash
# Cuts us-east off under workloads/region-loss.json, and prints what failed in each phase, and at us-east in each second of its return.
# It needs jq. journal/bugs/returning-home-refuses-its-own.md reads it.
#
#   experiments/heal.sh bin/berth SCALE
#
# CUT is the cut's length in seconds, ACTORS the number that are awake, and PORT the cluster's first.
set -euo pipefail

berth=$1 scale=$2 cut=${CUT:-40}
dir=$(mktemp -d)
trap 'rm -rf "$dir"' EXIT

jq --argjson scale "$scale" --argjson actors "${ACTORS:-150000}" --argjson cut "$cut" '
	.awake = ($actors / $scale | ceil) | .population = ((1.2 + $cut / 200) * .awake | ceil) | .sleep_after_s = 600
	| .faults[0] += {at_s: 12, for_s: $cut, do: "cut"}
	| .phases = [[.phases, [4, 8, $cut, 10, 20], ["warm-up", "before", "cut", "healing", "healed"]] | transpose[] | .[0] + {duration_s: .[1], name: .[2]}]' \
	workloads/region-loss.json >"$dir/workload.json"

"$berth" bench "$dir/workload.json" --scale "$scale" --concurrency 512 --port "${PORT:-7700}" --nodes-per-dc 1 --hosts-per-dc 1 \
	--node-memory 4GiB --json "$dir/report.json" >&2 || true # a run that fails is a result too

jq -c --argjson heal $((12 + cut)) '{
	scale, violations, failed: [.phases[1:][].failed], p99_ms: [.phases[1:][].p99_over_floor_ms | round],
	idle: [.phases[1:][].node_cores.idle], refused_at_us_east: [.timeline[$heal:$heal + 12][].origins[0].refused]
}' "$dir/report.json"
