package health

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/kube"
	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/witness"
)

// diagnose lists a group's problems. lost has the zones in which nothing answers.
func diagnose(c *admin.Client, g *admin.Group, r *Report, lost map[string]bool) (problems []admin.Problem) {
	add := func(p admin.Problem) {
		if p.What != "" {
			p.Group, p.Health = g.Number, cmp.Or(p.Health, admin.Degraded)
			problems = append(problems, p)
		}
	}
	stop := groupProblem(c, g, r.Witnesses...)
	if g.IsWitness() {
		stop = witnessProblem(c, g, r.everyGroup()...)
	}
	stop.IsStop = true
	add(stop)
	add(fullProblem(g))
	for _, p := range g.Slots {
		problem := slotProblem(c, g, p)
		if c.Config.IsLost(fleet.HostOf(p.Addr)) {
			continue // the check of the sites says what to do
		} else if lost[p.Zone] {
			problem.Zone = p.Zone
			problem.Many = admin.Remedy{What: "voters, all those in zone " + p.Zone + ", do not answer",
				Advice:  "Look at that zone's hosts and its network, and stop any drain or upgrade elsewhere. To go on without it:",
				Command: c.Command("site lose", "%s", p.Zone)}
		}
		add(problem)
		add(heirProblem(c, g, r, p.Slot))
		add(certificateProblem(c, p, r.At))
	}
	for _, addr := range g.Revoked {
		host := fleet.HostOf(addr)
		add(admin.Problem{
			Health: admin.Healthy, What: fmt.Sprintf("a process runs at %s, though its host has been removed or revoked", addr),
			Advice: "The voters refuse it. Switch " + host + " off.",
		}.OrMany("processes run on " + host + ", though it has been removed or revoked"))
	}
	for _, p := range g.Others {
		if c.Config.IsLost(fleet.HostOf(p.Addr)) || g.IsInherited(c.Config, p.Slot) && p.Addr == c.Config.Addr(g.Number, p.Slot) {
			continue
		} else if v := (fleet.Voter{Group: g.Number, Slot: p.Slot}); p.Addr == c.Config.Heir(v) && g.Slots[p.Slot].Serves() {
			continue // its host is about to stop it
		} else if c.Config.SecondHome(v) == g.Slots[p.Slot].Addr {
			add(admin.Problem{
				What:   fmt.Sprintf("slot %d has moved to %s, and fleet.toml has yet to say so", p.Slot, c.Config.SecondHome(v)),
				Advice: "If the `muster rebalance` or `muster host remove` has stopped, run it again.",
			}.OrMany("slots have moved, and fleet.toml has yet to say so"))
		} else if p.Is(voter.Refused) {
			add(admin.Problem{
				What:    fmt.Sprintf("a second process for slot %d, at %s, is refused: %s", p.Slot, p.Addr, p.Reason),
				Advice:  "It can do no harm. Stop it, or give it the slot:",
				Command: c.ReplaceCommand(g, p),
				Many:    admin.Remedy{What: "second processes are refused", Advice: "They can do no harm, and may be stopped. To see a group's:", Command: c.Command("status", "--group G")},
			})
		} else if p.IsHeldOff() {
			add(admin.Problem{
				What:    fmt.Sprintf("a second process for slot %d, at %s, is waiting: %s", p.Slot, p.Addr, p.Reason),
				Advice:  "Stop it if it must never take over, or give it the slot now:",
				Command: c.ReplaceCommand(g, p),
				Many:    admin.Remedy{What: "second processes are waiting for their voters to die", Advice: "Stop those that must never take over. To see a group's:", Command: c.Command("status", "--group G")},
			})
		}
	}
	return problems
}

func groupProblem(c *admin.Client, g *admin.Group, witnesses ...*admin.Group) admin.Problem {
	p := admin.Problem{Health: g.Health, Evidence: g.Evidence(), Command: c.RecoverCommand(g.Number)}
	switch {
	case RolledBack(g):
		return rollbackProblem(c, g)
	case g.RestartAwaitsWitness():
		return awaitingWitnessProblem(c, g, witnesses)
	case g.Health == admin.Latched:
		return latchProblem(c, g)
	case g.Health == admin.Restoring:
		p.What, p.Advice = "it is closed for a restore", "If the restore has stopped, run it again:"
		p.Command = c.Command("restore", "--from FOLDER")
		return p.OrMany("groups are closed for a restore")
	case g.Health == admin.Emptied:
		p.What = fmt.Sprintf("it was formed, and now all %v of its disks are empty", g.Shape())
		p.Advice = "Check the mounts, or restore the disks. To start it again with no sessions:"
		p.Many = admin.Remedy{What: "groups were formed, and now all their disks are empty", Advice: "Check the mounts, or restore the disks. To start them again with no sessions:", Command: c.Command("recover", "--all")}
	case g.Health == admin.Unformed:
		p.What, p.Advice, p.Command = "it has not been formed", "If the fleet is new:", c.Command("form", "")
		return p.OrMany("groups have not been formed")
	case g.Leader() != nil && g.Leader().Status.SecondSite == voter.LacksFarVoter:
		return farProblem(c, g)
	case g.AwaitedWitnesses() != "":
		return unwitnessedProblem(c, g)
	case g.DeadEnd != "":
		p.What = "its clients are not served: " + g.DeadEnd
		p.Advice, p.Command = "The voters mend that within seconds. If it lasts, check where that name leads from here and from their hosts.", ""
		p.Many = admin.Remedy{What: "groups send their clients where they are not served", Advice: "If it lasts, check where the voters' names lead. For one group's details:", Command: c.Command("status", "--group G")}
	case g.Health == admin.Unavailable && doubts(g, evidence.FirstZoneSilent):
		p.What, p.Evidence, p.Command = "it has lost its majority, and may not restart without the first zone", g.Evidence(), ""
		p.Advice = "Start that zone's hosts on their latest disks, the witnesses' too, and let the zones reach each other. To go on without that zone or those hosts, run `muster site lose`. " +
			"If the witnesses' disks there are gone, and the second zone has not been given up, run `muster recover --group` for one group. The others then follow."
		return p.OrMany("groups may not restart without the first zone")
	case g.Health == admin.Unavailable && g.Answers():
		p.What = "it has no leader"
		p.Advice, p.Command = "It goes on by itself when "+g.Shape().QuorumInWords()+" live voters can reach each other, or five slots have a process.", ""
		p.Many = admin.Remedy{What: "groups have no leader", Advice: "Each goes on by itself when three live voters can reach each other, or all five slots have a process.", Command: ""}
	case g.Health == admin.Unavailable && g.CountSlots(admin.Process.Withholds) == 0 && g.CountSlots(isHiddenByDNS) == 0:
		p.What, p.Command = "none of its voters answers, so its sessions are unavailable", ""
		p.Advice = "If they run elsewhere, correct their addresses in fleet.toml, run `muster apply --force`, and restart them."
		if kube.IsPodName(fleet.HostOf(g.Slots[0].Addr)) || g.IsWitness() {
			p.Advice = ""
		}
		p.Many = admin.Remedy{What: "groups have no voter that answers, so their sessions are unavailable"}
	default:
		return admin.Problem{}
	}
	return p
}

// fullProblem allows a margin, since a write is refused if it would pass the limit.
func fullProblem(g *admin.Group) admin.Problem {
	leader := g.Leader()
	if leader == nil || leader.Status.StoreLimit == 0 || leader.Status.StoreBytes*100 < leader.Status.StoreLimit*95 {
		return admin.Problem{}
	}
	return admin.Problem{
		What: fmt.Sprintf("it is nearly full, with %s of the %s at which writes get OOM",
			admin.Size(leader.Status.StoreBytes), admin.Size(leader.Status.StoreLimit)),
		Advice: "Unsubscribe consumers that are gone, add groups with `muster resize`, or raise max_store_mib.",
	}.OrMany("groups are nearly full")
}

func slotProblem(c *admin.Client, g *admin.Group, p admin.Process) admin.Problem {
	who := fmt.Sprintf("slot %d, at %s,", p.Slot, p.Addr)
	switch {
	case p.Condition == admin.Down:
		return downProblem(c, g, p)
	case p.Is(voter.Refused) && p.Status.Grounds == evidence.OlderBuild:
		return admin.Problem{What: fmt.Sprintf("%s is refused: %s", who, p.Reason), Advice: "Start it with the build that the other voters run."}
	case p.Is(voter.Refused):
		return admin.Problem{
			What:    fmt.Sprintf("%s is refused: %s", who, p.Reason),
			Advice:  "Start the slot on its own disk, or have this process rebuilt from the other voters:",
			Command: c.ReplaceCommand(g, p),
			Many:    admin.Remedy{What: "slots have only a refused process", Advice: "Start them on their own disks, or have them rebuilt from the other voters:", Command: c.Command("replace", "--all")},
		}
	case p.Status.Stalled:
		return admin.Problem{What: who + " is stalled", Advice: "Look at its disk, and at the load on its host.",
			Many: admin.Remedy{What: "voters on " + fleet.HostOf(p.Addr) + " are stalled", Advice: "Look at that host's disk and load."}}
	case g.Health.Serving() && !p.Condition.Serving(), g.Health == admin.Unavailable && p.Is(voter.Waiting), lacksDisk(p):
		return admin.Problem{What: fmt.Sprintf("%s is not serving: %s", who, p.Reason), Many: admin.Remedy{What: "voters say: " + p.Reason}}
	case p.Behind:
		return admin.Problem{What: who + " is behind, so its group cannot spare another voter", Advice: "If that lasts, look at its link and its disk.",
			Many: admin.Remedy{What: "voters on " + fleet.HostOf(p.Addr) + " are behind", Advice: "If that lasts, look at that host's link and disk."}}
	}
	return admin.Problem{}
}

func downProblem(c *admin.Client, g *admin.Group, p admin.Process) admin.Problem {
	host := fleet.HostOf(p.Addr)
	problem := admin.Problem{What: fmt.Sprintf("slot %d is down: %s", p.Slot, p.Reason)}
	if refusal, ok := errors.AsType[*admin.RefusedError](p.Err); ok {
		problem.What = fmt.Sprintf("slot %d will not tell its status: %s", p.Slot, p.Reason)
		problem.Advice = "Check MUSTER_USER and MUSTER_PASSWORD if you use them (over TLS a password must begin with MUSTER), and that it and this folder have the same fleet.toml and credentials."
		problem.Many = admin.Remedy{What: "voters will not tell their status: " + refusal.Sentence,
			Advice: "Check MUSTER_USER and MUSTER_PASSWORD if you use them (over TLS a password must begin with MUSTER), and that the voters and this folder have the same fleet.toml and credentials."}
		return problem
	}
	if lacksAddress(p.Err) {
		return unresolvedProblem(p)
	}
	if fleet.IsOutOfDate(p.Err) {
		problem.Advice = "Correct this machine's clock, or if that is right, run:"
		problem.Command = c.Command("rotate certificates", "--unchecked")
		return problem.OrMany("voters have certificates that are out of date")
	}
	if admin.Untrusted(p.Err) {
		problem.Advice, problem.Command = "If the authority has been rotated from another folder, copy that one's "+
			"operator/ here, and run:", c.Command("pull", "")
		return problem.OrMany("voters have certificates from an authority that this folder does not know")
	}
	if g.HearsUnreached(p) {
		problem.Advice = "Its group still hears it. Unless it has only just stopped, look at the network between this machine and " + host + "."
		problem.Many = admin.Remedy{What: "voters on " + host + " answer their groups, but not this machine", Advice: "Look at the network between the two."}
		return problem
	}
	if !admin.IsRefused(p.Err) {
		problem.Advice = "Look at its process, its host and the network."
		if g.Health.Serving() {
			problem.Advice += " Another process may safely be started for the slot meanwhile."
		}
		problem.Many = admin.Remedy{What: "voters on " + host + " do not answer", Advice: "Look at that host and its network. `muster site lose` goes on without it. For one group's details:", Command: c.Command("status", "--group G")}
		return problem
	}
	problem.Advice, problem.Command = "Start it, on its own disk or an empty one:", c.Command("serve", "%s --slot %d", witness.GroupFlag(g.Number), p.Slot)
	problem.Many = admin.Remedy{What: "voters on " + host + " are not running", Advice: "If none is running there, start them all:", Command: c.Command("up", "--host %s", host)}
	if kube.IsPodName(host) {
		problem.Advice, problem.Command = podsAdvice, ""
		problem.Many.Advice, problem.Many.Command = podsAdvice, ""
	} else if host == fleet.DefaultHost {
		problem.Many.Command = c.Command("up", "")
	} else if c.Config.Bundle() != nil { // so this folder is not the one that runs the voter
		problem.Advice = "Start `muster up` on " + host + ", or if that is running, read its output. " +
			"To go on without it for now, run `" + c.Command("site lose", "%s", host) + "`. Only if the host is gone for good:"
		problem.Command = c.Command("host remove", "%s --gone", host)
		problem.Many.Advice, problem.Many.Command = problem.Advice, problem.Command
	}
	return problem
}

const podsAdvice = "`kubectl describe pod` says why a pod is not running."

func certificateProblem(c *admin.Client, p admin.Process, now time.Time) admin.Problem {
	if p.Condition != admin.Down && p.Status.Credentials.Unusable != "" {
		return admin.Problem{
			What: fmt.Sprintf("slot %d could not start again: %s", p.Slot, p.Status.Credentials.Unusable),
			Many: admin.Remedy{What: "voters cannot use their certificates' files, and so could not start again",
				Advice: "Check the clocks. For one group's details:", Command: c.Command("status", "--group G")},
		}
	} else if p.Condition == admin.Down || p.Status.Credentials.Expires.Sub(now) > admin.ExpiryWarning {
		return admin.Problem{}
	} else if date := p.Status.Credentials.Expires.Format(time.DateOnly); p.Status.Credentials.WithAuthority {
		return admin.Problem{
			What:    fmt.Sprintf("the authority of slot %d's certificate expires on %s", p.Slot, date),
			Command: c.Command("rotate authority begin", ""),
		}.OrMany("certificates will be refused when their authority expires, on " + date)
	}
	return admin.Problem{
		What:    fmt.Sprintf("the certificate of slot %d expires on %s", p.Slot, p.Status.Credentials.Expires.Format(time.DateOnly)),
		Command: c.Command("rotate certificates", ""),
	}.OrMany("certificates are about to expire")
}

// merge tells like problems as one, so that a dead host is a line and not a page.
func merge(problems []admin.Problem) []admin.Problem {
	alike := map[admin.Remedy][]admin.Problem{}
	for _, p := range problems {
		alike[p.Many] = append(alike[p.Many], p)
	}
	merged := []admin.Problem{}
	for _, p := range problems {
		switch like := alike[p.Many]; {
		case len(like) >= admin.MergeFrom && p.Many.What != "":
			gravest := slices.MinFunc(like, func(a, b admin.Problem) int { return a.Health.Severity() - b.Health.Severity() })
			merged = append(merged, admin.Problem{
				Group: admin.WholeFleet, Health: gravest.Health, Advice: cmp.Or(p.Many.Advice, adviceFor(like)), Command: p.Many.Command,
				What: fmt.Sprintf("%d %s (%s)", len(like), p.Many.What, admin.GroupsOf(like)),
			})
			delete(alike, p.Many)
		case len(like) > 0:
			merged = append(merged, p)
		}
	}
	return merged
}

// adviceFor gives each distinct advice of some problems once, and says which groups it is for.
func adviceFor(problems []admin.Problem) string {
	var parts []string
	for rest := slices.Clone(problems); len(rest) > 0; {
		advice := rest[0].Advice
		same := slices.DeleteFunc(slices.Clone(rest), func(p admin.Problem) bool { return p.Advice != advice })
		if len(same) == len(problems) {
			return advice
		}
		rest = slices.DeleteFunc(rest, func(p admin.Problem) bool { return p.Advice == advice })
		if len(rest) > 0 { // only the last leads on to the command
			advice = strings.TrimSuffix(advice, ":") + "."
		}
		parts = append(parts, "("+admin.GroupsOf(same)+") "+advice)
	}
	return strings.Join(parts, " ")
}
