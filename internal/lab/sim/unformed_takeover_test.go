//go:build full

package sim

import (
	"testing"

	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/rescue"
)

// The second group is shown to the plan as one that a grow has yet to start, and that owns none of the first's hash slots.
func TestATakeOverWaitsForNoGroupThatHasYetToBeFormed(t *testing.T) {
	ownersScenario(t, 2, func(f *Fleet, _ func()) {
		loseEveryRecord(f.World, f.Groups...)
		e := examineAll(f)
		e.Found, e.Others = e.Found[:1], nil
		waits := func() bool { return len(rescue.NewPlan(f.operator(), e, false).MustBeDead()) > 0 }
		e.Unrivalled = true
		f.Require("it waits for a group that has served", waits())
		e.Fleet[1] = admin.GroupFromAnswers(1, []string{}, nil)
		f.Require("it does not wait for one that has not", !waits())
		e.Unrivalled = false
		f.Require("any other recovery does", waits())
	})
}
