package main

const farFile, attestFile = "protocol/voter/far.go", "protocol/evidence/attest.go"

const givenUpTest = "TestAWitnessThatWasGivenUpWithItsZoneGivesWayUnlessANewEraHasUsedIt"

var twoSiteMutants = []mutant{
	{"a follower repeats a note that has its receipt", "TestAFollowerStopsNotingABaseThatCannotRise", []edit{
		{"protocol/voter/notes.go", "(leads || !ns.cover(ns.reachable(false)))", "true"},
	}},
	{"a base passes the far voters", "TestTheWestTakesOverAndLosesNothing", []edit{
		{farFile, "min(ns.Applied.Index, ns.far.stored)}", "ns.Applied.Index}"},
	}},
	{"a move gives a site the majority, and it waits for no other", "TestASiteThatAMoveHasGivenTheMajorityWaitsForTheOther", []edit{
		{farFile, "i == 0 || by < stored {", "i == 0 {"},
	}},
	{"a follower is not told what the far voters have", "TestAFollowersNoteLeavesTheBaseWhereTheWestHasIt", []edit{
		{"protocol/voter/node.go", "body.SetStoredFar(n.far.stored)", ""},
	}},
	{"a note's list is ahead of its far base", "TestNoNoteHasAListThatTheWestLacks", []edit{
		{farFile, "floor{ns.term, ns.listedFrom, ", "floor{ns.term, 0, "},
	}},
	{"a leader that lacks a far voter goes on", "TestALeaderThatLacksAFarVoterRefusesRequestsAndStopsLogTime", []edit{
		{"protocol/voter/unwitnessed.go", " || l.lacksFar", ""},
	}},
	{"a second site protects as soon as it is back", "TestTheEastGoesOnWhileTheWestIsMarkedLostAndIsProtectedOnlyOnceThatHasCaughtUp", []edit{
		{farFile, "case !l.notes.hasFarBase():", "case false:"},
	}},
	{"a leader does without far voters on its own file's word", "TestALeaderThatMissedTheWestsReturnSavesNothingInTheEastAlone", []edit{
		{"protocol/voter/waiver.go", "Commits(agreed)", "Commits(agreed + 1)"},
	}},
	{"a follower waives the far voters that its file asks for", "TestALeaderThatMissedTheWestsReturnSavesNothingInTheEastAlone", []edit{
		{"protocol/voter/waiver.go", "if len(n.cfg.IsFar) > 0 {", "if false {"},
	}},
	{"a leader forgets its far voters before a quorum has", "TestALeaderThatIsFirstToNeedNoFarVoterGoesOnWithThem", []edit{
		{farFile, "range l.waiver.isFar {", "range l.cfg.IsFar {"},
	}},
	{"an async file frees a zone that was given up", "config/fleet.TestAsyncChangesNoRuleOfARollCall", []edit{
		{"config/fleet/rollcallplaces.go", "c = c.asIfSync()", ""},
	}},
	{"a leader that is cut from the far site stays", "TestALeaderThatAloneIsCutFromTheWestYields", []edit{
		{farFile, "if l.missesFarSite() && ", "if false && "},
	}},
	{"two voters attest a log", "TestOnlyThreeVotersThatRememberAttestALog", []edit{
		{attestFile, "Commits(len(slotsOf(voters)))", "Commits(len(slotsOf(voters)) + 1)"},
	}},
	{"a voter attests a log that lacks what it stored", "TestOnlyThreeVotersThatRememberAttestALog", []edit{
		{attestFile, " && log.Last.Compare(r.Memory.Stored) >= 0", ""},
	}},
	{"a voter that has been fenced attests a log", "TestVotersThatKnowOfALaterEraAttestNothing", []edit{
		{"protocol/voter/transitions.go", "if m.notes.succeeded || slices.ContainsFunc(m.notes.cursors, isTaken) {", "if false && slices.ContainsFunc(m.notes.cursors, isTaken) {"},
	}},
	{"an attested recover refuses the IDs that it has kept", "TestTheEastGoesOnWithNoRecordAndLosesNothing", []edit{
		{"operate/rescue/horizon.go", " && !g.Attested", ""},
	}},
	{"a witness that was given up latches the other zone", givenUpTest, []edit{
		{"protocol/voter/gate.go", " && !m.wasGivenUp(r)", ""},
	}},
	{"a witness that was given up hides a take-over", givenUpTest, []edit{
		{"protocol/roster/era.go", " && !records.HasOwnerAfter(g.Owners)", ""},
	}},
	{"another group's era hides a take-over", givenUpTest, []edit{
		{"store/witness/table.go", "cmp.Or(eras[number],", "cmp.Or(0,"},
	}},
	{"a survey waits for a lost site", "TestAnOperatorsSurveyDoesNotWaitForALostSite", []edit{
		{"protocol/voter/survey.go", "return len(s.lost) > 0 &&", "return false &&"},
	}},
	{"a take-over goes on from two disks and no record", "operate/sites.TestATakeOverLosesNoMoreThanItsPlanSaid", []edit{
		{"operate/sites/takeover.go", " || !hasThreeDisks(part.Survey)", ""},
	}},
	{"a stand-in uncrosses a witness", "operate/sites.TestAStandInKeepsTheCrossing", []edit{
		{"operate/sites/standins.go", "p.Crossing.Has(home) && ", "false && "},
	}},
	{"a rebalance leaves two zones uncrossed", "config/fleet.TestRebalanceCrossesAnyFleetInTwoZones", []edit{
		{"config/fleet/relocate.go", "	p.cross()\n", ""},
	}},
	{"notes wait for a site that is marked lost", "config/fleet.TestOnlyACrossedGroupWithAFarPlaceInServiceWaitsForIt", []edit{
		{"config/fleet/twosites.go", " && c.Sites.Of(h) != Lost", ""},
	}},
	{"notes do not wait for heirs", "config/fleet.TestNotesWaitForHeirsWhoseHomesAreLost", []edit{
		{"config/fleet/heirs.go", "return append(c.Homes(v), heir)", "return c.Homes(v)"},
	}},
	{"a witness's majority in the first zone covers its writes", "config/fleet.TestTheLossOfASiteIsJudgedByWhereTheVotersAre", []edit{
		{"config/fleet/placement.go", "return p[w] != nil && ", "return false && "},
	}},
	{"a zone returns without its lost hosts' stand-ins", "operate/sites.TestAZoneThatReturnsWithoutAHostGetsThatHostsStandIns", []edit{
		{"operate/sites/recall.go", "if !after.isLost(s.Home) ||", "if true ||"},
	}},
	{"a take-over's plan has the same name in every outage", "operate/sites.TestThePlansOfTwoOutagesHaveDifferentNames", []edit{
		{"operate/sites/takeover.go", " l.occasion(),", ""},
	}},
	{"an answer is held no longer for slow far disks", "TestSlowDisksInTheWestStillSaveLargeWrites", []edit{
		{"tuning/timers/far.go", "wait.at += 3 * f.took", ""},
	}},
}
