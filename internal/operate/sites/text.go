package sites

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
)

func (c Count) String() string {
	var parts []string
	if c.Groups > 0 {
		parts = append(parts, admin.Count(c.Groups, "group"))
	}
	if c.Witnesses == 1 {
		parts = append(parts, "1 witness")
	} else if c.Witnesses > 1 {
		parts = append(parts, fmt.Sprint(c.Witnesses, " witnesses"))
	}
	return cmp.Or(strings.Join(parts, " and "), "nothing")
}

// Loss says what the site's loss would do.
func (c Cost) Loss() string {
	text := fmt.Sprintf("Without %s, %v would stop", c.Site, c.Stopped)
	if c.Bare != (Count{}) {
		text += fmt.Sprintf(", and %v would have no voter to spare until `muster site lose`", c.Bare)
	}
	if c.Exposed != (Count{}) {
		text += fmt.Sprintf(", and %v could lose saved writes", c.Exposed)
	}
	if c.Pending != "" {
		text += ": " + c.Pending
	}
	return text + "."
}

// Warning tells of the gravest risk that the lost sites have added, if there is any. It begins a new line.
func (l *Layout) Warning() string {
	risks := l.AddedRisks()
	if len(risks) == 0 {
		return ""
	}
	gravest := slices.MaxFunc(risks, func(a, b fleet.Risk) int { return cmp.Compare(a.Kind, b.Kind) })
	if gravest.Kind == fleet.ZoneStopsIt { // as is usual with a whole zone lost
		return ""
	}
	return fmt.Sprintf("\nMeanwhile %v. `muster site status` has the details.", gravest)
}

// PrintCosts writes a table of the sites, and then what the loss of each would do.
func PrintCosts(p admin.Printer, costs []Cost) {
	p.Table(func(p admin.Printer) {
		p.Printf("SITE\tSTATE\tHOSTS\tSERVING\tSTAND-INS\tLEADS\n")
		for _, c := range costs {
			p.Printf("%s\t%s\t%d\t%d of %d\t%d\t%v\n", c.Site, cmp.Or(c.State, "in service"), c.Places, c.Serving, c.Slots, c.StandIns, c.Leaders)
		}
	})
	p.Printf("\n")
	for _, c := range costs {
		p.Printf("%s\n", c.Loss())
	}
}

// Print writes what a take-over would do, what it could lose, and what it takes on the operator's word.
func (t *TakeOver) Print(p admin.Printer) {
	if t.Refusal != nil {
		p.Printf("%s %v.\n", p.Alarm("No take-over:"), t.Refusal)
		p.Printf("If %s will not come back, confirm this plan first. It marks %[1]s lost, starts the stand-ins that `muster recover --all` needs, and then fails for that reason.\n\n", t.Lost)
		return
	}
	p.Printf("The plan for going on in %s, without %s:\n", t.Left, t.Lost)
	p.Printf("  start stand-ins in %s\n", t.Left)
	if t.Forgets {
		p.Printf("  restart the witnesses there, with no records\n")
		p.Printf("  restart each group from its three voters there, which have every saved write\n")
	} else {
		p.Printf("  restart each group from its voters there and from the witnesses, which have every saved write between them\n")
		p.Printf("  fence the voters in %s, even if they still run\n", t.Lost)
	}
	loss := "nothing"
	if len(t.Doubted) > 0 {
		loss += ", unless a disk has been restored"
	}
	p.Printf("%s %s. A group whose disks turn out to lack a saved write stays stopped, and is named.\n", p.Alarm("Could be lost:"), loss)
	if len(t.Doubted) > 0 {
		p.Printf("%s a voter of %s has restarted, so nothing shows whether its disk has been restored. If one has, its last writes are lost. "+
			"Either way clients are told of a possible loss there, and the aliases are repaired.\n", p.Alarm("Not proved:"), someGroups(t.Doubted))
	}
	if len(t.Short) > 0 {
		p.Printf("%s %s will stay stopped, for want of three voters on their own disks. Start any host of %s that is down, and plan again. "+
			"If none will start, waiting for %s loses nothing.\n", p.Alarm("Too few disks:"), someGroups(t.Short), t.Left, t.Lost)
	}
	p.Printf("%s nobody has told %s to go on without %s, or will. Otherwise both zones serve, and one's writes are lost.\n", p.Alarm("On your word:"), t.Lost, t.Left)
	p.Printf("Until %s has returned, new writes are only in %s.\n\n", t.Lost, t.Left)
}

func someGroups(numbers []int) string {
	var names []string
	for _, group := range numbers {
		names = append(names, admin.GroupName(group))
	}
	return admin.FirstFew(names)
}
