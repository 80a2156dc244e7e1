package upkeep

import (
	"context"
	"fmt"
	"net"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/config/resolver"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/bundles"
	"example.com/muster/internal/operate/moves"
)

// CheckCredentials returns an error unless every voter answers, and holds the
// credentials that the fleet's folder has for it now. Only the authority can read a voter's
// certificate, so for a folder without that, the voter must have the same bundle.
func CheckCredentials(ctx context.Context, c *admin.Client) error {
	own := c.Config.Bundle()
	holds := func(_ fleet.Voter, p admin.Process) (bool, error) {
		return p.Runs() && p.Status.Bundle == own.ID(), nil
	}
	if own == nil || c.Config.HasAuthority() {
		wanted, err := c.Config.WantedDigests()
		if err != nil {
			return err
		}
		holds = func(v fleet.Voter, p admin.Process) (bool, error) {
			want, err := wanted(v, fleet.HostOf(p.Addr))
			return err == nil && p.Runs() && p.Status.Credentials.Digest == want, err
		}
	}
	return admin.ForEach(moves.LookPatiently(ctx, c), func(g *admin.Group) error {
		for _, p := range g.Slots {
			v := fleet.Voter{Group: g.Number, Slot: p.Slot}
			switch held, err := holds(v, p); {
			case err != nil:
				return err
			case p.Condition == admin.Down:
				return fmt.Errorf("%v cannot be checked: %s", v, p.Reason)
			case !held:
				return fmt.Errorf("%v, at %s, does not hold this folder's credentials", v, p.Addr)
			}
		}
		return nil
	})
}

// CheckDelivered returns an error unless every voter has all the changes of the folder's bundle, or is not
// running. A host fetches them as it starts.
func CheckDelivered(ctx context.Context, c *admin.Client) error {
	own := c.Config.Bundle()
	return moves.CheckEvery(ctx, c, func(g *admin.Group) error {
		for _, p := range g.Slots {
			v := fleet.Voter{Group: g.Number, Slot: p.Slot}
			if isStopped(ctx, p) {
				continue
			} else if !p.Runs() {
				return fmt.Errorf("%v cannot be checked: %s", v, p.Reason)
			}
			if p.Status.Bundle == own.ID() {
				continue
			}
			if s := bundles.NewExchange(c.Config, "").Ask(ctx, "", []string{p.Addr}, own); s.Err != nil || !s.Head.Includes(own.ID()) {
				return fmt.Errorf("%v, at %s, lacks version %d of the fleet's files", v, p.Addr, own.Version())
			}
		}
		return nil
	})
}

// isStopped reports whether a process's client port refuses connections, as its HTTP port has.
func isStopped(ctx context.Context, p admin.Process) bool {
	if !admin.IsRefused(p.Err) {
		return false
	}
	conn, err := resolver.Default.Dial(ctx, net.Dialer{Timeout: admin.LookTime(ctx)}, p.Addr)
	if err == nil {
		conn.Close()
	}
	return admin.IsRefused(err)
}
