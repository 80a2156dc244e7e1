#!/bin/bash
# Finds the highest load that one five-member group of Muster, etcd and Redis Cluster each holds on
# this machine, under the same generator. Needs Go and Debian's redis-server; etcd is built from
# source. Arguments are passed to every search, as in: tools/compare.sh --duration 60s
set -euo pipefail
cd "$(dirname "$0")/.."
bin=$(mktemp -d)
trap 'rm -rf "$bin"' EXIT
go build -o "$bin" ./cmd/muster ./tools/measure
go build -C tools/compare -o "$bin" .

search() {
	local name=$1
	shift
	"$@" | tee "$bin/last"
	printf '%-20s %s\n' "$name" "$(grep '^holds ' "$bin/last" || echo 'holds nothing')" >>"$bin/summary"
}

search etcd "$bin/compare" etcd --search --rate 8000 "$@"
search Redis "$bin/compare" redis --search --rate 8000 "$@"
search 'Redis, no rewrites' "$bin/compare" redis --no-rewrite --search --rate 32000 "$@"
search Muster "$bin/measure" --muster "$bin/muster" load --plain --search --rate 64000 "$@"
echo
cat "$bin/summary"
