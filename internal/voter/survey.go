package voter

import (
	"slices"
	"time"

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
	sync                     time.Duration       // the disk's estimate, on which those times were based
	probeAll                 bool                // set halfway to the deadline
	operators                []func(Plan, error) // waiting for a plan
}

func newSurvey(e *env, timeout time.Duration, marks *markCheck) *survey {
	s := &survey{env: e, nonce: e.rng.Uint64(), beganAt: e.now, deadline: e.now + timeout, limit: e.now + timeout, sync: e.disk.Sync}
	s.Probed = map[roster.Process]roster.Presence{}
	s.Marks = marks.beginSurvey(s.nonce)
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
