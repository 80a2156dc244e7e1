#!/bin/bash
# One machine's part in a run of the whole carrier: carrier.sh STEP [ARGUMENTS]
# Run `init` once, and copy FLEET to every machine. Then give all machines each step at the same time.
# docs/evidence/scale.md has their order. T is a time as `date +%s` counts it, and the machines' clocks must agree.
set -euo pipefail
: "${SERVERS:?is a list such as h0@a,h1@b,h2@c}" "${WITNESSES:?is such a list}" "${CLIENTS:?is a list of machines, without zones}"
: "${BIN:=bin}" "${FLEET:=fleet}" "${VOLUMES:=$FLEET/data}" "${RESULTS:=results}" "${HOST:=$(hostname)}"
: "${SESSIONS:=9000000}" "${GROUP_COUNT:=8}" "${CLIENT_COUNT:=200}"

read -ra machines <<<"$(sed 's/@[^,]*//g; s/,/ /g' <<<"$SERVERS,$WITNESSES,$CLIENTS")"
IFS=, read -ra clients <<<"$CLIENTS"
for i in "${!machines[@]}"; do
	[ "${machines[i]}" != "$HOST" ] || peer=${machines[(i + 1) % ${#machines[@]}]} shard=$((i - ${#machines[@]} + ${#clients[@]}))
done
mkdir -p "$RESULTS"

scale() { "$BIN/scale" --dir "$FLEET" --host "$HOST" --data "$VOLUMES" --logs "$RESULTS/logs" "$@"; }
on_servers() { ((shard >= 0)) || "$@"; }
on_clients() { ((shard < 0)) || "$@"; }

# timed NAME COMMAND notes when this machine began and ended its part.
timed() {
	local began status=0
	began=$(date +%s.%N)
	"${@:2}" >"$RESULTS/$1.txt" 2>&1 || status=$?
	echo "$1 $HOST $began $(date +%s.%N) $status" | tee -a "$RESULTS/steps.txt"
	((status == 0)) || tail -n 3 "$RESULTS/$1.txt"
	return "$status"
}

bench() {
	"$BIN/muster" bench --dir "$FLEET" --shard "$shard/${#clients[@]}" --clients $(((CLIENT_COUNT + shard) / ${#clients[@]})) \
		--sessions $((SESSIONS / GROUP_COUNT)) --values json --async "$@"
}

step=${1:-}
shift || true
case $step in
init)
	"$BIN/muster" init --dir "$FLEET" --groups "$GROUP_COUNT" --sessions "$SESSIONS" --session-bytes 1100 --labels 3 \
		--writes 250000 --reads 600000 --hosts "$SERVERS" --witness-hosts "$WITNESSES" "$@"
	;;
probe) scale probe --peer "$peer" "$@" >"$RESULTS/probe.jsonl" 2>&1 & ;;
floor) on_servers scale floor >"$RESULTS/floor.log" 2>&1 & ;; # in place of start and form
start) on_servers timed start scale start --wait 0 ;;
form) [ "$HOST" != "${clients[0]}" ] || timed form "$BIN/muster" form --dir "$FLEET" ;;
load) on_clients timed load bench --preload-only ;;
# offer NAME T STEPS, such as `offer calm T 850000:60s`. The clients first read all sessions, so T must be a minute ahead.
offer) on_clients timed "$1" bench --keep --start-at "$2" --steps "$3" --json "$RESULTS/$1.json.gz" ;;
freeze) on_servers timed freeze scale freeze --at "$1" --group 1 ;;                                       # freeze T
drain) on_servers timed drain scale drain --at "$1" --voters 10 --copies 3 --rest 100us --ahead 20s ;; # drain T
stop) on_servers scale stop ;;
*) echo "choose a step: init, probe, floor, start, form, load, offer, freeze, drain or stop" >&2 && exit 2 ;;
esac
