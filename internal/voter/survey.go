package voter

import (
	"slices"
	"time"

	"example.com/muster/internal/marks"
	"example.com/muster/internal/roster"
	"example.com/muster/internal/voter/evidence"
)

// A survey gathers evidence for a coordinator. It changes nothing.
type survey struct {
	*env
	evidence.Survey
	nonce          uint64
	asked, probing []roster.Process

	// It ends at the deadline if every slot has answered, and otherwise at the limit
	// plus the time for slow disks. An operator may bring the deadline forward.
	beganAt, deadline, limit time.Duration
	probeAll                 bool                // set halfway to the deadline
	operators                []func(Plan, error) // waiting for a plan

	poll *poll
	// later are the marks first heard of during the survey. Any of them may be
	// of an entry that was committed after a respondent had answered.
	later marks.Set
	// holdersBy is 0 until nothing but silent holders keeps the survey from its conclusion.
	holdersBy time.Duration
}

func newSurvey(e *env, timeout time.Duration, heard marks.Set) *survey {
	s := &survey{env: e, nonce: e.rng.Uint64(), beganAt: e.now, deadline: e.now + timeout, limit: e.now + timeout}
	s.Probed = map[roster.Process]roster.Presence{}
	s.Marks, s.poll = heard, newPoll(e, s.nonce, nil)
	s.poll.askEvery(e.timing.Retry)
	e.counters.Surveys++
	e.tell(e.self, &Survey{Nonce: s.nonce})
	s.askEveryone()
	e.again()
	return s
}

// askEveryone asks each known process that has not been asked yet.
func (s *survey) askEveryone() {
	fresh := slices.DeleteFunc(s.everyone(), func(p roster.Process) bool { return slices.Contains(s.asked, p) || s.Answered(p.Boot) })
	s.asked = append(s.asked, fresh...)
	s.broadcast(fresh, Message{Body: &Survey{Nonce: s.nonce}})
}

func (s *survey) timedOut(slack time.Duration) bool {
	var answered [roster.Slots]bool
	for _, r := range s.Respondents {
		answered[r.Slot] = true
	}
	return s.due(s.deadline) && (!slices.Contains(answered[:], false) || s.due(s.limit+slack))
}

// add records an answer, and asks any processes that it has revealed.
func (s *survey) add(from roster.Process, a *Answer) {
	if a.Storage.Roster != nil {
		s.known.Learn(a.Storage.Roster.Processes()...)
	}
	s.Respondents = append(s.Respondents,
		evidence.Respondent{Process: from, Storage: a.Storage, Live: a.Live, Leaderless: a.Leaderless})
	s.askEveryone()
}

func (s *survey) weigh(slack time.Duration) evidence.Verdict {
	return s.Weigh(evidence.Policy{
		ManualRollCall: s.cfg.ManualRollCall, RebuildSuperseded: s.cfg.RebuildSuperseded,
		Deadlock: s.timing.Deadlock + 2*s.disk.Slack() + slack,
	})
}

// probe looks for proof that the unaccounted processes are gone. A probe costs a TLS
// handshake, which is wasted on a process that is about to answer. So at first
// it probes only those for whose slot another process has answered.
func (s *survey) probe(verdict *evidence.Verdict) {
	for _, p := range verdict.Unaccounted {
		if (s.probeAll || verdict.Chosen[p.Slot] != nil) && !slices.Contains(s.probing, p) {
			s.probing = append(s.probing, p)
			s.out.Probe = append(s.out.Probe, p)
		}
	}
}
