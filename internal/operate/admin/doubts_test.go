package admin

import (
	"testing"

	"example.com/muster/internal/lab/openbug"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

// groupWithPast returns a group at a feature level. Each letter is a founding: o by an operator, and r by a restart.
func groupWithPast(level int, foundings string, closedBy ...session.Recovery) *Group {
	g := groupClosedBy(closedBy...)
	g.roster.Level = level
	for i, letter := range foundings {
		g.roster.Found(roster.Founding{Era: uint64(i + 1), ByOperator: letter == 'o'}, [roster.Slots]roster.Occupant{})
	}
	return g
}

// doubtsOf returns what a repair thinks of a session and an alias that are in the first of two groups.
func doubtsOf(owner, other *Group, hasMoved bool) (session, reservation bool) {
	const name = "b"
	owners := keyspace.Even(2)
	if hasMoved {
		owners = owners.With(keyspace.Range{Last: keyspace.HashSlot([]byte(name)), Epoch: 2})
	}
	other.Number = 1
	a := &AliasRepair{Map: owners, finished: owners, groups: []*Group{owner, other}}
	return a.MayHaveComeBack(name), a.MayHaveLostReservation(name)
}

func TestARepairDoubtsEveryHashSlotThatALossMayHaveReached(t *testing.T) {
	own, others := session.Recovery{Group: 0, Era: 7}, session.Recovery{Group: 1, Era: 7}
	sound := func() *Group { return groupWithPast(4, "o") }
	for _, c := range []struct {
		when                           string
		owner, other                   *Group
		hasMoved, session, reservation bool
	}{
		{"its recoveries lost nothing or are repaired", groupWithPast(4, "oo"), sound(), true, false, false},
		{"its own recovery has closed it", groupWithPast(4, "oo", own), sound(), false, true, true},
		{"a parcel may have brought it", groupWithPast(4, "o", others), sound(), true, true, true},
		{"a parcel has brought others", groupWithPast(4, "o", others), sound(), false, false, false},
		{"another group is closed", sound(), groupWithPast(4, "oo", others), true, false, false},
		{"an old group has only restarted", groupWithPast(3, "orr"), sound(), false, false, true},
		{"an old group was recovered", groupWithPast(3, "oror"), sound(), false, true, true},
		{"it may have come from such a group", sound(), groupWithPast(3, "oo"), true, true, true},
		{"it has never been in that group", sound(), groupWithPast(3, "oo"), false, false, false},
	} {
		if session, reservation := doubtsOf(c.owner, c.other, c.hasMoved); session != c.session || reservation != c.reservation {
			t.Errorf("if %s, the session is in doubt: %v, and the reservation: %v", c.when, session, reservation)
		}
	}
}

// The group was recovered with --allow-wrong-aliases. Its roster is that of one whose recovery lost nothing.
func TestOpenBugAGroupThatIsUpgradedBeforeItsRepairLooksSound(t *testing.T) {
	doubted, _ := doubtsOf(groupWithPast(4, "oor"), groupWithPast(4, "o"), false)
	openbug.Shows(t, !doubted, "a session that has come back is not in doubt")
}
