package health

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/admintest"
	"example.com/muster/internal/operate/admin"
)

func TestUnpinnedPodsPassPlacementOnlyWithProof(t *testing.T) {
	// A pod is in the zone of its letter. Otherwise its scheduler spreads it (+), nothing is known of it (-), or it is down (x).
	for pods, want := range map[string]Result{
		"+++++": Passed, "aabbc": Passed, "abcd-": Passed,
		"aaaaa": Unknown, "++++x": Unknown, "aaaax": Unknown,
		"-----": Failed, "++++-": Failed, "----x": Failed, "aabb-": Failed, "aaa--": Failed, "aaabb": Failed, "aaabc": Failed,
		"aabcx": Failed, "aabbx": Failed, "abcdx": Unknown,
	} {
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
		result, problems := (&inspection{Client: c, Report: &Report{Groups: []*admin.Group{g}}}).placement()
		if fails := want == Failed; result != want || strings.Contains(fmt.Sprint(problems), "pod_zones") != fails || (c.CheckPlaced(t.Context(), []*admin.Group{g}) != nil) != fails {
			t.Errorf("pods %s gave %v and %v, want %v", pods, result, problems, want)
		}
	}
}
