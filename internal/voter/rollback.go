package voter

import (
	"example.com/muster/internal/marks"
	"example.com/muster/internal/roster"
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
	if r.proof != nil {
		r.voter.latchRollback(*r.proof, r.history())
		return
	}
	k := &r.coordinator.marks
	if len(k.heard) == 0 || r.reading || !hasLeader || r.standing() != roster.Seated {
		return
	}
	if k.heard = k.heard.NotCoveredBy(r.history()); len(k.heard) == 0 {
		return
	}
	suspects := k.heard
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
