#!/bin/bash
# Runs this benchmark on a fresh cluster, with the flags that it is given. From the repository's root, after `make build typescript`.
# DEV has further flags for `berth dev`.
set -euo pipefail

dir=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$dir"' EXIT
go build -o "$dir/agents" ./experiments/agents
bin/berth dev --dir "$dir/cluster" --hosts-per-dc 1 ${DEV:-} >"$dir/log" 2>&1 &
until [ -f "$dir/cluster/cluster.json" ]; do kill -0 $! && sleep 0.3 || exit; done
"$dir/agents" "$@" "$dir/cluster/cluster.json"
