package evidence

import (
	"slices"

	"example.com/muster/internal/protocol/roster"
)

// Grounds say why a claimant is refused.
type Grounds string

const (
	IncumbentAnswers  Grounds = "incumbent-answers"
	SupersededStorage Grounds = "superseded-storage"
	ForeignStorage    Grounds = "foreign-storage"
	ForkedStorage     Grounds = "forked-storage"
	OlderBuild        Grounds = "older-build"
	// NotWidened says nothing against the claimant, which does not store it.
	NotWidened Grounds = "not-widened"
)

// BySeal reports whether the grounds can be that the slot has another seal than the storage.
func (g Grounds) BySeal() bool { return g == IncumbentAnswers || g == SupersededStorage }

// LacksSeal reports whether the grounds hold only because the storage lacks the seal that the leader knows, which a deposed leader may not.
func (g Grounds) LacksSeal() bool { return g == SupersededStorage || g == ForeignStorage }

// Reason puts the grounds in words.
func (g Grounds) Reason() string {
	switch g {
	case IncumbentAnswers:
		return "another process holds this slot and is alive"
	case SupersededStorage:
		return "this storage is a superseded copy: the slot has moved on without it"
	case ForeignStorage:
		return "this storage belongs to another slot, group or fleet"
	case ForkedStorage:
		return "this storage holds one side of a fork"
	case NotWidened:
		return "the witness gets its sixth slot once its other five voters all keep up, and its upgrade is finished"
	case OlderBuild:
		return "this build is too old: the group has used features that it lacks, so run a newer one"
	}
	return string(g)
}

// JudgeClaim is the handoff table in docs/design.md, as far as the claimant's
// storage decides it. It returns the basis on which the claimant may challenge
// the incumbent, or the grounds for refusing it. It returns neither only while
// the slot has a learner, for which the claimant must wait.
func JudgeClaim(r *roster.Roster, slot int, s *Summary, sealed roster.Revision, rebuildSuperseded bool) (roster.Basis, Grounds) {
	seat := &r.Seats[slot]
	switch condition := s.Condition(seat.Voter.Seal, rebuildSuperseded); {
	case slices.ContainsFunc(s.Forks, func(f Fork) bool { return !f.IsSettledIn(r) }):
		return "", ForkedStorage
	case seat.Learner.Exists() && s.Holds(seat.Learner.Seal):
		return "", "" // the handoff under way decides which seal is current
	case condition == Superseded && r.Bypassed(slot, sealed) && s.Refused == Refusal{}:
		return roster.Rebuild, "" // only a fenced era knew its seal
	case condition == Superseded, s.wasBarredSince(seat):
		return "", SupersededStorage
	case condition == Foreign:
		return "", ForeignStorage
	case condition == Current:
		return roster.Restart, ""
	}
	return roster.Rebuild, "" // empty or damaged
}

// wasBarredSince reports whether the storage was refused for good after an absent slot last had a voter.
// If a recover has given that refusal up, the slot has the copied seal again.
func (s *Summary) wasBarredSince(seat *roster.Seat) bool {
	return s.Barred && seat.Voter.IsAbsent() && s.Holds(seat.Voter.Seal) && s.Refused.After(seat.AbsentSince)
}
