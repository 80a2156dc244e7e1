package health

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/muster/internal/lab/admintest"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/store/witness"
)

func TestTheWitnessesShowWhichTwoOfFourClocksAreWrong(t *testing.T) {
	for _, skew := range []time.Duration{time.Hour, -time.Hour} {
		answers := admintest.Healthy()
		answers[1].Status.Skew, answers[2].Status.Skew = skew, skew
		admintest.Fail(&answers[4], syscall.ECONNREFUSED)
		in := &inspection{Client: admin.NewClient(testFleet(t, 1)), Report: &Report{
			Groups:    []*admin.Group{admin.GroupFromAnswers(0, admintest.Homes, answers)},
			Witnesses: []*admin.Group{admin.GroupFromAnswers(witness.Group(0), admintest.Homes, admintest.Healthy())},
		}}
		in.Locate(in.Groups[0].Slots)
		var named string
		for _, p := range in.wrongClocks() {
			named += p.What + "\n"
		}
		if !strings.Contains(named, "db1") || !strings.Contains(named, "db2") || strings.Contains(named, "db0") || strings.Contains(named, "db3") {
			t.Errorf("with a skew of %v on db1 and db2, it says:\n%s", skew, named)
		}
	}
}
