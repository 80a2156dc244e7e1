package health

import (
	"fmt"

	"example.com/muster/internal/operate/admin"
)

// aliases is made only while a group is closed to them.
func (in *inspection) aliases() (Result, []admin.Problem) {
	var closed []admin.Problem
	for _, g := range in.Groups {
		if len(g.Unrepaired()) > 0 {
			closed = append(closed, admin.Problem{Group: g.Number})
		}
	}
	if len(closed) == 0 {
		return notMade, nil
	}
	return Failed, []admin.Problem{{
		Group: admin.WholeFleet, Health: admin.Degraded,
		What:    fmt.Sprintf("Commands on aliases are refused in %s, since a recovery may have lost writes", admin.GroupsOf(closed)),
		Advice:  "Unless that recover is still running, repair the aliases once every group serves:",
		Command: in.Command("recover", "--group %d --aliases", closed[0].Group),
	}}
}
