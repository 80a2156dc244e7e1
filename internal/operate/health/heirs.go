package health

import (
	"fmt"
	"slices"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
)

// heirProblem tells of a slot that its heir has taken over. It is only advice, since the group is whole.
func heirProblem(c *admin.Client, g *admin.Group, slot int) admin.Problem {
	if !g.IsInherited(c.Config, slot) || !g.Slots[slot].Serves() {
		return admin.Problem{}
	}
	home := c.Config.Addr(g.Number, slot)
	host := fleet.HostOf(home)
	if c.Config.IsLost(host) {
		return admin.Problem{} // the check of the sites says what to do
	}
	p := admin.Problem{
		Health:  admin.Healthy,
		What:    fmt.Sprintf("slot %d has passed to its heir, at %s, since %s fell silent", slot, g.Slots[slot].Addr, host),
		Advice:  "Once that host is back, run `" + c.Command("site return", "%s", host) + "`. Only if it is gone for good:",
		Command: c.Command("host remove", "%s --gone", host),
	}
	if slices.ContainsFunc(g.Others, func(other admin.Process) bool { return other.Addr == home }) {
		p.Advice, p.Command = "That host is back. To give it its slots again:", c.Command("site return", "%s", host)
	}
	p.Many = admin.Remedy{What: "slots have passed to their heirs, since " + host + " fell silent", Advice: p.Advice, Command: p.Command}
	return p
}
