package admin

import (
	"context"
	"fmt"
	"testing"

	"example.com/muster/internal/operate/fleet"
)

func TestFiveEmptyPodsDoNotShowThatTheOldOnesAreDead(t *testing.T) {
	nobodyAnswers, cancel := context.WithCancel(t.Context())
	cancel()
	for host, want := range map[string]string{"192.0.2.1": "", "[2001:db8::1]": "", "pod.example": " --dead g0"} {
		g, f := new(Group), &fleet.Config{Groups: 1, Voters: [][]string{make([]string, fleet.Slots)}}
		for slot := range g.Slots {
			f.Voters[0][slot] = fmt.Sprint(host, ":", 7000+3*slot)
			g.Slots[slot] = Process{Slot: slot, Addr: f.Voters[0][slot]}
		}
		if got := NewClient(f).forgottenQuorum(nobodyAnswers, g).Flag(); got != want {
			t.Errorf("at %s the plan needs %q, want %q", host, got, want)
		}
	}
}
