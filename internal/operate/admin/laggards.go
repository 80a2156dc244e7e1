package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/witness"
	"example.com/muster/internal/tuning/timers"
)

// A voter that is behind serves, but is no spare: if the group needed it, every write would wait until it had caught up.

// ErrBehind is why a group cannot spare a voter while another catches up. That may pass, so commands wait for it.
var ErrBehind = errors.New("is behind")

// markLaggards finds the voters that do not store what their leader had applied at a look, within
// the time that /readyz allows. Some lag is usual under load, so it has to ask the leader again.
func (c *Client) markLaggards(ctx context.Context, g *Group) {
	leader := g.Leader()
	if leader == nil || !leader.Serves() {
		return
	}
	goal, addr := leader.Status.Applied, leader.Addr
	for slot := range g.Slots {
		g.Slots[slot].Behind = g.Slots[slot].Serves()
	}
	patience := timers.Suspecting(c.Config.SuspectAfter()).Hold
	for s, began := leader.Status, time.Now(); ; {
		for slot := range g.Slots {
			g.Slots[slot].Behind = g.Slots[slot].Behind && !hasStored(s, slot, goal)
		}
		if g.CountSlots(func(p Process) bool { return p.Behind }) == 0 || time.Since(began) > patience || !Pause(ctx, PollEvery) {
			break
		}
		if s.Role != voter.Leader && s.Leader != nil {
			addr = s.Leader.Addr
		}
		if again, err := c.askStatus(ctx, addr, g.Number); err == nil && again.Era == g.Era {
			s = again
		}
	}
	if g.Health == Healthy && g.CheckUpToDate() != nil {
		g.Health = Degraded
	}
}

// hasStored reports whether a status is a leader's, by which a slot's voter has stored an index.
func hasStored(s *adminapi.Status, slot int, index uint64) bool {
	return s.Role == voter.Leader && (slot >= len(s.Lag) || s.Applied >= index+s.Lag[slot])
}

// CheckUpToDate returns ErrBehind if a voter is behind, unless it is in one of the given slots.
func (g *Group) CheckUpToDate(except ...int) error {
	for _, p := range g.Slots {
		if p.Behind && !slices.Contains(except, p.Slot) {
			return fmt.Errorf("%s is not whole: slot %d, at %s, %w", witness.GroupName(g.Number), p.Slot, p.Addr, ErrBehind)
		}
	}
	return nil
}
