//go:build full

package test

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

// bootTwoGroups gives each machine a voter of two groups, and returns the first.
func bootTwoGroups(t *testing.T, test func(*group)) {
	rigtest.OnNetwork(t, rig.Options{Groups: 2}, func(f *rig.Fleet) { test(bootGroup(t, f)) })
}

// The firewall answers for three voters' peer ports exactly as a closed port would. The other group's voters on
// those machines can be reached, and so can every witness.
func TestCopiesOutsideAFirewallThatRejectsLatchAndDoNotFork(t *testing.T) {
	nft := rigtest.Need(t, "nft", "nftables")
	bootTwoGroups(t, func(g *group) {
		originals, others := slices.Clone(g.voters[:3]), slices.Clone(g.voters[3:])
		var hosts, backups []string
		for _, p := range originals {
			hosts, backups = append(hosts, p.Host), append(backups, p.Backup())
		}
		var ports []string
		for _, p := range g.voters {
			ports = append(ports, fmt.Sprint(p.Port+fleet.PeerOffset))
		}
		firewall := exec.Command(nft, "-f", "-")
		firewall.Stdin = strings.NewReader(fmt.Sprintf(`table ip peers { chain forward { type filter hook forward priority 0;
			ip saddr { %[1]s } ip daddr != { %[1]s } tcp dport { %[2]s } reject with tcp reset
			ip saddr != { %[1]s } ip daddr { %[1]s } tcp dport { %[2]s } reject with tcp reset
		}; }`, strings.Join(hosts, ", "), strings.Join(ports, ", ")))
		rigtest.Output(t, firewall)
		for i, p := range originals {
			others = append(others, g.Start(g.Elsewhere(p.Place).On(backups[i]).Lagging(rig.Never)))
		}
		g.AwaitState(rig.RecoveryRequired, others[2:]...)
		g.expectNoService(others...)
		g.AwaitReady(originals...)
	})
}

// Nothing of their own group is left on the old machines, and they left no shutdown notice.
func TestVotersThatAreKilledAndMovedRestartOnTheWordOfTheirOldMachines(t *testing.T) {
	bootTwoGroups(t, func(g *group) {
		rig.Kill(g.voters...)
		g.reschedule(g.voters...)
		g.expectWhole()
	})
}
