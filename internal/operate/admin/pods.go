package admin

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/store/witness"
)

var errLoosePods = errors.New("nothing shows that the pods have fewer than three of a group in each zone, so a zone's loss could lose saved writes: " +
	"pipe this build's `muster manifests` to `muster upgrade --manifests -`, without `--zones prefer`. " +
	"In one zone add `--only-zone NAME`, and in two first set pod_zones, as docs/operate/kubernetes.md says")

// JudgePods judges groups whose zones Kubernetes has chosen, in a fleet that is known to have so many. Each group needs
// proof: its scheduler's rule, or its pods' zones. A pod that is down gives neither, which leaves the verdict unsure.
func JudgePods(groups []*Group, zones int) (isSure bool, err error) {
	isSure = true
	for _, g := range groups {
		fullest := 0
		for _, p := range g.Slots {
			fullest = max(fullest, g.CountSlots(func(q Process) bool { return q.Zone != "" && q.Zone == p.Zone }))
		}
		untold := g.CountSlots(func(p Process) bool { return p.Runs() && p.Zone == "" })
		loose := g.CountSlots(func(p Process) bool { return p.Runs() && !p.Status.Spread })
		switch {
		case fullest > fleet.Spare && zones == 2:
			return true, fleet.ErrUnpinned
		case fullest > fleet.Spare && zones > 2, loose > 0 && untold > 0 && fullest+untold > fleet.Spare:
			err = errLoosePods
		}
		isSure = isSure && g.CountSlots(Process.Runs) == len(g.Slots)
	}
	return isSure, err
}

// CheckPlaced returns a permanent error if some group's pods may have a majority in one zone of several, and are not pinned
// there. No command forms such a group, migrates it, or gives it hash slots or a backup. Only `recover` and the commands
// that replace its pods go on, so that a fleet which has such pods already can be mended.
func (c *Client) CheckPlaced(groups ...*Group) error { return c.CheckPlacedAmong(nil, groups...) }

// CheckPlacedAmong also takes the zones of other groups into account. One group cannot tell whether its only zone is the cluster's.
func (c *Client) CheckPlacedAmong(others []*Group, groups ...*Group) error {
	if !c.Config.HasUnpinnedPods() || c.Config.Crossing().Exists() || len(c.Config.Sites) > 0 && len(c.Config.SecondHomes) > 0 {
		return nil // in the last case a site is lost, and its stand-ins go wherever they can
	}
	zones := map[string]bool{}
	for _, g := range slices.Concat(others, groups) {
		for _, p := range c.located(g).Slots {
			zones[p.Zone] = true
		}
	}
	delete(zones, "")
	for _, g := range groups {
		if _, err := JudgePods([]*Group{c.located(g)}, len(zones)); err != nil {
			return Permanent(fmt.Errorf("the pods of %s may have a majority in one zone of several, whose loss would lose saved writes. "+
				"Use manifests that were made without `--zones prefer`, and delete the pod and claim of each voter that stays Pending, one at a time. "+
				"In one zone add `--only-zone NAME`, and in two set pod_zones, as docs/operate/kubernetes.md says", witness.GroupName(g.Number)))
		}
	}
	return nil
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
