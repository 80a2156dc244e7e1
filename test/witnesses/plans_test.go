//go:build full

package witnesses

import (
	"errors"
	"regexp"
	"slices"

	"example.com/muster/internal/lab/rig"
)

// unsure matches what a recover says just after a witness's election, since the new leader cannot know when the last gave a receipt.
var unsure = regexp.MustCompile(`That era is still answering|still giving receipts to an earlier leader`)

// confirmBetweenElections runs a step that makes a plan and confirms it, and insists that it succeeds. An election changes the
// evidence, so the step is run again if a witness is unsure, or if the plan has lapsed and a term has changed meanwhile.
func (f *witnessed) confirmBetweenElections(step func() error) {
	f.t.Helper()
	f.Await("a plan is confirmed before the next election", func() error {
		before := f.terms()
		err := step()
		if err == nil || unsure.MatchString(err.Error()) {
			return err
		}
		if !rig.Lapsed.MatchString(err.Error()) || f.terms() == before {
			f.t.Fatal(err)
		}
		return err
	})
}

// terms adds up those of all the processes that can answer.
func (f *witnessed) terms() (sum uint64) {
	for _, p := range running(f.Processes()) {
		if !p.Frozen() {
			sum += f.status(p).Term
		}
	}
	return sum
}

// mustRecover makes a plan with some flags, and confirms it.
func (f *witnessed) mustRecover(flags ...string) {
	f.t.Helper()
	f.confirmBetweenElections(func() error {
		plan, err := f.Run("recover", flags...)
		if err != nil {
			return err
		} else if unsure.MatchString(plan) { // it would lapse with no further election
			return errors.New(plan)
		}
		_, err = f.Run("recover", slices.Concat(flags, []string{"--confirm", rig.PlanIn(plan)})...)
		return err
	})
}
