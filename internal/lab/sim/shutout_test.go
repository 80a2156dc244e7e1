//go:build full

package sim

import (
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
