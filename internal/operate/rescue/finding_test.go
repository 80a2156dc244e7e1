package rescue

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/witness"
)

func TestAWitnessIsNotRecoveredOntoAStandby(t *testing.T) {
	standby := &adminapi.Status{}
	standby.Standby, standby.State = true, voter.Waiting
	g := admin.GroupFromAnswers(witness.Group(0), []string{"db0:7000"}, []admin.Answer{{Addr: "db5:7000", Status: standby}})
	op := Operator{Command: func(verb, format string, args ...any) string { return verb + " " + fmt.Sprintf(format, args...) }}
	plan := NewPlan(op, Evidence{Found: []Finding{{Group: g, Survey: &orders.Plan{Group: g.Number}}}}, false)
	if got := fmt.Sprint(plan.Groups[0].Obstacle); !strings.Contains(got, "stands by") || !strings.Contains(got, "host remove db0 --gone") {
		t.Errorf("the obstacle is: %s", got)
	}
}

func TestASurveyThatMissedARunningVoterIsRepeatedForAWhile(t *testing.T) {
	f := Finding{Group: admin.GroupFromAnswers(0, []string{}, nil), Survey: &orders.Plan{}}
	if f.MayImprove(0) {
		t.Error("it is repeated although nobody is known to run")
	}
	f.Survey.Alive = []roster.Process{{Slot: 4}}
	if !f.MayImprove(5 * time.Second) {
		t.Error("a voter whose disk stalls for five seconds is written off")
	}
	if f.MayImprove(time.Minute) {
		t.Error("a voter that never answers holds the recovery up for ever")
	}
}
