package voter

import (
	"time"

	"example.com/muster/internal/marks"
)

// A markCheck gathers the marks against which a survey's logs are judged, and
// decides how long the survey waits for the holders that keep them.
type markCheck struct {
	*env
	// heard are the genuine marks that this process has been told of. Only a member with a
	// leader drops those that it covers, so a holder that falls silent clears no latch.
	heard marks.Set
	// outageWait is when this outage's wait for silent holders ends, or 0 if it has not begun.
	outageWait time.Duration
	surveyMarks
}

// surveyMarks is what a markCheck keeps for one survey. It is zero between surveys.
type surveyMarks struct {
	poll *poll
	// earlier were heard of before the survey began. Only they are evidence: one of
	// the later ones may be of an entry that was committed after a respondent had answered.
	earlier, later marks.Set
	// waitUntil is 0 until nothing but silent holders keeps the survey from its conclusion.
	waitUntil time.Duration
}

// beginSurvey asks the holders, and returns the marks that are evidence in this survey.
func (k *markCheck) beginSurvey(nonce uint64) marks.Set {
	k.surveyMarks = surveyMarks{poll: newPoll(k.env, nonce, nil), earlier: k.heard}
	k.askHolders()
	return k.earlier
}

func (k *markCheck) askHolders() { k.poll.askEvery(k.timing.Retry) }
func (k *markCheck) endSurvey()  { k.surveyMarks = surveyMarks{} }
func (k *markCheck) endOutage()  { k.outageWait = 0 }

// hear takes marks from a holder, or from another process that has recorded them.
func (k *markCheck) hear(some ...marks.Mark) {
	k.heard = k.withGenuine(k.heard, some...)
	for _, m := range some {
		if k.poll != nil && !k.earlier.Covers(m) {
			k.later = k.withGenuine(k.later, m)
		}
	}
}

func (k *markCheck) receive(reply marks.Message) {
	if reply.Mark != nil {
		k.hear(*reply.Mark)
	}
	if k.poll != nil {
		k.poll.Receive(reply)
	}
}

// prefer makes sure that some marks are among those heard, even if others no longer fit.
func (k *markCheck) prefer(some marks.Set) { k.heard = k.withGenuine(some, k.heard...) }

// needsNewSurvey reports whether a mark that arrived during the survey is not covered
// by the best log. If so it keeps that mark, to be evidence in the next survey.
func (k *markCheck) needsNewSurvey(best marks.History) bool {
	suspects := k.later.NotCoveredBy(best)
	if len(suspects) > 0 {
		k.prefer(suspects)
	}
	return len(suspects) > 0
}

// waiting reports whether the survey has begun to wait for silent holders.
func (k *markCheck) waiting() bool { return k.waitUntil != 0 }

// awaitsHolders reports whether a survey that is otherwise over should wait for holders.
//
// All of an outage's surveys share one long wait. After it, each survey waits for a round
// trip, so that a holder which is up is still heard while another is down. A survey of five blank
// disks starts no long wait, since the holders of a group that is being formed may not be running yet.
func (k *markCheck) awaitsHolders(blank bool) bool {
	if len(k.poll.silent()) == 0 {
		return false
	}
	if !k.waiting() {
		if k.outageWait == 0 && !blank {
			k.outageWait = k.now + k.timing.Holders
		}
		k.waitUntil = max(k.outageWait, k.now+k.timing.Retry)
	}
	return !k.due(k.waitUntil)
}
