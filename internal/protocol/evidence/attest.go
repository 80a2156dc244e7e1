package evidence

import (
	"slices"

	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/storage"
)

// A disk cannot show that it has all that its voter stored, but the process that ran that voter can, since its memory is
// never restored. Every committed entry was stored by one of any three voters. So three such processes attest a log, with no record.
// They cannot show that no later era has begun without them. That takes the records, or an operator's word.

// A Memory is what a process knows of its latest incarnation. It is zero if that has heard of a later era.
type Memory struct {
	Who  roster.Incarnation
	Boot roster.BootKey
	// Stored is the last entry that it has synced.
	Stored storage.EntryID
}

// remembersMore reports whether some process has stored an entry that a log lacks, and which may have been committed.
func (s *Survey) remembersMore(log *Summary) bool {
	return log.Roster != nil && slices.ContainsFunc(s.Respondents, func(r Respondent) bool {
		return r.Memory.Who.Era >= log.Roster.Era && r.Memory.Stored.Compare(log.Last) > 0
	})
}

// attests reports whether a log has every entry that its era has committed.
func (s *Survey) attests(log *Summary) bool {
	if log.Roster == nil {
		return false
	}
	voters := those(s.Respondents, func(r *Respondent) bool {
		then := roster.Process{Slot: r.Slot, Boot: r.Memory.Boot}
		return log.Roster.JudgeSender(then, r.Memory.Who) == roster.Seated && log.Last.Compare(r.Memory.Stored) >= 0
	})
	return log.Roster.Shape().Commits(len(slotsOf(voters)))
}
