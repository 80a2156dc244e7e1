package recovery

import (
	"testing"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/aliases"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

// groupWithPast returns a group at a feature level. Each letter is a founding: r by a restart,
// and o or a by an operator, of which a accounts for its losses and all before.
func groupWithPast(level int, foundings string, closedBy ...session.Recovery) *admin.Group {
	g := groupClosedBy(closedBy...)
	g.Roster.Level = level
	for i, letter := range foundings {
		g.Roster.Found(roster.Founding{Era: uint64(i + 1), ByOperator: letter != 'r'}, roster.BySlot[roster.Occupant]{})
		if letter == 'a' {
			g.Roster.AccountedEra, g.Roster.BeganAccounted = g.Roster.Era, foundings[0] == 'a'
		}
	}
	return g
}

// doubtsOf returns what a repair thinks of a session and an alias that are in the first of two groups.
func doubtsOf(owner, other *admin.Group, hasMoved bool, notes ...fleet.LossNote) (session, reservation bool) {
	const name = "b"
	owners := keyspace.Even(2)
	if hasMoved {
		owners = owners.With(keyspace.Range{Last: keyspace.HashSlot([]byte(name)), Epoch: 2})
	}
	other.Number = 1
	a := &AliasRepair{Map: owners, finished: owners, groups: []*admin.Group{owner, other}, notes: notes}
	return a.MayHaveComeBack(name), a.MayHaveLostReservation(name)
}

func TestARepairDoubtsEveryHashSlotThatALossMayHaveReached(t *testing.T) {
	own, others := session.Recovery{Group: 0, Era: 7}, session.Recovery{Group: 1, Era: 7}
	sound := func() *admin.Group { return groupWithPast(4, "a") }
	for _, c := range []struct {
		when                           string
		owner, other                   *admin.Group
		hasMoved, session, reservation bool
	}{
		{"its recoveries lost nothing or are repaired", groupWithPast(4, "aar"), sound(), true, false, false},
		{"its own recovery has closed it", groupWithPast(4, "oa", own), sound(), false, true, true},
		{"a parcel may have brought it", groupWithPast(4, "a", others), sound(), true, true, true},
		{"a parcel has brought others", groupWithPast(4, "a", others), sound(), false, false, false},
		{"another group is closed", sound(), groupWithPast(4, "aa", others), true, false, false},
		{"an old group has only restarted", groupWithPast(3, "orr"), sound(), false, false, true},
		{"an old group was recovered", groupWithPast(3, "oror"), sound(), false, true, true},
		{"it may have come from such a group", sound(), groupWithPast(3, "oo"), true, true, true},
		{"it was upgraded after its recovery", groupWithPast(4, "oor"), sound(), false, true, true},
		{"it may have come from such an upgraded group", sound(), groupWithPast(4, "oor"), true, true, true},
		{"it began below the level, and was recovered at it", groupWithPast(4, "oa"), sound(), false, false, true},
		{"it has never been in that group", sound(), groupWithPast(3, "oo"), false, false, false},
	} {
		if session, reservation := doubtsOf(c.owner, c.other, c.hasMoved); session != c.session || reservation != c.reservation {
			t.Errorf("if %s, the session is in doubt: %v, and the reservation: %v", c.when, session, reservation)
		}
	}
}

// The first group was recovered from empty disks below the feature level, and then upgraded, so its roster is that of a new group.
// In the second case, a session's hash slot has come from a group that went back below that level, and is gone.
func TestALossThatNoRosterShowsIsDoubtedInAFleetThatBeganBelowLevel4(t *testing.T) {
	if session, reservation := doubtsOf(groupWithPast(4, "or"), groupWithPast(4, "o"), false); session || !reservation {
		t.Errorf("[alias] after empty disks, the session is in doubt: %v, and the lost reservation: %v", session, reservation)
	}
	if session, _ := doubtsOf(groupWithPast(4, "o"), groupWithPast(4, "o"), true); !session {
		t.Error("[alias] a session that has come back in a retired group is not in doubt")
	}
}

func TestTheFoldersNoteKeepsALossInDoubtThatNoRosterShows(t *testing.T) {
	for _, c := range []struct {
		noted                          int
		hasMoved, session, reservation bool
	}{{2, true, true, true}, {2, false, false, false}, {0, false, false, true}} {
		session, reservation := doubtsOf(groupWithPast(4, "a"), groupWithPast(4, "a"), c.hasMoved, fleet.LossNote{Group: c.noted})
		if session != c.session || reservation != c.reservation {
			t.Errorf("[alias] in %+v, the session is in doubt: %v, and the reservation: %v", c, session, reservation)
		}
	}
}

func TestAShrinkIsRefusedOnlyIfItWouldRetireTheLastGroupInDoubt(t *testing.T) {
	for pasts, refused := range map[[2]string]bool{
		{"a", "a"}: false, {"a", "aar"}: false, {"a", "ao"}: true, {"a", "o"}: true, {"o", "oo"}: false, {"ao", "ao"}: false, {"o", "a"}: false,
	} {
		groups := []*admin.Group{groupWithPast(4, pasts[0]), groupWithPast(4, pasts[1])}
		groups[0].Health, groups[1].Health = admin.Healthy, admin.Healthy
		if got := lastInDoubt(groups, 1) != nil; got != refused {
			t.Errorf("after %v, the shrink is refused: %v", pasts, got)
		}
	}
}

// A third group ran below the feature level, was recovered from another folder, and gave hash slots away. It then lost all its disks.
// The second group is closed by a later recovery, and has the live session.
func TestALossThatNeitherADiskNorTheFolderShowsTakesNoAliasFromALiveSession(t *testing.T) {
	tags := keyspace.Even(2).Tags()
	ended, live, alias := "{"+tags[0]+"}ended", "{"+tags[1]+"}live", "{"+tags[0]+"}alias"
	second := groupWithPast(4, "aa", session.Recovery{Group: 1, Era: 7})
	second.Number = 1
	owners := keyspace.Even(2).With(keyspace.Range{Last: keyspace.HashSlot([]byte(ended)), Epoch: 2})
	a := &AliasRepair{Map: owners, finished: owners, groups: []*admin.Group{groupWithPast(4, "a"), second}}
	for _, c := range []aliases.Contest{{Alias: alias, Holder: ended, Other: live}, {Alias: "{" + tags[1] + "}alias", Holder: live, Other: ended}} {
		if loser, known := c.Loser(a); known {
			t.Errorf("[alias] in %+v, %s loses", c, loser)
		}
	}
	// If a rollback that nobody noticed has brought a session back, it is the live one that may have moved.
	a.groups[1] = groupWithPast(4, "a")
	a.groups[1].Number = 1
	if loser, known := (aliases.Contest{Alias: alias, Holder: live, Other: ended}).Loser(a); known {
		t.Errorf("[alias] %s loses only because it has moved", loser)
	}
}

func TestAnOperatorsCodeDoesNotOutliveTheNextRecoveryOrMove(t *testing.T) {
	codeIn := func(second *admin.Group, owners keyspace.Map) string {
		second.Number = 1
		a := &AliasRepair{Map: owners, groups: []*admin.Group{groupWithPast(4, "a"), second}}
		return aliases.Contest{Alias: "alias", Holder: "holder", Other: "other", Incident: a.Incident()}.Code("other")
	}
	even, whileServing := keyspace.Even(2), groupWithPast(4, "aa")
	whileServing.Leader().Status.LastRecovery = 7
	first := codeIn(groupWithPast(4, "aa"), even)
	if codeIn(groupWithPast(4, "aar"), even) != first {
		t.Error("a restart changes the code")
	}
	for after, code := range map[string]string{
		"a recovery":                     codeIn(groupWithPast(4, "aaa"), even),
		"one below the feature level":    codeIn(groupWithPast(3, "aao"), even),
		"one of a group that is serving": codeIn(whileServing, even),
		"a move there and back":          codeIn(groupWithPast(4, "aa"), even.With(keyspace.Range{Epoch: 2})),
	} {
		if code == first {
			t.Errorf("[alias] the code still holds after %s", after)
		}
	}
}

// groupClosedBy returns group 0, whose leader awaits the repair of some recoveries.
func groupClosedBy(recoveries ...session.Recovery) *admin.Group {
	g := &admin.Group{Slots: make([]admin.Process, fleet.Slots)}
	for i := range g.Slots {
		g.Slots[i].Condition = admin.Down
	}
	g.Slots[0] = admin.Process{Condition: admin.Leader, Status: new(adminapi.Status)}
	g.Slots[0].Status.Role, g.Slots[0].Status.Unrepaired = "leader", recoveries
	return g
}
