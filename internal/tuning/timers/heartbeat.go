package timers

import (
	"cmp"
	"time"
)

// An idle group's heartbeats are idleBeats times slower, and its followers wait idleSilences times longer.
const idleBeats, idleSilences = 6, 3

// LongestLeaderSilence is a little more than the time between an idle leader's heartbeats. A follower splices
// clients only to a leader that it has heard within it. A client asks when it has waited for longer than that.
func (t Timing) LongestLeaderSilence() time.Duration {
	return (idleBeats + 2) * max(t.Heartbeat, Default().Heartbeat)
}

// busyRounds is how many rounds between two heartbeats make a leader busy. Fewer do if there is no time for more.
const busyRounds = 3

// A Heartbeat decides when a leader speaks, how long it asks its followers
// to wait for it, and how long it waits for them. It lasts for one term.
type Heartbeat struct {
	*Clock
	// Idle tells the followers that the next heartbeat may be slow, and Busy that any silence is suspect.
	Idle, Busy bool
	// Lateness is the total time by which heartbeats have been over Timing.Slow late.
	Lateness time.Duration

	electedAt, beatAt, workedAt, turnAt time.Duration
	rounds                              int // begun since the last heartbeat
	// paced is the sum of the intervals of those rounds.
	paced, busyUntil time.Duration
	// heavyAt is when the heavy rounds under way began, or 0.
	heavyAt, heavyUntil time.Duration
}

// NewHeartbeat returns that of a leader which has just been elected.
func (c *Clock) NewHeartbeat() *Heartbeat {
	return &Heartbeat{Clock: c, electedAt: c.Now, beatAt: c.Now, workedAt: c.Now}
}

// Worked records that the group has something to do, and so is not idle.
func (h *Heartbeat) Worked() { h.workedAt = h.Now }

// RoundBegan counts a round, given the present time between rounds.
func (h *Heartbeat) RoundBegan(interval time.Duration) {
	h.rounds, h.paced = h.rounds+1, h.paced+interval
}

// Weigh is called in each turn, with whether a heavy round is under way. That may take long to answer, so the followers must not be quick
// to suspect, until it has ended and a little longer again has passed for its replies. Nor must they be if an election would cost far more than their wait.
func (h *Heartbeat) Weigh(heavy bool) {
	h.turnAt = h.Now
	switch {
	case heavy:
		h.heavyAt = cmp.Or(h.heavyAt, h.Now)
	case h.heavyAt != 0:
		h.heavyAt, h.heavyUntil = 0, h.Now+min(h.Now-h.heavyAt, h.Timing.Idle)+h.Timing.Pulse
	}
	h.Busy = h.beatAt < h.busyUntil && !heavy && h.Now >= h.heavyUntil && !h.Load.WouldSwampSuccessor()
}

func (h *Heartbeat) quiet() bool { return h.Now-h.workedAt >= h.Timing.Idle }

// period is short while the followers are quick to suspect, even if only expiries have made the leader busy.
func (h *Heartbeat) period() time.Duration {
	if h.Idle && h.beatAt >= h.busyUntil && h.quiet() {
		return idleBeats * h.Timing.Heartbeat
	}
	return h.Timing.Heartbeat
}

// Next returns when the next heartbeat is due.
func (h *Heartbeat) Next() time.Duration { return h.beatAt + h.period() }

// Due reports whether to send a heartbeat. One that is nearly due goes with a round, which saves everyone a wake-up.
func (h *Heartbeat) Due(withRound bool) bool {
	return h.Now >= h.Next() || withRound && h.Now >= h.Next()-min(h.Timing.Pace*3/2, h.period()/4)
}

// Sent records a heartbeat. A leader stays busy for a while after its rounds stop. One that is being
// cut off may lose its clients first, and must not then tell the last followers that hear it to wait longer.
func (h *Heartbeat) Sent(hasQuorum bool) {
	if !h.Idle {
		h.Lateness += max(h.Now-h.Next()-h.Timing.Slow, 0)
	}
	h.beatAt, h.Idle = h.Now, h.quiet() && hasQuorum
	if h.rounds >= busyRounds || h.rounds > 0 && 2*h.paced >= h.Timing.Heartbeat {
		h.busyUntil = h.Now + h.Timing.Election
	}
	h.rounds, h.paced = 0, 0
	h.Weigh(h.heavyAt != 0)
}

// StalledBriefly reports, of a leader that has just been deposed, whether the longest wait would have kept it.
func (h *Heartbeat) StalledBriefly() bool { return h.Now < h.turnAt+h.Timing.Suspect }

// JustElected reports whether the other voters may still be starting.
func (h *Heartbeat) JustElected() bool { return h.Now < h.electedAt+h.Timing.Election }

// Answers reports whether a follower that was last heard at some time still answers heartbeats.
func (h *Heartbeat) Answers(heardAt time.Duration) bool {
	if h.Idle {
		heardAt += idleBeats * h.Timing.Heartbeat
	}
	return h.Now-heardAt < h.Timing.Election
}

// MayBeAlive is Answers with the benefit of the doubt.
func (h *Heartbeat) MayBeAlive(heardAt time.Duration) bool {
	return h.Now-heardAt < idleSilences*h.Timing.Election
}

// HasLongBeenSilent is the opposite, but counts only the silence in this term.
func (h *Heartbeat) HasLongBeenSilent(heardAt time.Duration) bool {
	return !h.MayBeAlive(max(heardAt, h.electedAt))
}

// MayNeedEntries reports whether the log should still be kept for a follower.
func (h *Heartbeat) MayNeedEntries(heardAt time.Duration) bool {
	return h.Now-heardAt < h.Timing.Retention
}

// FellSilent reports whether a follower has missed a heartbeat. A leader had no reason to hear from it before its term.
func (h *Heartbeat) FellSilent(heardAt time.Duration, disconnected bool) bool {
	silence := h.Now - max(heardAt, h.electedAt)
	return silence > h.Timing.Election || silence > h.Timing.Heartbeat && disconnected
}
