package admin

import (
	"cmp"

	"example.com/muster/internal/config/fleet"
)

// PlacementOf returns where some groups' voters are. One that is down counts as serving where it last ran.
func (c *Client) PlacementOf(groups ...*Group) fleet.Placement {
	p := fleet.Placement{}
	for _, g := range groups {
		row := c.Config.NewRow(g.Number)
		for _, process := range c.located(g).Slots {
			zone := process.Zone
			if !process.Runs() { // a pod may be pinned to one
				zone = cmp.Or(zone, c.Config.HostAt(process.Addr).Zone)
			}
			row.Seats = append(row.Seats, fleet.Seat{Host: fleet.Host{Name: process.Machine, Zone: zone}})
		}
		p[g.Number] = row
	}
	return p
}
