package evidence

import (
	"fmt"
	"time"

	"example.com/muster/internal/protocol/history"
	"example.com/muster/internal/protocol/marks"
)

// History describes the storage's best log, for comparison with marks.
func (s *Summary) History() history.History {
	if s.Roster == nil {
		return history.History{}
	}
	return history.History{Foundings: s.Roster.Foundings, End: s.Last}
}

// doubtMarks requires that the best log covers every mark. It judges only once all
// five slots have answered, since any two may honestly lag behind a mark.
func (v *Verdict) doubtMarks(heard marks.Set) {
	if !v.Complete() {
		return
	}
	v.Rollback = NewRollback(v.Best, heard.NotCoveredBy(v.Best))
	for _, m := range v.Uncovered {
		v.Blank = false // the group has existed, whatever its disks show
		v.doubt(RolledBack, "%s", Shortfall(v.Best, m))
	}
}

// DoubtSilence records that some fixed holders, which may hold a later mark, have not answered.
func (v *Verdict) DoubtSilence(silent []marks.Place) {
	v.doubt(HoldersSilent, "voters %v hold its marks and do not answer, so its disks may have been rolled back", silent)
}

// DoubtFixedHolders requires that the coordinator has asked as many fixed holders as any of the five knows of.
// A host that was restored with its fleet.toml may be from before the fleet had those groups.
func (v *Verdict) DoubtFixedHolders(asked int) {
	for slot, c := range v.Chosen {
		if c.FixedHolders > asked {
			v.doubt(HoldersSilent, "slot %d has a fleet.toml with more groups, which may hold its marks", slot)
		}
	}
}

// A Rollback is the marks that a log does not cover, and the most entries that it is known to lack of any one.
type Rollback struct {
	Uncovered marks.Set
	Missing   uint64
}

// NewRollback measures what a history lacks of marks that it does not cover.
func NewRollback(h history.History, uncovered marks.Set) Rollback {
	r := Rollback{Uncovered: uncovered}
	for _, m := range uncovered {
		r.Missing = max(r.Missing, 1, m.End.Index-h.Shared(m.History))
	}
	return r
}

// Shortfall puts in words how much a history lacks of a mark that it does not cover.
func Shortfall(h history.History, m marks.Mark) string {
	ours := "no slot has a log"
	if shared := h.Shared(m.History); shared > 0 {
		ours = fmt.Sprintf("the best log has only the first %d of those entries", shared)
	} else if h.End.Index > 0 {
		ours = "the best log is from before the group was last formed or recovered"
	}
	return fmt.Sprintf("at least %d committed entries are missing: another group holds a mark that "+
		"this one had reached "+
		"entry %d of term %d, with %d sessions, by %s, and %s",
		NewRollback(h, marks.Set{m}).Missing,
		m.End.Index, m.End.Term, m.Sessions, m.When().Format(time.DateTime+" MST"), ours)
}
