package evidence

import (
	"errors"
	"slices"
)

// A data group that comes from a release without witnesses has no records until it is enrolled. Nothing would
// notice a rollback of its disks meanwhile, so only an operator may restart it.

// ErrEnrolled is why a group whose witnesses have given it a receipt is neither enrolled nor migrated.
var ErrEnrolled = errors.New("the group has been enrolled already, so these disks are old")

func (v *Verdict) doubtUnenrolled() {
	v.doubt(Unenrolled, "it comes from an earlier release, and no witness can vouch for its disks yet: "+
		"if they are its latest, run `muster migrate`")
}

// awaitsEnrolment reports whether the witnesses, which have all answered, have never given the group a receipt.
// An enrolment or a migration that was cut short may have left records that no founder can use.
func (s *Survey) awaitsEnrolment(v *Verdict) bool {
	if v.Records.Noted || v.vouchedFor(v.bestChosen()) {
		return false
	}
	// If a log names records and there are none, the witnesses have lost them.
	namesRecords := func(r Respondent) bool { return r.Storage.Roster != nil && len(r.Storage.Roster.Records) > 0 }
	return v.Records.Served || !slices.ContainsFunc(s.Respondents, namesRecords)
}

// WeighMigration judges the disks alone, as the earlier release would have: all five slots must answer.
func (s *Survey) WeighMigration(policy Policy) Verdict {
	disks := *s
	disks.Readings = nil
	policy.NeedsRecords, policy.ManualRollCall = false, false
	return disks.Weigh(policy)
}
