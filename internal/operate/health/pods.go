package health

import (
	"errors"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
)

var errLoosePods = errors.New("nothing shows that the pods have fewer than three of a group in each zone, so a zone's loss could lose saved writes: " +
	"pipe this build's `muster manifests` to `muster upgrade --manifests -`, without `--zones prefer`. " +
	"In one zone add `--only-zone NAME`, and in two first set pod_zones, as docs/operate/kubernetes.md says")

// judgePods judges groups whose zones Kubernetes has chosen, in a fleet that is known to have so many. Each group needs
// proof: its scheduler's rule, or its pods' zones. A pod that is down gives neither, which leaves the verdict unsure.
func judgePods(groups []*admin.Group, zones int) (isSure bool, err error) {
	isSure = true
	for _, g := range groups {
		fullest := 0
		for _, p := range g.Slots {
			fullest = max(fullest, g.CountSlots(func(q admin.Process) bool { return q.Zone != "" && q.Zone == p.Zone }))
		}
		untold := g.CountSlots(func(p admin.Process) bool { return p.Runs() && p.Zone == "" })
		loose := g.CountSlots(func(p admin.Process) bool { return p.Runs() && !p.Status.Spread })
		switch {
		case fullest > fleet.Spare && zones == 2:
			return true, fleet.ErrUnpinned
		case fullest > fleet.Spare && zones > 2, loose > 0 && untold > 0 && fullest+untold > fleet.Spare:
			err = errLoosePods
		}
		isSure = isSure && g.CountSlots(admin.Process.Runs) == len(g.Slots)
	}
	return isSure, err
}

// HasLoosePods reports whether a group's pods may have a majority in one zone of several, and are not pinned there.
func HasLoosePods(c *admin.Client, g *admin.Group) bool {
	if !c.Config.HasUnpinnedPods() || c.Config.Crossing().Exists() {
		return false
	}
	locate(c, g.Slots)
	zones := map[string]bool{}
	for _, p := range g.Slots {
		zones[p.Zone] = true
	}
	delete(zones, "")
	_, err := judgePods([]*admin.Group{g}, len(zones))
	return err != nil
}
