package evidence

import "example.com/muster/internal/protocol/roster"

// doubtSharing is for a witness on its groups' hosts. If it has lost its majority while some voter ran on, that was no power
// cut. The other hosts may have been restored or cloned, with a quorum of each group, and the survivors may have missed their last writes.
func (v *Verdict) doubtSharing(policy Policy) {
	if policy.SharesHosts && v.live > 0 && v.live < roster.Quorum {
		v.doubt(SharedHosts, "it shares its groups' hosts, and would not notice if those that stopped had been restored or cloned")
	}
}
