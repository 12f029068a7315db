#!/bin/bash
# Runs workloads/uneven-steady.json, and prints the calls that failed from 8 s on, and how often leaders changed.
# It needs jq. journal/load-and-leases.md reads it.
#
#   experiments/uneven.sh bin/berth [FLAGS]
#
# With CORES, no node freezes. Each gets that much of a core, and one is dead from 10 to 20 s. PORT is the cluster's first.
set -euo pipefail

berth=$1
shift
dir=$(mktemp -d)
trap 'rm -rf "$dir"' EXIT

jq --argjson cores "${CORES:-0}" 'if $cores == 0 then . else
	.faults = [.faults[1] + {cores: $cores}, {at_s: 10, for_s: 10, do: "kill", on: "server", in: ["us-east"]}] end' \
	"$(dirname "$0")/../workloads/uneven-steady.json" >"$dir/workload.json"

"$berth" bench "$dir/workload.json" --dir "$dir/cluster" --port "${PORT:-7700}" --nodes-per-dc 4 --hosts-per-dc 4 --local-trip 6ms \
	--node-memory 1GiB --json "$dir/report.json" "$@" >&2 || true # a run that fails is a result too

find "$dir/cluster" -name 'us-east-node-*.log' -exec cat {} + | sed -nE 's/^time=(\S+) .*msg=leading .*shard=([0-9]+).*/["\1", \2]/p' |
	jq -sc --slurpfile report "$dir/report.json" '$report[0] as $r | map(select(.[0] > $r.started)[1]) | {
		failed: ([$r.timeline[8:][].failed] | add), from_20_s: ([$r.timeline[20:][].failed] | add), violations: $r.violations,
		moves: length, twice: (group_by(.) | map(select(length > 1)) | length), stolen: ($r.phases[1].node_cores.stolen * 100 | round)
	}'
