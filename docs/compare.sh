#!/bin/bash
# Times the working tree alternately with what it is compared with, and prints a line for each run.
# From the repository's root, on a Linux machine of 32 cores that does nothing else:
#
#   docs/compare.sh                  # all three, in about 35 minutes
#   docs/compare.sh storms           # storms of calls, against the commit before journal/storms.md
#   docs/compare.sh bursts           # bursts that create, against f10f53a, with few actors and with many
#   docs/compare.sh etcd             # creates for each core, against etcd
#
# ROUNDS is how many times each is run (3), and SCALE is the workloads' scale (0.25).
# ETCD names an etcd binary. Without it, one is built from source.
set -euo pipefail

rounds=${ROUNDS:-3} scale=${SCALE:-0.25} parts=${*:-storms bursts etcd}
dir=$(mktemp -d)
trap 'rm -rf "$dir"' EXIT
make build >&2

build_commit() {
	mkdir "$dir/$1"
	git archive "$1" | tar -x -C "$dir/$1"
	go -C "$dir/$1" build -o berth ./cmd/berth
}

# alternate COMMIT NAME... runs each of measure.sh's names with that commit, and then with the working tree.
alternate() {
	local commit=$1 name
	shift
	build_commit "$commit"
	for _ in $(seq "$rounds"); do
		for name in "$@"; do
			BERTH="$dir/$commit/berth" COMMIT=$commit docs/measure.sh "$name" "$scale"
			docs/measure.sh "$name" "$scale"
		done
	done
}

# etcd's server module cannot be installed directly, because its go.mod has replace directives.
build_etcd() {
	mkdir "$dir/etcd"
	cat >"$dir/etcd/main.go" <<-'GO'
		package main

		import (
			"os"

			"go.etcd.io/etcd/server/v3/etcdmain"
		)

		func main() { etcdmain.Main(os.Args) }
	GO
	go -C "$dir/etcd" mod init etcd
	go -C "$dir/etcd" get go.etcd.io/etcd/server/v3@v3.7.4
	go -C "$dir/etcd" mod tidy
	go -C "$dir/etcd" build -o etcd .
}

against_etcd() {
	local systems=
	[ -n "${ETCD:-}" ] || build_etcd
	go -C experiments/rivals build -o "$dir/rivals" .
	for _ in $(seq "$rounds"); do systems+=,etcd,berth; done
	"$dir/rivals" creates --binary bin/berth --etcd "${ETCD:-$dir/etcd/etcd}" --systems "${systems#,}" \
		--callers 1000,2500,5000,10000 --port "${PORT:-27000}" --dir "$dir"
}

for part in $parts; do
	case $part in
	storms) alternate c1068620 storm-calls ;;
	bursts) alternate f10f53a bursts-few bursts ;;
	etcd) against_etcd ;;
	*) echo "no such comparison: $part" >&2 && exit 2 ;;
	esac
done
