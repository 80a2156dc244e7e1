package sites

import (
	"cmp"
	"fmt"
	"strings"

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
	return text + "."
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
