package evidence

import "example.com/muster/internal/protocol/roster"

// Three hosts that carry both a witness and its groups are a quorum of each. If they are restored or cloned, only the
// other two can have the last writes. So such a witness does not restart unaided if those two may have missed some.

// Sharing says whether a witness is on its groups' hosts.
type Sharing int

const (
	// Apart is also for a data group, and for a fleet on one machine.
	Apart Sharing = iota
	SharesByConsent
	SharesUnasked
)

// A Split says that three of an era's voters may have gone on without the other two. A voter
// keeps it in its manifest for as long as it lasts, or a restart of all five would look like a power cut.
type Split struct {
	Era uint64 `json:"era"`
	// Unseen means that this voter was one of the others, and could not tell that the three had stopped.
	Unseen bool `json:"unseen,omitzero"`
}

// Minds reports whether a split is a reason to latch.
func (s Sharing) Minds(split Split) bool {
	return s == SharesUnasked && split.Era != 0 || s == SharesByConsent && split.Unseen
}

// doubtSharing weighs the split that the survey shows, and those that the disks remember.
func (v *Verdict) doubtSharing(sharing Sharing, era uint64) {
	if v.live > 0 && v.live < roster.Quorum {
		v.Split = Split{Era: era}
	}
	isSplit := sharing.Minds(v.Split)
	for _, c := range v.Chosen {
		isSplit = isSplit || c != nil && c.Storage.Split.Era >= era && sharing.Minds(c.Storage.Split)
	}
	if isSplit {
		v.doubt(SharedHosts, "it shares its groups' hosts, of which three may have gone on without the others, "+
			"and it would not notice if those had been restored or cloned")
	}
}
