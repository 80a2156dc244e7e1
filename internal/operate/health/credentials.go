package health

import (
	"example.com/muster/internal/config/users"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/kube"
)

// credentials is made only while old snapshots of the hosts would admit some client.
func (in *inspection) credentials() (Result, []admin.Problem) {
	if problems := RotationsDue(in.Client); len(problems) > 0 {
		return Failed, problems
	}
	return notMade, nil
}

// RotationsDue has a problem for each user whose credential the hosts had before a migration, or before the witnesses left them.
func RotationsDue(c *admin.Client) (problems []admin.Problem) {
	list, _ := c.Config.Users() // a monitor's folder has none
	for _, due := range list.RotationsDue() {
		p := admin.Problem{
			Group: admin.WholeFleet, Health: admin.Degraded,
			What:    "If the hosts went back to snapshots from before the witnesses, or from when they held those, they would serve old data to the user " + due.User,
			Advice:  "Give it a new credential, and move its clients to that:",
			Command: c.Command("user rotate "+due.User+" "+due.Step, ""),
		}
		if due.Step == "finish" {
			p.Advice = "Once its clients have the second credential, drop the first:"
		}
		if due.User == users.Default {
			p.Command = c.Command("rotate password "+due.Step, "")
		} else if due.Step == "begin" {
			p.Advice = "Give it a new credential, with --certificate FILE if it logs in by one, and move its clients to that:"
		}
		if _, onKubernetes := kube.Namespace(c.Config); onKubernetes {
			p.Advice = "Outside the cluster, and applying the manifests after each step: " + p.Advice
		}
		problems = append(problems, p)
	}
	return problems
}
