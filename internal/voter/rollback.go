package voter

import (
	"math"
	"slices"

	"example.com/muster/internal/marks"
	"example.com/muster/internal/roster"
	"example.com/muster/internal/storage"
)

// A rollbackCheck notices that the era which a member serves has been rolled back.
// That happens when no holder answered in time to stop its roll call.
//
// A mark that the member does not cover proves nothing yet: the member may lag, or
// be a leader that has slept through an honest roll call. So it first completes a
// linearizable read that began after the mark arrived. That shows it all that its
// era had committed by then, and in an era that has ended it never completes.
type rollbackCheck struct {
	*node
	shared
	readiness *readiness
	reading   bool        // a read is under way
	proof     *marks.Mark // still not covered after one
}

// work judges the marks that this process has heard of. It may end the member.
func (r *rollbackCheck) work(hasLeader bool) {
	c := r.coordinator
	if r.proof != nil {
		r.voter.latchRollback(*r.proof, r.history())
		return
	}
	if len(c.heard) == 0 || r.reading || !hasLeader || r.standing() != roster.Seated {
		return
	}
	if c.heard = c.heard.NotCoveredBy(r.history()); len(c.heard) == 0 {
		return
	}
	suspects := c.heard
	r.reading = true
	r.readiness.add(func(err error) {
		r.reading = false
		if uncovered := suspects.NotCoveredBy(r.history()); err == nil && len(uncovered) > 0 {
			r.proof = &uncovered[0]
			r.again()
		}
	})
}

// receive stops this member on another's report. One slot's report is enough, as
// for a fork: it only stops the group, and a survey then judges the mark afresh.
func (r *rollbackCheck) receive(report *Rollback) {
	if report.Era == r.me.Era && !r.history().Covers(report.Mark) && r.genuine(report.Mark) {
		r.voter.latchRollback(report.Mark, r.history())
	}
}

// judge says whether this node's era includes an entry that a client was once told of.
// An entry of the era itself is always held, even if this node has yet to apply
// it, since the incarnations that committed it never forget.
func (n *node) judge(p marks.Position) marks.Verdict {
	// Unlike a mark, a client's position is not written off by a recovery.
	all := marks.History{
		Foundings: slices.Concat(n.Roster.Earlier, n.Roster.Foundings),
		End:       storage.Position{Term: math.MaxUint64, Index: math.MaxUint64},
	}
	if verdict := all.Judge(p); verdict != marks.Unknown || all.Foundings[0].Index > 1 {
		return verdict
	}
	return marks.Lost // the oldest founding began an empty log
}
