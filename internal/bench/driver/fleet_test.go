package driver_test

import (
	"io"
	"testing"
	"time"

	"github.com/alecthomas/kong"

	"example.com/muster/internal/bench"
	"example.com/muster/internal/bench/driver"
	"example.com/muster/internal/fleet"
	"example.com/muster/internal/rig"
	"example.com/muster/internal/rig/rigtest"
)

// One leader is killed and the other frozen for good, so the load can finish only if the driver
// finds their successors by itself.
func TestLoadFollowsLeadersOverTLS(t *testing.T) {
	f := rigtest.New(t, rig.Options{Groups: 2, Settings: fleet.Settings{ClientTLS: "required", ClientPassword: "required"}})
	voters := f.Boot()
	var load bench.Load
	if _, err := kong.Must(&load).Parse([]string{"--sessions=200", "--connections=6", "--deadline=1m", "--repeats=0.1"}); err != nil {
		t.Fatal(err)
	}
	b, err := bench.New(driver.New(f.Config), load, io.Discard)
	if err != nil {
		t.Fatal(err)
	}
	defer b.Close()
	if err := b.Preload(t.Context()); err != nil {
		t.Fatal(err)
	}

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
	if s := result.Steps[0]; len(s.Failed) > 0 || s.Retries == 0 {
		t.Errorf("%d retries; failed: %v", s.Retries, s.Failed)
	}
	if result.Voters.Count < 8 || result.Voters.MaxBytes == 0 {
		t.Errorf("the voters' meters were not read: %v", result.Voters)
	}
	if check, err := b.Verify(t.Context()); err != nil || check.Err() != nil || check.ReadBack != 400 {
		t.Errorf("%v; %v", err, check)
	}
}
