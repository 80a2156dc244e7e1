package voter

import (
	"slices"
	"time"

	"example.com/muster/internal/roster"
)

// A survey gathers evidence. It changes nothing.
type survey struct {
	evidence
	nonce         uint64
	asked, probed []roster.Process

	// It ends at the deadline if every slot has answered, and otherwise at the limit
	// plus the time for slow disks. An operator may bring the deadline forward.
	beganAt, deadline, limit time.Duration
	// impatient is set halfway to the deadline.
	impatient bool
	// operators wait for a plan.
	operators []func(Plan, error)
}

func (v *Voter) beginSurvey() {
	v.caller.surveys++
	wait := doubled(v.timing.Survey, v.caller.lateSurveys) + v.slack()
	s := &survey{nonce: v.dice.Uint64(), beganAt: v.now, deadline: v.now + wait, limit: v.now + wait}
	s.found = map[roster.Process]roster.Presence{}
	v.caller.survey = s
	v.counters.Surveys++
	v.tell(v.self, &Survey{Nonce: s.nonce})
	v.widenSurvey(s)
	v.again()
}

func (v *Voter) driveSurvey(s *survey) {
	switch {
	case s.impatient && v.due(s.deadline) && (s.everySlot() || v.due(s.limit+v.groupSlack())):
		v.caller.expired = true
		v.recallGone(s)
		v.concludeSurvey(v.weigh(&s.evidence))
	case !s.impatient && v.due((s.beganAt+s.deadline)/2):
		s.impatient = true
		v.probe(s)
		v.again()
	}
}

// everySlot reports whether some process has answered for each slot.
func (s *survey) everySlot() bool {
	var answered [roster.Slots]bool
	for _, w := range s.witnesses {
		answered[w.Slot] = true
	}
	return !slices.Contains(answered[:], false)
}

// widenSurvey asks every process that is known and has not been asked.
func (v *Voter) widenSurvey(s *survey) {
	fresh := slices.DeleteFunc(v.everyone(), func(p roster.Process) bool { return slices.Contains(s.asked, p) || s.answered(p.Boot) })
	s.asked = append(s.asked, fresh...)
	v.broadcast(fresh, Message{Body: &Survey{Nonce: s.nonce}})
}

// A question is a survey that has yet to be answered.
type question struct {
	from  roster.Process
	nonce uint64
}

func (v *Voter) hearSurvey(from roster.Process, s *Survey) {
	if !slices.Contains(v.asked, s.Nonce) {
		v.asked, v.questions = appendDropping(v.asked, s.Nonce), append(v.questions, question{from, s.Nonce})
	}
}

// answerSurveys gives one look at the directory to all who have asked since the
// last. With a look each, a long log would keep it ever further behind.
func (v *Voter) answerSurveys() {
	questions := take(&v.questions)
	if len(questions) == 0 || v.stopped || v.own == nil {
		return
	}
	a := Answer{Known: v.known.all(), Leaderless: v.now - v.leaderAt}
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
		a.DiskTime = v.gauge.diskTime()
		if n != nil {
			a.Live = n.me
		}
	}
	for _, q := range questions {
		a.Nonce = q.nonce
		v.tell(q.from, new(a))
	}
}

func (v *Voter) advanceSurvey(s *survey, from roster.Process, a *Answer) {
	if s.answered(from.Boot) {
		return
	}
	for _, p := range a.Known {
		v.learn(p)
	}
	switch {
	case a.Led:
		v.caller.surveys, v.caller.finding = 0, finding{}
		v.endSurvey(Plan{Group: v.cfg.Group, Formed: true, Serving: true})
		return
	case a.Busy:
		v.endCall()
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
		if (s.impatient || verdict.chosen[p.Slot] != nil) && !slices.Contains(s.probed, p) {
			s.probed = append(s.probed, p)
			v.out.Probe = append(v.out.Probe, p)
		}
	}
	heardAll := verdict.complete() && len(verdict.unaccounted) == 0
	if heardAll && (len(verdict.doubts) == 0 || verdict.blank) {
		v.concludeSurvey(verdict)
	}
}

// endSurvey gives the plan to any operators who are waiting.
func (v *Voter) endSurvey(plan Plan) {
	for _, done := range take(&v.caller.survey.operators) {
		done(plan, nil)
	}
	v.endCall()
}
