package upgrade_test

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/lab/admintest"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/backups"
	"example.com/muster/internal/operate/health"
	"example.com/muster/internal/operate/moves"
	"example.com/muster/internal/operate/recovery"
	"example.com/muster/internal/operate/upgrade"
	"example.com/muster/internal/store/keyspace"
)

func TestNoCommandPutsSessionsOnLoosePods(t *testing.T) {
	admintest.WithFleet(t, 2, func(f *admintest.Fleet, m *moves.Mover) {
		ctx, spread := f.T.Context(), true
		f.Config.Voters[0][0] = "g0-s0-0.g0.core.svc:7000"
		f.Config.ClientTLS, f.Config.ClientPassword = "off", "off"
		f.Edit = func(s *adminapi.Status) bool { s.Spread = spread; return true }
		plan, err := m.NewPlan(ctx, 0, func(now keyspace.Map) []keyspace.Transfer { return now.Gather(1, []keyspace.Range{{Last: 9}}) })
		require.NoError(t, err)
		_, err = moves.CheckMoves(ctx, m.Client, plan, false)
		require.NoError(t, err)

		spread = false
		for command, run := range map[string]func() error{
			"move, or the plan of a resize": func() error { _, err := moves.CheckMoves(ctx, m.Client, plan, true); return err },
			"form, or a resize's new group": func() error {
				all := m.LookAtAll(ctx)
				return recovery.Found(ctx, m.Client, all, all[1], moves.Step{}, true)
			},
			"migrate": func() error {
				return (&upgrade.Migration{Upgrade: &upgrade.Upgrade{Mover: m, Out: io.Discard}}).Run(ctx)
			},
			"restore": func() error { _, err := backups.PlanRestore(ctx, m.Client, nil, time.Second, nil); return err },
		} {
			if err := run(); !strings.Contains(fmt.Sprint(err), "--zones prefer") {
				t.Errorf("%s gave %v, want a refusal of the pods", command, err)
			}
		}
	})
}

func TestCommandsRefuseThePodsThatStatusFails(t *testing.T) {
	for _, c := range []struct {
		first, second, witnesses, listed string // each letter is a zone
		isSafe                           bool
	}{
		{"aaaaa", "aaaaa", "aaaaaa", "a", true},
		{"aabbc", "abbcc", "aabbcc", "", true},
		{"aabbc", "aaaaa", "aabbcc", "", false},
		{"aaaaa", "aaaaa", "bbccdd", "", false},
		{"aaaaa", "aaaaa", "bbbbbb", "", false},
		{"aaaaa", "aaaaa", "aaaaaa", "ab", false},
		{"aabbc", "aabbc", "aaabbc", "", false},
	} {
		admintest.WithFleet(t, 2, func(f *admintest.Fleet, m *moves.Mover) {
			ctx := f.T.Context()
			f.Config.Voters[0][0] = "g0-s0-0.g0.core.svc:7000"
			f.Config.ClientTLS, f.Config.ClientPassword, f.Config.Zones = "off", "off", map[string][]string{}
			for _, zone := range c.listed {
				f.Config.Zones[string(zone)] = []string{"spare-" + string(zone)}
			}
			f.Edit = func(s *adminapi.Status) bool {
				zones := cmp.Or(map[int]string{0: c.first, 1: c.second}[s.Group], c.witnesses)
				s.Machine, s.Zone = fmt.Sprint("node", s.Self.Slot), string(zones[s.Self.Slot])
				return true
			}
			report, err := health.Inspect(ctx, m.Client)
			require.NoError(t, err)
			passes := !slices.ContainsFunc(report.Checks, func(k health.Check) bool { return k.Name == "placement" && k.Result == health.Failed })
			for _, seen := range [][]*admin.Group{m.LookAtAll(ctx), m.Look(ctx, 0)} {
				if err := m.CheckPlaced(ctx, seen); passes != c.isSafe || (err == nil) != c.isSafe {
					t.Errorf("with %+v, status passes: %v, and a command gets %v", c, passes, err)
				}
			}
		})
	}
}
