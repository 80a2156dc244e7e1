package main

import "testing"

func TestAKnownIssueAccountsOnlyForItsOwnPromisesAndScenarios(t *testing.T) {
	for _, c := range []struct {
		brokenIn map[int][]string
		known    bool
	}{
		{map[int][]string{4: {"disks", "new-addresses"}}, true},
		{map[int][]string{4: {"disks", "crashes"}}, false},
		{map[int][]string{4: {"disks"}, 1: {"disks"}}, false},
	} {
		if got := allKnown(c.brokenIn); got != c.known {
			t.Errorf("allKnown(%v) is %v", c.brokenIn, got)
		}
	}
}
