package voter

import (
	"slices"

	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/tuning/timers"
)

// A survey gathers evidence for a coordinator. It changes nothing.
type survey struct {
	*env
	evidence.Survey
	question       message.Survey
	asked, probing []roster.Process
	inquiry        *inquiry

	timer    timers.Survey
	probeAll bool // set halfway through
	// flawless means that everyone has answered, and that only the fleet's setting asks for an operator.
	flawless  bool
	operators []func(orders.Plan, error) // waiting for a plan
	lost      []int                      // the slots whose sites they have given up
}

func newSurvey(e *env, timer timers.Survey, forOperator bool) *survey {
	s := &survey{env: e, question: message.Survey{Nonce: e.rng.Uint64(), ForOperator: forOperator}, timer: timer}
	s.Probed = map[roster.Process]roster.Presence{}
	s.inquiry = newInquiry(e)
	s.Readings, s.Configured = s.inquiry.readings, e.configuredWitnesses()
	e.counters.Surveys++
	e.tell(e.self, new(s.question))
	s.askEveryone()
	e.again()
	return s
}

// askEveryone asks each known process that has not been asked yet.
func (s *survey) askEveryone() {
	asked := func(p roster.Process) bool { return slices.Contains(s.asked, p) || s.Answered(p.Boot) }
	fresh := slices.DeleteFunc(s.everyone(), asked)
	s.asked = append(s.asked, fresh...)
	s.broadcast(fresh, message.Message{Body: new(s.question)})
}

func (s *survey) timedOut() bool {
	var answered [roster.MaxSlots]bool
	for _, r := range s.Respondents {
		answered[r.Slot] = true
	}
	for slot := range s.clock.Shape.Slots() {
		if !answered[slot] && len(s.operators) > 0 && s.timer.AwaitsRefused(slot) {
			return false
		}
	}
	return s.timer.Over(!slices.Contains(answered[:s.clock.Shape.Slots()], false))
}

// lacksOnlyTheLost reports whether some slots are lost, and the witnesses and all the other slots have answered.
// In a long outage each survey runs out, and one stray answer after each lengthens the next.
func (s *survey) lacksOnlyTheLost() bool {
	for slot := range s.clock.Shape.Slots() {
		if !slices.Contains(s.lost, slot) && !slices.ContainsFunc(s.Respondents, func(r evidence.Respondent) bool { return r.Slot == slot }) {
			return false
		}
	}
	return len(s.lost) > 0 && len(s.inquiry.pending) == 0
}

// add records an answer, and asks any processes that it has revealed.
func (s *survey) add(from roster.Process, a *message.Answer) {
	if a.Storage.Roster != nil {
		s.known.Learn(a.Storage.Roster.Processes()...)
	}
	s.inquiry.includeRoster(a.Storage.Roster)
	s.Respondents = append(s.Respondents, evidence.Respondent{
		Process: from, Storage: a.Storage, Live: a.Live, Leaderless: a.Leaderless,
		Stranded: a.Stranded, FailedFoundings: a.FailedFoundings, Memory: a.Memory, Owners: a.Owners, Named: a.Named, InService: a.InService, NamesFirstZone: a.NamesFirstZone,
	})
	s.askEveryone()
}

func (s *survey) weigh() evidence.Verdict { return s.Weigh(s.policy()) }

func (s *survey) policy() evidence.Policy {
	return evidence.Policy{
		ManualRollCall: s.cfg.ManualRollCall, RebuildSuperseded: s.cfg.RebuildSuperseded, Sharing: s.cfg.Sharing, Places: s.cfg.Places,
		Shape:      roster.ShapeOf(len(s.cfg.Peers)),
		IsDeadlock: s.outage.IsDeadlock, NeedsRecords: s.needsRecords(), AwaitsOwnDisks: s.outage.AwaitsOwnDisks(),
		Fenced: s.cfg.FencedRollCall, WaitedForAll: s.outage.WaitedForAll(), IsQuiet: s.outage.IsQuiet, OutlastsPause: s.outage.OutlastsPause,
		AwaitsReaders: s.outage.AwaitsReaders,
	}
}

// probe looks for proof that the unaccounted processes are gone. A probe costs a TLS
// handshake, which is wasted on a process that is about to answer. So at first
// it probes only those for whose slot another process has answered.
func (s *survey) probe(verdict *evidence.Verdict) {
	for _, p := range verdict.Unaccounted {
		if (s.probeAll || verdict.InSlot(p.Slot) != nil) && !slices.Contains(s.probing, p) {
			s.probing = append(s.probing, p)
			s.out.Probe = append(s.out.Probe, p)
		}
	}
}

// planMigration returns nil unless the group has yet to be enrolled.
func (s *survey) planMigration(verdict *evidence.Verdict) *orders.Migration {
	if !slices.Contains(verdict.Doubts.Kinds(), evidence.Unenrolled) {
		return nil
	}
	return orders.NewMigration(s.cfg.Fleet, s.cfg.Group, s.cfg.Slot, new(s.WeighMigration(s.policy())))
}
