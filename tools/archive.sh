#!/bin/bash
# Builds the last commit's release in a folder, and prints its path. It has a static muster beside that commit's files,
# so that the manual's steps and links work as they do in a clone. GOARCH chooses another processor.
set -euo pipefail
mkdir -p "${1:?usage: tools/archive.sh FOLDER}"
folder=$(realpath "$1")
cd "$(dirname "$0")/.."

work=$(mktemp -d)
trap 'rm -r "$work"' EXIT
git archive --prefix tree/ HEAD | tar -x -C "$work"
name=muster-$(sed -n 's/^const Release = //p' "$work"/tree/internal/config/build/*.go)
CGO_ENABLED=0 GOOS=linux go build -C "$work/tree" -trimpath -buildvcs=false \
	-ldflags "-X example.com/muster/internal/config/build.name=$(git describe --always --abbrev=12)" ./cmd/muster
mv "$work/tree" "$work/$name"

archive=$folder/$name-linux-$(go env GOARCH).tar.gz
tar -czf "$archive" -C "$work" --sort name --owner 0 --group 0 --mtime "@$(git log -1 --format=%ct)" "$name"
echo "$archive"
