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
// evidence, so the step is run again if a witness is unsure, or if the plan has lapsed and a term has risen meanwhile.
func (f *witnessed) confirmBetweenElections(step func() error) {
	f.t.Helper()
	f.Await("a plan is confirmed before the next election", func() error {
		before := f.terms()
		err := step()
		if err == nil || unsure.MatchString(err.Error()) {
			return err
		}
		if !rig.Lapsed.MatchString(err.Error()) || !f.hasElectedSince(before) {
			f.t.Fatal(err)
		}
		return err
	})
}

// A tenure is a process's time in one era. A recover begins a new one, and so cannot excuse its own failure.
type tenure struct {
	process *rig.Process
	era     uint64
}

// terms returns those of all the processes that can answer.
func (f *witnessed) terms() map[tenure]uint64 {
	terms := map[tenure]uint64{}
	for _, p := range running(f.Processes()) {
		if !p.Frozen() {
			status := f.status(p)
			terms[tenure{p, status.Era}] = status.Term
		}
	}
	return terms
}

func (f *witnessed) hasElectedSince(before map[tenure]uint64) bool {
	for key, term := range f.terms() {
		if earlier, known := before[key]; known && term > earlier {
			return true
		}
	}
	return false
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
