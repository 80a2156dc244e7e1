package timers

import (
	"maps"
	"slices"
	"time"

	"example.com/muster/internal/protocol/roster"
)

// Claims paces a claimant.
type Claims struct {
	*Outage
	since, next time.Duration
}

// NewClaims returns those of a process that has just become a claimant. The first is due at once.
func (o *Outage) NewClaims() Claims { return Claims{Outage: o, since: o.Now} }

// Due reports whether to claim.
func (c *Claims) Due() bool { return c.Now >= c.next }

// Sent records a claim, which may be one that only an operator can help. The pause grows while no leader
// answers. After a power cut every process is a claimant, and they must leave the machine to the roll calls.
func (c *Claims) Sent(hopeless bool) {
	c.next = c.Now + max(c.Timing.Retry, min(c.unanswered()/4, c.Timing.Refused/2))
	if hopeless {
		c.next = c.Now + c.Timing.Refused
	}
}

func (c *Claims) unanswered() time.Duration { return c.Now - max(c.since, c.leaderAt) }

// GoUnanswered reports whether no leader has ruled for a long time.
func (c *Claims) GoUnanswered() bool { return c.unanswered() > c.Timing.Unanswered }

// Hurry makes the next claim due at once.
func (c *Claims) Hurry() { c.next = c.Now }

// Pause leaves time for other work before the next claim, such as answering for the process's status.
func (c *Claims) Pause() { c.next = max(c.next, c.Now+c.Timing.Retry) }

// Fenced delays the claims of a voter whose era has ended. A leader that has not heard so would seat it again at once.
func (c *Claims) Fenced() { c.next = max(c.next, c.Now+c.Timing.Note) }

// Retired delays all disk work, so that a former voter's clients are redirected first.
func (c *Claims) Retired() {
	c.Pause()
	c.nextSurvey += c.Timing.Retry
}

// Began gives a leader time to answer before a survey reads the log again, however long the claimant took to start.
// Nor has anybody left it unanswered for that time, so a claim that is lost is soon repeated.
func (c *Claims) Began() { c.since, c.nextSurvey = c.Now, max(c.nextSurvey, c.Now+c.Timing.Retry) }

// Ruled records a leader's ruling.
func (c *Claims) Ruled(refused bool) {
	c.sawLeader(c.Timing.Election)
	if refused {
		c.next = c.Now + c.refusedInterval()
		c.nextSurvey = c.next + 2*c.Timing.Refused
	} else {
		c.next = min(c.next, c.Now+c.Timing.Retry)
	}
}

// refusedInterval allows for a slow disk. Each claim from the incumbent's own
// directory has it write a new seal, and it must have time left for its work.
func (c *Claims) refusedInterval() time.Duration { return c.Timing.Refused + c.Disk.slack() }

// RulingIsFresh reports whether the last leader to rule is likely to lead still.
func (c *Claims) RulingIsFresh() bool {
	return c.Now-c.leaderAt < c.refusedInterval()+c.Timing.Election+c.groupSlack()
}

// SetAlarm asks for the turns that a claimant needs.
func (c *Claims) SetAlarm(a *Alarm) { a.By(c.next, c.nextSurvey) }

// Handoffs decides how long a leader waits for incumbents and learners. It lasts for one term.
type Handoffs struct {
	*Clock
	// Contested is set for a slot whose incumbent has spoken since it was claimed, so that it
	// has had two live processes.
	Contested [roster.MaxSlots]bool
	Learners  [roster.MaxSlots]Learner

	disks      diskTimes
	nominees   [roster.MaxSlots]nominee
	namedUntil [roster.MaxSlots]time.Duration
	resealedAt map[roster.BootKey]time.Duration // by claimant
}

// NewHandoffs returns those of a leader that has just been elected.
func (c *Clock) NewHandoffs() *Handoffs {
	return &Handoffs{Clock: c, resealedAt: map[roster.BootKey]time.Duration{}}
}

// HeardDisk records what a claimant says of its disk.
func (h *Handoffs) HeardDisk(p roster.Process, whole, write time.Duration) {
	h.disks.heard(p, whole, write)
}

// Slack is the time to allow for a process's disk.
func (h *Handoffs) Slack(boot roster.BootKey) time.Duration { return h.disks.slack(boot) }

// StillClaims reports whether a process that was refused at some time is likely to be running.
func (h *Handoffs) StillClaims(boot roster.BootKey, refusedAt time.Duration) bool {
	return h.Now-refusedAt < 3*h.Timing.Refused+h.disks.writeSlack(boot)
}

// Resealed records that a seal has been written against a claimant.
func (h *Handoffs) Resealed(claimant roster.BootKey) {
	maps.DeleteFunc(h.resealedAt, func(boot roster.BootKey, _ time.Duration) bool { return !h.ResealedLately(boot) })
	h.resealedAt[claimant] = h.Now
}

// ResealedLately reports whether a seal was written against this very process a moment ago. If it has the new
// one too, it shares the incumbent's directory, and a seal for each of its claims would only fill the log.
func (h *Handoffs) ResealedLately(claimant roster.BootKey) bool {
	const claimsPerSeal = 5
	at, ever := h.resealedAt[claimant]
	return ever && h.Now-at < claimsPerSeal*h.Timing.Refused
}

type nominee struct {
	boot  roster.BootKey
	until time.Duration
}

// Nominate records a claim from a process that an operator has named, and returns whose order to carry out.
// If a slot has two, the first keeps its turn until it is admitted or stops asking, however slow the commits are.
func (h *Handoffs) Nominate(claimant roster.Process) roster.BootKey {
	until := h.Now + h.Timing.Refused + h.disks.writeSlack(claimant.Boot)
	h.namedUntil[claimant.Slot] = until
	current := &h.nominees[claimant.Slot]
	if h.Now >= current.until || current.boot == claimant.Boot {
		if current.boot != claimant.Boot {
			h.Learners[claimant.Slot].wasted = 0 // it need not wait for as long as earlier learners have earned
		}
		*current = nominee{claimant.Boot, until}
	}
	return current.boot
}

// NamedIsAsking reports whether such a process is likely to claim a slot again.
func (h *Handoffs) NamedIsAsking(slot int) bool { return h.Now < h.namedUntil[slot] }

// A Learner has one timeout. It runs while the learner is silent, or makes no progress though another process
// wants the slot: one whose disk hangs still answers heartbeats. Each that runs out on a live learner is added to the next's.
type Learner struct {
	h    *Handoffs
	boot roster.BootKey
	// rivalAt is when another process last wanted the slot, and heirAt when one did that has the
	// learner's storage or address.
	since, progressAt, rivalAt, heirAt time.Duration
	// wasted is the sum of the timeouts that have run out since a learner was seated or an
	// operator named a claimant. ranOut is the one that this learner has run out of, if any.
	wasted, ranOut time.Duration
	// abandoned are the latest learners that ran out of time, and have not been heard of since.
	abandoned []abandonment
	// A lap ends when it has stored lapEnd, which had been applied at lapBegan. isSteady means that the last two were short, and did not grow.
	lapEnd            uint64
	lapBegan, lastLap time.Duration
	isSteady          bool
	// A leader that is itself to be retired tries to step aside until retireBy.
	retireBy time.Duration
}

type abandonment struct {
	boot  roster.BootKey
	after time.Duration
}

// Admitted begins to time a slot's new learner.
func (h *Handoffs) Admitted(learner roster.Process, lastWasSeated bool) {
	l := &h.Learners[learner.Slot]
	wasted, abandoned := l.wasted, l.abandoned
	if lastWasSeated {
		wasted, abandoned = 0, nil
	}
	*l = Learner{h: h, boot: learner.Boot, since: h.Now, progressAt: h.Now, wasted: wasted, abandoned: abandoned}
}

// HeardRival records that another process wants a slot that has a learner.
func (h *Handoffs) HeardRival(slot int) { h.Learners[slot].rivalAt = h.Now }

// HeardHeir is HeardRival for a claimant that is most likely the learner's own restart.
// The group is a voter short meanwhile, so the timeout then begins as short as an incumbent's.
func (h *Handoffs) HeardHeir(slot int) { h.Learners[slot].heirAt = h.Now }

// HeardSurvivor takes a claim that may show some of a slot's abandoned learners to have been alive. Only they were given
// too little time, so only theirs is added to the next learner's. A crash loop would otherwise earn a wait as long as itself.
func (h *Handoffs) HeardSurvivor(slot int, survived func(roster.BootKey) bool) {
	l := &h.Learners[slot]
	l.abandoned = slices.DeleteFunc(l.abandoned, func(a abandonment) bool {
		alive := survived(a.boot)
		if alive {
			l.wasted += a.after
		}
		return alive
	})
}

// OutlivesHeir reports whether a learner that was last heard at some time has spoken since such a claimant did.
func (h *Handoffs) OutlivesHeir(slot int, heardAt time.Duration) bool {
	heirAt := h.Learners[slot].heirAt
	return heirAt != 0 && heardAt > heirAt
}

// Progressed records that the learner has stored more, or all that there is.
func (l *Learner) Progressed() { l.progressAt = l.h.Now }

// Outlives reports whether an incumbent that was last heard at some time has spoken since the admission.
func (l *Learner) Outlives(heardAt time.Duration) bool { return heardAt > l.since+l.h.Timing.Election }

// Review runs the timeout, given when the learner was last heard.
func (l *Learner) Review(heardAt time.Duration) {
	timeout := l.h.Timing.Learner
	if l.heirAt > l.progressAt {
		timeout = l.h.Timing.Silent
	}
	timeout += l.h.Disk.slack() + l.h.disks.slack(l.boot) + l.wasted
	if l.h.Now >= max(l.since, heardAt)+timeout || max(l.rivalAt, l.heirAt) > l.progressAt+timeout {
		if l.ranOut == 0 {
			l.abandoned = append(l.abandoned[max(len(l.abandoned)+1-figuresPerSlot, 0):], abandonment{l.boot, timeout})
		}
		l.ranOut = timeout
	}
}

// RanOut reports whether the learner has run out of time.
func (l *Learner) RanOut() bool { return l.ranOut > 0 }

// KeepsPace reports whether the learner trails by a short time that is not growing, as one does whose syncs are slow.
// If its link or its disk is slower than the writes, each lap is longer than the last, until it needs a snapshot.
func (l *Learner) KeepsPace(stored, applied uint64, needsSnapshot bool) bool {
	if needsSnapshot {
		l.lapBegan, l.lastLap, l.isSteady = l.h.Now-years, years, false
	}
	lap := l.h.Now - l.lapBegan
	if stored >= l.lapEnd {
		l.isSteady = lap <= l.lastLap && l.lastLap <= l.h.Timing.Learner
		l.lapEnd, l.lapBegan, l.lastLap = applied, l.h.Now, lap
	}
	return l.isSteady && lap <= l.h.Timing.Learner
}

// Succeed has a leader that is to be retired step aside, so that another retires it with no election, or else
// retire itself.
func (l *Learner) Succeed(stepAside, retire func()) {
	if l.retireBy == 0 {
		l.retireBy = l.h.Now + 4*l.h.Timing.Election
	}
	if l.h.Now < l.retireBy {
		stepAside()
	} else {
		retire()
	}
}
