//go:build full

package sim

import (
	"slices"
	"testing"
	"time"

	"example.com/muster/internal/protocol/message"
)

func TestAnHeirBehindAClosedPortIsNotGivenTheLead(t *testing.T) {
	scenario(t, func(w *World) {
		a, _, _, _, _ := serving(w)
		a.Vanish()
		at := a.Beside(w.NewDirectory())
		at.socket.closed = true
		heir := startHeirAt(w, at)
		seated(w, heir)
		w.Throughout(2*time.Minute, "it does not lead", func() bool { return !heir.leads() })
		at.socket.closed = false
		w.Await("it leads once its port is open", heir.leads)
	})
}

func TestALeaderThatTakesNoNewConnectionsGivesUpTheLeadAndIsNotGivenItBack(t *testing.T) {
	scenario(t, func(w *World) {
		a, _, _, _, _ := serving(w)
		w.Idle(time.Hour)
		w.Run(2 * time.Minute) // its name has passed many checks
		w.Require("it leads", a.leads())
		a.socket.closed = true
		w.Require("another leads within 20 s", w.Within(20*second, func() bool { return w.Leader() != nil && !a.leads() }))
		w.Throughout(3*time.Minute, "it does not lead again", func() bool { return !a.leads() })
		a.socket.closed = false
		w.Await("it leads once it takes connections", a.leads)
		w.Idle(0)
	})
}

func TestFollowersThatWereCutOffDoNotUnseatTheirLeader(t *testing.T) {
	scenario(t, func(w *World) {
		a, _, _, d, e := serving(w)
		w.Isolate(d, e)
		w.Run(30 * second)
		w.Heal()
		w.Throughout(30*second, "it still leads", a.leads)
	})
}

// It has found every follower silent by the time that they say the same of it.
func TestALeaderWhoseOwnChecksFailTooGivesUpTheLead(t *testing.T) {
	scenario(t, func(w *World) {
		a, _, _, _, _ := serving(w)
		a.socket.losesLarge = true
		held := w.Catch(func(p Packet) bool { hello, ok := p.Body.(*message.Hello); return ok && hello.Reach != 0 })
		w.Run(time.Minute)
		held.Lift()
		w.Await("another leads", func() bool { return w.Leader() != nil && !a.leads() })
		w.Throughout(3*time.Minute, "it does not lead again", func() bool { return !a.leads() })
		a.socket.losesLarge = false
	})
}

func TestALeaderWhoseClientPortIsClosedGivesUpTheLeadAndIsNotGivenItBack(t *testing.T) {
	scenario(t, func(w *World) {
		a, _, _, _, _ := serving(w)
		w.Idle(time.Hour)
		w.Run(2 * time.Minute)
		a.socket.closedToClients = true
		w.Require("another leads within 20 s", w.Within(20*second, func() bool { return w.Leader() != nil && !a.leads() }))
		w.Throughout(3*time.Minute, "it does not lead again", func() bool { return !a.leads() })
		w.Require("the leader reports it", slices.Equal(w.Leader().Status().ClosedToClients, []int{a.Slot}))
		a.socket.closedToClients = false
		w.Await("it leads once its port is open", a.leads)
		w.Idle(0)
	})
}

func TestAFirewallThatKeepsVotersFromSeveralClientPortsMovesNoLeader(t *testing.T) {
	for name, closed := range map[string]int{"all": 5, "those of a zone": 3} {
		variant(t, name, func(w *World) {
			a, b, c, d, e := serving(w)
			w.Idle(time.Hour)
			w.Run(2 * time.Minute)
			for _, p := range []*Process{a, b, c, d, e}[:closed] {
				p.socket.closedToClients = true
			}
			w.Throughout(2*time.Minute, "it leads, and reports no port", func() bool { return a.leads() && a.Status().ClosedToClients == nil })
			w.Idle(0)
		})
	}
}

func TestLeadershipStaysAwayFromAVoterThatKeepsCrashing(t *testing.T) {
	scenario(t, func(w *World) {
		a, _, _, _, _ := serving(w)
		w.Idle(time.Hour)
		hits := 0
		for range 8 {
			if a.leads() {
				hits++
			}
			a.Kill()
			w.Run(second)
			restart(&a)
			w.Run(20 * second)
		}
		w.Require("only the first three crashes hit a leader", hits == 3)
		w.Require("it leads again once they are over", w.Within(w.Timing.Avoid+2*w.Timing.Settle, a.leads))
		w.Idle(0)
	})
}
