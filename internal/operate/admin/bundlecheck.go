package admin

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"example.com/muster/internal/config/bundle"
)

// bundles compares each voter's bundle with the folder's. What merely waits for the operator is only advice.
func (in *inspection) bundles() (Result, []Problem) {
	advice, own := append(in.awaitingRestart(), in.rotating()...), in.fleet.Bundle()
	if own == nil {
		return notMade, advice
	}
	that := func(relation bundle.Relation) func(Process) bool {
		return func(p Process) bool { return p.status.Bundle != "" && in.relations[p.status.Bundle] == relation }
	}
	failures := slices.Concat(
		in.byHost(that(bundle.Older), fmt.Sprintf("behind version %d of the fleet's files", own.Version()),
			"A running `muster up` catches up within seconds. If it does not, this offers the files again, and says why:"),
		in.byHost(that(bundle.Split), "on the other side of a split: two operators changed the fleet's files at once",
			"Nothing is lost. This merges the changes:"))
	advice = append(advice, asAdvice(slices.Concat(
		in.byHost(func(p Process) bool { return p.status.Bundle == "" },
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
	result, _ := failedBy(failures)
	return result, append(failures, advice...)
}

// adviseOnlyPullIfBehind withholds the cures for the whole fleet if the folder is out of date.
// It may lack groups, moves or keys, so what it finds wrong may be its own fault.
func (in *inspection) adviseOnlyPullIfBehind() {
	if !slices.Contains(slices.Collect(maps.Values(in.relations)), bundle.Newer) {
		return
	}
	for i := range in.Problems {
		if p := &in.Problems[i]; p.Group == WholeFleet && p.Health != Healthy {
			p.Advice, p.Command = "This folder is out of date. Before anything else, run:", in.Command("pull", "")
		}
	}
}

// relationsOf says how each bundle that a voter has stands to the folder's, if that has one.
func (c *Client) relationsOf(groups []*Group) map[string]bundle.Relation {
	own := c.fleet.Bundle()
	if own == nil {
		return nil
	}
	relations := map[string]bundle.Relation{own.ID(): bundle.Same}
	for _, g := range groups {
		for _, p := range g.running() {
			if _, known := relations[p.status.Bundle]; !known && p.status.Bundle != "" {
				relations[p.status.Bundle] = c.relationOf(p, own)
			}
		}
	}
	return relations
}

// relationOf says how a voter's bundle stands to the folder's, or Foreign if that is unknown.
func (c *Client) relationOf(p Process, own *bundle.Bundle) bundle.Relation {
	if own.Includes(p.status.Bundle) {
		return bundle.Older
	}
	if s := NewExchange(c.fleet, "").ask(context.Background(), "", []string{p.Addr}, own); s.err == nil {
		return s.head.Compare(own)
	}
	return bundle.Foreign
}

func (in *inspection) unpublished() []Problem {
	if edited := in.fleet.Unpublished(); len(edited) > 0 && in.fleet.JoinedAs() == "" {
		return []Problem{{Group: WholeFleet, Advice: "To publish that:",
			What: "This folder's " + strings.Join(edited, " and ") + " has been edited since it was published"}}
	}
	return nil
}

func (in *inspection) rotating() []Problem {
	if len(in.fleet.Authorities()) < 2 {
		return nil
	}
	return []Problem{{Group: WholeFleet, Health: Healthy, What: "A rotation of the authority is unfinished, so the old one is still trusted",
		Advice: "In the folder that began it, take the steps that are left: `muster rotate authority switch`, and then `finish`."}}
}

// relocating names the voters that have a second home, since a command that was killed leaves no other sign of them.
func (in *inspection) relocating() []Problem {
	moves := in.fleet.Relocations()
	if len(moves) == 0 {
		return nil
	}
	what := fmt.Sprintf("The move of %v to %s has begun", moves[0].Voter, moves[0].To)
	if len(moves) > 1 {
		what += ", with " + Count(len(moves)-1, "other")
	}
	return []Problem{{Group: WholeFleet, Health: Healthy, What: what,
		Advice: "If the `muster rebalance` or `muster host remove` has stopped, run it again."}}
}

func (in *inspection) awaitingRestart() []Problem {
	var names []string
	for _, g := range in.Groups {
		for _, p := range g.running() {
			names = append(names, p.status.AwaitingRestart...)
		}
	}
	slices.Sort(names)
	return asAdvice(in.byHost(
		func(p Process) bool { return len(p.status.AwaitingRestart) > 0 },
		"waiting for a restart to use a change of "+strings.Join(slices.Compact(names), ", "),
		"Restart them a few at a time. On hosts, this does that:"), in.Command("restart", ""))
}

// asAdvice makes problems fail no check, and gives them a command.
func asAdvice(problems []Problem, command string) []Problem {
	for i := range problems {
		problems[i].Health, problems[i].Command = Healthy, command
	}
	return problems
}
