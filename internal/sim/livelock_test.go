package sim

import (
	"testing"
	"time"

	"example.com/muster/internal/session"
	"example.com/muster/internal/voter"
	"example.com/muster/internal/voter/evidence"
)

// In each of these, rules that are sensible one by one kept a group from coming to rest, for minutes or for ever.

// Syncs are measured only up to 100 ms. Beside followers that took 60, the preferred voter
// seemed quick enough to lead, and then stepped aside again at its first write.
func TestLeadershipDoesNotReturnToADiskThatIsTooSlowToMeasure(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := serving(w)
		w.Idle(100 * time.Hour)
		for _, p := range []*Process{b, c, d, e} {
			p.Dir.Slow(Slowness{Sync: 60 * ms})
		}
		a.Dir.Slow(Slowness{Sync: second})
		w.Await("it steps aside", func() bool { return w.Leader() != nil && w.Leader() != a })
		w.Throughout(time.Minute, "it does not lead again", func() bool { return w.Leader() != a })
	})
}

// The leader stepped aside to be retired. Its successor, which clients could not reach, handed
// leadership straight back, sooner than the slow learner could store that term's first entry.
func TestALeaderThatIsReplacedDoesNotTradePlacesWithAnUnreachableVoter(t *testing.T) {
	scenario(t, func(w *World) {
		w.Wildcards = true
		a, b, _, _, _ := serving(w)
		clone := w.Start(a.Namesake(a.Dir.Copy()).Binding(wildcard))
		refused(w, clone, evidence.IncumbentAnswers)
		w.Await("the next voter leads", func() bool { return w.Leader() == b })
		heir := b.Twin(w.NewDirectory())
		heir.Dir.Slow(Slowness{Sync: second})
		w.Await("its heir is refused", heir.Is(voter.Refused))
		w.Replace(heir)
		w.Await("its heir is seated", func() bool {
			w.Require("the unreachable voter does not lead", w.Leader() != a)
			return heir.Seated()
		})
	})
}

// The follower stored one entry for each sync, and the leader kept the rest for it for half an hour.
func TestAFollowerThatTrailsByMinutesIsSentASmallSnapshot(t *testing.T) {
	scenario(t, func(w *World) {
		w.Limits.Window, w.Limits.RoundBytes = 1, 1
		a, _, _, _, e := serving(w)
		w.Idle(100 * time.Hour)
		e.Dir.Slow(Slowness{Sync: 2 * second})
		for range 600 {
			w.Do(session.Op{Kind: session.Set, Key: []byte("busy")})
		}
		level := a.Status().Applied
		w.Require("it catches up", w.Within(4*time.Minute, func() bool { return e.Status().Applied >= level }))
	})
}

// A voter's last sync had stalled, and with no leader it made no other. So each of its surveys took over a minute.
func TestOneStalledSyncDoesNotDelayTheLatch(t *testing.T) {
	scenario(t, func(w *World) {
		w.ManualRollCall = true
		a, b, c, d, e := serving(w)
		w.Idle(100 * time.Hour)
		w.Run(second)
		e.StallDisk(3 * second)
		w.Do(session.Op{Kind: session.Set, Key: []byte("last")})
		w.Run(200 * ms)
		w.Isolate(e)
		for _, p := range []*Process{a, b, c} {
			p.Kill()
		}
		w.Run(5 * second)
		w.Heal()
		w.Require("both latch soon", w.Within(20*second, func() bool { return d.Is(voter.RecoveryRequired)() && e.Is(voter.RecoveryRequired)() }))
		restart(&a, &b, &c)
	})
}
