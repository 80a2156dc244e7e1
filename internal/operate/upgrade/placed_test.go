package upgrade_test

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/lab/admintest"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/operate/backups"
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
