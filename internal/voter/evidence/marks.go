package evidence

import (
	"fmt"
	"time"

	"example.com/muster/internal/marks"
)

// History describes the storage's best log, for comparison with marks.
func (s *Summary) History() marks.History {
	if s.Roster == nil {
		return marks.History{}
	}
	return marks.History{Foundings: s.Roster.Foundings, End: s.Last}
}

// doubtMarks requires that the best log covers every mark. It judges only once all
// five slots have answered, since any two may honestly lag behind a mark.
func (v *Verdict) doubtMarks(heard marks.Set) {
	if !v.Complete() {
		return
	}
	v.Uncovered = heard.NotCoveredBy(v.Best)
	for _, m := range v.Uncovered {
		v.Blank = false // the group has existed, whatever its disks show
		v.doubt("%s", Shortfall(v.Best, m))
	}
}

// MissingEntries returns the most entries that a history is known to lack of any one mark.
func MissingEntries(h marks.History, uncovered marks.Set) (missing uint64) {
	for _, m := range uncovered {
		missing = max(missing, 1, m.End.Index-h.Shared(m.History))
	}
	return missing
}

// Shortfall puts in words how much a history lacks of a mark that it does not cover.
func Shortfall(h marks.History, m marks.Mark) string {
	ours := "no slot has a log"
	if shared := h.Shared(m.History); shared > 0 {
		ours = fmt.Sprintf("the best log has only the first %d of those entries", shared)
	} else if h.End.Index > 0 {
		ours = "the best log is from before the group was last formed or recovered"
	}
	return fmt.Sprintf("at least %d committed entries are missing: another group holds a mark that this one had reached "+
		"entry %d of term %d, with %d sessions, by %s, and %s",
		MissingEntries(h, marks.Set{m}), m.End.Index, m.End.Term, m.Sessions, m.When().Format(time.DateTime+" MST"), ours)
}
