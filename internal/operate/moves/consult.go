package moves

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"example.com/muster/internal/config/bundle"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/bundles"
	"example.com/muster/internal/store/witness"
)

// An operator's folder may be old, copied or edited, so it is never reason enough for a change. This file
// has the checks by which a command compares what it is about to do with what the voters themselves say.

// CheckCurrent returns an error if a process of these groups has files that the folder lacks. It may
// know of groups, voters or foundings that the folder does not, so no plan from the folder can be trusted.
func CheckCurrent(c *admin.Client, groups []*admin.Group) error {
	relations := bundles.RelationsOf(c, groups)
	for _, g := range groups {
		for _, p := range g.Running() {
			if r := relations[p.Status.Bundle]; r == bundle.Newer || r == bundle.Split {
				return admin.Permanent(fmt.Errorf("the voter at %s has a change of the fleet's files that this folder "+
					"lacks: run `%s`, and then this again", p.Addr, c.Command("pull", "--from %s", p.Addr)))
			}
		}
	}
	return nil
}

// CheckKnowsGroups returns an error if the voters may know of groups that the folder lacks, or lacked when this
// client was made. Only the layout can tell that in a fleet with no bundle.
func CheckKnowsGroups(c *admin.Client, groups []*admin.Group) error {
	if published := c.Config.Published(); published != nil && published.Groups != c.Config.Groups {
		return errors.New("the fleet has been resized meanwhile")
	} else if published != nil {
		return CheckCurrent(c, groups)
	}
	want, err := c.Config.Layout()
	if err != nil {
		return nil // a fleet that has no keys for routes has never been resized
	}
	return CheckLayouts(groups, want)
}

// CheckDead returns an error if a group shows a sign of life from a host that is said to be gone: a process that
// answers there, whatever its state, or a voter there that the others hear. A look leaves out revoked hosts.
func CheckDead(g *admin.Group, isGone func(addr string) bool) error {
	for _, p := range g.Running() {
		v := fleet.Voter{Group: g.Number, Slot: p.Slot}
		if isGone(p.Addr) {
			return admin.Permanent(fmt.Errorf("%s is not gone: %v answers there. Check the name, or leave out --gone",
				fleet.HostOf(p.Addr), v))
		}
	}
	for _, p := range g.Slots {
		if isGone(p.Addr) && g.HearsUnreached(p) {
			return fmt.Errorf("%s is not gone, though this command cannot reach it: %s still hears its voter at %s",
				fleet.HostOf(p.Addr), witness.GroupName(g.Number), p.Addr)
		}
	}
	return nil
}

// checkHeard returns an error unless a leader and a majority answer. With fewer, the group's roster may be old.
func checkHeard(c *admin.Client, g *admin.Group) error {
	if g.Health == admin.Unformed {
		return fmt.Errorf("%s has yet to be formed: if a grow has added it, run `%s`",
			witness.GroupName(g.Number), c.Command("resize", "--groups %d", c.Config.Groups))
	}
	if g.Leader() == nil || !g.Shape().Commits(g.CountSlots(admin.Process.Serves)) {
		return fmt.Errorf("%s is not serving: see `%s`", witness.GroupName(g.Number), c.Command("status", ""))
	}
	return nil
}

// CheckVacant returns an error unless every group is heard to have no voter and no learner on these hosts.
func CheckVacant(ctx context.Context, c *admin.Client, hosts ...string) error {
	isLeaving := func(addr string) bool {
		return slices.ContainsFunc(hosts, func(host string) bool { return fleet.SameHost(host, fleet.HostOf(addr)) })
	}
	if err := CheckRetiredEmpty(ctx, c); err != nil {
		return err
	}
	return CheckEvery(ctx, c, func(g *admin.Group) error {
		if err := checkHeard(c, g); err != nil {
			return err
		}
		for slot, seat := range g.Roster.Seats.All() {
			for _, addr := range []string{seat.Voter.Addr, seat.Learner.Addr} {
				if isLeaving(addr) {
					return fmt.Errorf("%v is seated at %s, whatever fleet.toml says: give the slot back with `%s`",
						fleet.Voter{Group: g.Number, Slot: slot}, addr,
						c.Command("replace", "%s --slot %d --with %s", witness.GroupFlag(g.Number), slot, c.Config.Addr(g.Number, slot)))
				}
			}
		}
		return nil
	})
}

// CheckKeepsSeats returns an error if a voter serves at an address that one side of a split lists, and their merge does not.
// Its slot would start on a superseded disk after the next restart.
func CheckKeepsSeats(ctx context.Context, side *admin.Client, merged *fleet.Config) error {
	lists := func(f *fleet.Config, v fleet.Voter, addr string) bool {
		return f.HasVoter(v) == nil && (f.Addr(v.Group, v.Slot) == addr || f.SecondHome(v) == addr)
	}
	for _, g := range side.LookGently(ctx, side.EveryGroupAndWitness()) {
		for _, p := range g.Running() {
			if v := (fleet.Voter{Group: g.Number, Slot: p.Slot}); p.Serves() && lists(side.Config, v, p.Addr) && !lists(merged, v, p.Addr) {
				return fmt.Errorf("%v serves at %s, and would not be started there again: keep the other side, or pass --force", v, p.Addr)
			}
		}
	}
	return ctx.Err()
}

// CheckRetiredEmpty returns an error if a retired group may have sessions. No plan moves the voters of such a group.
func CheckRetiredEmpty(ctx context.Context, c *admin.Client) error {
	if len(c.Config.Voters) == c.Config.Groups {
		return nil
	}
	if c.Census(ctx).LastInUse() >= c.Config.Groups {
		return fmt.Errorf("a retired group may have sessions: put it back in service with `%s`",
			c.Command("resize", "--groups %d", len(c.Config.Voters)))
	}
	return ctx.Err()
}

// CheckRevocation returns an error if, by a roster, revoking a host would leave a group without a majority on hosts
// that have keys. It passes a group that shows no roster, since a theft must be answered during an outage too.
func CheckRevocation(ctx context.Context, c *admin.Client, host string) error {
	revoked := c.Config.RevokedHosts()
	for _, g := range c.LookGently(ctx, c.EveryGroupAndWitness()) {
		left, hit := 0, false
		for _, seat := range g.Roster.Seats.All() {
			if on := fleet.HostOf(seat.Voter.Addr); fleet.SameHost(on, host) {
				hit = true
			} else if !slices.Contains(revoked, on) {
				left++
			}
		}
		if hit && !g.Roster.Shape().Commits(left) {
			return fmt.Errorf("that would leave %s with %d voters: first move its others to hosts that have keys",
				witness.GroupName(g.Number), left)
		}
	}
	return ctx.Err()
}

// CheckEvery returns an error unless every group and witness passes a check. An election or a roll call does not fail it.
func CheckEvery(ctx context.Context, c *admin.Client, check func(*admin.Group) error) error {
	pending := c.EveryGroupAndWitness()
	return admin.Insist(ctx, func() (first error) {
		groups := c.LookGently(ctx, pending)
		pending = nil
		for _, g := range groups {
			if err := check(g); err != nil {
				first, pending = cmp.Or(first, err), append(pending, g.Number)
			}
		}
		return first
	})
}

// LookAtEvery returns every group and then every witness, or an error unless each passes a check. Like checkEvery it waits
// a while for that, for a voter that may only be slow to answer, and for each voter of a group that serves to hear of its leader.
func LookAtEvery(ctx context.Context, c *admin.Client, check func(*admin.Group) error) ([]*admin.Group, error) {
	numbers := c.EveryGroupAndWitness()
	groups, failures := make([]*admin.Group, len(numbers)), make([]error, len(numbers))
	_ = CheckEvery(ctx, c, func(g *admin.Group) error {
		i, _ := slices.BinarySearch(numbers, g.Number)
		groups[i], failures[i] = g, check(g)
		if failures[i] == nil && c.MayOnlyBeSlow(g) {
			return errors.New("a voter has yet to answer, or to hear of its leader")
		}
		return failures[i]
	})
	return groups, cmp.Or(ctx.Err(), cmp.Or(failures...))
}

// LookPatiently is LookAtEvery with no check.
func LookPatiently(ctx context.Context, c *admin.Client) []*admin.Group {
	groups, _ := LookAtEvery(ctx, c, func(*admin.Group) error { return nil }) // if ctx ends, the voters are shown as down
	return groups
}
