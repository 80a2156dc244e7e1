package admin

import (
	"context"
	"errors"
	"fmt"
	"net"
	"syscall"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/config/resolver"
)

// CheckCredentials returns an error unless every voter answers, and holds the
// credentials that the fleet's folder has for it now.
func (c *Client) CheckCredentials(ctx context.Context) error {
	return forEach(c.Look(ctx, c.everyGroupAndWitness()...), func(g *Group) error {
		for _, p := range g.Slots {
			v := fleet.Voter{Group: g.Number, Slot: p.Slot}
			want, err := c.fleet.Credentials(g.Number, p.Slot)
			switch {
			case err != nil:
				return err
			case p.Condition == Down:
				return fmt.Errorf("%v cannot be checked: %s", v, p.Reason)
			case p.status.Credentials.Digest != want.Summary().Digest:
				return fmt.Errorf("%v, at %s, does not hold this folder's credentials", v, p.Addr)
			}
		}
		return nil
	})
}

// CheckDelivered returns an error unless every voter has all the changes of the folder's bundle, or is not
// running. A host fetches them as it starts.
func (c *Client) CheckDelivered(ctx context.Context) error {
	own := c.fleet.Bundle()
	return c.checkEvery(ctx, func(g *Group) error {
		for _, p := range g.Slots {
			v := fleet.Voter{Group: g.Number, Slot: p.Slot}
			if p.isStopped(ctx) {
				continue
			} else if !p.runs() {
				return fmt.Errorf("%v cannot be checked: %s", v, p.Reason)
			}
			if p.status.Bundle == own.ID() {
				continue
			}
			if s := NewExchange(c.fleet, "").ask(ctx, "", []string{p.Addr}, own); s.err != nil || !s.head.Includes(own.ID()) {
				return fmt.Errorf("%v, at %s, lacks version %d of the fleet's files", v, p.Addr, own.Version())
			}
		}
		return nil
	})
}

// isStopped reports whether a process's client port refuses connections, as its HTTP port has.
func (p Process) isStopped(ctx context.Context) bool {
	if !errors.Is(p.err, syscall.ECONNREFUSED) {
		return false
	}
	conn, err := resolver.Default.Dial(ctx, net.Dialer{Timeout: lookTimeout}, p.Addr)
	if err == nil {
		conn.Close()
	}
	return errors.Is(err, syscall.ECONNREFUSED)
}
