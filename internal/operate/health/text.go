package health

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/protocol/voter"
)

const (
	// tableUpTo is the most groups that get a line each. More are shown as a map.
	tableUpTo  = 20
	groupsARow = 10
	// problemsShown bounds the problems in a report's text.
	problemsShown = 12
)

type symbol struct {
	condition admin.Condition
	letter    string
	colour    string // an ANSI attribute
}

var symbols = []symbol{
	{admin.Leader, "L", "32"}, {admin.Follower, ".", "32"}, {admin.Condition(voter.Joining), "j", "34"}, {admin.Condition(voter.Waiting), "w", "34"},
	{admin.Condition(voter.NoQuorum), "q", "33"}, {admin.Condition(voter.Refused), "R", "1;35"}, {admin.Condition(voter.RecoveryRequired), "!", "1;31"},
	{admin.Down, "x", "1;31"}, {admin.Condition(voter.Unformed), "u", "2"},
}

// PrintReport writes a report: in full for one group, and ever more briefly for more.
func PrintReport(p admin.Printer, r *Report) {
	if len(r.Groups) == 0 {
		printWitnesses(p, r)
		PrintProblems(p, r.Problems)
		return
	}
	printTotals(p, r.Fleet, r.Totals, r.Groups)
	printUnenrolled(p, r)
	printUnfinishedUpgrade(p, r.Upgrade)
	switch {
	case len(r.Groups) == 1:
		printGroup(p, r.Groups[0])
	case len(r.Groups) <= tableUpTo:
		printGroupTable(p, r.Groups)
		printLegend(p, r.Groups)
	default:
		printGroupMap(p, r.Groups)
		printLegend(p, r.Groups)
	}
	printWitnesses(p, r)
	printChecks(p, r.Checks)
	printMoves(p, r)
	PrintProblems(p, r.Problems)
}

func printTotals(p admin.Printer, fleet string, t Totals, groups []*admin.Group) {
	if t.Groups > 1 || t.Health != groups[0].Health {
		p.Printf("%s\n", paintHealth(p, t.Health, t.Verdict+"."))
	}
	p.Printf("%s: %d of %s serving, %d of %d voters", fleet, t.GroupsServing, admin.Count(t.Groups, "group"), t.VotersServing, t.Voters)
	if t.GroupsServing == t.Groups { // the others cannot count theirs
		p.Printf(", %s", admin.Count(t.Sessions, "session"))
	}
	p.Printf("\n")
	printBuilds(p, t.Builds)
	if t.Rollback.Says != "" {
		p.Printf("Upgrade: %s.\n", t.Rollback.Says)
	}
	p.Printf("\n")
}

// printBuilds says how far an upgrade has come.
func printBuilds(p admin.Printer, voters map[string]int) {
	names := slices.Sorted(maps.Keys(voters))
	switch {
	case len(names) == 1 && names[0] != unknownBuild:
		p.Printf("Build: %s\n", names[0])
	case len(names) > 1:
		for i, name := range names {
			names[i] += " on " + admin.Count(voters[name], "voter")
		}
		p.Printf("Builds: %s\n", strings.Join(names, ", "))
	}
}

func paintHealth(p admin.Printer, h admin.Health, text string) string {
	switch h {
	case admin.Healthy:
		return p.Paint("1;32", text)
	case admin.Degraded:
		return p.Paint("1;33", text)
	}
	return p.Alarm(text)
}

func printGroup(p admin.Printer, g *admin.Group) {
	p.Printf("%s\n", paintHealth(p, g.Health, fmt.Sprintf("%s is %s.", admin.Title(g.Number), g.Health)))
	p.Table(func(p admin.Printer) {
		p.Printf("  SLOT\tSTATE\tGENERATION\tADDRESS\tPID\tBUILD\n")
		for _, process := range slices.Concat(g.Slots, g.Others) {
			p.Printf("  %d\t%s\t%s\t%s\t%s\t%s\n", process.Slot, process.Condition, orDash(process.Generation), process.Addr,
				orDash(process.PID), cmp.Or(process.Build, "-"))
		}
	})
}

func orDash[T int | uint64](n T) string {
	if n == 0 {
		return "-"
	}
	return fmt.Sprint(n)
}

func printGroupTable(p admin.Printer, groups []*admin.Group) {
	const row = "%5v  %s  %-11s  %8v  %s\n"
	p.Printf(row, "GROUP", "SLOTS", "HEALTH", "SESSIONS", "LEADER")
	for _, g := range groups {
		leader, sessions := "-", "-"
		if g.Health.Serving() {
			sessions = fmt.Sprint(g.Sessions)
		}
		for _, process := range g.Slots {
			if process.Condition == admin.Leader {
				leader = process.Addr
			}
		}
		p.Printf(row, g.Number, printSlots(p, g), g.Health, sessions, leader)
	}
}

func printGroupMap(p admin.Printer, groups []*admin.Group) {
	p.Printf("  ")
	for column := range groupsARow {
		p.Printf("%s", p.Paint("2", fmt.Sprintf("%7s", fmt.Sprint("+", column))))
	}
	for i, g := range groups {
		if i%groupsARow == 0 {
			p.Printf("\n%5d", g.Number)
		}
		p.Printf("  %s", printSlots(p, g))
	}
	p.Printf("\n")
}

func printSlots(p admin.Printer, g *admin.Group) (letters string) {
	for _, process := range g.Slots {
		letter := "?"
		for _, m := range symbols {
			if m.condition == process.Condition {
				letter = p.Paint(m.colour, m.letter)
			}
		}
		letters += letter
	}
	return letters
}

// printLegend explains the letters that appear.
func printLegend(p admin.Printer, groups []*admin.Group) {
	var entries []string
	for _, m := range symbols {
		has := func(process admin.Process) bool { return process.Condition == m.condition }
		if slices.ContainsFunc(groups, func(g *admin.Group) bool { return g.CountSlots(has) > 0 }) {
			entries = append(entries, p.Paint(m.colour, m.letter)+" "+string(m.condition))
		}
	}
	p.Printf("\n%s\n", strings.Join(entries, "   "))
}

// PrintProblems writes the first few problems, and what to do about them.
func PrintProblems(p admin.Printer, problems []admin.Problem) {
	for _, problem := range problems[:min(len(problems), problemsShown)] {
		if problem.Group == admin.WholeFleet {
			p.Printf("\n* %s.\n", problem.What)
		} else {
			p.Printf("\n* %s: %s.\n", admin.Title(problem.Group), problem.What)
		}
		for _, line := range problem.Evidence {
			p.Printf("  Evidence: %s.\n", line)
		}
		if problem.Advice != "" {
			p.Printf("  %s\n", problem.Advice)
		}
		if problem.Command != "" {
			p.Printf("    %s\n", p.Paint("1", problem.Command))
		}
	}
	if more := len(problems) - problemsShown; more > 0 {
		p.Printf("\n* %d more, which `muster status --json` lists.\n", more)
	}
}
