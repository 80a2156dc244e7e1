package sites

import (
	"fmt"

	"example.com/muster/internal/operate/admin"
)

// checkOwners returns an error if a witness's log shows that some group has begun an era of which the remaining zone
// has no disk. That era may be serving in the zone that is given up, and forgetting the records would not fence it.
func (t *TakeOver) checkOwners(l *Layout, witness *Group, owners []uint64) error {
	if witness.count(l.isStricken) == len(witness.Slots) {
		return admin.Permanent(fmt.Errorf("%v has no disk left that could show whether %s has gone on alone. "+
			"Bring a lost site back, or switch that zone off and see `muster recover --all`. After that, run this again", witness, t.Lost))
	}
	for group, era := range t.lastEras {
		if era != 0 && group < len(owners) && owners[group] > era {
			return admin.Permanent(fmt.Errorf("%v shows that group %d has begun era %d, which its voters in %s lack, so it may be serving in %s. "+
				"Bring that zone back, or switch it off and see `muster recover --all`. After that, run this again", witness, group, owners[group], t.Left, t.Lost))
		}
	}
	return nil
}
