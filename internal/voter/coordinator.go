package voter

import (
	"errors"
	"slices"
	"time"

	"example.com/muster/internal/marks"
	"example.com/muster/internal/roster"
	"example.com/muster/internal/storage"
	"example.com/muster/internal/voter/evidence"
)

// A coordinator restarts a group that has lost its majority. Every process has
// one. While it hears of no leader it repeats these steps, more slowly each time (backoff.go):
//
//  1. Survey: ask everyone what they hold, probe those who are silent (survey.go), and ask the holders (markcheck.go).
//  2. Weigh the answers (package evidence).
//  3. Leave the group to elect a leader, or latch (diagnosis.go), or run a roll call (rollcall.go).
type coordinator struct {
	*env
	backoff
	diagnosis
	// At most one of these is set.
	survey   *survey
	rollCall *rollCall

	deaths deaths
	marks  markCheck

	leaderAt time.Duration // when this process last heard from a leader, or was one
	next     time.Duration // when the next survey may begin
}

var errBusy = errors.New("this process is in the middle of a roll call or a restart; try again in a moment")

func (c *coordinator) surveyAt(t time.Duration) { c.next = t }

// sawLeader records that the group is working. Its leader may now be silent for the time given.
func (c *coordinator) sawLeader(silence time.Duration) {
	c.leaderAt = c.now
	c.diagnosis.clear()
	c.marks.endOutage()
	c.backoff.reset()
	c.surveyAt(c.now + c.timing.Survey + silence)
}

// memberStarted gives a new Raft node time to find its leader.
func (c *coordinator) memberStarted() {
	c.leaderAt, c.finding = c.now, finding{}
	c.surveyAt(c.now + c.timing.Promise + c.groupSlack()) // the others may still be installing a founding
}

// afterBlocking keeps processes that a slow disk has held up together from all beginning a survey at once.
func (c *coordinator) afterBlocking() { c.surveyAt(max(c.next, c.now+c.jitter(c.disk.Slack()/2))) }

func (c *coordinator) work(maySurvey bool) {
	switch {
	case c.survey != nil && len(c.survey.operators) == 0 && c.survey.sync > max(c.timing.Election, farLonger*c.disk.Sync):
		c.abandon() // it allowed for a slow disk, which had only stalled
	case c.survey != nil:
		c.driveSurvey(c.survey)
	case c.rollCall != nil:
		if c.due(c.rollCall.askedAt + c.roundTimeout()) {
			c.log.Warn("roll call abandoned: not all five answered", "term", c.rollCall.ballot.Term)
			c.rollCallFailed(c.rollCall.ballot.Term)
			c.abandon()
		}
	case maySurvey && c.due(c.next):
		c.beginSurvey()
	}
}

func (c *coordinator) receiveAnswer(from roster.Process, a *Answer) {
	if a.DiskTime != 0 {
		c.diskTimes.Heard(from, a.DiskTime, 0)
	}
	switch rc, s := c.rollCall, c.survey; {
	case rc != nil && rc.nonce == a.Nonce:
		if rc.receive(from, a) {
			c.abandon()
			rc.chooseFounder()
		}
	case s != nil && s.nonce == a.Nonce:
		c.receiveSurveyAnswer(s, from, a)
	default:
		c.answeredLate()
	}
}

// abandon drops any survey or roll call that is under way, and schedules the next survey.
func (c *coordinator) abandon() {
	if c.survey != nil {
		for _, done := range c.survey.operators {
			done(Plan{}, errBusy)
		}
	}
	c.survey, c.rollCall = nil, nil
	c.marks.endSurvey()
	c.surveyAt(max(c.next, c.now+c.surveyGap()))
	c.again()
}

func (c *coordinator) beginSurvey() {
	c.surveys++
	c.survey = newSurvey(c.env, c.surveyTimeout(), &c.marks)
}

const (
	// maxOperators bounds the operators that may wait for one survey.
	maxOperators = 16
	// longestPlan bounds their wait once every slot has answered. A survey is that long only after late answers.
	longestPlan = 10 * time.Second
)

// surveyForOperator runs a survey whose only outcome is a plan.
func (c *coordinator) surveyForOperator(done func(Plan, error)) {
	if c.rollCall != nil || c.survey != nil && len(c.survey.operators) >= maxOperators {
		done(Plan{}, errBusy)
		return
	}
	if c.survey == nil || len(c.survey.operators) == 0 {
		c.beginSurvey() // the answers to one that was under way may be from processes now gone
	}
	c.survey.operators = append(c.survey.operators, done)
	c.survey.deadline = min(c.survey.deadline, c.now+longestPlan)
}

func (c *coordinator) driveSurvey(s *survey) {
	c.marks.askHolders()
	switch {
	case c.marks.waiting() && c.leaderAt > s.beganAt && len(s.operators) == 0:
		c.abandon() // a leader has appeared while it waited
	case c.marks.waiting():
		c.conclude(c.weigh())
	case s.probeAll && s.timedOut(c.groupSlack()):
		c.expired = true
		c.deaths.recall(s.Probed)
		c.conclude(c.weigh())
	case !s.probeAll && c.due((s.beganAt+s.deadline)/2):
		s.probeAll = true
		c.advance(s)
		c.again()
	}
}

func (c *coordinator) receiveSurveyAnswer(s *survey, from roster.Process, a *Answer) {
	if s.Answered(from.Boot) {
		return
	}
	c.known.Learn(a.Known...)
	switch {
	case a.HasLeader:
		c.surveys, c.finding = 0, finding{}
		c.endSurvey(Plan{Group: c.cfg.Group, Formed: true, Serving: true})
	case a.Busy:
		c.abandon()
	default:
		c.marks.hear(a.Storage.Marks...)
		s.add(from, a)
		c.advance(s)
	}
}

// disconnected drops a survey that is waiting for holders, if one of its respondents may have died meanwhile.
func (c *coordinator) disconnected(boot roster.BootKey) {
	c.deaths.disconnected(boot)
	if c.marks.waiting() && c.survey.Answered(boot) {
		c.abandon()
	}
}

func (c *coordinator) probed(p roster.Process, found roster.Presence) {
	c.deaths.record(p, found)
	if s := c.survey; s != nil && found != roster.Unknown && slices.Contains(s.probing, p) {
		s.Probed[p] = found
		c.advance(s)
	}
}

func (c *coordinator) weigh() evidence.Verdict { return c.survey.weigh(c.groupSlack()) }

// advance probes whoever is unaccounted for, and concludes early if nothing more could change the verdict.
func (c *coordinator) advance(s *survey) {
	verdict := c.weigh()
	s.probe(&verdict)
	if verdict.Complete() && len(verdict.Unaccounted) == 0 && (len(verdict.Doubts) == 0 || verdict.Blank) {
		c.conclude(verdict)
	}
}

// outsiderTurn is how many surveys a process that its slot has not chosen makes for each roll call.
const outsiderTurn = 8

// mayCallRoll leaves the roll call to the process that the verdict has chosen for this slot. Two processes
// of one slot would pick the same term and split the promises, and on a shared slow disk they would do so
// every time. The other process still tries now and then, since it alone may have seen a death.
func (c *coordinator) mayCallRoll(verdict *evidence.Verdict) bool {
	return verdict.Chosen[c.cfg.Slot].Boot == c.self.Boot || c.surveys%outsiderTurn == 0
}

// conclude begins a roll call, latches, or leaves the group to elect a leader.
func (c *coordinator) conclude(verdict evidence.Verdict) {
	forOperator := len(c.survey.operators) > 0
	if verdict.Complete() && len(verdict.Uncovered) == 0 {
		if c.marks.needsNewSurvey(verdict.Best) {
			c.surveyAgain()
			return
		}
		if (forOperator || len(verdict.Doubts) == 0) && !verdict.Quorate() && c.marks.awaitsHolders(verdict.Blank) {
			return
		}
	}
	c.endSurvey(newPlan(&c.cfg, &verdict))
	if c.record(&verdict) && !forOperator && c.mayCallRoll(&verdict) {
		ballot, logs := verdict.Ballot(c.cfg.Slot)
		c.beginRollCall(ballot, logs, nil)
	}
}

// surveyAgain begins the survey afresh, with the same timeout and for the same operators.
func (c *coordinator) surveyAgain() {
	old := c.survey
	c.survey = newSurvey(c.env, old.deadline-old.beganAt, &c.marks)
	c.survey.operators = old.operators
}

// rolledBack latches on a mark that a member of this process's era has found uncovered.
func (c *coordinator) rolledBack(proof marks.Mark, ours marks.History) {
	uncovered := marks.Set{proof}
	c.marks.prefer(uncovered)
	c.latch([]string{evidence.Shortfall(ours, proof)})
	c.finding.uncovered, c.finding.missing = uncovered, evidence.MissingEntries(ours, uncovered)
}

func (c *coordinator) endSurvey(plan Plan) {
	for _, done := range take(&c.survey.operators) {
		done(plan, nil)
	}
	c.abandon()
}

func (c *coordinator) beginRollCall(ballot evidence.Ballot, logs [roster.Slots]storage.Position, order *Order) {
	c.rollCall = newRollCall(c.env, ballot, logs, order)
}

// outranks reports whether this process is itself running a roll call with a higher term.
func (c *coordinator) outranks(term uint64) bool {
	return c.rollCall != nil && c.rollCall.ballot.Term > term
}

// yieldTo abandons whatever is under way, unless p is from this process's own roll call.
func (c *coordinator) yieldTo(p *Prepare) {
	if c.rollCall == nil || c.rollCall.nonce != p.Nonce {
		c.abandon()
	}
}
