package admin

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/marks"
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

// holdersPass judges a group's holders by a rule of package marks, counting those that pass a test.
// It is true of a group that has no leader, or no holders.
func (g *Group) holdersPass(
	rule func(int, []marks.Place, func(marks.Place) bool) bool, test func(marks.HolderStatus) bool,
) bool {
	var places, passed []marks.Place
	if leader := g.leader(); leader != nil {
		for _, h := range leader.status.Holders {
			places = append(places, h.Place)
			if test(h) {
				passed = append(passed, h.Place)
			}
		}
	}
	return rule(g.Number, places, func(p marks.Place) bool { return slices.Contains(passed, p) })
}

func notSilent(h marks.HolderStatus) bool { return !h.Silent }
func storing(h marks.HolderStatus) bool   { return !h.Silent && !h.Pending }

// marks requires that each leader's marks are being stored. A new leader fails with no problem, for a moment.
func (in *inspection) marks() (Result, []Problem) {
	if in.fleet.Groups == 1 || in.fleet.HasWitnesses() {
		return notMade, nil
	}
	result := Passed
	var unstored []Problem
	health, effect := Degraded, "so a rollback of the disks would not be noticed"
	for _, g := range in.Groups {
		leader := g.leader()
		switch {
		case leader == nil:
		case leader.status.MarksLate >= marks.LateAfter || !g.holdersPass(marks.IsStored, notSilent):
			result, unstored = Failed, append(unstored, Problem{Group: g.Number})
			if leader.status.RefusesWrites {
				health, effect = Unavailable, "so writes are refused"
			}
		case !g.holdersPass(marks.IsStored, storing):
			result = Failed
		}
	}
	if len(unstored) == 0 {
		return result, nil
	}
	return result, []Problem{{
		Group: WholeFleet, Health: health, Advice: holdersAdvice,
		What: fmt.Sprintf("Too few holders are storing the marks of %s, %s", groupsOf(unstored), effect),
	}}
}

const holdersAdvice = "Start the other groups' voters, on empty disks if theirs are lost, " +
	"and let UDP through between peer ports. They need the same fleet.toml, routes.pub and hints.key."

// holdersPatience allows for a leader to repeat its mark a few times.
const holdersPatience = 10 * time.Second

// AwaitHolders waits a while until the leaders of some groups, or with none of all, have heard from as many holders as a
// roll call would. Then none of those groups has been rolled back unnoticed, and marks under new keys can be delivered.
func (c *Client) AwaitHolders(ctx context.Context, numbers ...int) error {
	return c.awaitLeaders(ctx, numbers, "too few holders of its marks answer", func(g *Group) bool {
		return g.leader().status.MarksLate < marks.LateAfter && g.holdersPass(marks.AreHeard, storing)
	})
}

// checkMarked returns an error if a group's marks are overdue, since a parcel that it froze would not be sent.
func (g *Group) checkMarked() error {
	if leader := g.leader(); leader != nil && leader.status.MarksLate >= marks.OverdueAfter {
		return fmt.Errorf("group %d can give no hash slots away while its marks are not being stored", g.Number)
	}
	return nil
}

// AwaitStoredMarks waits a while until the leaders of some groups, or with none of all,
// have a mark stored under the keys that the folder has now. With witnesses, it waits until each record has had a note.
func (c *Client) AwaitStoredMarks(ctx context.Context, numbers ...int) error {
	if c.fleet.HasWitnesses() {
		return c.awaitLeaders(ctx, numbers, "not all its witnesses have recorded its era", (*Group).isNoted)
	}
	f, err := fleet.Load(c.fleet.Dir)
	if err != nil {
		return err
	}
	layout, err := f.Layout()
	if err != nil {
		return err
	}
	return c.awaitLeaders(ctx, numbers, "too few holders have stored its latest marks", func(g *Group) bool {
		key := g.leader().status.MarksKey // which is empty if it has no holders
		return (key == "" || key == marks.NameOf(layout.GroupKeys[g.Number])) && g.holdersPass(marks.IsStored, storing)
	})
}

// AwaitRemainingHolders waits a while until the marks that are to outlast a shrink are being stored by groups that do too.
// Only a fleet that shrinks to two groups retires a neighbour of one that remains, unless it keeps no holders at all.
//
// They must have the latest mark that any holder had when the wait began. That is enough once the other groups
// are empty, since no write is then saved on those groups' word.
//
// If the client's fleet has shrunk already, each leader must have taken that up, and had a new mark stored since.
func (c *Client) AwaitRemainingHolders(ctx context.Context, remaining int) error {
	if remaining != 2 {
		return nil
	}
	const failure = "too few holders in the other remaining group are storing its marks, which only the retired groups may have"
	latest := map[int]uint64{}
	return c.awaitLeaders(ctx, []int{0, 1}, failure, func(g *Group) bool {
		holders := g.leader().status.Holders
		if g.count(func(p Process) bool { return p.status.Owners != 0 && p.status.Owners != g.leader().status.Owners }) > 0 {
			return false // a successor might not know which groups are empty
		}
		if latest[g.Number] == 0 {
			for _, h := range holders {
				latest[g.Number] = max(latest[g.Number], h.Has)
			}
		}
		retired := func(h marks.HolderStatus) bool { return h.Group >= c.fleet.Groups }
		return !slices.ContainsFunc(holders, retired) && g.holdersPass(marks.IsStored, func(h marks.HolderStatus) bool {
			return h.Group < remaining && storing(h) && h.Has >= latest[g.Number]
		})
	})
}

// awaitLeaders waits until each group has had a leader that has made a mark, and has passed a test.
func (c *Client) awaitLeaders(ctx context.Context, numbers []int, failure string, test func(*Group) bool) error {
	if c.fleet.Groups == 1 {
		return nil
	} else if len(numbers) == 0 {
		numbers = c.everyGroup()
	}
	for began := time.Now(); ; {
		looked := time.Now()
		pending := slices.DeleteFunc(c.lookGently(ctx, numbers), func(g *Group) bool {
			return g.leader() != nil && len(g.leader().status.Holders) > 0 && test(g)
		})
		if len(pending) == 0 {
			return nil
		}
		numbers = nil
		for _, g := range pending {
			numbers = append(numbers, g.Number)
		}
		if looked.Sub(began) > holdersPatience || !pause(ctx, restAfter(looked)) {
			return fmt.Errorf("group %d: %s: see `%s`", numbers[0], failure, c.statusCommand(numbers[0]))
		}
	}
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
		What:   "it is waiting for the holders of its marks, and will restart by itself when they answer",
		Advice: holdersAdvice,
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
