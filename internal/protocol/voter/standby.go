package voter

import "time"

// A process at a slot's second home stands by. It writes no seal, so it claims nothing and answers nobody,
// until a replace order names it. Otherwise a short silence of the incumbent would give it the slot
// unasked, or a roll call would take it for the one empty slot that it may have.

const standbyReason = "it stands by, until `muster replace` names it"

// Activate ends the standing by, as when this process's address has become its slot's only home.
func (v *Voter) Activate(now time.Duration) {
	v.clock.Now = now
	if v.standsBy() {
		v.claimant().standby = false
	}
}

func (v *Voter) standsBy() bool { return v.claimant() != nil && v.claimant().standby }
