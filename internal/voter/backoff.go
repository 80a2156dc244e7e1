package voter

import (
	"time"

	"example.com/muster/internal/voter/flow"
)

// A backoff decides how long a coordinator waits. Its times grow with each attempt that
// fails, since a large log or a crowded machine may be the reason. None of it bears on safety.
type backoff struct {
	*env
	// These cover the time since the group last had a leader.
	surveys, lateSurveys int
	diskTimes            flow.DiskTimes
	wasted               time.Duration // the sum of the timeouts that roll calls have run out of
	// expired is set from when a survey times out until a late answer is counted.
	expired    bool
	failedTerm uint64 // of the last roll call counted in wasted
}

func (b *backoff) reset() { *b = backoff{env: b.env, expired: b.expired, failedTerm: b.failedTerm} }

// groupSlack is the time to allow for the other processes' disks.
func (b *backoff) groupSlack() time.Duration { return b.diskTimes.GroupSlack(&b.disk) }

func (b *backoff) surveyTimeout() time.Duration {
	return flow.Doubled(b.timing.Survey, b.lateSurveys) + b.disk.Slack()
}

// surveyGap returns a random time to leave before the next survey.
func (b *backoff) surveyGap() time.Duration {
	return b.disk.Backoff(b.timing.Survey/2, b.surveys, 3) + b.jitter(b.disk.Backoff(b.timing.Survey, b.surveys, 2))
}

// roundTimeout is how long each round of a roll call may take. It allows for
// late surveys too, since each round has the same logs read again.
func (b *backoff) roundTimeout() time.Duration {
	return flow.Doubled(b.timing.Promise, b.lateSurveys-1) + b.disk.Slack() + b.groupSlack() + b.wasted
}

// answeredLate counts one answer after each timeout. It may be for any earlier survey.
func (b *backoff) answeredLate() {
	if b.expired {
		b.lateSurveys, b.expired = b.lateSurveys+1, false
	}
}

// rollCallFailed counts a roll call once, though this process may have both run it and promised to it.
func (b *backoff) rollCallFailed(term uint64) {
	if term != b.failedTerm {
		b.wasted, b.failedTerm = b.wasted+b.roundTimeout(), term
	}
}
