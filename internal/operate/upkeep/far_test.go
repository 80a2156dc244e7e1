package upkeep

import (
	"testing"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/admintest"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/operate/admin"
)

// Three voters in the first zone would be left, and could answer nobody.
func TestNoHostRestartsWithBothFarVoters(t *testing.T) {
	hosts, err := fleet.ParseHosts([]string{"e0@east", "e1@east", "e2@east", "w0@west", "w1@west", "w2@west"})
	require.NoError(t, err)
	f, err := fleet.Options{Groups: 1, Hosts: hosts}.Draft(t.TempDir())
	require.NoError(t, err)
	check := func(addrs []string, host string) error {
		answers := admintest.Healthy()
		for slot, addr := range addrs {
			answers[slot].Addr, answers[slot].Status.Self.Addr = addr, addr
		}
		g := admin.GroupFromAnswers(0, addrs, answers)
		_, err := checkWhole(admin.NewClient(f), []*admin.Group{g}, HostRestart{Host: host}, nil)
		return err
	}
	require.NoError(t, check([]string{"e0:7000", "e1:7000", "e2:7000", "w0:7000", "w1:7000"}, "w1"))
	require.ErrorSays(t, check([]string{"e0:7000", "e1:7000", "e2:7000", "w1:7003", "w1:7000"}, "w1"), "would stop with w1")
}
