package health

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"example.com/muster/internal/config/bundle"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
)

// bundles compares each voter's bundle with the folder's. What merely waits for the operator is only advice.
func (in *inspection) bundles() (Result, []admin.Problem) {
	advice, own := append(in.awaitingRestart(), in.rotating()...), in.Config.Bundle()
	if own == nil {
		return notMade, advice
	}
	that := func(relation bundle.Relation) func(admin.Process) bool {
		return func(p admin.Process) bool { return p.Status.Bundle != "" && in.relations[p.Status.Bundle] == relation }
	}
	failures := slices.Concat(
		in.byHost(that(bundle.Older), fmt.Sprintf("behind version %d of the fleet's files", own.Version()),
			"A running `muster up` catches up within seconds. If it does not, this offers the files again, and says why:"),
		in.byHost(that(bundle.Split), "on the other side of a split: two operators changed the fleet's files at once",
			"Nothing is lost. This merges the changes:"))
	advice = append(advice, asAdvice(slices.Concat(
		in.byHost(func(p admin.Process) bool { return p.Status.Bundle == "" },
			"without a bundle, so changes do not reach that host",
			"Upgrade its voters if they are of an earlier build. Then run:"),
		in.unpublished()), in.Command("apply", ""))...)
	advice = append(advice, asAdvice(slices.Concat(
		in.byHost(that(bundle.Newer), "ahead of this folder", "Bring it up to date:"),
		in.byHost(that(bundle.Foreign), "using a bundle that this folder cannot check", "Try:"),
	), in.Command("pull", ""))...)
	advice = append(advice, in.relocating()...)
	for i := range failures {
		failures[i].Command = in.Command("apply", "")
	}
	if in.Config.AcceptsComments() && !in.Config.SharesOneFolder() { // where the voters read the password file itself
		failures = append(failures, admin.Problem{Group: admin.WholeFleet, Health: admin.Degraded,
			What: "The hosts take the words of a comment in the password file for passwords", Advice: "This ends that:", Command: in.Command("upgrade", "")})
	}
	result, _ := failedBy(failures)
	return result, append(failures, advice...)
}

// logins is made only while it fails.
func (in *inspection) logins() (Result, []admin.Problem) {
	problems := in.byHost(func(p admin.Process) bool { return p.Status.RefusesLogins },
		"refusing every login, for want of a majority to compare users with", "Open the voters' HTTP ports to each other.")
	if problems == nil {
		return notMade, nil
	}
	return Failed, problems
}

// adviseOnlyPullIfBehind withholds the cures for the whole fleet if the folder is out of date.
// It may lack groups, moves or keys, so what it finds wrong may be its own fault.
func (in *inspection) adviseOnlyPullIfBehind() {
	if !slices.Contains(slices.Collect(maps.Values(in.relations)), bundle.Newer) {
		return
	}
	for i := range in.Problems {
		if p := &in.Problems[i]; p.Group == admin.WholeFleet && p.Health != admin.Healthy {
			p.Advice, p.Command = "This folder is out of date. Before anything else, run:", in.Command("pull", "")
		}
	}
}

func (in *inspection) unpublished() []admin.Problem {
	if edited := in.Config.Unpublished(); len(edited) > 0 && in.Config.JoinedAs() == "" {
		return []admin.Problem{{Group: admin.WholeFleet, Advice: "To publish that:",
			What: "This folder's " + strings.Join(edited, " and ") + " has been edited since it was published"}}
	}
	return nil
}

func (in *inspection) rotating() []admin.Problem {
	if len(in.Config.Authorities()) < 2 {
		return nil
	}
	return []admin.Problem{{Group: admin.WholeFleet, Health: admin.Healthy, What: "A rotation of the authority is unfinished, so the old one is still trusted",
		Advice: "In the folder that began it, take the steps that are left: `muster rotate authority switch`, and then `finish`."}}
}

// relocating names the voters that have a second home, since a command that was killed leaves no other sign of them.
func (in *inspection) relocating() []admin.Problem {
	moves := slices.DeleteFunc(in.Config.Relocations(), func(m fleet.Relocation) bool { return in.Config.IsLost(m.From) })
	if len(moves) == 0 {
		return nil
	}
	what := fmt.Sprintf("The move of %v to %s has begun", moves[0].Voter, moves[0].To)
	if len(moves) > 1 {
		what += ", with " + admin.Count(len(moves)-1, "other")
	}
	return []admin.Problem{{Group: admin.WholeFleet, Health: admin.Healthy, What: what,
		Advice: "If the `muster rebalance` or `muster host remove` has stopped, run it again."}}
}

func (in *inspection) awaitingRestart() []admin.Problem {
	var names []string
	for _, g := range in.everyGroup() {
		for _, p := range g.Running() {
			names = append(names, p.Status.AwaitingRestart...)
		}
	}
	slices.Sort(names)
	return asAdvice(in.byHost(
		func(p admin.Process) bool { return len(p.Status.AwaitingRestart) > 0 },
		"waiting for a restart to use a change of "+strings.Join(slices.Compact(names), ", "),
		"Restart them a few at a time. On hosts, this does that:"), in.Command("restart", ""))
}

// asAdvice makes problems fail no check, and gives them a command.
func asAdvice(problems []admin.Problem, command string) []admin.Problem {
	for i := range problems {
		problems[i].Health, problems[i].Command = admin.Healthy, command
	}
	return problems
}

// revocations is made only while a host that has been called dead still has its keys.
func (in *inspection) revocations() (Result, []admin.Problem) {
	hosts := in.Config.Gone()
	if len(hosts) == 0 {
		return notMade, nil
	}
	return Failed, []admin.Problem{{
		Group: admin.WholeFleet, Health: admin.Degraded,
		What:    fmt.Sprintf("The removal of %s has not finished, so the keys on those disks are still good", admin.FirstFew(hosts)),
		Advice:  "Unless that command is still running, run it again once every group serves:",
		Command: in.Command("host remove", "%s --gone", strings.Join(hosts, " ")),
	}}
}
