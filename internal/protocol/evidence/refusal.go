package evidence

import (
	"slices"

	"example.com/muster/internal/protocol/history"
	"example.com/muster/internal/protocol/roster"
)

// A Refusal is what a claimant stores of a leader's ruling against it.
type Refusal struct {
	// Revision is that of the slot. It orders refusals, so that only news is written.
	roster.Revision
	// At is the last entry that the leader had applied. Release 939c3e24 stored refusals without one, from leaders
	// below the floor level. Revision is then the one in the claimant's own log, which the leader's had passed.
	At history.Position `json:"at,omitzero"`
	// OwnEra is the era of the log that the claimant had then.
	OwnEra uint64 `json:"own_era,omitzero"`
}

// Misses reports whether the storage's log lacks the entry by which a leader refused someone. It then cannot vouch
// for their seal. A later era is not enough, since that may be a trial of the group's snapshots.
//
// An operator's founding writes the entry off, unless the refused storage had that founding already.
func (s *Summary) Misses(r Refusal) bool {
	switch {
	case r.At == history.Position{}:
		return false
	case s.Roster == nil || s.Roster.WritesOff(r.OwnEra):
		return s.History().Judge(r.At) == history.Lost
	case s.Roster.Era > r.OwnEra && len(s.Roster.Earlier) == roster.MaxFoundings:
		return s.ancestry().Judge(r.At) == history.Lost // it may have had an era that it no longer has room for
	}
	return !s.includes(r.At)
}

// includes reports whether the storage's log is known to have an entry, whatever an operator has written off.
func (s *Summary) includes(p history.Position) bool { return s.ancestry().Judge(p) == history.Held }

// refusedFor reports whether the storage holds another history than other does, and was refused by a leader of
// other's. Storage that has been refused itself counts for nothing here, or two histories could rule each other out.
func (s *Summary) refusedFor(other *Summary) bool {
	at, end := s.Refused.At, other.History().Position()
	onItsWay := end.Era == at.Era && end.Founding == at.Founding && !s.includes(end) // as a follower that lags
	return s.Roster != nil && s.Misses(s.Refused) && !other.Misses(other.Refused) &&
		(other.includes(at) || onItsWay) && !other.includes(s.History().Position())
}

// ruledOut reports whether a respondent's log was refused for that of another.
func (s *Survey) ruledOut(r *Respondent) bool {
	return r.Storage.Refused != Refusal{} &&
		slices.ContainsFunc(s.Respondents, func(other Respondent) bool { return r.Storage.refusedFor(&other.Storage) })
}

// doubtRefusals requires that the log to be continued has the entry by which any storage was refused, even
// on one slot's word. It condemns no disk, so an operator's plan still chooses by the logs.
func (v *Verdict) doubtRefusals(s *Survey) {
	best := v.bestChosen()
	if v.vouchedFor(best) {
		return // a true refusal had a receipt, so the log or the records' tails have its entry
	}
	for _, r := range s.Respondents {
		if refusal := r.Storage.Unconfirmed; v.heardEnough() && best.Misses(refusal) {
			v.doubt(WrongStorage, "slot %d's storage was refused by a leader of era %d, which had committed entries that the best log lacks",
				r.Slot, refusal.At.Era)
		} else if v.Complete() && best.predates(&r) {
			v.doubt(WrongStorage, "slot %d's storage was refused by a leader of an older build, and the best log does not show why", r.Slot)
		}
	}
}

// predates reports whether the storage's log has not passed the revision at which a leader of an older build refused a respondent.
func (s *Summary) predates(r *Respondent) bool {
	refusal := r.Storage.Unconfirmed
	return refusal.At.Era == 0 && refusal.Era != 0 && (s.Roster == nil || !s.Roster.Revision(r.Slot).After(refusal.Revision))
}

// Refusals returns those that the storage records.
func (s *Summary) Refusals() [2]Refusal { return [2]Refusal{s.Refused, s.Unconfirmed} }
