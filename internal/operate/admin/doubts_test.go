package admin

import (
	"testing"

	"example.com/muster/internal/lab/openbug"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

// groupWithPast returns a group at a feature level. Each letter is a founding: r by a restart,
// and o or a by an operator, of which a accounts for its losses and all before.
func groupWithPast(level int, foundings string, closedBy ...session.Recovery) *Group {
	g := groupClosedBy(closedBy...)
	g.roster.Level = level
	for i, letter := range foundings {
		g.roster.Found(roster.Founding{Era: uint64(i + 1), ByOperator: letter != 'r'}, [roster.Slots]roster.Occupant{})
		if letter == 'a' {
			g.roster.AccountedEra = g.roster.Era
		}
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
		{"its recoveries lost nothing or are repaired", groupWithPast(4, "oar"), sound(), true, false, false},
		{"its own recovery has closed it", groupWithPast(4, "oa", own), sound(), false, true, true},
		{"a parcel may have brought it", groupWithPast(4, "o", others), sound(), true, true, true},
		{"a parcel has brought others", groupWithPast(4, "o", others), sound(), false, false, false},
		{"another group is closed", sound(), groupWithPast(4, "oa", others), true, false, false},
		{"an old group has only restarted", groupWithPast(3, "orr"), sound(), false, false, true},
		{"an old group was recovered", groupWithPast(3, "oror"), sound(), false, true, true},
		{"it may have come from such a group", sound(), groupWithPast(3, "oo"), true, true, true},
		{"it was upgraded after its recovery", groupWithPast(4, "oor"), sound(), false, true, true},
		{"it may have come from such an upgraded group", sound(), groupWithPast(4, "oor"), true, true, true},
		{"it has never been in that group", sound(), groupWithPast(3, "oo"), false, false, false},
	} {
		if session, reservation := doubtsOf(c.owner, c.other, c.hasMoved); session != c.session || reservation != c.reservation {
			t.Errorf("if %s, the session is in doubt: %v, and the reservation: %v", c.when, session, reservation)
		}
	}
}

// The first group was recovered from empty disks with --allow-wrong-aliases, and then upgraded. Its roster is that of a new group.
// In the second case, a session's hash slot has come from a group that went back below the feature level, and is gone.
func TestOpenBugAnUnrepairedLossThatNoRosterShowsIsNotDoubted(t *testing.T) {
	_, reservation := doubtsOf(groupWithPast(4, "or"), groupWithPast(4, "o"), false)
	session, _ := doubtsOf(groupWithPast(4, "o"), groupWithPast(4, "o"), true)
	openbug.Shows(t, !reservation || !session, "the lost reservation is in doubt: %v, and the session that has come back: %v", reservation, session)
}
