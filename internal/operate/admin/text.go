package admin

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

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
	condition Condition
	letter    string
	colour    string // an ANSI attribute
}

var symbols = []symbol{
	{Leader, "L", "32"}, {Follower, ".", "32"}, {Condition(voter.Joining), "j", "34"}, {Condition(voter.Waiting), "w", "34"},
	{Condition(voter.NoQuorum), "q", "33"}, {Condition(voter.Refused), "R", "1;35"}, {Condition(voter.RecoveryRequired), "!", "1;31"},
	{Down, "x", "1;31"}, {Condition(voter.Unformed), "u", "2"},
}

// A Printer writes reports and plans for people.
type Printer struct {
	io.Writer
	Colour bool
}

func (p Printer) printf(format string, args ...any) { fmt.Fprintf(p, format, args...) }

func (p Printer) table(write func(Printer)) {
	w := tabwriter.NewWriter(p, 0, 0, 2, ' ', 0)
	write(Printer{Writer: w})
	w.Flush()
}

func (p Printer) paint(colour, text string) string {
	if !p.Colour {
		return text
	}
	return "\x1b[" + colour + "m" + text + "\x1b[m"
}

func (p Printer) alarm(text string) string { return p.paint("1;31", text) }

// Report writes a report: in full for one group, and ever more briefly for more.
func (p Printer) Report(r *Report) {
	if len(r.Groups) == 0 {
		p.witnesses(r)
		p.Problems(r.Problems)
		return
	}
	p.totals(r.Fleet, r.Totals, r.Groups)
	p.unfinishedUpgrade(r.Upgrade)
	switch {
	case len(r.Groups) == 1:
		p.group(r.Groups[0])
	case len(r.Groups) <= tableUpTo:
		p.groupTable(r.Groups)
		p.legend(r.Groups)
	default:
		p.groupMap(r.Groups)
		p.legend(r.Groups)
	}
	p.witnesses(r)
	p.checks(r.Checks)
	p.holders(r.Groups)
	p.moves(r)
	p.Problems(r.Problems)
}

func (p Printer) totals(fleet string, t Totals, groups []*Group) {
	if t.Groups > 1 || t.Health != groups[0].Health {
		p.printf("%s\n", p.paintHealth(t.Health, t.Verdict+"."))
	}
	p.printf("%s: %d of %s serving, %d of %d voters", fleet, t.GroupsServing, Count(t.Groups, "group"), t.VotersServing, t.Voters)
	if t.GroupsServing == t.Groups { // the others cannot count theirs
		p.printf(", %s", Count(t.Sessions, "session"))
	}
	p.printf("\n")
	p.builds(t.Builds)
	if t.Rollback.Says != "" {
		p.printf("Upgrade: %s.\n", t.Rollback.Says)
	}
	p.printf("\n")
}

// builds says how far an upgrade has come.
func (p Printer) builds(voters map[string]int) {
	names := slices.Sorted(maps.Keys(voters))
	switch {
	case len(names) == 1 && names[0] != unknownBuild:
		p.printf("Build: %s\n", names[0])
	case len(names) > 1:
		for i, name := range names {
			names[i] += " on " + Count(voters[name], "voter")
		}
		p.printf("Builds: %s\n", strings.Join(names, ", "))
	}
}

func (p Printer) paintHealth(h Health, text string) string {
	switch h {
	case Healthy:
		return p.paint("1;32", text)
	case Degraded:
		return p.paint("1;33", text)
	}
	return p.alarm(text)
}

func (p Printer) group(g *Group) {
	p.printf("%s\n", p.paintHealth(g.Health, fmt.Sprintf("%s is %s.", title(g.Number), g.Health)))
	p.table(func(p Printer) {
		p.printf("  SLOT\tSTATE\tGENERATION\tADDRESS\tPID\tBUILD\n")
		for _, process := range append(g.Slots[:], g.Others...) {
			p.printf("  %d\t%s\t%s\t%s\t%s\t%s\n", process.Slot, process.Condition, orDash(process.Generation), process.Addr,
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

func (p Printer) groupTable(groups []*Group) {
	const row = "%5v  %s  %-11s  %8v  %s\n"
	p.printf(row, "GROUP", "SLOTS", "HEALTH", "SESSIONS", "LEADER")
	for _, g := range groups {
		leader, sessions := "-", "-"
		if g.Health.Serving() {
			sessions = fmt.Sprint(g.Sessions)
		}
		for _, process := range g.Slots {
			if process.Condition == Leader {
				leader = process.Addr
			}
		}
		p.printf(row, g.Number, p.slots(g), g.Health, sessions, leader)
	}
}

func (p Printer) groupMap(groups []*Group) {
	p.printf("  ")
	for column := range groupsARow {
		p.printf("%s", p.paint("2", fmt.Sprintf("%7s", fmt.Sprint("+", column))))
	}
	for i, g := range groups {
		if i%groupsARow == 0 {
			p.printf("\n%5d", g.Number)
		}
		p.printf("  %s", p.slots(g))
	}
	p.printf("\n")
}

func (p Printer) slots(g *Group) (letters string) {
	for _, process := range g.Slots {
		letter := "?"
		for _, m := range symbols {
			if m.condition == process.Condition {
				letter = p.paint(m.colour, m.letter)
			}
		}
		letters += letter
	}
	return letters
}

// legend explains the letters that appear.
func (p Printer) legend(groups []*Group) {
	var entries []string
	for _, m := range symbols {
		has := func(process Process) bool { return process.Condition == m.condition }
		if slices.ContainsFunc(groups, func(g *Group) bool { return g.count(has) > 0 }) {
			entries = append(entries, p.paint(m.colour, m.letter)+" "+string(m.condition))
		}
	}
	p.printf("\n%s\n", strings.Join(entries, "   "))
}

// Problems writes the first few problems, and what to do about them.
func (p Printer) Problems(problems []Problem) {
	for _, problem := range problems[:min(len(problems), problemsShown)] {
		if problem.Group == WholeFleet {
			p.printf("\n* %s.\n", problem.What)
		} else {
			p.printf("\n* %s: %s.\n", title(problem.Group), problem.What)
		}
		for _, line := range problem.Evidence {
			p.printf("  Evidence: %s.\n", line)
		}
		if problem.Advice != "" {
			p.printf("  %s\n", problem.Advice)
		}
		if problem.Command != "" {
			p.printf("    %s\n", p.paint("1", problem.Command))
		}
	}
	if more := len(problems) - problemsShown; more > 0 {
		p.printf("\n* %d more, which `muster status --json` lists.\n", more)
	}
}
