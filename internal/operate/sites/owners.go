package sites

import (
	"fmt"
	"slices"

	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/orders"
)

// checkHeldBack returns an error unless the old witness will wait for the zone that goes on. Only one whose majority is
// in the second zone does (see [fleet.Config.RollCallPlaces]), and it takes a voter in any other zone for one of the first.
func (l *Layout) checkHeldBack(witness *Group) error {
	x := l.Crossing
	isLostElsewhere := func(p Post) bool { return l.isLost(p) && p.Zone != "" && !x.Has(p.Zone) }
	if witness.shape().Commits(witness.count(func(s Slot) bool { return s.Home.In(x.Second) })) &&
		witness.count(func(s Slot) bool { return slices.ContainsFunc(s.posts(), isLostElsewhere) }) == 0 {
		return nil
	}
	return admin.Permanent(fmt.Errorf("%v could go on in the lost sites with no word from %s, and bring old data back. "+
		"Bring one back, or switch them off and see `muster recover --all`. After that, run this again", witness, x.First))
}

// checkOwners returns an error if a witness's log shows that some group has begun an era of which the remaining zone
// has no disk. That era may be serving in the zone that is given up, and forgetting the records would not fence it.
func (t *TakeOver) checkOwners(witness *Group, survey *orders.Plan) error {
	if !slices.ContainsFunc(survey.Slots.All(), func(s orders.PlanSlot) bool { return s.Condition == evidence.Current }) {
		return admin.Permanent(fmt.Errorf("%v has no disk left that could show whether %s has gone on alone. "+
			"Bring a lost site back, or switch that zone off and see `muster recover --all`. After that, run this again", witness, t.Lost))
	}
	owners := survey.Owners
	for group, era := range t.lastEras {
		if era != 0 && group < len(owners) && owners[group] > era {
			return admin.Permanent(fmt.Errorf("%v shows that group %d has begun era %d, which its voters in %s lack, so it may be serving in %s. "+
				"Bring that zone back, or switch it off and see `muster recover --all`. After that, run this again", witness, group, owners[group], t.Left, t.Lost))
		}
	}
	return nil
}
