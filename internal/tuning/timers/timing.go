// Package timers answers the protocol's questions about time, such as "has this learner run out of time?".
//
// Every timeout and every estimate of a disk's speed is here. A wrong answer can only cost time: the
// simulator checks the promises with random values for all of them. A question changes nothing and
// schedules nothing. The voter asks again in each turn, and sets its next turn by an [Alarm].
//
//	timing.go, clock.go   the values, and the simple timers
//	disk.go               how timeouts grow on slow disks
//	heartbeat.go          a leader's silences, and election.go a follower's wait, which follows rhythm.go
//	handoff.go            a claimant's pace, and a leader's wait for learners, and contest.go for incumbents
//	outage.go             surveys and roll calls, and lull.go a fenced one's wait
//	rounds.go             rounds, syncs and snapshots
package timers

import "time"

// Timing decides how soon things happen, never whether they are safe. Each value has one meaning.
type Timing struct {
	// Suspect is the longest that a follower waits for a silent leader that has said that it is busy.
	Suspect time.Duration
	// Quick is the shortest, for a leader whose rhythm has been steady. By the first campaign, all followers must be overdue a message.
	Quick time.Duration
	// Pulse is the longest time between a busy leader's messages to a prompt follower.
	Pulse time.Duration
	// Election is how long any other voter may be silent before it is taken to be gone.
	Election time.Duration
	// Heartbeat is the time between a leader's heartbeats.
	Heartbeat time.Duration
	// Stagger separates the campaigns of voters that lose a leader together.
	Stagger time.Duration
	// Idle is how long a group goes without requests before it slows its heartbeat.
	Idle time.Duration
	// Forgive is the time without a lost leader in which a follower's lengthened wait halves.
	Forgive time.Duration
	// Settle is how long a voter must be healthy before leadership returns to it.
	Settle time.Duration
	// Slow is how long a round may take before its leader wonders whether another would be faster.
	Slow time.Duration
	// Avoid is how long leadership is not handed to a voter that has been found slow.
	Avoid time.Duration

	// Pace is the time between a light group's rounds on a machine that is half busy. With FixedPace it is that whatever the load.
	Pace      time.Duration
	FixedPace bool
	// Lag is how long the followers that a quorum does not need may be kept waiting for an entry.
	Lag time.Duration
	// Hedge is the least time after which a round is sent to those as well.
	Hedge time.Duration
	// Hold is how long a request waits for there to be a leader.
	Hold time.Duration
	// Round is how long a proposed request waits for its outcome.
	Round time.Duration
	// LogTime is the longest that log time goes uncommitted. A roll call loses up to that much.
	LogTime time.Duration
	// Retention is how long applied entries stay in memory for voters that lag.
	Retention time.Duration

	// Poll is how often a process without a leader looks at its timeouts, and a write that waits for a checkpoint at its progress.
	Poll time.Duration
	// Retry is the pace at which an unanswered message is repeated.
	Retry time.Duration
	// Refused is the pace at which a refused claimant asks again.
	Refused time.Duration
	// Unanswered is how long a claimant asks in vain before it believes that it cannot reach the leader.
	Unanswered time.Duration
	// Silent is how long an incumbent has to answer a claimant with the current seal.
	Silent time.Duration
	// SilentForRebuild is the same for a claimant whose storage is empty or damaged.
	SilentForRebuild time.Duration
	// Learner is how long a process may be silent while it works on its disk, as a learner does.
	Learner time.Duration

	// Survey is how long a survey waits for answers at first.
	Survey time.Duration
	// Promise is the same for each later round of a roll call.
	Promise time.Duration
	// Pause is the longest pause that is waited out: of an incumbent whose port is open, or of three voters before a fenced roll call.
	Pause time.Duration
	// Deadlock is how long three live incarnations may go without a leader before a roll call may stop them.
	Deadlock time.Duration
	// Note is the longest time between a leader's notes to each of its records.
	Note time.Duration
	// Witness is how long one of a pair may be silent before the group drops its record there.
	Witness time.Duration
	// Progress is the time between a leader's records of how far each voter has come.
	Progress time.Duration

	// Greet is how often a leader greets the processes outside its roster, and so how soon a fork is found.
	Greet time.Duration
	// Reprobe is how often a process that a probe has found gone is probed again.
	Reprobe time.Duration
	// NameCheck is how often a leader's name is checked while all is well with it.
	NameCheck time.Duration
	// PathCheck is how often a voter that writes nothing checks its data path.
	PathCheck time.Duration
}

// Default suits voters within a few milliseconds of each other.
func Default() Timing {
	const ms, s = time.Millisecond, time.Second
	return Timing{
		Suspect: 140 * ms, Quick: 54 * ms, Pulse: 18 * ms,
		Election: 450 * ms, Heartbeat: 50 * ms, Stagger: 30 * ms, Idle: s,
		Forgive: 10 * s, Settle: 10 * s, Slow: 5 * ms, Avoid: time.Minute,
		Pace: 12 * ms, Lag: 48 * ms, Hedge: 6 * ms, Hold: s, Round: 3 * s, LogTime: 10 * s, Retention: 3 * s,
		Poll: 20 * ms, Retry: 100 * ms, Refused: 2 * s, Unanswered: 10 * s,
		Silent: 500 * ms, SilentForRebuild: 3 * s, Learner: 10 * s,
		Survey: 500 * ms, Promise: 2 * s, Pause: time.Minute, Deadlock: 10 * s, Note: s, Witness: 30 * s,
		Progress: s,
		Greet:    10 * s, Reprobe: 2 * s, NameCheck: 10 * s, PathCheck: s,
	}
}

// OfWitness returns the timing for a witness's voter. Its groups set its pace, and all of them wait for it.
func (t Timing) OfWitness() Timing {
	t.Pace, t.FixedPace = 0, false
	return t
}

// Suspecting returns the timing in which a busy leader is suspected after a given silence, and never sooner. The
// heartbeat and the elections are in proportion. The waits that must outlast an election only grow.
func Suspecting(silence time.Duration) Timing {
	t, usual := Default(), Default().Suspect
	scaled := func(d time.Duration) time.Duration {
		return time.Duration(float64(d) * float64(silence) / float64(usual))
	}
	t.Suspect, t.Quick, t.Lag = silence, silence, min(t.Lag, scaled(t.Lag))
	for _, d := range []*time.Duration{&t.Election, &t.Heartbeat, &t.Stagger, &t.Pulse} {
		*d = scaled(*d)
	}
	for _, d := range []*time.Duration{
		&t.Idle, &t.Forgive, &t.Hold, &t.Round, &t.Silent, &t.SilentForRebuild,
		&t.Learner, &t.Survey, &t.Promise, &t.Deadlock,
	} {
		*d = max(*d, scaled(*d))
	}
	return t
}
