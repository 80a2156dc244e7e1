package aliases

import (
	"context"
	"testing"

	"example.com/muster/internal/lab/openbug"
	"example.com/muster/internal/store/keyspace"
)

// A side is what a repair knows of one of two sessions that carry an alias.
type side struct{ suspect, closed, recovered bool }

// loser returns "holder" if the session with the reservation loses the alias, and otherwise "other".
func loser(t *testing.T, holder, other side) string {
	sides := map[string]side{"holder": holder, "other": other}
	r := &Repair{Awaits: func(_ context.Context, key string) (bool, bool, error) {
		return sides[key].closed, sides[key].recovered, nil
	}}
	for key, s := range sides {
		r.suspect[keyspace.HashSlot([]byte(key))] = s.suspect
	}
	key, _, err := r.choose(t.Context(), "other", "holder")
	if err != nil {
		t.Fatal(err)
	}
	return key
}

func TestTheSessionThatIsLikelierToHaveComeBackLosesAnAlias(t *testing.T) {
	recovered := side{suspect: true, closed: true, recovered: true}
	for _, c := range []struct {
		when          string
		holder, other side
		want          string
	}{
		{"both are sound", side{}, side{}, "holder"},
		{"one is of a group that cannot be closed", side{}, side{suspect: true}, "other"},
		{"one has come back since the repair began", side{}, side{closed: true, recovered: true}, "other"},
		{"an operator has asked for all groups", recovered, side{suspect: true}, "holder"},
		{"a parcel has closed the sound one's group", recovered, side{closed: true}, "holder"},
		{"that parcel has brought the old session", side{suspect: true, closed: true}, side{closed: true}, "holder"},
		{"both groups were recovered", recovered, recovered, "other"},
		{"both were, and one since the repair began", recovered, side{closed: true, recovered: true}, "other"},
	} {
		if got := loser(t, c.holder, c.other); got != c.want {
			t.Errorf("if %s, the %s loses", c.when, got)
		}
	}
}

// A parcel has closed the group of both sessions. One repair has its recover's plan, and the other is `recover --aliases`.
func TestOpenBugRepairsFromTwoFoldersCanChooseDifferentLosers(t *testing.T) {
	suspect := side{suspect: true, closed: true}
	openbug.Shows(t, loser(t, suspect, side{closed: true}) != loser(t, suspect, suspect), "each would take the alias from another session")
}

// In each case the holder has come back from the past with its reservation.
func TestOpenBugARepairCanTakeAnAliasFromALiveSessionIfItsGroupsMislead(t *testing.T) {
	belowLevel4 := loser(t, side{suspect: true}, side{suspect: true})
	movedBothWays := loser(t, side{suspect: true, closed: true}, side{suspect: true, closed: true, recovered: true})
	openbug.Shows(t, belowLevel4 != "holder" || movedBothWays != "holder",
		"below level 4 the %s loses, and after moves both ways the %s", belowLevel4, movedBothWays)
}
