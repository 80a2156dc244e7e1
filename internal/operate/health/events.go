package health

import (
	"fmt"

	"example.com/muster/internal/operate/admin"
)

// events is made only while some consumer has yet to acknowledge that it has missed some.
func (in *inspection) events() (Result, []admin.Problem) {
	var dropping []admin.Problem
	var missed uint64
	for _, g := range in.Groups {
		if leader := g.Leader(); leader != nil && leader.Status.MissedEvents > 0 {
			dropping, missed = append(dropping, admin.Problem{Group: g.Number}), missed+leader.Status.MissedEvents
		}
	}
	if missed == 0 {
		return notMade, nil
	}
	return Failed, []admin.Problem{{
		Group: admin.WholeFleet, Health: admin.Degraded, Command: in.Command("consumers", ""),
		What:   fmt.Sprintf("Consumers that are behind have missed %d events in %s", missed, admin.GroupsOf(dropping)),
		Advice: "Restart them, unsubscribe those that are gone, or raise event_buffer_mib. This names them:",
	}}
}
