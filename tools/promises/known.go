package main

import "slices"

// knownWithMarks and knownWithWitnesses have the promises that each scenario breaks by an entry of docs/known-issues.md.
var (
	knownWithMarks = map[string][]int{
		"disks":                 p(4, 20, 34, 36), // five killed voters move, and a restart waits for its neighbour
		"new-addresses":         p(4),             // three killed voters move
		"third-restarts":        p(4),             // a voter restarts while two are down
		"old-disks-one-group":   p(1, 2, 5, 12),   // no other disk remembers the rollback
		"old-disks-whole-fleet": p(1, 2, 5, 12),
		"fork-recover-dead":     p(1, 2, 3, 9), // live voters are named as dead
	}
	knownWithWitnesses = map[string][]int{
		"disks":         p(4, 20, 34, 36), // five killed voters move
		"new-addresses": p(4),
	}
)

// allKnown reports whether known issues account for every scenario in which a promise was broken.
func allKnown(brokenIn map[int][]string) bool {
	known := knownWithMarks
	if witnessed {
		known = knownWithWitnesses
	}
	for promise, names := range brokenIn {
		if slices.ContainsFunc(names, func(name string) bool { return !slices.Contains(known[name], promise) }) {
			return false
		}
	}
	return true
}
