//go:build deep

package main

import "testing"

// This takes no time, and keeps the mutants from going stale between runs of the whole set.
func TestEveryMutantStillApplies(t *testing.T) {
	for _, m := range mutants {
		if _, err := m.apply("../.."); err != nil {
			t.Errorf("%s: %v", m.name, err)
		}
	}
}
