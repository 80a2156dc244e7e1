//go:build full

package target_test

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/alecthomas/kong"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/bench"
	"example.com/muster/internal/lab/bench/target"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

// Deadlines are shorter than a failover and the client's bound is small, so many calls
// fail, in every way. The oracle holds the client to each error: a write that it said
// was not applied must never be seen.
func TestErrorsStayTrueWhileLeadersAreCutOff(t *testing.T) { cutOffLeaders(t, "--plain") }

func TestErrorsStayTrueWithAliasesAndEvents(t *testing.T) {
	cutOffLeaders(t, "--ballast=1", "--clients=1")
}

func cutOffLeaders(t *testing.T, flags ...string) {
	settings := fleet.Settings{ClientTLS: "required", ClientPassword: "required"}
	rigtest.OnNetwork(t, rig.Options{Settings: settings}, func(f *rig.Fleet) {
		voters := f.Boot()[0]
		var load bench.Load
		common := []string{"--sessions=100", "--deadline=60ms", "--max-calls=200", "--repeats=0.1", "--writes=600"}
		_, err := kong.Must(&load).Parse(append(common, flags...))
		must(t, err)
		store, err := target.Dial(t.Context(), f.Config, load)
		must(t, err)
		defer store.Close()
		b, err := bench.New(store, load, io.Discard)
		must(t, err)
		defer b.Close()
		must(t, b.Preload(t.Context()))

		failed := map[string]int64{}
		for _, cut := range []func(leader *rig.Process, others []string) (mend func() error){
			func(leader *rig.Process, others []string) func() error { // the client still reaches it
				must(t, f.Network.Partition([]string{leader.Host}, others))
				return f.Network.Heal
			},
			func(leader *rig.Process, others []string) func() error { // with a follower, as in a zone
				must(t, f.Network.Unplug(leader.Host, others[0]))
				return func() error { return f.Network.Plug(leader.Host, others[0]) }
			},
			func(leader *rig.Process, _ []string) func() error {
				leader.Pause()
				return func() error { leader.Resume(); return nil }
			},
		} {
			leader := f.Leader(voters...)
			rest := slices.DeleteFunc(slices.Clone(voters), func(p *rig.Process) bool { return p == leader })
			var others []string
			for _, p := range rest {
				others = append(others, p.Host)
			}
			measured := make(chan error)
			go func() {
				result, err := b.Measure(t.Context(), time.Now(), 0, []bench.Step{{Rate: 3000, Length: 2500 * time.Millisecond}})
				if err == nil {
					for how, count := range result.Steps[0].Failed {
						failed[how] += count
					}
				}
				measured <- err
			}()
			time.Sleep(300 * time.Millisecond)
			mend := cut(leader, others)
			time.Sleep(1500 * time.Millisecond)
			must(t, mend())
			must(t, <-measured)
			f.AwaitReady(voters...)
			if check, err := b.Verify(t.Context()); err != nil || check.Err() != nil || check.ReadBack != 100 {
				t.Fatalf("%v; %v", err, check)
			}
		}
		if failed["update UNKNOWN"] == 0 || failed["update overloaded"]+failed["update unavailable"] == 0 {
			t.Errorf("the faults were too tame to prove much: %v", failed)
		}
	})
}
