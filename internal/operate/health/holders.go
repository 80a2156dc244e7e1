package health

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/marks"
)

// findHolders fills in the holders of the groups that have a leader. Their processes must have been located.
func findHolders(c *admin.Client, groups []*admin.Group) {
	byNumber := map[int]*admin.Group{}
	for _, g := range groups {
		byNumber[g.Number] = g
	}
	for _, g := range groups {
		g.Holders = nil
		leader := slices.IndexFunc(g.Slots[:], func(p admin.Process) bool { return p.Condition == admin.Leader })
		if leader < 0 {
			continue
		}
		for _, told := range g.Slots[leader].Status.Holders {
			h := admin.Holder{Voter: fleet.Voter(told.Place), Silent: told.Silent}
			if c.Config.Has(h.Group, h.Slot) != nil {
				continue
			}
			h.Machine = fleet.HostOf(c.Config.Addr(h.Group, h.Slot))
			if other := byNumber[h.Group]; other != nil {
				h.Machine = other.Slots[h.Slot].Machine
			}
			h.Colocated = g.CountSlots(func(p admin.Process) bool { return p.Machine == h.Machine }) > 0
			g.Holders = append(g.Holders, h)
		}
	}
}

func countHolders(g *admin.Group, test func(admin.Holder) bool) int {
	return len(slices.DeleteFunc(slices.Clone(g.Holders), func(h admin.Holder) bool { return !test(h) }))
}

func silent(h admin.Holder) bool    { return h.Silent }
func colocated(h admin.Holder) bool { return h.Colocated }

// holdersPass judges a group's holders by a rule of package marks, counting those that pass a test.
// It is true of a group that has no leader, or no holders.
func holdersPass(
	g *admin.Group, rule func(int, []marks.Place, func(marks.Place) bool) bool, test func(marks.HolderStatus) bool,
) bool {
	var places, passed []marks.Place
	if leader := g.Leader(); leader != nil {
		for _, h := range leader.Status.Holders {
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
func (in *inspection) marks() (Result, []admin.Problem) {
	if in.Config.Groups == 1 || in.Config.HasWitnesses() {
		return notMade, nil
	}
	result := Passed
	var unstored []admin.Problem
	health, effect := admin.Degraded, "so a rollback of the disks would not be noticed"
	for _, g := range in.Groups {
		leader := g.Leader()
		switch {
		case leader == nil:
		case leader.Status.MarksLate >= marks.LateAfter || !holdersPass(g, marks.IsStored, notSilent):
			result, unstored = Failed, append(unstored, admin.Problem{Group: g.Number})
			if leader.Status.RefusesWrites {
				health, effect = admin.Unavailable, "so writes are refused"
			}
		case !holdersPass(g, marks.IsStored, storing):
			result = Failed
		}
	}
	if len(unstored) == 0 {
		return result, nil
	}
	return result, []admin.Problem{{
		Group: admin.WholeFleet, Health: health, Advice: holdersAdvice,
		What: fmt.Sprintf("Too few holders are storing the marks of %s, %s", admin.GroupsOf(unstored), effect),
	}}
}

const holdersAdvice = "Start the other groups' voters, on empty disks if theirs are lost, " +
	"and let UDP through between peer ports. They need the same fleet.toml, routes.pub and hints.key."

// holdersPatience allows for a leader to repeat its mark a few times.
const holdersPatience = 10 * time.Second

// AwaitHolders waits a while until the leaders of some groups, or with none of all, have heard from as many holders as a
// roll call would. Then none of those groups has been rolled back unnoticed, and marks under new keys can be delivered.
func AwaitHolders(ctx context.Context, c *admin.Client, numbers ...int) error {
	if c.Config.HasWitnesses() {
		return nil
	}
	return awaitLeaders(ctx, c, numbers, "too few holders of its marks answer", func(g *admin.Group) bool {
		return g.Leader().Status.MarksLate < marks.LateAfter && holdersPass(g, marks.AreHeard, storing)
	})
}

// AwaitStoredMarks waits a while until the leaders of some groups, or with none of all,
// have a mark stored under the keys that the folder has now. With witnesses, it waits until each record has had a note.
func AwaitStoredMarks(ctx context.Context, c *admin.Client, numbers ...int) error {
	if c.Config.HasWitnesses() {
		return awaitLeaders(ctx, c, numbers, "not all its witnesses have recorded its era", (*admin.Group).IsNoted)
	}
	f, err := fleet.Load(c.Config.Dir)
	if err != nil {
		return err
	}
	layout, err := f.Layout()
	if err != nil {
		return err
	}
	return awaitLeaders(ctx, c, numbers, "too few holders have stored its latest marks", func(g *admin.Group) bool {
		key := g.Leader().Status.MarksKey // which is empty if it has no holders
		return (key == "" || key == marks.NameOf(layout.GroupKeys[g.Number])) && holdersPass(g, marks.IsStored, storing)
	})
}

// AwaitRemainingHolders waits a while until the marks that are to outlast a shrink are being stored by groups that do too.
// Only a fleet that shrinks to two groups retires a neighbour of one that remains, unless it keeps no holders at all.
//
// They must have the latest mark that any holder had when the wait began. That is enough once the other groups
// are empty, since no write is then saved on those groups' word.
//
// If the client's fleet has shrunk already, each leader must have taken that up, and had a new mark stored since.
func AwaitRemainingHolders(ctx context.Context, c *admin.Client, remaining int) error {
	if remaining != 2 || c.Config.HasWitnesses() {
		return nil
	}
	const failure = "too few holders in the other remaining group are storing its marks, which only the retired groups may have"
	latest := map[int]uint64{}
	return awaitLeaders(ctx, c, []int{0, 1}, failure, func(g *admin.Group) bool {
		holders := g.Leader().Status.Holders
		if g.CountSlots(func(p admin.Process) bool { return p.Status.Owners != 0 && p.Status.Owners != g.Leader().Status.Owners }) > 0 {
			return false // a successor might not know which groups are empty
		}
		if latest[g.Number] == 0 {
			for _, h := range holders {
				latest[g.Number] = max(latest[g.Number], h.Has)
			}
		}
		retired := func(h marks.HolderStatus) bool { return h.Group >= c.Config.Groups }
		return !slices.ContainsFunc(holders, retired) && holdersPass(g, marks.IsStored, func(h marks.HolderStatus) bool {
			return h.Group < remaining && storing(h) && h.Has >= latest[g.Number]
		})
	})
}

// awaitLeaders waits until each group has had a leader that has records or has made a mark, and has passed a test.
func awaitLeaders(ctx context.Context, c *admin.Client, numbers []int, failure string, test func(*admin.Group) bool) error {
	if c.Config.Groups == 1 && !c.Config.HasWitnesses() {
		return nil
	} else if len(numbers) == 0 {
		numbers = c.EveryGroup()
	}
	for began := time.Now(); ; {
		looked := time.Now()
		pending := slices.DeleteFunc(c.LookGently(ctx, numbers), func(g *admin.Group) bool {
			return g.Leader() != nil && len(g.Leader().Status.Holders)+len(g.Leader().Status.Records) > 0 && test(g)
		})
		if len(pending) == 0 {
			return nil
		}
		numbers = nil
		for _, g := range pending {
			numbers = append(numbers, g.Number)
		}
		if looked.Sub(began) > holdersPatience || !admin.Pause(ctx, admin.RestAfter(looked)) {
			return fmt.Errorf("group %d: %s: see `%s`", numbers[0], failure, c.StatusCommand(numbers[0]))
		}
	}
}

// awaitsHolders reports whether a group would restart if the holders of its marks answered.
func awaitsHolders(g *admin.Group) bool {
	return slices.ContainsFunc(g.Running(), func(p admin.Process) bool {
		return slices.Contains(p.Status.Doubts, evidence.HoldersSilent)
	})
}

// awaitingHoldersProblem advises no recovery, which would write off the very evidence that the group waits for.
func awaitingHoldersProblem(g *admin.Group) admin.Problem {
	return admin.Problem{
		Health: admin.Unavailable, Evidence: g.Evidence(),
		What:   "it is waiting for the holders of its marks, and will restart by itself when they answer",
		Advice: holdersAdvice,
	}.OrMany("groups are waiting for the holders of their marks, and will restart by themselves when those answer")
}

// printHolders lists one group's holders, or sums up those of several if anything is amiss.
func printHolders(p admin.Printer, groups []*admin.Group) {
	if len(groups) == 1 {
		printHoldersOf(p, groups[0])
		return
	}
	var withSilent, withColocated, allColocated int
	for _, g := range groups {
		withSilent += min(1, countHolders(g, silent))
		if n := countHolders(g, colocated); n > 0 && n == len(g.Holders) {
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
			p.Printf("Marks: for %s, %s.\n", admin.Count(line.groups, "group"), line.what)
		}
	}
}

func printHoldersOf(p admin.Printer, g *admin.Group) {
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
		p.Printf("  Its marks are held by %s.\n", strings.Join(names, ", "))
	}
}

// missingEntries returns how many committed entries a latched group is known to have lost.
func missingEntries(g *admin.Group) (missing uint64) {
	for _, p := range g.Running() {
		missing = max(missing, p.Status.MissingEntries)
	}
	return missing
}

// rollbackProblem is the latch of a group whose disks are older than its marks.
func rollbackProblem(c *admin.Client, g *admin.Group) admin.Problem {
	const advice = "Waiting will not help. If the newer disks still exist, start the voters on them, and nothing is lost. To go on from the old data, see what a recovery would lose:"
	return admin.Problem{
		Health: admin.Latched, Evidence: g.Evidence(), Advice: advice, Command: c.RecoverCommand(g.Number),
		What: fmt.Sprintf("it has been rolled back: its disks lack at least %d entries that it had committed, so it serves nothing", missingEntries(g)),
		Many: admin.Remedy{What: "groups have been rolled back, and will not serve their old data", Advice: advice, Command: c.Command("recover", "--all")},
	}
}

// RolledBack reports whether the group is latched because its disks are older than its marks.
func RolledBack(g *admin.Group) bool { return g.Health == admin.Latched && missingEntries(g) > 0 }
