package voter

import (
	"slices"
	"time"

	"example.com/muster/internal/roster"
)

// caller is what a process remembers of its attempts to call the roll.
type caller struct {
	survey   *survey
	rollCall *rollCall
	// next is when the next survey may begin.
	next time.Duration
	// Since the last leader: attempts counts surveys, and spaces them out; late
	// counts those that were answered too late, and failed the roll calls that
	// came to nothing. A large log or a crowded machine may be why, so each
	// lengthens the next wait of its kind.
	attempts, late, failed int
	// expired is set from when a survey runs out of time until a late answer is counted.
	expired bool
	// finding is what the last conclusive survey found. Only a leader or
	// another survey changes it: no timeout does, and a restart finds it again.
	finding finding
}

type finding struct {
	state    State
	evidence []string
}

// A survey gathers evidence. It changes nothing.
type survey struct {
	evidence
	nonce    uint64
	deadline time.Duration
	asked    directory
	probed   []roster.BootKey
	// impatient is set halfway from beganAt to the deadline.
	impatient bool
	beganAt   time.Duration
	// operators wait for a plan.
	operators []func(Plan, error)
}

// sawLeader notes that the group is working.
func (v *Voter) sawLeader() {
	c := &v.caller
	if c.finding.state == RecoveryRequired {
		v.log.Info("the group has a leader again; no recovery is needed")
	}
	v.leaderAt, c.finding, c.attempts, c.late, c.failed = v.now, finding{}, 0, 0, 0
	c.next = v.now + v.timing.Survey + v.silenceLimit()
}

// call runs the timers of a process that may have to call the roll.
func (v *Voter) call() {
	switch c := &v.caller; {
	case c.survey != nil && !c.survey.impatient:
		if v.due((c.survey.beganAt + c.survey.deadline) / 2) {
			c.survey.impatient = true
			v.probe(c.survey)
			v.again()
		}
	case c.survey != nil:
		if v.due(c.survey.deadline) {
			c.expired = true
			v.concludeSurvey(v.weigh(&c.survey.evidence))
		}
	case c.rollCall != nil:
		if v.due(c.rollCall.askedAt + v.roundWait()) {
			v.log.Warn("roll call abandoned: not all five answered", "term", c.rollCall.pledge.Term)
			c.failed++
			v.abandonCall()
		}
	case v.promise == nil && v.due(c.next):
		v.beginSurvey()
	}
}

// abandonCall drops any survey or roll call that this process is running.
func (v *Voter) abandonCall() {
	c := &v.caller
	if s := c.survey; s != nil {
		for _, done := range s.operators {
			done(Plan{}, errBusy)
		}
	}
	c.survey, c.rollCall = nil, nil
	c.next = max(c.next, v.now+v.stretch(v.timing.Survey/2, c.attempts, 3)+v.jitter(v.stretch(v.timing.Survey, c.attempts, 2)))
	v.again()
}

func (v *Voter) beginSurvey() {
	v.caller.attempts++
	s := &survey{nonce: v.dice.Uint64(), beganAt: v.now, deadline: v.now + v.stretch(v.timing.Survey, 1+v.caller.late, 5)}
	v.caller.survey = s
	v.counters.Surveys++
	v.tell(v.self, &Survey{Nonce: s.nonce})
	v.widenSurvey(s)
	v.again()
}

// widenSurvey asks every process that is known and has not been asked.
func (v *Voter) widenSurvey(s *survey) {
	for _, p := range v.everyone() {
		if !s.asked.has(p.Addr) {
			s.asked = append(s.asked, p)
			v.tell(p, &Survey{Nonce: s.nonce})
		}
	}
}

// A question is a survey that has yet to be answered.
type question struct {
	from  roster.Process
	nonce uint64
}

// answerSurveys gives one look at the directory to all who have asked since the
// last. With a look each, a long log would keep it ever further behind.
func (v *Voter) answerSurveys() {
	questions := take(&v.questions)
	if len(questions) == 0 || v.stopped || v.own == nil {
		return
	}
	a := Answer{Known: slices.Clone(v.known), Leaderless: v.now - v.leaderAt}
	n := v.node
	switch {
	case v.led():
		a.Led = true
	case v.promise != nil || n != nil && n.journal.installing():
		a.Busy = true
	default:
		var err error
		if a.Holding, err = v.checkAndLook(); err != nil {
			v.diskFailed(err)
			return
		}
		if n != nil {
			a.Live = n.me
		}
	}
	for _, q := range questions {
		a.Nonce = q.nonce
		v.tell(q.from, new(a))
	}
}

// checkAndLook is look for a process that is about to offer its storage as
// evidence. If that has been swapped, its memory is the better witness.
func (v *Voter) checkAndLook() (Holding, error) {
	if err := v.own.Check(); err != nil {
		return Holding{}, err
	}
	return v.look()
}

func (v *Voter) hearAnswer(from roster.Process, a *Answer) {
	c, s := &v.caller, v.caller.survey
	switch rc := c.rollCall; {
	case rc != nil && rc.nonce == a.Nonce:
		v.advanceRollCall(rc, from, a)
		return
	case s == nil || s.nonce != a.Nonce:
		if c.expired { // it may be several surveys late
			c.late, c.expired = c.late+1, false
		}
		return
	case s.answered(from.Boot):
		return
	}
	for _, p := range a.Known {
		v.learn(p)
	}
	switch {
	case a.Led:
		v.caller.attempts, v.caller.finding = 0, finding{}
		v.endSurvey(Plan{Group: v.cfg.Group, Formed: true, Serving: true})
		return
	case a.Busy:
		v.abandonCall()
		return
	case a.Holding.Roster != nil:
		v.learnRoster(a.Holding.Roster)
	}
	s.witnesses = append(s.witnesses, witness{from, a})
	v.widenSurvey(s)
	v.probe(s)
}

// probe looks for proof that each incumbent who has not answered is gone, and
// ends the survey early if nothing more could change its outcome.
//
// A probe costs a TLS handshake, and is wasted on a process that is about to
// answer. So at first only those are probed whose slot another has answered for.
func (v *Voter) probe(s *survey) {
	verdict := v.weigh(&s.evidence)
	for _, p := range verdict.unaccounted {
		if (s.impatient || verdict.chosen[p.Slot] != nil) && !slices.Contains(s.probed, p.Boot) {
			s.probed = append(s.probed, p.Boot)
			v.out.Probe = append(v.out.Probe, p)
		}
	}
	if verdict.complete() && len(verdict.unaccounted) == 0 && (len(verdict.doubts) == 0 || verdict.blank) {
		v.concludeSurvey(verdict)
	}
}

// Probed reports on a process in Effects.Probe. It is gone if its bound
// address refused a new connection or has another process behind it. Silence
// is not evidence: the process may be paused or cut off.
func (v *Voter) Probed(now time.Duration, p roster.Process, gone bool) {
	v.now = now
	if s := v.caller.survey; s != nil && gone {
		s.gone = append(s.gone, p.Boot)
		v.probe(s)
	}
}

// concludeSurvey calls the roll, latches, or leaves the group to elect a leader.
func (v *Voter) concludeSurvey(verdict verdict) {
	c := &v.caller
	operators := len(c.survey.operators) > 0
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
		if c.finding = (finding{}); !operators {
			v.beginRollCall(verdict.pledge(v.cfg.Slot), verdict.logs(), nil)
		}
	case verdict.lost >= roster.Quorum || verdict.live >= roster.Quorum || c.finding.state == RecoveryRequired:
		v.latch(verdict.doubts) // three that are alive and deadlocked need a roll call as much as three that are gone
	default:
		c.finding = finding{state: NoQuorum, evidence: verdict.doubts}
	}
}

func (v *Voter) endSurvey(plan Plan) {
	for _, done := range take(&v.caller.survey.operators) {
		done(plan, nil)
	}
	v.abandonCall()
}

func (v *Voter) latch(evidence []string) {
	if old := v.caller.finding; old.state != RecoveryRequired || !slices.Equal(old.evidence, evidence) {
		v.log.Error("recovery required", "evidence", evidence, "next", v.recoverCommand())
	}
	v.caller.finding = finding{state: RecoveryRequired, evidence: evidence}
}
