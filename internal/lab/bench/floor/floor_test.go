package floor_test

import (
	"io"
	"testing"

	"github.com/alecthomas/kong"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/bench"
	"example.com/muster/internal/lab/bench/floor"
	"example.com/muster/internal/lab/bench/target"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

// The floor must keep up with whatever the Go client sends.
func TestTheFloorServesTheStandardLoad(t *testing.T) {
	config := rigtest.New(t, rig.Options{Groups: 3, Settings: fleet.Settings{ClientTLS: "required"}}).Config
	if _, err := floor.Listen(config, fleet.HostOf(config.Addr(0, 0))); err != nil {
		t.Fatal(err)
	}
	var flags struct {
		bench.Load
		bench.Plan
	}
	args := []string{"--sessions=100", "--warmup=0s", "--duration=500ms", "--ttl=10ms", "--expiries=20", "--ballast=1"}
	if _, err := kong.Must(&flags).Parse(args); err != nil {
		t.Fatal(err)
	}
	store, err := target.Dial(t.Context(), config, flags.Load)
	require.NoError(t, err)
	defer store.Close()
	r, err := bench.Run(t.Context(), store, flags.Load, flags.Plan, io.Discard)
	require.NoError(t, err)
	if r.Check.Err() != nil || len(r.Check.Events.Owed) == 0 || r.Steps[0].Lookups.Count() == 0 || r.Voters.Count != 3 {
		t.Errorf("%v; voters %v", r.Check, r.Voters)
	}
}
