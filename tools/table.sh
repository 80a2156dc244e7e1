#!/bin/bash
# Measures rows of the tables in journal/runs/first-benchmarks.md, each on a fresh fleet: tools/table.sh ROW...
# With no arguments it measures them all, once, which takes about an hour.
#
# PEAK is what one group holds on this machine (`measure load --plain --search` finds it), and MACHINE what
# MACHINE_GROUPS groups hold together. MUSTER names another build to measure, such as the baseline's.
# The rates of the other loads were found with `measure ladder`. Data goes under TMPDIR, and the
# million needs 40 GB there.
set -euo pipefail
cd "$(dirname "$0")/.."
peak=${PEAK:-180000} machine=${MACHINE:-450000} groups=${MACHINE_GROUPS:-4}
half=$((peak / 2))

bin=$(mktemp -d)
trap 'rm -rf "$bin"' EXIT
go build -o "$bin" ./cmd/muster ./tools/measure
measure() { "$bin/measure" --quiet --muster "${MUSTER:-$bin/muster}" "$@" --plain; }
minute() { measure load --duration 60s --rate "$@"; }

row() {
	printf '\n== %s\n' "$1"
	case $1 in
	group) measure load --rate "$peak" --duration 180s ;;
	machine) measure --fleet "$groups" load --rate "$machine" --duration 180s ;;
	share) measure --fleet 20 load --duration 60s ;;
	tails) minute $half ;;
	gate) measure profile --duration 60s ;;
	gaps) measure gap kill stop term replace --rate $half --age 125s ;;
	follower)
		measure follower 2s 30s 2s 10s --rate $half --age 125s
		measure follower 15s 15s 15s 15s --slow --rest 2s --rate $half
		;;
	ready)
		measure ready --trials 5
		measure ready --trials 5 --rate $half --age 130s
		;;
	memory) measure memory ;;
	overload) measure overload --peak "$peak" ;;
	4k) minute 60000 --value-size 4096 ;;
	16k) minute 20000 --value-size 16384 ;;
	writes) minute 120000 --writes 70 --reads 30 ;;
	hot) minute 300000 --hot 0.9 ;;
	connections) minute 80000 --clients 1000 --pipeline 1 ;;
	million) measure load --sessions 1000000 --rate $half --duration 145s ;; # long enough for a snapshot
	client)
		measure --secure --cores 4 ladder 100000 200000 250000
		measure --secure --cores 4 --floor --fleet 40 ladder 100000 200000 --sessions 2000
		measure --secure --cores 4 --floor --fleet 400 ladder 100000 200000 --sessions 200
		measure --secure --cores 4 overload --peak 200000 --times 2
		;;
	secure) minute $half --secure ;;
	*) echo "no such row; choose from: ${rows[*]}" >&2 && exit 2 ;;
	esac
}

rows=(group machine share tails gate gaps follower ready memory overload 4k 16k writes hot connections million secure client)
for name in "${@:-${rows[@]}}"; do row "$name"; done
