package health

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/admintest"
	"example.com/muster/internal/lab/openbug"
	"example.com/muster/internal/operate/admin"
)

// podsIn has each pod in the zone of its letter. Otherwise its scheduler spreads it (+), nothing is known of it (-), or it is down (x).
func podsIn(t *testing.T, pods string) (*admin.Group, *admin.Client) {
	f := testFleet(t, 1)
	f.WitnessVoters = nil
	f.Voters = [][]string{slices.Repeat([]string{"g0-s0-0.g0.core.svc:7000"}, fleet.Slots)}
	answers := admintest.Healthy()
	for slot, pod := range pods {
		s := answers[slot].Status
		s.Machine, s.Zone, s.Spread = fmt.Sprint("node", slot), strings.Trim(string(pod), "+-x"), pod == '+'
	}
	g, c := admin.GroupFromAnswers(0, admintest.Homes, answers), admin.NewClient(f)
	if slot := strings.Index(pods, "x"); slot >= 0 {
		g.Slots[slot].Condition, g.Slots[slot].Status = admin.Down, nil
	}
	return g, c
}

func TestUnpinnedPodsPassPlacementOnlyWithProof(t *testing.T) {
	for pods, want := range map[string]Result{
		"+++++": Passed, "aabbc": Passed, "abcd-": Passed,
		"aaaaa": Unknown, "++++x": Unknown, "aaaax": Unknown,
		"-----": Failed, "++++-": Failed, "----x": Failed, "aabb-": Failed, "aaa--": Failed, "aaabb": Failed, "aaabc": Failed,
	} {
		g, c := podsIn(t, pods)
		result, problems := (&inspection{Client: c, Report: &Report{Groups: []*admin.Group{g}}}).placement()
		if fails := want == Failed; result != want || strings.Contains(fmt.Sprint(problems), "pod_zones") != fails || (c.CheckPlaced(t.Context(), []*admin.Group{g}) != nil) != fails {
			t.Errorf("pods %s gave %v and %v, want %v", pods, result, problems, want)
		}
	}
}

// The pod that is down is the third in zone a, and only its volume knows that.
func TestOpenBugAPodThatIsDownHidesAZoneWithThreeVoters(t *testing.T) {
	g, c := podsIn(t, "aabcx")
	result, _ := (&inspection{Client: c, Report: &Report{Groups: []*admin.Group{g}}}).placement()
	openbug.Shows(t, result == Unknown, "placement gives no verdict")
}
