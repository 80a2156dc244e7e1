package admin

import (
	"context"
	"fmt"
)

// CheckCredentials returns an error unless every voter answers, and holds the
// credentials that the fleet's folder has for it now.
func (c *Client) CheckCredentials(ctx context.Context) error {
	return forEach(c.Look(ctx, c.everyGroup()...), func(g *Group) error {
		for _, p := range g.Slots {
			want, err := c.fleet.Credentials(g.Number, p.Slot)
			switch {
			case err != nil:
				return err
			case p.Condition == Down:
				return fmt.Errorf("g%d-s%d cannot be checked: %s", g.Number, p.Slot, p.Reason)
			case p.status.Credentials.Digest != want.Summary().Digest:
				return fmt.Errorf("g%d-s%d, at %s, does not hold this folder's credentials", g.Number, p.Slot, p.Addr)
			}
		}
		return nil
	})
}
