package health

import (
	"fmt"
	"slices"
	"testing"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/admintest"
	"example.com/muster/internal/lab/openbug"
	"example.com/muster/internal/operate/admin"
)

func TestOpenBugUnpinnedPodsThatAreNotToldTheirZonesPassPlacement(t *testing.T) {
	f := testFleet(t, 1)
	f.Voters = [][]string{slices.Repeat([]string{"g0-s0-0.g0.core.svc:7000"}, fleet.Slots)}
	answers := admintest.Healthy()
	for slot := range fleet.Slots {
		answers[slot].Status.Machine, answers[slot].Status.Zone = fmt.Sprint("node", slot), ""
	}
	g := admin.GroupFromAnswers(0, admintest.Homes, answers)
	result, _ := (&inspection{Client: admin.NewClient(f), Report: &Report{Groups: []*admin.Group{g}}}).placement()
	openbug.Shows(t, result == Passed, "placement passes, though three of the nodes may be in one zone")
}
