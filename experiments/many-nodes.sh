#!/usr/bin/env bash
# Starts a cluster of many nodes on this machine, with no delays, and prints what it costs while idle.
# usage: [SHARDS=N] [PATIENCE=SECONDS] experiments/many-nodes.sh BERTH DATACENTERS NODES-IN-EACH [FIRST-PORT]
set -euo pipefail
berth=$(realpath "$1") datacenters=$2 each=$3 port=${4:-20000}
dir=$(mktemp -d) && cd "$dir"
pids=()
trap 'kill -9 "${pids[@]}" 2>/dev/null; wait 2>/dev/null; rm -rf "$dir"' EXIT

jq -n --argjson d "$datacenters" --argjson n "$each" --argjson p "$port" --argjson s "${SHARDS:-0}" '{shards: $s, datacenters: [range($d) as $dc | {name: "dc\($dc)", nodes: [
  range($n) | ($p + 2 * ($dc * $n + .)) | {address: "127.0.0.1:\(.)", http: "http://127.0.0.1:\(. + 1)"}]}]}' >plan.json
"$berth" init plan.json >/dev/null
printf '%s\n' cluster/*/node.json | xargs -P 16 -n 1 "$berth" node --create --config >/dev/null 2>&1
began=$SECONDS
for config in cluster/*/node.json; do
  GOMAXPROCS=2 "$berth" node --config "$config" 2>"${config%/*}/log" &
  pids+=($!)
done

sum() { printf '/proc/%s/stat\n' "${pids[@]}" | xargs awk "{s += $1} END {print s / NR}"; }
healthy() { "$berth" status --dir cluster --json 2>/dev/null >status.json && jq -e 'all(.shards[]; .state == "serving") and all(.nodes[]; .state != "unreachable")' status.json >/dev/null; }
until healthy; do
  if ((SECONDS - began > ${PATIENCE:-90})); then
    jq -c '[.nodes[].state, .shards[].state] | group_by(.) | map({(.[0]): length}) | add' status.json || true
    cut -d' ' -f2-7 cluster/*/log | grep -v INFO | sort | uniq -c | sort -rn | head -4 || true
    echo "${#pids[@]} nodes do not serve after $((SECONDS - began)) s"
    exit 1
  fi
  sleep 1
done
echo "${#pids[@]} nodes, $((SECONDS - began)) s to serve, and $(sum '($14 + $15) / 100') CPU-seconds each"

sleep 5
ticks=$(sum '$14 + $15') since=$(date +%s.%N)
sleep 10
awk "BEGIN {printf \"each uses %.3f cores and %d MiB\n\", ($(sum '$14 + $15') - $ticks) / 100 / ($(date +%s.%N) - $since), $(sum '$24') / 256}"
TIMEFORMAT='a status takes %R s'
time healthy || echo "which is not healthy"
