#!/bin/bash
# Makes one run of docs/performance.md, and prints its figures as a line of JSON.
# From the repository's root, after `make build`, on a Linux machine that does nothing else:
#
#   docs/measure.sh quarter
#   docs/measure.sh load 0.4      # at another scale
#   docs/measure.sh ramp          # from 0.3 of the peak to all of it
#   docs/measure.sh cost          # a short run, for CPU time and bytes; cost-reads is the same with no writes
#   docs/measure.sh one-dc 1      # one datacenter alone, with its share of the peak at that scale, and AWAKE (80000) actors
#
#   docs/measure.sh surge         # twice what one core can carry, by the Go client
#   docs/measure.sh surge-http    # the same over HTTP
#   docs/measure.sh surge-10      # ten times, by the Go client
#
# A surge's scale suits a core that carries 6,000 operations a second, or 3,500 over HTTP: the surge is 435,200 times the scale.
# NODE_CORES and HOST_CORES are the surging datacenter's, OTHER_CORES are for all else, and PORT is the cluster's first.
#
# SHARDS sets their number. BERTH names another binary, and COMMIT the commit that it was built from.
set -euo pipefail

name=$1 scale=${2:-0.25} berth=${BERTH:-bin/berth}
file=$name concurrency=2048 cores= flags=()

# Most runs are cut to a tenth of the actors, or to less time. None has fewer awake but `load` and `bursts-few`.
tenth='.population = 4000000'
case $name in
peak | region-loss) edit=. concurrency=4096 ;;
quarter) file=peak edit="$tenth | .phases[1].duration_s = 45" ;;
load) file=peak edit='.population = 1000000 | .awake = 400000 | .phases[0].duration_s = 5 | .phases[1].duration_s = 15' ;;
ramp) file=peak scale=1 edit='.population = 1000000 | .awake = 250000 | .phases[0] as $peak
	| def step($scale): {name: "\($scale)", duration_s: 6, rates: ($peak.rates | map_values(. * $scale | floor))};
	.phases = [$peak + step(0.3) + {name: "warm-up"}, step(0.3, 0.4, 0.5, 0.6, 0.8), step(1) + {duration_s: 10}]' ;;
cost | cost-reads) file=peak edit='.population = 600000 | .awake = 300000 | .phases[0].duration_s = 5 | .phases[1].duration_s = 12'
	[ "$name" = cost ] || edit+=' | .phases[0].write_share = 0' ;;
one-dc) file=peak concurrency=512 scale=${2:-1} edit="
	.awake = (5 * ${AWAKE:-80000} / $scale | ceil) | .population = .awake + 500000 | .set_up_in = [\"us-east\"] | .phases[1].duration_s = 15
	| .phases[0] |= (.duration_s = 5 | .weights = [1, 0, 0, 0, 0] | .locality = 1 | .rates[] /= 5 | .rates.move = 0)" ;;
flat | steep | one-region | abroad) edit="$tenth | .phases[0].duration_s = 10 | .phases[1].duration_s = 20" ;;
storm-calls) edit="$tenth | .phases[0].duration_s = 10 | .phases[1].duration_s = 26 | .storms[].at_s |= 12 + (. - 25) * 0.3" ;;
bursts-few) file=bursts edit='.population = 1000000 | .awake = 400000' ;;
agents) edit='.population = 600000 | .awake = 200000 | .phases[0].duration_s = 5 | .phases[1].duration_s = 15' ;;
kills) file=failover edit='.population = 1000000 | .awake = 400000 | .phases = [(.phases[0] | .duration_s = 5), {name: "kills", duration_s: 30}]
	| .faults = [.faults[0] + {at_s: 8, for_s: 6}, .faults[1] + {at_s: 24, for_s: 6}]' ;;
big-payloads) edit='.population = 400000 | .awake = 40000 | .phases[].duration_s = 10' ;;
big-states) edit='.population = 20000 | .phases[0].duration_s = 5 | .phases[1].duration_s = 25' concurrency=32 ;;
evacuate) edit=. scale=${2:-1} concurrency=8192 ;;
overload) edit=. scale=${2:-0.15} concurrency=1024 cores=4 ;;
surge) edit="$tenth | .awake = 200000" scale=${2:-0.028} concurrency=64 ;;
surge-http) file=surge edit="$tenth | .awake = 200000" scale=${2:-0.016} concurrency=64 flags=(--http) ;;
surge-10) file=surge edit="$tenth | .awake = 200000" scale=${2:-0.14} concurrency=64 ;;
*) edit=$tenth concurrency=4096 ;;
esac

[ -z "${SHARDS:-}" ] || flags+=(--shards "$SHARDS")

dir=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$dir"' EXIT
jq "$edit" "workloads/$file.json" >"$dir/workload.json"
bench=("$berth" bench "$dir/workload.json" --scale "$scale" --concurrency "$concurrency" --json "$dir/report.json" "${flags[@]}")

# A cluster can be overloaded only if it has fewer cores than its generator.
if [ -n "$cores" ]; then
	others=(taskset -c "$cores-$(($(nproc) - 1))")
	"${others[@]}" "$berth" dev --dir "$dir/cluster" >&2 &
	until [ -f "$dir/cluster/cluster.json" ]; do kill -0 $! && sleep 0.3 || exit; done
	jq '.processes[].pid' "$dir/cluster/cluster.json" | xargs -n1 taskset -apc "0-$((cores - 1))" >/dev/null
	bench=(env GOMAXPROCS=8 "${others[@]}" "${bench[@]}" --cluster "$dir/cluster/cluster.json")
fi

# Only the datacenter that surges is short of cores. The others yield to the generator, whose lateness counts in every refusal.
if [ "$file" = surge ]; then
	others=(taskset -c "${OTHER_CORES:-3-$(($(nproc) - 1))}")
	nice "${others[@]}" "$berth" dev --dir "$dir/cluster" --port "${PORT:-7700}" >&2 &
	until [ -f "$dir/cluster/cluster.json" ]; do kill -0 $! && sleep 0.3 || exit; done
	pin() { jq ".processes[] | select(.dc == \"eu-west\" and .role == \"$1\") | .pid" "$dir/cluster/cluster.json" | xargs -n1 taskset -apc "$2" >/dev/null; }
	pin node "${NODE_CORES:-0}"
	pin host "${HOST_CORES:-1-2}"
	bench=("${others[@]}" "${bench[@]}" --cluster "$dir/cluster/cluster.json")
fi

if [ -n "${PORT:-}" ] && [ -z "$cores" ] && [ "$file" != surge ]; then
	bench+=(--port "$PORT")
fi

steal() { awk '/^cpu /{print $9}' /proc/stat; }
before=$(steal)
"${bench[@]}" >&2 || true # a run that fails is a result too

jq -c --arg name "$name" --arg commit "${COMMIT:-$(git rev-parse --short HEAD)}" --argjson steal $((($(steal) - before) / 100)) '
def ms: if . < 100 then . * 10 | round / 10 else round end;
def fine: . * 100 | round / 100;
def thousands: . / 100 | round / 10;
def mib: . / 1048576 | round;
def each(f): [.timeline[] | f];
{
  name: $name, commit: $commit, scale, steal_s: $steal,
  per_s: (.ops_per_s | round), failed, unexcused: .check.failures.unexcused, violations,
  number_ms: (.p99_over_floor_ms | ms), cpu_us: (.cpu_us_per_op | round),
  p50_ms: (.timed.over_floor_ms.p50 | ms), p99_ms: (.timed.over_floor_ms.p99 | ms),
  read_ms: [.local_read_ms | .p50, .p99 | values | fine], write_ms: [.local_write_ms | .p50, .p99 | values | fine],
  written_bytes: (.phases[1].disk_bytes_written_per_op // 0 | round),
  cores: (.timed.duration_s as $s | .usage | map_values(.cpu_s / $s | fine)),
  lateness_p99_ms: (.timed.generator_lateness_ms.p99 | ms), node_mib: (.usage.node.peak_rss_bytes | mib),
  p50_p99_ms: ([.timed.rows[] | select(.op == "call" or .op == "get_or_create")
    | {"\(.op) \(.keys)": [.over_floor_ms | .p50, .p99 | ms]}] | add)
}
+ if (.phases | length) > 2 then {phases: [.phases[1:][] | {name, number_ms: (.p99_over_floor_ms | ms), failed}
    + if .refusal_ms then {refusal_p50_p99_ms: [.refusal_ms | .p50, .p99 | ms]} else {} end]} else {} end
+ if .storms then {storms: [.storms[] | {at_s, name: .keys, max_ms: (.wait_ms.max | ms)}]} else {} end
+ if .turns then {turns: [.turns[] | {at_s: (.at_s | round), name: .what, failed: .calls.failed,
    max_ms: (.calls.over_floor_ms.max | ms), last_failure_s: (.last_failure_s | ms)}]} else {} end
+ if ($name | startswith("storm")) or $name == "failover" then {p99_each_second_ms: each(.over_floor_ms.p99 | round)} else {} end
+ if $name == "ramp" then {most_per_s: (each(.answered) | [range(length) as $i | .[$i:$i + 5] | add] | max / 5 | round)} else {} end
+ if $name == "failover" then {max_each_second_ms: each(.over_floor_ms.max | round)} else {} end
+ if ($name | startswith("surge")) then {timed_out: .timed.timed_out,
    others_local_p99_ms: [.phases[1:][].origins[0].local_calls.over_floor_ms.p99 | ms]} else {} end
+ if $name == "overload" or ($name | startswith("surge")) then {offered_each_second_k: each(.ops | thousands),
    answered_each_second_k: each(.answered | thousands), failed_each_second_k: each(.failed | thousands)} else {} end
+ if .recovery_s then {recovery_s: (.recovery_s | fine), first_answer_s: (.first_answer_s // 0 | fine), lost_writes,
    declared_recovery_s: (.declared_recovery_s // 0 | fine),
    survivors_failed: [.phases[1:][].survivor_calls.failed], survivors_p99_ms: [.phases[1:][].survivor_calls.over_floor_ms.p99 | ms]} else {} end
+ if $name == "evacuate" then {took_s: (.faults[-1].at_s - .faults[0].at_s | round), slowest_ms: (.timed.over_floor_ms.max | ms)} else {} end
+ if $name == "cutoff" then {cut_off_local_p99_ms: [.phases[1:][].origins[2].local_calls.over_floor_ms.p99 | ms]} else {} end
' "$dir/report.json"
