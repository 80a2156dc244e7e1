package health

import (
	"slices"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
)

// sites is made only while one is lost. One that is drained is only advice, since all its voters still vote.
func (in *inspection) sites() (result Result, problems []admin.Problem) {
	for _, site := range in.Config.Sites.That(fleet.Lost) {
		p := admin.Problem{
			Group: admin.WholeFleet, Health: admin.Degraded, Zone: site, What: "Site " + site + " is lost",
			Advice: "Once it is back:", Command: in.Command("site return", "%s", site),
		}
		if slices.ContainsFunc(in.everyGroup(), func(g *admin.Group) bool { return !g.Health.Serving() }) { // so it could not return
			p.Advice, p.Command = "If the command was interrupted, or the power has been cut since, run it again:", in.Command("site lose", "%s", site)
		}
		result, problems = Failed, append(problems, p)
	}
	for _, site := range in.Config.Sites.That(fleet.Drained) {
		problems = append(problems, admin.Problem{
			Group: admin.WholeFleet, Health: admin.Healthy, What: "Site " + site + " is drained",
			Advice: "To let it lead again:", Command: in.Command("site return", "%s", site),
		})
	}
	return result, append(problems, in.fencedProblems()...)
}
