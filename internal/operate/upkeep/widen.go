package upkeep

import (
	"cmp"
	"context"
	"fmt"

	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/moves"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/session"
	"example.com/muster/internal/store/witness"
)

// CheckMayWiden returns an error unless every witness is whole, and no voter can still go back to a build that could not
// read a fleet.toml with sixth slots.
func CheckMayWiden(ctx context.Context, c *admin.Client) error {
	if err := c.Config.CheckNoneLost(); err != nil {
		return err
	} else if moving := c.Config.Relocations(); len(moving) > 0 {
		return fmt.Errorf("%v has yet to finish moving to %s: run `%s` first", moving[0].Voter, moving[0].To, c.Command("rebalance", ""))
	}
	for _, g := range c.LookGently(ctx, c.EveryGroupAndWitness()) {
		name := witness.GroupName(g.Number)
		switch {
		case !g.Health.Serving() || g.IsWitness() && g.CountSlots(admin.Process.Serves) < roster.DataSlots:
			return fmt.Errorf("%s must first serve, and a witness with all its voters: see `%s`", name, c.StatusCommand(g.Number))
		case g.Roster.Level < session.SixSlotsLevel:
			return fmt.Errorf("%s could still go back to a build that has only five slots: upgrade every host, and run `%s` first",
				name, c.Command("upgrade", "--finish"))
		}
	}
	return ctx.Err()
}

// AwaitSixthSlots waits until every witness has seated a voter in the sixth slot that fleet.toml gives it.
func AwaitSixthSlots(ctx context.Context, m *moves.Mover) error {
	return m.Until(ctx, "the new voters", func(ctx context.Context) error {
		for _, g := range m.LookGently(ctx, m.Config.WitnessGroups()) {
			if p := g.Slots[roster.SixthSlot]; !p.Runs() {
				return fmt.Errorf("nothing answers at %s", p.Addr)
			} else if !p.Serves() || g.Roster.Widening {
				return fmt.Errorf("%s has yet to seat it: %s", witness.GroupName(g.Number), cmp.Or(p.Reason, string(p.Condition)))
			}
		}
		return ctx.Err()
	})
}
