package health

import (
	"strings"
	"testing"

	"example.com/muster/internal/lab/admintest"
	"example.com/muster/internal/operate/admin"
)

func TestAVoterWhoseClientPortIsClosedFailsTheCheckOfVoters(t *testing.T) {
	answers := admintest.Healthy()
	answers[0].Status.ClosedToClients = []int{2}
	in := &inspection{Report: &Report{Groups: []*admin.Group{admin.GroupFromAnswers(0, admintest.Homes, answers)}}}
	if result, problems := in.voters(); result != Failed || len(problems) != 1 || !strings.Contains(problems[0].What, "slot 2") {
		t.Errorf("it has %s, with %v", result, problems)
	}
}
