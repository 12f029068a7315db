#!/bin/bash
# Runs workloads/uneven-heal.json with more and larger actors, so that the backlog of its cut goes as whole copies, on nodes that
# have so many cores each. It prints what failed, and how long after the heal the standby was within 2 s again.
# It needs jq, curl and four cores. journal/bugs/returning-home-refuses-its-own.md reads it.
#
#   experiments/return.sh bin/berth CORES
#
# CUT and AFTER are the seconds of the cut and of the load after it, and PORT is the cluster's first.
set -euo pipefail

berth=$1 cores=$2 cut=${CUT:-25} after=${AFTER:-55}
dir=$(mktemp -d)
trap 'rm -rf "$dir"' EXIT

jq --argjson cores "$cores" --argjson cut "$cut" --argjson after "$after" '
	.population = 78000 | .awake = 75000 | .state_bytes = [8192, 16384] | .phases[0].skew = 0.2
	| .phases = [[.phases, [4, 6, $cut, $after]] | transpose[] | .[0] + {duration_s: .[1]}]
	| .faults[0] += {in: ["us-east"], cores: $cores, for_s: (10 + $cut + $after)} | .faults[1] += {at_s: 10, for_s: $cut}' \
	"$(dirname "$0")/../workloads/uneven-heal.json" >"$dir/workload.json"

"$berth" bench "$dir/workload.json" --nodes-per-dc 4 --local-trip 6ms --node-memory 1GiB --port "${PORT:-7700}" \
	--dir "$dir/cluster" --json "$dir/report.json" >"$dir/log" 2>&1 &
bench=$!
while kill -0 $bench 2>/dev/null && ! grep -q 'end of cut' "$dir/log"; do sleep 0.2; done

lag() {
	jq -r '.processes[] | select(.role == "node" and .dc != "eu-west") | .url + "/metrics"' "$dir/cluster/cluster.json" |
		xargs curl -s -m 3 -H "Authorization: Bearer $(jq -r .token "$dir/cluster/cluster.json")" |
		awk '$1 == "berth_standby_lag_seconds" && $2 > most { most = $2 } END { printf "%d", most }'
}
SECONDS=0
while kill -0 $bench 2>/dev/null && [ "$(lag)" -ge 2 ]; do sleep 3; done
caught_up=$SECONDS
wait $bench || true # a run that fails is a result too

jq -c --argjson cores "$cores" --argjson caught_up $caught_up \
	'{$cores, violations, failed: [.phases[1:][].failed], p99: [.phases[1:][].p99_over_floor_ms | round], $caught_up}' "$dir/report.json"
