package main

import (
	"slices"
	"strings"
	"testing"
)

func TestTheOperatorNamesAsDeadOnlyWhatTheAuditHasEnded(t *testing.T) {
	for _, c := range []struct {
		number, processes int
		asked             string
		confirms          bool
	}{
		{0, slots, "w0", false},
		{maxGroups, slots, "w1", false},
		{maxGroups, slots, "w0", true},
		{maxGroups, slots + 1, "w0", false},
		{maxGroups, slots + 1, "w0-s0,w0-s1", false},
		{maxGroups, slots + 1, "w0-s1,w0-s2", true},
	} {
		g := &group{number: c.number}
		for i := range c.processes {
			g.running = append(g.running, &process{slot: i % slots})
		}
		confirm := g.planRecovery(func(args ...string) []string {
			if slices.Contains(args, c.asked) {
				return strings.Fields("muster recover --confirm plan")
			}
			return strings.Fields("muster recover --dead " + c.asked)
		})
		if (confirm != nil) != c.confirms {
			t.Errorf("%+v: the operator runs %v", c, confirm)
		}
	}
}
