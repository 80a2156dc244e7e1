package recovery

import (
	"fmt"

	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/store/witness"
)

// ChooseSide has this client's plans for a group go on from the history with this name. Call it before any of them is made.
func ChooseSide(c *admin.Client, group int, name string) { c.Sides = map[int]string{group: name} }

// checkSide returns an error if a plan needs a side to be named, or does not go on from the one that was.
func checkSide(c *admin.Client, plan orders.Plan) error {
	if len(plan.Sides) > 0 {
		text := ""
		for _, side := range plan.Sides {
			text += fmt.Sprintf("\n  slots %v, to entry %d of term %d:  %s",
				side.Slots, side.Last.Index, side.Last.Term, c.Command("recover", "%s --side %s", witness.GroupFlag(plan.Group), side.Name))
		}
		return fmt.Errorf("%s has no plan yet: %w. Name the one to keep, and the others' writes will be set aside:%s",
			witness.GroupName(plan.Group), orders.ErrNameASide, text)
	}
	if named := c.Sides[plan.Group]; named != "" && plan.Side != named {
		return fmt.Errorf("no process that %s would seat has the history %q: run `%s` to see what they have",
			witness.GroupName(plan.Group), named, c.RecoverCommand(plan.Group))
	}
	return nil
}
