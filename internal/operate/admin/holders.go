package admin

import (
	"fmt"
	"slices"
	"strings"

	"example.com/muster/internal/operate/fleet"
	"example.com/muster/internal/protocol/evidence"
)

// A Holder is a voter of another group that keeps a group's marks, as the group's leader sees it.
type Holder struct {
	fleet.Voter
	Machine string `json:"machine"`
	// Silent means that it does not answer the leader.
	Silent bool `json:"silent,omitzero"`
	// Colocated means that one of the group's own voters is on its machine, so that the two may be restored together.
	Colocated bool `json:"colocated,omitzero"`
}

// findHolders fills in the holders of the groups that have a leader. Their processes must have been located.
func (c *Client) findHolders(groups []*Group) {
	byNumber := map[int]*Group{}
	for _, g := range groups {
		byNumber[g.Number] = g
	}
	for _, g := range groups {
		g.Holders = nil
		leader := slices.IndexFunc(g.Slots[:], func(p Process) bool { return p.Condition == Leader })
		if leader < 0 {
			continue
		}
		for _, told := range g.Slots[leader].status.Holders {
			h := Holder{Voter: fleet.Voter(told.Place), Silent: told.Silent}
			if c.fleet.Has(h.Group, h.Slot) != nil {
				continue
			}
			h.Machine = fleet.HostOf(c.fleet.Addr(h.Group, h.Slot))
			if other := byNumber[h.Group]; other != nil {
				h.Machine = other.Slots[h.Slot].Machine
			}
			h.Colocated = g.count(func(p Process) bool { return p.Machine == h.Machine }) > 0
			g.Holders = append(g.Holders, h)
		}
	}
}

func (g *Group) countHolders(test func(Holder) bool) int {
	return len(slices.DeleteFunc(slices.Clone(g.Holders), func(h Holder) bool { return !test(h) }))
}

func silent(h Holder) bool    { return h.Silent }
func colocated(h Holder) bool { return h.Colocated }

// holderProblem is for a group that has no holder left. One is enough to notice a rollback.
func holderProblem(g *Group) Problem {
	if len(g.Holders) == 0 || g.countHolders(silent) < len(g.Holders) {
		return Problem{}
	}
	return Problem{
		What: "none of its holders answers, so a rollback of its disks would not be noticed",
		Advice: "Start the other groups' voters, and let UDP through between peer ports. " +
			"They also need this build and the same routes.pub.",
	}.orMany("groups have no holder that answers, so a rollback of their disks would not be noticed")
}

// awaitsHolders reports whether a group would restart if the holders of its marks answered.
func (g *Group) awaitsHolders() bool {
	return slices.ContainsFunc(g.running(), func(p Process) bool {
		return slices.Contains(p.status.Doubts, evidence.HoldersSilent)
	})
}

// awaitingHoldersProblem advises no recovery, which would write off the very evidence that the group waits for.
func awaitingHoldersProblem(g *Group) Problem {
	return Problem{
		Health: Unavailable, Evidence: g.evidence(),
		What: "it is waiting for the holders of its marks, and will restart by itself when they answer",
		Advice: "Start the other groups' voters, on empty disks if theirs are lost, and let UDP through between peer ports. " +
			"They need the same fleet.toml, routes.pub and hints.key.",
	}.orMany("groups are waiting for the holders of their marks, and will restart by themselves when those answer")
}

// holders lists one group's holders, or sums up those of several if anything is amiss.
func (p Printer) holders(groups []*Group) {
	if len(groups) == 1 {
		p.holdersOf(groups[0])
		return
	}
	var withSilent, withColocated, allColocated int
	for _, g := range groups {
		withSilent += min(1, g.countHolders(silent))
		if n := g.countHolders(colocated); n > 0 && n == len(g.Holders) {
			allColocated++
		} else if n > 0 {
			withColocated++
		}
	}
	for _, line := range []struct {
		groups int
		what   string
	}{
		{withSilent, "some holders do not answer"},
		{withColocated, "some holders share a machine with the group"},
		{allColocated, "all holders share a machine with the group, so a restore of whole machines would not be noticed"},
	} {
		if line.groups > 0 {
			p.printf("Marks: for %s, %s.\n", Count(line.groups, "group"), line.what)
		}
	}
}

func (p Printer) holdersOf(g *Group) {
	var names []string
	for _, h := range g.Holders {
		name := h.String()
		if h.Silent {
			name += " (silent)"
		} else if h.Colocated {
			name += " (co-located)"
		}
		names = append(names, name)
	}
	if len(names) > 0 {
		p.printf("  Its marks are held by %s.\n", strings.Join(names, ", "))
	}
}

// missingEntries returns how many committed entries a latched group is known to have lost.
func (g *Group) missingEntries() (missing uint64) {
	for _, p := range g.running() {
		missing = max(missing, p.status.MissingEntries)
	}
	return missing
}

// rollbackProblem is the latch of a group whose disks are older than its marks.
func (c *Client) rollbackProblem(g *Group) Problem {
	const advice = "Waiting will not help. If the newer disks still exist, start the voters on them, and nothing is lost. To go on from the old data, see what a recovery would lose:"
	return Problem{
		Health: Latched, Evidence: g.evidence(), Advice: advice, Command: c.recoverCommand(g.Number),
		What: fmt.Sprintf("it has been rolled back: its disks lack at least %d entries that it had committed, so it serves nothing", g.missingEntries()),
		many: remedy{"groups have been rolled back, and will not serve their old data", advice, c.Command("recover", "--all")},
	}
}

// RolledBack reports whether the group is latched because its disks are older than its marks.
func (g *Group) RolledBack() bool { return g.Health == Latched && g.missingEntries() > 0 }
