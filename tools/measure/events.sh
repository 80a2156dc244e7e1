#!/bin/bash
# Measures the slowest calls while machines fail and chores run: events.sh [EVENT...]
# With no event it runs all but calm, in about a quarter of an hour. It wants 32 cores that do nothing else, and rebuild needs tc.
#
# MUSTER names another build of the voters, and MEASURE and COMPARE name builds of the tools, as for targets.sh.
# PEER is valkey or etcd, with any flags. Those have only the events kill, burst and bursty.
# Each event prints a few lines. With KEEP=DIR, its whole report is kept there.
set -uo pipefail
root=$(cd "$(dirname "$0")/../.." && pwd)
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
build() { go build -C "$root/$1" -buildvcs=false -o "$work/$2" . && echo "$work/$2"; }
if [ -n "${PEER:-}" ]; then
	COMPARE=${COMPARE:-$(build tools/compare compare)} || exit
else
	MUSTER=${MUSTER:-$(build cmd/muster muster)} && MEASURE=${MEASURE:-$(build tools/measure measure)} || exit
fi
export MUSTER MEASURE COMPARE

measure() {
	[ -z "${PEER:-}" ] || { echo "$PEER has no such event" && return; }
	"$MEASURE" --quiet --secure --muster "$MUSTER" "$@"
}
row() { "$root/tools/measure/targets.sh" "$@"; }

# All stores lose a leader at a rate that etcd can carry too.
lose_leader() {
	if [ -n "${PEER:-}" ]; then
		"$COMPARE" $PEER --quiet --rate 8000 --duration 15s --kill-leader 3s
	else
		measure gap kill --plain --rate 8000 --duration 24s --async
	fi
}

# Every call is offered when it is due, so the excess waits in the clients and not in the generator.
burst() {
	local load=(--plain --clients 200 --no-retry --callers 1000000 --steps 50000:2s,400000:2s,50000:1s,50000:4s --async)
	if [ -n "${PEER:-}" ]; then "$COMPARE" $PEER --quiet "${load[@]}"; else measure load "${load[@]}"; fi
}

run() {
	case $1 in
	kill) lose_leader ;;
	kill-large) measure --max-store-mib 3000 gap kill --plain --sessions 1000000 --rate 50000 --duration 45s --async ;;
	freeze) measure gap stop --rate 50000 --age 12s --duration 45s --async ;;
	freeze-large-values) measure gap stop --rate 20000 --age 12s --duration 45s --large 2 --async ;;
	calm) measure --fleet 10 gap none --rate 170000 --trials 1 --duration 600s --async ;;
	rolling) measure --fleet 10 rolling --rate 8500 --async ;;
	drain) if [ -n "${PEER:-}" ]; then measure; else row drain; fi ;;
	wave) measure --fleet 3 wave --async ;;
	ttls) measure --max-store-mib 6000 large --sessions 4300000 --value-size 64 --duration 10s --async ;;
	resize) if [ -n "${PEER:-}" ]; then measure; else "$root/tools/measure/resize.sh" "$MUSTER" "$work/resize" 3 4 60 --rate 50000 --async; fi ;;
	rebuild) measure rebuild --plain --sessions 100000 --duration 60s --async ;;
	burst) burst ;;
	storm) measure --cores $(($(nproc) - 2)) overload --peak 8000 --times 13 --duration 10s --calm 5s --plain --clients 200 \
		--value-size 4096 --reads 30 --writes 70 --sessions 8000 --deadline 1s --async ;;
	bursty) row bursty --duration 30s ;;
	restart) measure --max-store-mib 6000 large restart rebuild --plain --sessions 1000000 --duration 10s --async ;;
	*) echo "choose among: ${all[*]} calm" && return 2 ;;
	esac
}

all=(kill kill-large freeze freeze-large-values rolling drain wave ttls resize rebuild burst storm bursty restart)
[ $# -gt 0 ] || set -- "${all[@]}"
status=0
for event; do
	echo "== $event"
	report=${KEEP:-$work}/$event.txt
	mkdir -p "${report%/*}"
	if run "$event" >"$report" 2>&1; then
		grep -E '^(kill|stop|none|rolling|drain|wave|rebuild|restart|storm|emergency|calm|groups|worst|check|stolen|host|That|At this) |^Done|^[0-9]+ +[0-9]+s |longest call|MiB stored|no such event' "$report" | tr -s ' '
	else
		status=1
		tail -3 "$report"
	fi
done
exit $status
