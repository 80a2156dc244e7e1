package admin

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"example.com/muster/internal/config/fleet"
)

var errLoosePods = errors.New("nothing shows that the pods have fewer than three of a group in each zone, so a zone's loss could lose saved writes: " +
	"pipe this build's `muster manifests` to `muster upgrade --manifests -`, without `--zones prefer`. " +
	"In one zone add `--only-zone NAME`, and in two first set pod_zones, as docs/operate/kubernetes.md says")

var errStandIns = errors.New("while stand-ins run, a zone may have three pods of a group, so its loss could lose saved writes: " +
	"run `muster site return` again")

// ZonesOf returns the zones that fleet.toml lists, and those of some groups' voters.
func (c *Client) ZonesOf(groups []*Group) map[string]bool {
	zones := map[string]bool{}
	for zone := range c.Config.Zones {
		zones[zone] = true
	}
	for _, g := range groups {
		for _, p := range c.located(g).Slots {
			zones[p.Zone] = true
		}
	}
	delete(zones, "")
	return zones
}

// JudgePods is the one verdict, for `status` and [Client.CheckPlaced], on pods whose zones Kubernetes has chosen.
// Give it every group and witness: one cannot tell whether its only zone is the cluster's.
// Each needs proof: its scheduler's rule, or its pods' zones. A pod that is down gives neither.
// That fails a serving group if it could be a zone's third among loose pods, and otherwise leaves the verdict unsure.
func (c *Client) JudgePods(all []*Group) (isSure bool, err error) {
	hasStandIns := len(c.Config.SecondHomes) > 0
	if !c.Config.HasUnpinnedPods() || c.Config.IsCrossed() {
		return true, nil
	} else if hasStandIns && len(c.Config.Sites) > 0 { // they go wherever they can while a site is out
		return false, nil
	}
	zones, isSure := len(c.ZonesOf(all)), !hasStandIns
	for _, g := range all {
		g, fullest := c.located(g), 0
		for _, p := range g.Slots {
			fullest = max(fullest, g.CountSlots(func(q Process) bool { return q.Zone != "" && q.Zone == p.Zone }))
		}
		untold := g.CountSlots(func(p Process) bool { return p.Runs() && p.Zone == "" })
		if zones > 1 && g.Health.Serving() { // a new group's pods may have yet to start
			untold += len(g.Slots) - g.CountSlots(Process.Runs)
		}
		loose := g.CountSlots(func(p Process) bool { return p.Runs() && !p.Status.Spread })
		if fullest > fleet.Spare && zones == 2 {
			err = fleet.ErrUnpinned
		} else if fullest > fleet.Spare && zones > 2 || loose > 0 && untold > 0 && fullest+untold > fleet.Spare {
			err = cmp.Or(err, errLoosePods)
		}
		isSure = isSure && g.CountSlots(Process.Runs) == len(g.Slots)
	}
	if err != nil && hasStandIns {
		err = errStandIns
	}
	return isSure, err
}

// CheckPlaced returns a permanent error if JudgePods fails the fleet. It looks at each group and witness that its caller has not seen.
// No command then forms a group, migrates it, or gives it hash slots or a backup. Only `recover` and
// the commands that replace pods go on, so that a fleet which has such pods already can be mended.
func (c *Client) CheckPlaced(ctx context.Context, seen []*Group) error {
	if !c.Config.HasUnpinnedPods() {
		return nil
	}
	unseen := slices.DeleteFunc(c.EveryGroupAndWitness(), func(number int) bool {
		return slices.ContainsFunc(seen, func(g *Group) bool { return g.Number == number })
	})
	_, err := c.JudgePods(slices.Concat(seen, c.Look(ctx, unseen...)))
	switch {
	case err == nil:
		return nil
	case !errors.Is(err, errStandIns): // the advice of `status` is for a fleet that serves
		err = errors.New("the pods of a group or a witness may have a majority in one zone of several, whose loss would lose saved writes. " +
			"Use manifests that were made without `--zones prefer`, and delete the pod and claim of each voter that stays Pending, one at a time. " +
			"In one zone add `--only-zone NAME`, and in two set pod_zones, as docs/operate/kubernetes.md says")
	}
	return Permanent(err)
}

// located returns a copy, since several goroutines may be reading the group.
func (c *Client) located(g *Group) *Group {
	copied := *g
	copied.Slots = slices.Clone(g.Slots)
	c.Locate(copied.Slots)
	return &copied
}

// Locate takes from fleet.toml the machine and the zone of each process that has not told its own.
func (c *Client) Locate(processes []Process) {
	for i := range processes {
		p := &processes[i]
		p.Machine = cmp.Or(p.Machine, fleet.HostOf(p.Addr))
		p.Zone = cmp.Or(p.Zone, c.Config.ZoneOf(p.Machine))
	}
}
