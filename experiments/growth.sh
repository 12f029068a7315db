#!/usr/bin/env bash
# Times a change of a cluster on this machine. Each load is checked by `berth bench`.
# usage: experiments/growth.sh BERTH grow|keys|adding|creates|shards|nine|neighbours ACTORS [FIRST-PORT]
set -uo pipefail
berth=$(realpath "$1") mode=$2 actors=$3 port=${4:-20000} template=$(realpath "$(dirname "$0")/../workloads/nine.json")
dir=$(mktemp -d) && cd "$dir" || exit
TIMEFORMAT='  %R s'

start() {
  "$berth" dev --port "$port" --hosts-per-dc 1 "$@" >dev.log 2>&1 &
  dev=$!
  trap 'kill $dev; wait; rm -rf "$dir"' EXIT
  until "$berth" status >/dev/null 2>&1 || ! kill -0 $dev; do sleep 1; done
}

# load CHANGES PHASES [FLAGS]: the first two are in jq's language.
load() {
  jq ".population = $actors | .awake = 500 | .state_bytes = [200, 2000] | .replicated_share = 0
    | .phases[0] += {duration_s: 2, weights: [1], rates: {call: 300, get_or_create: 40, lookup_auth: 5, destroy: 3, reschedule: 2}}
    | $1 | .phases = [.phases[0], $2]" "$template" >load.json
  "$berth" bench load.json --cluster .berth/cluster.json "${@:3}" >load.log 2>&1 &
  bench=$!
  until grep -qs '^Time 0' load.log || ! kill -0 $bench; do sleep 0.2; done
}
verdict() { wait $bench; tail -1 load.log; mv load.log last.log; }
timed() { time "$berth" "$@" --yes 2>&1 | tail -1 | cut -c1-60; }

# cost WORKLOAD CHANGES [FLAGS] runs a load on a cluster of its own.
cost() {
  trap 'rm -rf "$dir"' EXIT
  jq ".phases[0].duration_s = 5 | $2" "${template%/*}/$1.json" >load.json
  "$berth" bench load.json --port "$port" --json report.json "${@:3}" >load.log 2>&1 || tail -3 load.log
  jq -c '{cpu_us_per_op, p99_over_floor_ms, ops_per_s, failed, violations, non_voters} | walk(if type == "number" then . * 10 | round / 10 else . end)' report.json
}

case $mode in
grow) # from one datacenter to nine, and then without the first
  start --datacenters 1 --nodes-per-dc 1
  load . '{name: "growing", duration_s: 75}'
  for dc in us-west eu-west eu-central ap-northeast us-central eu-north ap-southeast ap-south; do timed dc add $dc; done
  "$berth" dc voters us-east us-west eu-west 2>&1 | tail -1
  verdict
  load '.population = 2000 | .replicated_share = 0.25 | .phases[0].weights = [0, 1, 1, 1, 1, 1, 1, 1, 1]' '{name: "retiring", duration_s: 40}' --retiring us-east
  sleep 5
  timed dc retire us-east
  verdict
  ;;
keys) # a second datacenter fetches many bindings, and then they are deleted
  start --datacenters 1 --nodes-per-dc 1 --shards 12 --node-memory 8GiB
  load . '{name: "short", duration_s: 1}'
  verdict
  timed dc add us-west
  timed namespace delete default
  ;;
adding) # what a fourth datacenter's fetching of many bindings costs the calls of the other three
  start --datacenters 3 --nodes-per-dc "${NODES:-3}" --shards 12 --hosts-per-dc 2
  load ".awake = ([$actors / 100, 500] | max) | .failover_share = 0 | .phases[0] += {duration_s: 10, weights: [1, 1, 1]} | .phases[0].rates[] *= ${LOAD:-50}" \
    "{name: \"before\", duration_s: 20}, (range(0; ${WATCH:-120}; 10) | {name: \"from \(.) s\", duration_s: 10})" --concurrency 4096 --json report.json
  echo "set up in $SECONDS s"
  sleep 30
  timed dc add eu-central
  verdict
  jq -r '.phases[1:][] | "\(.name): \(.ops_per_s | round) a second, p99 overhead \(.p99_over_floor_ms * 10 | round / 10) ms"' report.json
  ;;
creates) # from each of nine datacenters, of which five vote
  start --datacenters 9 --nodes-per-dc 3
  load '.phases[0] += {weights: [1, 1, 1, 1, 1, 1, 1, 1, 1], locality: 1, new_share: {get_or_create: 1}, cold_share: {}, rates: {call: 900, get_or_create: 180}}' \
    '{name: "creating", duration_s: 10}' --json report.json
  verdict
  jq -r '.timed.origins[] | .name as $dc | .rows[] | select(.op == "get_or_create" and .keys == "new")
    | "\($dc): p50 \(.wait_ms.p50 * 10 | round / 10) ms, \(.over_floor_ms.p50 * 10 | round / 10) over its floor"' report.json
  jq -c '{non_voters}' report.json
  ;;
shards) # a quarter of the peak, with SHARDS
  cost peak ".population = $actors * 4 | .awake = .population * 0.4 | .phases[1].duration_s = 15" --scale "${SCALE:-0.25}" --concurrency 2048 --shards "${SHARDS:-120}"
  ;;
nine) # the same traffic in nine datacenters, or in DATACENTERS
  cost nine ".population = ($actors / 0.03 | round) | .awake = (.population * 4 / 9 | round) | .phases[1].duration_s = 10
    | .phases[0].weights |= .[:${DATACENTERS:-9}]" --scale "${SCALE:-0.03}" --concurrency 2048
  ;;
neighbours) # what the deletion of one namespace costs another, which overwrites large values
  start --datacenters 1 --nodes-per-dc 3 --node-memory 2GiB
  "$berth" namespace create other >/dev/null
  load ".awake = $actors / 2 | .state_bytes = [16384, 65536] | .phases[0] += {rates: {call: 3000}, cold_share: {}, payload_bytes: [4096, 16384]}" \
    '{name: "before", duration_s: 15}, {name: "during", duration_s: 30}'
  sleep 17
  timed namespace delete other
  verdict
  grep -iE 'p99|^ *call|before|during' last.log | grep -v sent/s | tr -s ' ' | head -12
  ;;
esac
