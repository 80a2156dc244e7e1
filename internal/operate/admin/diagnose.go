package admin

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/witness"
)

const (
	// WholeFleet is the Group of a Problem that several groups share.
	WholeFleet = -1
	// mergeFrom is how many like problems are told as one.
	mergeFrom = 3
	// expiryWarning is how long before a certificate expires that becomes a problem.
	expiryWarning = 30 * 24 * time.Hour
)

// A Problem is something wrong, and what to do about it.
type Problem struct {
	Group    int      `json:"group"`
	Health   Health   `json:"health"` // how grave it is
	What     string   `json:"what"`
	Evidence []string `json:"evidence,omitempty"`
	Advice   string   `json:"advice,omitzero"`
	Command  string   `json:"command,omitzero"`

	// many words the problem for several groups at once. Problems with the same many are
	// merged, and its what then follows their number.
	many remedy
}

type remedy struct{ what, advice, command string }

// orMany lets a problem be merged with like ones, under the same advice and command.
func (p Problem) orMany(what string) Problem {
	p.many = remedy{what, p.Advice, p.Command}
	return p
}

// diagnose lists a group's problems. lost has the zones in which nothing answers.
func (c *Client) diagnose(g *Group, now time.Time, lost map[string]bool) (problems []Problem) {
	add := func(p Problem) {
		if p.What != "" {
			p.Group, p.Health = g.Number, cmp.Or(p.Health, Degraded)
			problems = append(problems, p)
		}
	}
	if g.isWitness() {
		add(c.witnessProblem(g))
	} else {
		add(c.groupProblem(g))
	}
	add(fullProblem(g))
	for _, p := range g.Slots {
		problem := c.slotProblem(g, p)
		if lost[p.Zone] {
			problem.many = remedy{what: "voters, all those in zone " + p.Zone + ", do not answer",
				advice: "Look at that zone's hosts and its network, and stop any drain or upgrade elsewhere."}
		}
		add(problem)
		add(c.certificateProblem(p, now))
	}
	for _, addr := range g.revoked {
		host := fleet.HostOf(addr)
		add(Problem{
			Health: Healthy, What: fmt.Sprintf("a process runs at %s, though its host has been removed or revoked", addr),
			Advice: "The voters refuse it. Switch " + host + " off.",
		}.orMany("processes run on " + host + ", though it has been removed or revoked"))
	}
	for _, p := range g.Others {
		if v := (fleet.Voter{Group: g.Number, Slot: p.Slot}); c.fleet.SecondHome(v) == g.Slots[p.Slot].Addr {
			add(Problem{
				What:   fmt.Sprintf("slot %d has moved to %s, and fleet.toml has yet to say so", p.Slot, c.fleet.SecondHome(v)),
				Advice: "If the `muster rebalance` or `muster host remove` has stopped, run it again.",
			}.orMany("slots have moved, and fleet.toml has yet to say so"))
		} else if p.is(voter.Refused) {
			add(Problem{
				What:    fmt.Sprintf("a second process for slot %d, at %s, is refused: %s", p.Slot, p.Addr, p.Reason),
				Advice:  "It can do no harm. Stop it, or give it the slot:",
				Command: c.replaceCommand(g, p),
				many:    remedy{"second processes are refused", "They can do no harm, and may be stopped. To see a group's:", c.Command("status", "--group G")},
			})
		} else if p.isHeldOff() {
			add(Problem{
				What:    fmt.Sprintf("a second process for slot %d, at %s, is waiting: %s", p.Slot, p.Addr, p.Reason),
				Advice:  "Stop it if it must never take over, or give it the slot now:",
				Command: c.replaceCommand(g, p),
				many:    remedy{"second processes are waiting for their voters to die", "Stop those that must never take over. To see a group's:", c.Command("status", "--group G")},
			})
		}
	}
	return problems
}

func (c *Client) groupProblem(g *Group) Problem {
	p := Problem{Health: g.Health, Evidence: g.evidence(), Command: c.recoverCommand(g.Number)}
	switch {
	case g.RolledBack():
		return c.rollbackProblem(g)
	case !g.Health.Serving() && g.doubts(evidence.WitnessSilent):
		return awaitingWitnessProblem(g)
	case g.Health == Latched:
		return c.latchProblem(g)
	case g.Health == Restoring:
		p.What, p.Advice = "it is closed for a restore", "If the restore has stopped, run it again:"
		p.Command = c.Command("restore", "--from FOLDER")
		return p.orMany("groups are closed for a restore")
	case g.Health == Emptied:
		p.What = "it was formed, and now all five of its disks are empty"
		p.Advice = "Check the mounts, or restore the disks. To start it again with no sessions:"
		p.many = remedy{"groups were formed, and now all their disks are empty", "Check the mounts, or restore the disks. To start them again with no sessions:", c.Command("recover", "--all")}
	case g.Health == Unformed:
		p.What, p.Advice, p.Command = "it has not been formed", "If the fleet is new:", c.Command("form", "")
		return p.orMany("groups have not been formed")
	case g.deadEnd != "":
		p.What = "its clients are not served: " + g.deadEnd
		p.Advice, p.Command = "The voters mend that within seconds. If it lasts, check where that name leads from here and from their hosts.", ""
		p.many = remedy{"groups send their clients where they are not served", "If it lasts, check where the voters' names lead. For one group's details:", c.Command("status", "--group G")}
	case g.Health == Unavailable && g.awaitsHolders():
		return awaitingHoldersProblem(g)
	case g.Health == Unavailable && g.answers():
		p.What = "it has no leader"
		p.Advice, p.Command = "It goes on by itself when three live voters can reach each other, or all five slots have a process.", ""
		p.many = remedy{"groups have no leader", "Each goes on by itself when three live voters can reach each other, or all five slots have a process.", ""}
	case g.Health == Unavailable && g.count(Process.withholds) == 0 && g.count(Process.isHiddenByDNS) == 0:
		p.What, p.Command = "none of its voters answers, so its sessions are unavailable", ""
		p.many = remedy{what: "groups have no voter that answers, so their sessions are unavailable"}
	default:
		return Problem{}
	}
	return p
}

// fullProblem allows a margin, since a write is refused if it would pass the limit.
func fullProblem(g *Group) Problem {
	leader := g.leader()
	if leader == nil || leader.status.StoreLimit == 0 || leader.status.StoreBytes*100 < leader.status.StoreLimit*95 {
		return Problem{}
	}
	return Problem{
		What: fmt.Sprintf("it is nearly full, with %s of the %s at which writes get OOM",
			Size(leader.status.StoreBytes), Size(leader.status.StoreLimit)),
		Advice: "Unsubscribe consumers that are gone, add groups with `muster resize`, or raise max_store_mib.",
	}.orMany("groups are nearly full")
}

func (c *Client) slotProblem(g *Group, p Process) Problem {
	who := fmt.Sprintf("slot %d, at %s,", p.Slot, p.Addr)
	switch {
	case p.Condition == Down:
		return c.downProblem(g, p)
	case p.is(voter.Refused) && p.status.Grounds == evidence.OlderBuild:
		return Problem{What: fmt.Sprintf("%s is refused: %s", who, p.Reason), Advice: "Start it with the build that the other voters run."}
	case p.is(voter.Refused):
		return Problem{
			What:    fmt.Sprintf("%s is refused: %s", who, p.Reason),
			Advice:  "Start the slot on its own disk, or have this process rebuilt from the other voters:",
			Command: c.replaceCommand(g, p),
			many:    remedy{"slots have only a refused process", "Start them on their own disks, or have them rebuilt from the other voters:", c.Command("replace", "--all")},
		}
	case p.status.Stalled:
		return Problem{What: who + " is stalled", Advice: "Look at its disk, and at the load on its host.",
			many: remedy{what: "voters on " + fleet.HostOf(p.Addr) + " are stalled", advice: "Look at that host's disk and load."}}
	case g.Health.Serving() && !p.Condition.Serving(), g.Health == Unavailable && p.is(voter.Waiting):
		return Problem{What: fmt.Sprintf("%s is not serving: %s", who, p.Reason), many: remedy{what: "voters say: " + p.Reason}}
	}
	return Problem{}
}

func (c *Client) downProblem(g *Group, p Process) Problem {
	host := fleet.HostOf(p.Addr)
	problem := Problem{What: fmt.Sprintf("slot %d is down: %s", p.Slot, p.Reason)}
	if refusal, ok := errors.AsType[*refusedError](p.err); ok {
		problem.What = fmt.Sprintf("slot %d will not tell its status: %s", p.Slot, p.Reason)
		problem.Advice = "Check MUSTER_USER and MUSTER_PASSWORD if you use them, and that it and this folder have the same fleet.toml and credentials."
		problem.many = remedy{what: "voters will not tell their status: " + refusal.sentence,
			advice: "Check MUSTER_USER and MUSTER_PASSWORD if you use them, and that the voters and this folder have the same fleet.toml and credentials."}
		return problem
	}
	if lacksAddress(p.err) {
		return unresolvedProblem(p)
	}
	if fleet.IsOutOfDate(p.err) {
		problem.Advice = "Correct this machine's clock, or if that is right, run:"
		problem.Command = c.Command("rotate certificates", "--unchecked")
		return problem.orMany("voters have certificates that are out of date")
	}
	if untrusted(p.err) {
		problem.Advice, problem.Command = "If the authority has been rotated from another folder, copy that one's "+
			"operator/ here, and run:", c.Command("pull", "")
		return problem.orMany("voters have certificates from an authority that this folder does not know")
	}
	if !errors.Is(p.err, syscall.ECONNREFUSED) {
		problem.Advice = "Look at its process, its host and the network."
		if g.Health.Serving() {
			problem.Advice += " Another process may safely be started for the slot meanwhile."
		}
		problem.many = remedy{what: "voters on " + host + " do not answer", advice: "Look at that host and its network. For one group's details:", command: c.Command("status", "--group G")}
		return problem
	}
	problem.Advice, problem.Command = "Start it, on its own disk or an empty one:", c.Command("serve", "%s --slot %d", witness.GroupFlag(g.Number), p.Slot)
	problem.many = remedy{"voters on " + host + " are not running", "If none is running there, start them all:", c.Command("up", "--host %s", host)}
	if host == fleet.DefaultHost {
		problem.many.command = c.Command("up", "")
	} else if c.fleet.Bundle() != nil { // so this folder is not the one that runs the voter
		problem.Advice = "Start `muster up` on " + host + ", or if that is running, read its output. " +
			"Only if the host is gone for good:"
		problem.Command = c.Command("host remove", "%s --gone", host)
		problem.many.advice, problem.many.command = problem.Advice, problem.Command
	}
	return problem
}

func (c *Client) certificateProblem(p Process, now time.Time) Problem {
	if p.Condition != Down && p.status.Credentials.Unusable != "" {
		return Problem{
			What: fmt.Sprintf("slot %d could not start again: %s", p.Slot, p.status.Credentials.Unusable),
			many: remedy{what: "voters cannot use their certificates' files, and so could not start again",
				advice: "Check the clocks. For one group's details:", command: c.Command("status", "--group G")},
		}
	} else if p.Condition == Down || p.status.Credentials.Expires.Sub(now) > expiryWarning {
		return Problem{}
	} else if date := p.status.Credentials.Expires.Format(time.DateOnly); p.status.Credentials.WithAuthority {
		return Problem{
			What:    fmt.Sprintf("the authority of slot %d's certificate expires on %s", p.Slot, date),
			Command: c.Command("rotate authority begin", ""),
		}.orMany("certificates will be refused when their authority expires, on " + date)
	}
	return Problem{
		What:    fmt.Sprintf("the certificate of slot %d expires on %s", p.Slot, p.status.Credentials.Expires.Format(time.DateOnly)),
		Command: c.Command("rotate certificates", ""),
	}.orMany("certificates are about to expire")
}

// merge tells like problems as one, so that a dead host is a line and not a page.
func merge(problems []Problem) []Problem {
	alike := map[remedy][]Problem{}
	for _, p := range problems {
		alike[p.many] = append(alike[p.many], p)
	}
	merged := []Problem{}
	for _, p := range problems {
		switch like := alike[p.many]; {
		case len(like) >= mergeFrom && p.many.what != "":
			gravest := slices.MinFunc(like, func(a, b Problem) int { return a.Health.severity() - b.Health.severity() })
			merged = append(merged, Problem{
				Group: WholeFleet, Health: gravest.Health, Advice: cmp.Or(p.many.advice, adviceFor(like)), Command: p.many.command,
				What: fmt.Sprintf("%d %s (%s)", len(like), p.many.what, groupsOf(like)),
			})
			delete(alike, p.many)
		case len(like) > 0:
			merged = append(merged, p)
		}
	}
	return merged
}

// adviceFor gives each distinct advice of some problems once, and says which groups it is for.
func adviceFor(problems []Problem) string {
	var parts []string
	for rest := slices.Clone(problems); len(rest) > 0; {
		advice := rest[0].Advice
		same := slices.DeleteFunc(slices.Clone(rest), func(p Problem) bool { return p.Advice != advice })
		if len(same) == len(problems) {
			return advice
		}
		rest = slices.DeleteFunc(rest, func(p Problem) bool { return p.Advice == advice })
		if len(rest) > 0 { // only the last leads on to the command
			advice = strings.TrimSuffix(advice, ":") + "."
		}
		parts = append(parts, "("+groupsOf(same)+") "+advice)
	}
	return strings.Join(parts, " ")
}

// groupsOf names the first few groups that have these problems.
func groupsOf(problems []Problem) string {
	var numbers []string
	for _, p := range problems {
		numbers = append(numbers, strings.TrimPrefix(witness.GroupName(p.Group), "group "))
	}
	numbers = slices.Compact(numbers)
	if len(numbers) == 1 {
		return witness.GroupName(problems[0].Group)
	}
	return "groups " + FirstFew(numbers)
}
