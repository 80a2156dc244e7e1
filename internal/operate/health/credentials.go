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

// authority is made only while clients accept the certificates of a host that `host revoke` has named.
func (in *inspection) authority() (Result, []admin.Problem) {
	hosts := in.Config.StolenHostsThatClientsTrust()
	if len(hosts) == 0 || !in.Config.NeedsTLS(hosts...) { // without TLS they check nobody
		return notMade, nil
	}
	p := admin.Problem{
		Group: admin.WholeFleet, Health: admin.Degraded, Command: in.Command("rotate authority begin", ""),
		What:   "Clients still trust the revoked certificates of " + admin.FirstFew(hosts) + ", and may give them their passwords",
		Advice: `See "After a theft" in SECURITY.md, and rotate the authority:`,
	}
	if in.Config.HasTwoAuthorities() {
		p.Advice, p.Command = "Go on with the rotation of the authority, up to its `finish`, and give clients the last ca.pem.", ""
	}
	return Failed, []admin.Problem{p}
}

// RotationsDue has a problem for each user whose credential the hosts had before a migration, or before the witnesses left them.
func RotationsDue(c *admin.Client) (problems []admin.Problem) {
	list, _ := c.Config.Users() // a monitor's folder has none
	for _, due := range list.RotationsDue() {
		_, onKubernetes := kube.Namespace(c.Config)
		subcommand, advice := "user rotate "+due.User+" "+due.Step, "Give it a second one, with --certificate FILE if it logs in so, and move its clients to that:"
		if due.User == users.Default {
			subcommand, advice = "rotate password "+due.Step, "Give it a second password, and move its clients to that:"
		}
		if due.Step == "finish" {
			advice = "Once its clients have the second, drop the first:"
		}
		command := c.Command(subcommand, "")
		if onKubernetes {
			command, advice = "muster "+subcommand, "Use the folder outside the cluster, and then apply the manifests. "+advice
		}
		if onKubernetes && (due.User == users.Default || due.Step == "finish") {
			command += " --unchecked" // since that folder reaches no voter
		}
		problems = append(problems, admin.Problem{
			Group: admin.WholeFleet, Health: admin.Degraded, Advice: advice, Command: command,
			What: "Old snapshots of the hosts would serve their old data to the user " + due.User + ", since they know its credential",
		})
	}
	return problems
}
