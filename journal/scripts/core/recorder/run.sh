#!/bin/bash
# Builds the recorder against the checkout in the current directory, and runs one scenario in namespaces of its own.
#   MUSTER=/path/to/muster run.sh [flags] SCENARIO
# KEEP=FOLDER keeps the logs there. Exit: 1 if a promise broke, 2 if it could not finish, else 0.
set -u
here=$(cd "$(dirname "$0")" && pwd)
export HERE=$here
top=$(mktemp -d) || exit 2
trap 'rm -rf "$top"' EXIT
go build -buildvcs=false -o "$top/recorder" "$here"/*.go || { echo "could not build the recorder"; exit 2; }
PATH=$PATH:/usr/sbin:/sbin timeout -s KILL "${LIMIT:-1500}" unshare -n -m -p -f --kill-child --mount-proc "$top/recorder" -dir "$top" "$@" 2>"$top/scenario.log"
code=$?
[ -n "${KEEP:-}" ] && mkdir -p "$KEEP" && cp "$top"/*.log "$KEEP"
[ $code -le 1 ] || { grep -A12 -m1 '^panic\|^fatal' "$top/scenario.log"; echo "the run did not finish"; code=2; }
exit $code
