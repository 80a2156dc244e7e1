package voter

import (
	"time"
)

// logStall says what the oldest round waits for, if it has waited long.
func (l *leader) logStall() {
	var began time.Duration
	var awaited string
	switch rs := l.rounds; {
	case len(rs.answers.waiting) > 0:
		began, awaited = rs.answers.waiting[0].decidedAt, "a receipt"
	case len(rs.inFlight) == 0:
		return
	case rs.inFlight[0].IsEntry:
		began, awaited = rs.inFlight[0].Began, l.Roster.Shape().QuorumInWords()+" voters to store it"
	default:
		began, awaited = rs.inFlight[0].Began, l.Roster.Shape().QuorumInWords()+" voters to confirm the leader"
	}
	waited, due := l.stalls.Report(began)
	if !due {
		return
	}
	stored := make([]uint64, l.Roster.Slots())
	for slot := range stored {
		stored[slot] = l.match(l.Roster.VoterOf(slot))
	}
	l.log.Warn("a round is stalled", "waits_for", awaited, "waited", waited.String(), "rounds", l.rounds.unanswered(),
		"last_index", l.lastIndex(), "applied", l.Applied.Index, "stored_by_slot", stored)
}
