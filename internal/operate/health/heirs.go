package health

import (
	"fmt"
	"slices"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
)

// heirProblem tells of a slot that its heir has taken over. It is only advice, since the group is whole.
func heirProblem(c *admin.Client, g *admin.Group, r *Report, slot int) admin.Problem {
	if !g.IsInherited(c.Config, slot) || !g.Slots[slot].Serves() {
		return admin.Problem{}
	}
	home := c.Config.Addr(g.Number, slot)
	host := fleet.HostOf(home)
	if c.Config.IsLost(host) {
		return admin.Problem{} // the check of the sites says what to do
	}
	p := admin.Problem{Health: admin.Healthy, Advice: "To give it its slots again:", Command: c.Command("site return", "%s", host)}
	why := ", though " + host + " is up" // it may be back, or the voter may have been moved there by hand
	if !r.answersOn(host) {
		why = ", since " + host + " fell silent"
		p.Advice = "Once that host is back, run `" + p.Command + "`. Only if it is gone for good:"
		p.Command = c.Command("host remove", "%s --gone", host)
	}
	p.What = fmt.Sprintf("slot %d has passed to its heir, at %s%s", slot, g.Slots[slot].Addr, why)
	p.Many = admin.Remedy{What: "slots have passed to their heirs" + why, Advice: p.Advice, Command: p.Command}
	return p
}

// answersOn reports whether any process on a host has answered.
func (r *Report) answersOn(host string) bool {
	return slices.ContainsFunc(r.everyGroup(), func(g *admin.Group) bool {
		return slices.ContainsFunc(g.Running(), func(p admin.Process) bool { return fleet.HostOf(p.Addr) == host })
	})
}
