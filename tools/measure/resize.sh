#!/bin/bash
# Grows a fleet on this machine and shrinks it again, and says what that cost.
#
#   resize.sh MUSTER DIR FROM TO SECONDS [FLAGS OF muster bench...]
#
# With flags, that load runs for SECONDS and the resizes happen under it. Without,
# the idle fleet's CPU and datagrams are measured for SECONDS before growing, and twice after.
set -euo pipefail
muster=$1 dir=$2 from=$3 to=$4 seconds=$5
shift 5
mkdir "$dir"
"$muster" up --dir "$dir/fleet" --groups "$from" >"$dir/up.log" &
up=$!
trap 'kill $up; wait; rm -rf "$dir"' EXIT
until grep -q Ready "$dir/up.log"; do kill -0 $up && sleep 0.2; done
run() { "$muster" "$1" --dir "$dir/fleet" "${@:2}"; }
resize() { run resize --groups "$1" | grep -E '^(That|At this|Done)' | tr '\n' ' '; echo; }

# usage prints the voters' CPU ticks, and the machine's count of datagrams sent.
usage() {
	cat /proc/[0-9]*/stat 2>/dev/null | awk -v up=$up '$4 == up { ticks += $14 + $15 } END { printf "%d ", ticks }' || true
	awk '/^Udp:/ && n++ { print $5 }' /proc/net/snmp
}
since() { echo "$1 $(usage)" | awk -v s="$2" -v unit="$3" '{ printf "%.2f %s, %.0f datagrams\n", ($3 - $1) / 100 / s, unit, ($4 - $2) / s }'; }
elections() { cat "$dir"/fleet/logs/* | grep -c 'elected leader' || true; }
idle() {
	sleep 10
	local elected=$(elections) before=$(usage)
	sleep "$seconds"
	echo "$1, idle, each second: $(since "$before" "$seconds" cores); $(($(elections) - elected)) elections in all"
}

if [ $# -eq 0 ]; then
	idle "$from groups"
	elected=$(elections) before=$(usage)
	resize "$to"
	echo "while resizing: $(since "$before" 1 core-seconds); $(($(elections) - elected)) elections"
	idle "$to groups"
	idle "$to groups again"
	exit
fi
run bench --spread --duration "${seconds}s" "$@" >"$dir/bench.log" 2>"$dir/progress.log" &
bench=$!
until grep -q "^ *1s " "$dir/progress.log"; do kill -0 $bench && sleep 0.2; done
sleep $((seconds / 4))
resize "$to"
sleep $((seconds / 8))
resize "$from"
kill -0 $bench || echo "the load ended before the resizes did: give it more seconds"
wait $bench || cat "$dir/progress.log"
cat "$dir/bench.log"
