#!/bin/bash
# Times a Python host beside a Go and a TypeScript one, in one datacenter of three nodes. First: make build typescript python
set -eu
cd "$(dirname "$0")/../../.."
dir=$(mktemp -d) python=bin/python/bin/python
trap 'kill $(jobs -p); wait; rm -rf "$dir"' EXIT
started() { for _ in $(seq 600); do grep -qs "$1" "$2" && return; sleep 0.1; done; cat "$2"; return 1; }
run=(bin/berth dev run --dir "$dir/cluster" --)

go build -o "$dir/bench" ./sdk/python/bench
bin/berth dev --dir "$dir/cluster" --port "${PORT:-7700}" --datacenters 1 --hosts-per-dc 1 >"$dir/dev" 2>&1 &
started 'is serving' "$dir/dev"
"${run[@]}" node sdk/typescript/dist/bench/host.js >"$dir/typescript" 2>&1 &
"${run[@]}" bin/berth host -- $python sdk/python/bench/host.py >"$dir/python" 2>&1 &
started hosting "$dir/typescript"
started hosting "$dir/python"
{ "${run[@]}" "$dir/bench" && "${run[@]}" $python sdk/python/bench/client.py; } | cut -d '|' -f 2-
