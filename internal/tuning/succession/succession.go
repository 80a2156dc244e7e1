// Package succession decides when a leader hands over, and to whom. Raft carries that out, so it can only cost time.
//
// A leader gives way to a voter that is preferred to it, and to any other when it is shutting down, is about to be
// retired, is drained, cannot be reached by clients, does not know every group, or is much slower than another would be.
package succession

import (
	"slices"
	"time"

	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/tuning/directory"
	"example.com/muster/internal/tuning/timers"
)

// A Group is what a leader lets this package see and do.
type Group interface {
	// Healthy returns the voters that answer and keep up, or have stored all that is applied, in
	// the order of preference.
	Healthy(storedAll bool) []roster.Incarnation
	Seat(slot int) roster.Seat
	// HandOver starts a transfer of leadership.
	HandOver(to roster.Incarnation, why string)
}

// Config is what lasts for longer than a term.
type Config struct {
	Me         roster.Incarnation
	Preference *roster.Preference // which may change
	Names      *directory.Names
	Pinger     *Pinger
	Rounds     *timers.Rounds
}

// A Succession lasts for one leader's term.
type Succession struct {
	Config
	*timers.Heartbeat
	group Group
	// failsAt is when the last transfer is taken to have failed.
	failsAt time.Duration
	// preferred is the voter that should lead instead, and has been healthy since preferredAt.
	preferred   roster.Incarnation
	preferredAt time.Duration
	// reach is what the followers say of this leader's name.
	reach directory.Reaches
	// sending is that of the last Review. Handovers that are only for speed wait meanwhile.
	sending bool

	// A comparison of the voters is in a step until stepEnds.
	step     step
	stepEnds time.Duration
	// prolonged means that the measurement has been given more time, since only a few hold-ups pointed at this leader.
	prolonged bool
	suspicion suspicion
}

type step int

const (
	notComparing step = iota
	// measuringSlow follows late rounds, and measuringReturn is to show whether the preferred voter may lead.
	measuringSlow
	measuringReturn
	// A leader that has lost either pauses, and then measures again, since on a
	// crowded machine any process can have one bad second.
	pausing
	measuringAgain
)

// New returns that of a leader which has just been elected.
func New(cfg Config, beat *timers.Heartbeat, group Group) *Succession {
	return &Succession{Config: cfg, Heartbeat: beat, group: group, suspicion: suspicion{windowAt: beat.Now, before: lateness{cfg.Rounds.Lateness}}}
}

// A Standing is what Review needs to know of the leader.
type Standing struct {
	// Ready means that it has committed an entry, and First that no earlier leader of its era had.
	Ready, First bool
	// Unfit means that it has given hash slots to a group that it does not know.
	Unfit bool
	// Sending means that it is sending a snapshot, which a successor would have to begin again.
	Sending bool
	// HeldUp is the total time by which its followers' answers have been held up in this term.
	HeldUp time.Duration
}

// Review is called at each heartbeat, with the healthy voters.
func (s *Succession) Review(healthy []roster.Incarnation, leader Standing) {
	reachable := slices.DeleteFunc(slices.Clone(healthy), s.unreachable)
	if s.unreachable(s.Me) {
		s.leaveForClients(healthy)
	}
	if leader.Unfit {
		s.handToOneOf(slices.DeleteFunc(slices.Clone(reachable), s.Pinger.avoids), "it does not know every group")
	}
	if s.shuns(s.Me) && leader.Ready {
		s.handToOneOf(slices.DeleteFunc(slices.Clone(reachable), s.shuns), "its site is out of service")
	}
	s.sending = leader.Sending
	s.Pinger.prolongProbations(reachable)
	s.yieldToPreferred(reachable, leader)
	s.compareIfSlow(leader.HeldUp)
}

// leaveForClients hands over, and tells the others not to hand back. Some may still reach this voter, and would pass leadership to and fro.
// A fault that keeps connections from this voter may stop its own too, so a voter that its checks only find silent will do.
func (s *Succession) leaveForClients(healthy []roster.Incarnation) {
	var best, avoided, silent []roster.Incarnation
	for _, i := range healthy {
		switch reachable := !s.unreachable(i); {
		case i == s.Me || !s.Names.Checked(i.Slot):
		case reachable && !s.Pinger.avoids(i):
			best = append(best, i)
		case reachable:
			avoided = append(avoided, i)
		case s.Names.Silent(i.Slot) && !s.Pinger.avoids(i):
			silent = append(silent, i)
		}
	}
	if voters := slices.Concat(best, avoided, silent); len(voters) > 0 && s.Now >= s.failsAt {
		s.Pinger.decline()
		s.handToOneOf(voters, "clients cannot reach it")
	}
}

// yieldToPreferred hands leadership to a more preferred voter that has been healthy for a while, and takes a new connection. That spreads
// leaders over the hosts. It is not worth an election that would wait for a slow disk, and several times over.
func (s *Succession) yieldToPreferred(healthy []roster.Incarnation, leader Standing) {
	healthy = slices.DeleteFunc(healthy, func(i roster.Incarnation) bool { return i != s.Me && s.Pinger.avoids(i) })
	switch {
	case !leader.Ready || s.Rounds.QuorumIsSlow() || slices.Index(healthy, s.Me) < 1 || s.beingReplaced(healthy[0]) || !s.isWorthReturning(healthy[0].Slot):
		s.preferred = roster.Incarnation{}
	case healthy[0] != s.preferred:
		s.preferred, s.preferredAt = healthy[0], s.Now
		s.Names.Recheck(s.preferred.Slot)
	case s.Now < s.preferredAt || s.sending || !s.Names.Reached(s.preferred.Slot):
	case leader.First && healthy[0].Slot != s.Preference.Order[0] && s.JustElected():
		// The most preferred voter may only be a moment behind, and one handover is better than two.
	case leader.First: // whoever won an era's first election had merely installed first
		s.preferredAt = s.Now + s.Timing.Settle // in case this transfer fails
		s.handTo(s.preferred, "that voter is preferred")
	case s.Now-s.preferredAt >= s.Timing.Settle-s.comparisonTime() && s.step == notComparing:
		s.preferredAt = s.Now + s.Timing.Settle
		s.measure(measuringReturn)
	}
}

// isWorthReturning reports whether to return to a slot that is preferred to this one. A busy leader's handover
// delays many calls, and only the first choices are spread over the hosts. So it goes to that one, or home.
func (s *Succession) isWorthReturning(slot int) bool {
	if s.Load.WouldSwampSuccessor() {
		return false
	}
	return !isHeavy(s.Load.Own) || slot == s.Preference.Order[0] || s.Preference.AtHome[slot] && !s.Preference.AtHome[s.Me.Slot]
}

// comparisonTime is how long rounds must be late before the voters are compared, and how long that takes.
func (s *Succession) comparisonTime() time.Duration { return 20 * s.Timing.Heartbeat }

// compareIfSlow begins a comparison if rounds or heartbeats have been late. A round does not wait for a
// follower whose packet is lost, as a client must, so the followers' answers that were held up count too.
// Lateness that is no news still counts while the last comparison shows a quicker machine.
func (s *Succession) compareIfSlow(heldUp time.Duration) {
	if s.Now-s.suspicion.windowAt < s.comparisonTime() {
		return
	}
	late := s.suspicion.endWindow(s.Now, lateness{s.Rounds.Lateness + s.Heartbeat.Lateness, heldUp})
	outdone := late != lateness{} && s.Pinger.table.machines.outdo(s.Me.Slot, s.Load)
	if s.step == notComparing && (outdone || s.suspicion.isNews(s.Now, late)) {
		s.suspicion.compared(s.Now, late, s.Timing.Settle/2, s.Timing.Avoid)
		s.measure(measuringSlow)
	}
}

func (s *Succession) measure(step step) {
	s.step, s.stepEnds, s.prolonged = step, s.Now+s.comparisonTime(), false
	s.Pinger.runUntil(s.stepEnds)
}

// SetAlarm asks for a turn at the end of a comparison's step.
func (s *Succession) SetAlarm(a *timers.Alarm) { a.By(s.stepEnds) }

// Work ends a step whose time is over. It hands leadership to a voter that would be much
// faster, or to the preferred one unless that would be slower. The first test has the
// wider margin, so leadership does not pass back and forth when many machines are slow.
func (s *Succession) Work() {
	step, table := s.step, &s.Pinger.table
	if step == notComparing || s.Now < s.stepEnds {
		return
	}
	s.step, table.holdUps.yielded = notComparing, s.Pinger.countSlow()
	switch faster, lost := s.muchFasterVoter(); {
	case s.sending:
		s.preferredAt = min(s.preferredAt, s.Now)
	case step == pausing:
		s.measure(measuringAgain)
	case lost && step != measuringAgain:
		s.step, s.stepEnds = pausing, s.Now+6*s.Timing.Heartbeat // by then the followers' samples begin afresh
	case lost:
		s.Pinger.pingAll(&Ping{Slow: true})
		s.handTo(faster, table.compare(s.Me.Slot, faster.Slot))
	case step != measuringReturn && !s.prolonged && table.holdUps.exceed(s.Me.Slot, 1):
		s.step, s.stepEnds, s.prolonged = step, s.Now+s.comparisonTime()/2, true
		s.Pinger.until = s.stepEnds
	case step != measuringReturn || s.preferred == roster.Incarnation{}:
	case table.Slower(s.preferred.Slot, s.Me.Slot, (s.leeway(s.Me.Slot)+s.detour(s.preferred.Slot, s.Me.Slot))*2/3) || table.SyncsTooSlowly(s.preferred.Slot),
		table.machines.slower(s.preferred.Slot, s.Me.Slot):
		s.Pinger.avoid(s.preferred)
	default:
		s.handTo(s.preferred, "that voter is preferred")
	}
}

// leeway is how much slower than a slot another may be, and still lead. Beside a quick voter that is
// little, since a slow machine delays the clients' packets as much as the rounds. If that voter is slow
// too, or all are often held up, the likely cause is an overload, which would follow leadership.
func (s *Succession) leeway(slot int) time.Duration {
	cost := s.Pinger.table.Cost(slot)
	if cost > 2*s.Timing.Slow || s.Pinger.table.holdUps.shared() {
		return 2 * max(cost, 2*s.Timing.Slow)
	}
	return max(cost, s.Timing.Slow) / 2
}

// detour is the round trip that clients would pay if leadership left a slot at home for one that is not. A slow machine
// lengthens its own round trips, so this is at most what the other's rounds take, which also cross between sites once.
func (s *Succession) detour(home, away int) time.Duration {
	if !s.Preference.AtHome[home] || s.Preference.AtHome[away] {
		return 0
	}
	return min(s.Pinger.table.usual[away][home], s.Pinger.table.Cost(away))
}

func (s *Succession) shuns(i roster.Incarnation) bool { return s.Preference.Shunned[i.Slot] }

// muchFasterVoter returns a voter to which this leader has lost the last measurement: the most preferred, unless its machine is slower than another's.
func (s *Succession) muchFasterVoter() (faster roster.Incarnation, found bool) {
	for _, i := range s.group.Healthy(false) {
		fit := !s.unreachable(i) && !s.Pinger.avoids(i) && !s.shuns(i)
		if fit && s.losesTo(i.Slot) && (!found || s.Pinger.table.machines.slower(faster.Slot, i.Slot)) {
			faster, found = i, true
		}
	}
	return faster, found
}

// losesTo reports whether a slot would lead much faster. This leader's work would follow leadership, and so would the delays
// that the work causes. So its pings count only if that work is light, or if its machine explains them. Its disk always counts.
func (s *Succession) losesTo(slot int) bool {
	table, me, detour := &s.Pinger.table, s.Me.Slot, s.detour(s.Me.Slot, slot)
	switch {
	case s.Load.WouldSwampSuccessor() && table.machines.isSaturated(slot):
		return table.SyncsTooSlowly(me) && table.SyncsSlower(me, slot, s.leeway(slot)+detour)
	case table.machines.isLight(slot):
		return table.Slower(me, slot, s.leeway(slot)+detour)
	case table.machines.quicker(slot, me):
		return table.Slower(me, slot, s.Timing.Slow/2+detour)
	}
	return table.SyncsSlower(me, slot, s.leeway(slot)+detour)
}

// HeardReach records what a follower says of this leader's name.
func (s *Succession) HeardReach(slot int, reach directory.Reach) {
	s.reach[slot].Reach, s.reach[slot].Until = reach, s.Now+s.Timing.NameCheck
}

// OwnReach returns how clients can get to this leader.
func (s *Succession) OwnReach() directory.Reach { return s.reach.Reach(s.Now) }

// unreachable reports whether clients are known to have no way to a voter.
func (s *Succession) unreachable(i roster.Incarnation) bool {
	if i == s.Me {
		return s.OwnReach() == directory.Unreachable
	}
	return s.Names.Reach(s.group.Seat(i.Slot).Voter.Process) == directory.Unreachable
}

func (s *Succession) beingReplaced(i roster.Incarnation) bool {
	return s.group.Seat(i.Slot).Learner.Exists()
}

// StepAside hands leadership to the best other voter, if there is one. Writes stop until
// that voter has the whole log, so those that helped to commit the last entry come first.
func (s *Succession) StepAside(why string) {
	s.handToOneOf(append(s.group.Healthy(true), s.group.Healthy(false)...), why)
}

// YieldTo hands leadership to one voter, if that is healthy.
func (s *Succession) YieldTo(to roster.Incarnation, why string) {
	if slices.Contains(s.group.Healthy(false), to) {
		s.handTo(to, why)
	}
}

// handToOneOf hands leadership to the first of the other voters that would keep it, or else to the first.
// One that clients cannot reach, or that is about to be retired, would pass it on, and perhaps straight back.
func (s *Succession) handToOneOf(voters []roster.Incarnation, why string) {
	voters = slices.DeleteFunc(voters, func(i roster.Incarnation) bool { return i == s.Me })
	wouldKeep := func(i roster.Incarnation) bool { return !s.unreachable(i) && !s.beingReplaced(i) }
	if len(voters) > 0 {
		s.handTo(voters[max(slices.IndexFunc(voters, wouldKeep), 0)], why)
	}
}

// TransferTicks is the number of heartbeats after which Raft gives a transfer up, and checks its quorum.
const TransferTicks = 10

func (s *Succession) handTo(to roster.Incarnation, why string) {
	if s.Now >= s.failsAt {
		s.failsAt = s.Now + (TransferTicks+1)*s.Timing.Heartbeat
		s.group.HandOver(to, why)
	}
}

// Cancelled lets another transfer begin at once.
func (s *Succession) Cancelled() { s.failsAt = 0 }

// HasHandedOver reports whether a transfer may be under way.
func (s *Succession) HasHandedOver() bool { return s.failsAt != 0 }
