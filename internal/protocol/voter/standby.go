package voter

import "time"

// A process at a slot's second home stands by. It writes no seal, so it claims nothing and answers nobody,
// until a replace order names it. Otherwise a short silence of the incumbent would give it the slot
// unasked, or a roll call would take it for the one empty slot that it may have.

const standbyReason = "it stands by, until `muster replace` names it"

// Activate ends the standing by, as when this process's address has become its slot's only home.
func (v *Voter) Activate(now time.Duration) {
	v.clock.Now = now
	v.unproven = false
	if v.standsBy() {
		v.claimant().standby = false
	}
}

func (v *Voter) standsBy() bool { return v.claimant() != nil && v.claimant().standby }

// An heir is started by a timer, so it claims as any empty disk does, and only a quorum can admit it. Until then it answers
// no survey. In a witness's roll call it would be one of the two unsound slots, which the operator counts on for restored disks.

const abstainingReason = "it is an heir, and takes part in nothing until a leader admits it"

// abstains reports whether this is such an heir. Damaged storage has had a log.
func (v *Voter) abstains() bool {
	c := v.claimant()
	return v.unproven && c != nil && c.damage == ""
}
