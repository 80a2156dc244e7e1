package succession

import (
	"testing"
	"time"

	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/tuning/directory"
	"example.com/muster/internal/tuning/timers"
)

type healthyGroup struct{ Group }

func (healthyGroup) Seat(int) roster.Seat { return roster.Seat{} }

func (healthyGroup) Healthy(bool) (voters []roster.Incarnation) {
	for slot := range roster.DataSlots {
		voters = append(voters, roster.Incarnation{Slot: slot})
	}
	return voters
}

// Slot 0 leads, alone in its site. Every round trip takes 10 ms, and only its own syncs take any time.
func TestASlowLeaderLeavesHomeOnlyIfItsClientsWouldGain(t *testing.T) {
	const ms = time.Millisecond
	atHome := roster.Preference{AtHome: [roster.MaxSlots]bool{true}}
	for _, c := range []struct {
		roster.Preference
		sync   time.Duration
		leaves bool
	}{
		{roster.Preference{}, 19 * ms, true},
		{atHome, 19 * ms, false},
		{atHome, 30 * ms, true},
		{roster.Preference{Shunned: [roster.MaxSlots]bool{false, true, true, true, true}}, 90 * ms, false},
	} {
		clock := &timers.Clock{Timing: timers.Suspecting(140 * ms)}
		pinger := &Pinger{Clock: clock}
		for slot := range pinger.table.usual {
			pinger.table.usual[slot] = Latencies{10 * ms, 10 * ms, 10 * ms, 10 * ms, 10 * ms}
			pinger.table.usual[slot][slot] = 0
		}
		pinger.table.usual[0][0] = c.sync
		cfg := Config{Preference: &c.Preference, Names: new(directory.Names), Pinger: pinger, Rounds: &timers.Rounds{Clock: clock}}
		if _, leaves := New(cfg, clock.NewHeartbeat(), healthyGroup{}).muchFasterVoter(); leaves != c.leaves {
			t.Errorf("%+v: it leaves: %v", c, leaves)
		}
	}
}
