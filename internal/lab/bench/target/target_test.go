//go:build full

package target_test

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/alecthomas/kong"

	"example.com/muster/client"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/bench"
	"example.com/muster/internal/lab/bench/target"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

var must = require.NoError

// One leader is killed and the other frozen for good, so the load can finish only if the client
// finds their successors by itself.
func TestLoadFollowsLeadersOverTLS(t *testing.T) { followLeaders(t, "--plain") }

func TestAliasesAndEventsFollowLeaders(t *testing.T) { followLeaders(t, "--ballast=1") }

func TestPipelinesFollowLeaders(t *testing.T) { followLeaders(t, "--async") }

func followLeaders(t *testing.T, flag string) {
	f := rigtest.New(t, rig.Options{Groups: 2, Settings: fleet.Settings{ClientTLS: "required", ClientPassword: "required"}})
	voters := f.Boot()
	var load bench.Load
	flags := []string{"--sessions=200", "--clients=6", "--deadline=1m", "--repeats=0.1", flag}
	if _, err := kong.Must(&load).Parse(flags); err != nil {
		t.Fatal(err)
	}
	store, err := target.Dial(t.Context(), f.Config, load)
	must(t, err)
	defer store.Close()
	b, err := bench.New(store, load, io.Discard)
	must(t, err)
	defer b.Close()
	must(t, b.Preload(t.Context()))

	killed, frozen := f.Leader(voters[0]...), f.Leader(voters[1]...)
	struck := make(chan struct{})
	time.AfterFunc(time.Second, func() {
		defer close(struck)
		killed.Kill()
		frozen.Pause()
	})
	result, err := b.Measure(t.Context(), time.Now(), 0, []bench.Step{{Rate: 500, Length: 3 * time.Second}})
	if <-struck; err != nil {
		t.Fatal(err)
	}
	if s := result.Steps[0]; len(s.Failed) > 0 || store.Stats().Retries == 0 {
		t.Errorf("%v; failed: %v", store.Summary(), s.Failed)
	}
	if result.Voters.Count < 8 || result.Voters.MaxBytes == 0 {
		t.Errorf("the voters' meters were not read: %v", result.Voters)
	}
	if check, err := b.Verify(t.Context()); err != nil || check.Err() != nil || check.ReadBack != 400 {
		t.Errorf("%v; %v", err, check)
	}
}

func TestARunLeavesNoSessionsUnlessAskedTo(t *testing.T) {
	f := rigtest.New(t, rig.Options{Groups: 2})
	f.Boot()
	store, err := target.Dial(t.Context(), f.Config, bench.Load{Callers: 4096})
	must(t, err)
	defer store.Close()
	c := rigtest.Dial(t, client.Options{Addrs: []string{f.Config.Addr(0, 0)}})
	if _, err := client.Bytes(c).Create(t.Context(), "somebody else's", "smf", nil); err != nil {
		t.Fatal(err)
	}

	run := func(ctx context.Context, flag string, progress io.Writer) (left int, err error) {
		var flags struct {
			bench.Load
			bench.Plan
		}
		if _, err := kong.Must(&flags).Parse([]string{"--sessions=100", "--warmup=0s", "--duration=200ms", flag}); err != nil {
			t.Fatal(err)
		}
		_, err = bench.Run(ctx, store, flags.Load, flags.Plan, progress)
		for _, err := range c.List(t.Context(), client.Filter{}) {
			if left++; err != nil {
				t.Fatal(err)
			}
		}
		return left - 1, err
	}
	if left, err := run(t.Context(), "--keep", io.Discard); err != nil || left < 100 {
		t.Errorf("with --keep, %d sessions were left: %v", left, err)
	}
	if left, err := run(t.Context(), "--rate=1000", io.Discard); err != nil || left != 0 {
		t.Errorf("%d sessions were left: %v", left, err)
	}
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	progress := onLine(func(line string) {
		if strings.HasPrefix(line, "   0s") {
			interrupt()
		}
	})
	if left, err := run(ctx, "--duration=1h", progress); !errors.Is(err, context.Canceled) || left != 0 {
		t.Errorf("an interrupted run left %d sessions: %v", left, err)
	}
}

type onLine func(string)

func (f onLine) Write(line []byte) (int, error) { f(string(line)); return len(line), nil }

func TestCreatesThatReserveAheadAreTimedApart(t *testing.T) {
	f := rigtest.New(t, rig.Options{Groups: 1})
	f.Boot()
	var flags struct {
		bench.Load
		bench.Plan
	}
	words := strings.Fields("--sessions=200 --ballast=0 --deadline=1m --warmup=0s --duration=2s --reserve-ahead=20ms")
	if _, err := kong.Must(&flags).Parse(words); err != nil {
		t.Fatal(err)
	}
	store, err := target.Dial(t.Context(), f.Config, flags.Load)
	must(t, err)
	defer store.Close()
	f.Await("creates of both kinds have been timed", func() error {
		r, err := bench.Run(t.Context(), store, flags.Load, flags.Plan, io.Discard)
		if err != nil || r.Check.Wrong > 0 {
			t.Fatalf("%v, %+v", err, r)
		}
		if r.Steps[0].Creates.Count() == 0 || r.Steps[0].Reserved.Count() == 0 {
			return errors.New("one kind is missing")
		}
		return nil
	})
}
