#!/bin/bash
# Measures one of the loads for which docs/evidence states a target: targets.sh ROW [FLAGS OF THE LOAD]
# Each has a fresh fleet, TLS, real syncs and uneven keys, and every answer is checked.
#
# MUSTER names another build of the voters, such as the last release's. MEASURE names a build of this tool.
# SYNC_DELAY is added to every sync: 1.5ms makes a disk that syncs in 0.5 ms into a volume that takes 2.
# The load calls through pipelines. With ASYNC=false it has a goroutine for each call.
set -euo pipefail
root=$(dirname "$0")/../..

measure() {
	local tool=(go run -C "$root" ./tools/measure)
	[ -z "${MEASURE:-}" ] || tool=("$MEASURE")
	"${tool[@]}" --quiet --secure ${MUSTER:+--muster "$(realpath "$MUSTER")"} --sync-delay "${SYNC_DELAY:-0}" "$@" --async="${ASYNC:-true}"
}

row=${1:-}
shift || true
case $row in
ten) measure --fleet 10 load --clients 200 "$@" ;;
forty) measure --fleet 40 load --clients 50 "$@" ;;
drain) measure --fleet 40 drain --clients 50 --voters 30 "$@" ;;
four) measure --fleet 4 load --clients 200 --rate 85000 "$@" ;;
crowd) measure load --plain --clients 200 --rate 160000 "$@" ;;
peak) measure load --plain --clients 8 --rate 300000 "$@" ;;
half) measure --fleet 4 load --plain --clients 8 --rate 425000 "$@" ;;
idle) measure load --plain --rate 2125 "$@" ;;
etcd) go run -C "$root/tools/compare" . etcd --rate 2125 "$@" ;;
*) echo "choose a row: ten, forty, drain, four, crowd, peak, half, idle or etcd" >&2 && exit 2 ;;
esac
