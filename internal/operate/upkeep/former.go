package upkeep

import (
	"context"
	"slices"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
)

// SlotsThatHaveLeft is a [fleet.SlotsCheck].
func SlotsThatHaveLeft(ctx context.Context, f *fleet.Config, former []fleet.FormerSlot) (left []fleet.FormerSlot) {
	c := admin.NewClient(f)
	defer c.Close()
	byGroup := map[int][]fleet.FormerSlot{}
	var numbers []int
	for _, s := range former {
		byGroup[s.Group], numbers = append(byGroup[s.Group], s), append(numbers, s.Group)
	}
	slices.Sort(numbers)
	for _, g := range c.LookGently(ctx, slices.Compact(numbers)) {
		for _, s := range byGroup[g.Number] {
			if hasLeft(g, s) {
				left = append(left, s)
			}
		}
	}
	return left
}

// hasLeft goes by the certificate that the slot's voter shows, since a voter can move and keep its own.
func hasLeft(g *admin.Group, s fleet.FormerSlot) bool {
	if !g.Health.Serving() || s.Slot >= len(g.Slots) || !g.Slots[s.Slot].Serves() || g.Roster.Seats[s.Slot].Learner.Exists() {
		return false
	}
	host := g.Slots[s.Slot].Status.Credentials.Host
	return host != "" && !fleet.SameHost(host, s.Host)
}
