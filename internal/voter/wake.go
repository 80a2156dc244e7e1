package voter

import (
	"time"

	"go.etcd.io/raft/v3"
)

// nextWake returns when the voter needs its next turn, if nothing arrives. Nothing else schedules
// one. Only what a client waits for is timed exactly. Any other timeout is noticed at the next
// heartbeat, or within Timing.Poll if there is no leader or a slot is changing hands.
func (v *Voter) nextWake() time.Duration {
	wake := alarm{now: v.now, at: v.now + time.Hour}
	m, c, k := v.member(), v.claimant(), v.coordinator
	poll := v.resigning() || k.survey != nil || k.rollCall != nil
	switch {
	case c != nil:
		wake.by(c.nextClaim, k.next)
		poll = poll || len(v.queue.requests) > 0
	case m == nil:
		poll = true
	case m.leader != nil:
		m.leader.setAlarm(&wake)
		poll = poll || m.leader.handingOff()
	default:
		wake.by(k.leaderAt+m.election.timeout(), m.election.campaignAt)
		poll = poll || m.leaderID == raft.None || !m.hasLeader()
	}
	if m != nil && m.now < m.latency.until {
		wake.by(m.latency.nextPing, m.latency.until)
	}
	if poll {
		wake.by(v.now + v.timing.Poll)
	}
	return wake.at
}

// An alarm is the earliest of some times that are still to come.
type alarm struct{ now, at time.Duration }

func (a *alarm) by(times ...time.Duration) {
	for _, t := range times {
		if t > a.now {
			a.at = min(a.at, t)
		}
	}
}

func (l *leader) setAlarm(wake *alarm) {
	wake.by(l.beatAt+l.beatPeriod(), l.pacer.Alarm(), l.dispatcher.Wake(), l.hedgeAt(), l.catchUp.Wake(), l.succession.comparison.until)
	if !l.pacer.SetByClient(l.now) || l.needsRound() {
		wake.by(l.nextRound())
	}
	if len(l.rounds.inFlight) == 0 {
		wake.by(l.nextStamp())
	}
}

func (l *leader) handingOff() bool {
	for slot := range l.Roster.Seats {
		if l.contests[slot] != nil || l.Roster.Seats[slot].Learner.Exists() {
			return true
		}
	}
	return false
}
