package evidence

import (
	"errors"
	"slices"

	"example.com/muster/internal/store/witness"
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
	// A record that is gone may have given receipts, whatever a later founder has made in its place.
	return !slices.ContainsFunc(s.Respondents, func(r Respondent) bool {
		return r.Storage.Roster != nil && slices.ContainsFunc(r.Storage.Roster.Records, s.Readings.lack)
	})
}

// lack reports whether a record has not been shown.
func (rs Readings) lack(ref witness.Ref) bool {
	reading := rs[ref.Witness]
	return reading == nil || !slices.ContainsFunc(reading.Records, func(r witness.Record) bool { return r.ID == ref.ID })
}

// WeighMigration judges the disks alone, as the earlier release would have: all five slots must answer.
func (s *Survey) WeighMigration(policy Policy) Verdict {
	disks := *s
	disks.Readings = nil
	policy.NeedsRecords, policy.ManualRollCall = false, false
	return disks.Weigh(policy)
}
