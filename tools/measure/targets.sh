#!/bin/bash
# Measures one of the loads for which docs/evidence states a target: targets.sh ROW [FLAGS OF THE LOAD]
# Each has a fresh fleet, TLS, real syncs and uneven keys, and every answer is checked.
# `carrier --account 600000,850000 --duration 25s` offers those rates in turn, and says where the time went.
# A flag overrides the row's own, as in `half --values json --clients 200` or `carrier --values noise --rate 500000`.
#
# MUSTER names another build of the voters, such as the last release's. MEASURE names a build of this tool.
# PEER puts valkey, dragonboat or etcd in Muster's place, and may go on with its flags. COMPARE names a build of tools/compare.
# SYNC_DELAY is added to every sync: 1.5ms makes a disk that syncs in 0.5 ms into a volume that takes 2.
# The load calls through pipelines. With ASYNC=false it has a goroutine for each call.
set -euo pipefail
root=$(dirname "$0")/../..

compare() {
	local tool=(go run -C "$root/tools/compare" .)
	[ -z "${COMPARE:-}" ] || tool=("$COMPARE")
	exec "${tool[@]}" "$@"
}

measure() {
	if [ -n "${PEER:-}" ]; then
		[[ " $* " == *" load "* && -z ${SYNC_DELAY:-} ]] || { echo "a peer has no such row" >&2 && exit 2; }
		local words=()
		for word; do if [ "$word" = load ]; then words+=($PEER); else words+=("$word"); fi; done
		compare "${words[@]}"
	fi
	local tool=(go run -C "$root" ./tools/measure)
	[ -z "${MEASURE:-}" ] || tool=("$MEASURE")
	exec "${tool[@]}" --quiet --secure ${MUSTER:+--muster "$(realpath "$MUSTER")"} --sync-delay "${SYNC_DELAY:-0}" "$@" --async="${ASYNC:-true}"
}

# Nine million sessions need a larger store than the default. `muster init --sessions` chooses this one, and eight groups.
carrier() { MAX_STORE_MIB=${MAX_STORE_MIB:-4106} measure --fleet 8 load --values json --sessions 1125000 --rate 850000 --duration 2m --pacers 16 "$@"; }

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
etcd) compare etcd --rate 2125 "$@" ;;
carrier) carrier --clients 16 "$@" ;;
carrier200) carrier --clients 200 "$@" ;;
zones) measure --fleet 10 --apart 2ms load --clients 200 "$@" ;;
bursty) measure --fleet 10 load --clients 200 --writes 60 --reads 40 --value-size 2048 --varied-sizes --bursts 3 "$@" ;;
*) echo "choose a row: ten, forty, drain, four, crowd, peak, half, idle, etcd, carrier, carrier200, zones or bursty" >&2 && exit 2 ;;
esac
