package sim

import (
	"testing"

	"example.com/muster/internal/lab/openbug"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/tuning/timers"
)

// In most of these bugs the voters see just what they would see in another run, in which they must do as they do here.

// showsOpenBug runs a script that reports whether it saw a symptom.
func showsOpenBug(t *testing.T, symptom string, script func(*World) bool) {
	t.Helper()
	t.Parallel()
	seen := false
	_, err := Play(Options{Seed: 1}, func(w *World) { seen = script(w) })
	require.NoError(t, err)
	openbug.Shows(t, seen, "%s", symptom)
}

// showsLimit is showsOpenBug for a symptom that is meant to stay, as those of docs/limits.md are.
func showsLimit(t *testing.T, symptom string, script func(*World) bool) {
	t.Helper()
	t.Parallel()
	_, err := Play(Options{Seed: 1}, func(w *World) { w.Require(symptom, script(w)) })
	require.NoError(t, err)
}

func TestThreeVotersThatLeaveSilentAddressesNeedAnOperator(t *testing.T) {
	showsLimit(t, "three voters that restarted on their own disks do not rejoin", func(w *World) bool {
		a, b, c, d, _ := serving(w)
		for _, p := range []*Process{a, b, c} {
			p.Vanish()
			w.Start(p.Namesake(p.Dir))
		}
		w.Await("the group notices", func() bool { return !d.Is(voter.Serving)() })
		return !w.Within(patience, d.Is(voter.Serving))
	})
}

func TestOpenBugAThirdVoterThatRestartsWhileTwoAreDownDoesNotRejoin(t *testing.T) {
	showsOpenBug(t, "a voter that stopped in good order does not rejoin the two that ran on", func(w *World) bool {
		w.Be(LoneWitness)
		_, _, c, d, e := serving(w)
		kill(d, e)
		c.Resign()
		w.Await("it has stopped", c.Dead)
		restart(&c)
		return !w.Within(patience, c.Seated)
	})
}

func TestACopyOfASilentVoterBecomesReady(t *testing.T) {
	showsLimit(t, "a copy is ready, and its original, which is cut off, has lost the slot", func(w *World) bool {
		w.Timing.Pause = timers.Default().Pause
		_, b, _, _, _ := serving(w)
		at := b.Beside(b.Dir.Copy())
		w.Isolate(b)
		clone := w.Start(at)
		return w.Within(patience, clone.Is(voter.Serving)) && clone.Ready()
	})
}

func TestAProcessThatMayYetBeSeatedNeverSaysThatItIsRefused(t *testing.T) {
	for name, isEmpty := range map[string]bool{"in its voter's directory": false, "on an empty disk": true} {
		variant(t, name, func(w *World) {
			_, b, _, _, _ := serving(w)
			dir := b.Dir
			if isEmpty {
				dir = w.NewDirectory()
			}
			early := b.Twin(dir)
			w.Throughout(5*second, "it does not say that it is refused", func() bool { return !early.Is(voter.Refused)() })
			w.Require("it says that it waits for the voter", early.isHeldOff())
			b.Kill()
			seated(w, early)
		})
	}
}
