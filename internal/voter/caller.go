package voter

import (
	"slices"
	"time"

	"example.com/muster/internal/roster"
)

// Any process that hears from no leader may have to restart the group. It goes
// round this loop, more slowly each time, until there is a leader again:
//
//	survey.go     ask everyone what they hold, and probe those who are silent
//	evidence.go   weigh the answers
//	caller.go     leave the group to elect a leader, or latch, or else
//	rollcall.go   call the roll

// caller is what a process remembers of its attempts to call the roll.
type caller struct {
	survey   *survey
	rollCall *rollCall
	// next is when the next survey may begin.
	next time.Duration
	// finding is what the last conclusive survey found. Only a leader or
	// another survey changes it: no timeout does, and a restart finds it again.
	finding finding

	// These count since the last leader, and lengthen the waits, since a large
	// log or a crowded machine may be why nothing has come of them.
	surveys, lateSurveys, failedCalls int
	// expired is set from when a survey runs out of time until a late answer is counted.
	expired bool
	// failedTerm is that of the last roll call counted in failedCalls.
	failedTerm uint64
	diskTimes  diskTimes
}

// countFailure counts a roll call once, though this process may have both called and promised it.
func (c *caller) countFailure(term uint64) {
	if term != c.failedTerm {
		c.failedCalls, c.failedTerm = c.failedCalls+1, term
	}
}

// A finding is a state that a survey has shown the group to be in, if any, and why.
type finding struct {
	state    State
	evidence []string
}

// sawLeader notes that the group is working.
func (v *Voter) sawLeader() {
	c := &v.caller
	if c.finding.state == RecoveryRequired {
		v.log.Info("the group has a leader again; no recovery is needed")
	}
	v.leaderAt, c.finding = v.now, finding{}
	c.surveys, c.lateSurveys, c.failedCalls, c.diskTimes = 0, 0, 0, diskTimes{}
	c.next = v.now + v.timing.Survey + v.silenceLimit()
}

// driveCaller runs the timers of a process that may have to call the roll.
func (v *Voter) driveCaller() {
	switch c := &v.caller; {
	case c.survey != nil:
		v.driveSurvey(c.survey)
	case c.rollCall != nil:
		v.driveRollCall(c.rollCall)
	case v.promise == nil && v.due(c.next):
		v.beginSurvey()
	}
}

// hearAnswer passes an answer to whatever is waiting for it.
func (v *Voter) hearAnswer(from roster.Process, a *Answer) {
	if a.DiskTime != 0 {
		v.caller.diskTimes.hear(from.Slot, a.DiskTime)
	}
	switch c := &v.caller; {
	case c.rollCall != nil && c.rollCall.nonce == a.Nonce:
		v.advanceRollCall(c.rollCall, from, a)
	case c.survey != nil && c.survey.nonce == a.Nonce:
		v.advanceSurvey(c.survey, from, a)
	case c.expired: // it may be several surveys late
		c.lateSurveys++
		c.expired = false
	}
}

// endCall drops any survey or roll call that this process is running, and plans the next.
func (v *Voter) endCall() {
	c := &v.caller
	if s := c.survey; s != nil {
		for _, done := range s.operators {
			done(Plan{}, errBusy)
		}
	}
	c.survey, c.rollCall = nil, nil
	rest := v.backOff(v.timing.Survey/2, c.surveys, 3) + v.jitter(v.backOff(v.timing.Survey, c.surveys, 2))
	c.next = max(c.next, v.now+rest)
	v.again()
}

// concludeSurvey calls the roll, latches, or leaves the group to elect a leader.
func (v *Voter) concludeSurvey(verdict verdict) {
	c := &v.caller
	forOperator := len(c.survey.operators) > 0 // who has asked only for a plan
	v.endSurvey(v.plan(verdict))
	switch {
	case verdict.blank:
		if verdict.complete() {
			c.finding = finding{state: Unformed}
		}
	case verdict.forked:
		v.latch(verdict.doubts)
	case verdict.quorate():
		c.finding = finding{}
	case len(verdict.doubts) == 0:
		c.finding = finding{}
		// Two processes of one slot would pick one term and split the promises. A slow
		// disk answers both at the same moment, so they would do that every time.
		if !forOperator && verdict.chosen[v.cfg.Slot].Boot == v.self.Boot {
			v.beginRollCall(verdict.pledge(v.cfg.Slot), verdict.logs(), nil)
		}
	case verdict.needsRollCall() || c.finding.state == RecoveryRequired:
		v.latch(verdict.doubts)
	default:
		c.finding = finding{state: NoQuorum, evidence: verdict.doubts}
	}
}

// latch says that the group needs a roll call, and why none may go ahead unaided.
func (v *Voter) latch(evidence []string) {
	if old := v.caller.finding; old.state != RecoveryRequired || !slices.Equal(old.evidence, evidence) {
		v.log.Error("recovery required", "evidence", evidence, "next", v.recoverCommand())
	}
	v.caller.finding = finding{state: RecoveryRequired, evidence: evidence}
}
