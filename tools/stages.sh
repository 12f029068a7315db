#!/bin/sh
# stages.sh LANE... [then LANE...] makes targets of the Makefile, and ends with a table of their times and of what failed.
# A lane is a list of targets, which run in turn. Lanes run side by side, unless SERIAL is set. "then" waits for the lanes before it.
# Every target runs, whatever has failed before it. Each one's output is also kept in bin/stages.
set -u
logs=bin/stages

stage() {
	began=$(date +%s)
	{
		# What an earlier group has made is not made again, or one lane could rewrite it while another reads it.
		if ${MAKE:-make} --no-print-directory $MADE "$1" 2>&1; then result=ok; else result=FAILED; fi
		times >"$logs/$1.cpu"
		cpu=$(awk -F '[ms ]+' 'NR == 2 { printf "%d", 60 * ($1 + $3) + $2 + $4 }' "$logs/$1.cpu")
		printf '%-18s %6s %7d %7d %7d\n' "$1" $result $((began - START)) $(($(date +%s) - began)) "$cpu" >>$logs/table
	} | tee "$logs/$1.log"
}

if [ "$1" = --lane ]; then
	shift
	for target; do stage "$target"; done
	exit 0
fi

rm -rf $logs && mkdir -p $logs
START=$(date +%s) MADE= lanes= targets=
export START MADE
[ -n "${SERIAL:-}" ] && at_once=1 || at_once=$#
for lane in "$@" then; do
	if [ "$lane" != then ]; then
		lanes="$lanes$lane\n" targets="$targets $lane"
		continue
	fi
	# With "&" in place of xargs, every process that the tests start would ignore SIGINT.
	printf '%b' "$lanes" | xargs -L 1 -P $at_once "$0" --lane
	lanes= MADE=$(printf ' -o %s' $targets)
done

status=0
for target in $targets; do
	grep -q "^$target  *ok " $logs/table && continue
	status=1
	printf '\n%s failed. All its output is in %s.\n' "$target" "$logs/$target.log"
	grep -E '^ *(--- FAIL|FAIL.|panic:|✖)' "$logs/$target.log" | head -n 40
done
printf '\n%-18s %6s %7s %7s %7s\n' Stage Result Began Took CPU
sort -k3,3n $logs/table
echo "In all: $(($(date +%s) - START)) s"
exit $status
