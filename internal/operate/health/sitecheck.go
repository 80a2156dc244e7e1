package health

import (
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
)

// sites is made only while one is lost. One that is drained is only advice, since all its voters still vote.
func (in *inspection) sites() (result Result, problems []admin.Problem) {
	for _, site := range in.Config.Sites.That(fleet.Lost) {
		result, problems = Failed, append(problems, admin.Problem{
			Group: admin.WholeFleet, Health: admin.Degraded, What: "Site " + site + " is lost",
			Advice:  "After a power cut, run `" + in.Command("site lose", "%s", site) + "` again. Once the site is back:",
			Command: in.Command("site return", "%s", site),
		})
	}
	for _, site := range in.Config.Sites.That(fleet.Drained) {
		problems = append(problems, admin.Problem{
			Group: admin.WholeFleet, Health: admin.Healthy, What: "Site " + site + " is drained",
			Advice: "To let it lead again:", Command: in.Command("site return", "%s", site),
		})
	}
	return result, append(problems, in.twoSiteProblems()...)
}
