package main

// idMutants break the rules on dated IDs, on tokens that do not verify, and on the numbers of restores.
var idMutants = []mutant{
	{"IDs: a forgotten ID counts as new", "store/session.TestADatedIDAppliesOnceThroughAnyDelaysMovesSnapshotsAndLosses", []edit{
		{"store/session/chores.go", "s.horizon.advance(s.now)", ""},
	}},
	{"IDs: a birth goes behind the horizon a second late", "store/session.TestAnIDIsTooLateFromTheInstantThatItsReplyIsForgotten", []edit{
		{"store/session/horizon.go", "*time.Second <= now", "*time.Second < now"},
	}},
	{"IDs: a parcel leaves its horizon behind", "store/session.TestADatedIDAppliesOnceThroughAnyDelaysMovesSnapshotsAndLosses", []edit{
		{"store/session/horizon.go", "range source.behind", "range source.behind[:0]"},
	}},
	{"IDs: a parcel brings replies without their births", "store/session.TestADatedIDAppliesOnceThroughAnyDelaysMovesSnapshotsAndLosses", []edit{
		{"store/session/horizon.go", "range source.cohorts", "range source.cohorts[:0]"},
	}},
	{"IDs: a snapshot has no horizon", "TestAForgottenIDStaysTooLateThroughARollCallAndAnyLeadersClock", []edit{
		{"store/session/view.go", "if s.horizon.kept {", "if false {"},
	}},
	{"IDs: the end of an upgrade overlooks fast clocks", "store/session.TestTheEndOfAnUpgradeCoversEarlierIDsAndRefusesNoNewOne", []edit{
		{"store/session/horizon.go", "Add(writeid.MaxLead + time.Second)", "Add(0)"},
	}},
	{"IDs: a recover covers no birth ahead of the clock", "operate/backups.TestAHorizonCoversTheFastestClockThatIsNotFarOff", []edit{
		{"operate/rescue/horizon.go", "(admin.LatestTime(now, groups)).Add(writeid.MaxLead)", "(admin.LatestTime(now, groups))"},
	}},
	{"IDs: one fast clock sets a recover's horizon", "operate/backups.TestAHorizonCoversTheFastestClockThatIsNotFarOff", []edit{
		{"operate/admin/skew.go", "if skew >= most-longestLead {", "if true {"},
	}},
	{"IDs: an ID from the future is taken", "serve/frontend.TestAnIDFromTheFutureIsRefusedUnlessItIsRemembered", []edit{
		{"serve/frontend/dating.go", "refusal = futureID", ""},
	}},
	{"IDs: a proxy's deadline covers its program's ID", "serve/frontend.TestAnUndatedIDNeedsADeadlineOfItsSender", []edit{
		{"serve/frontend/dating.go", " && !call.PassesOnID()", ""},
	}},
	{"IDs: the leader's clock alone makes a write too late", "serve/frontend.TestALeadersFastClockShutsOutNoClientThenOrLater", []edit{
		{"serve/frontend/dating.go", "!store.HasForgottenLater(birth)", "false"},
	}},
	{"IDs: an unverified token's refusal is not remembered", "serve/frontend.TestAWriteThatWasRefusedForLackOfItsTokensKeyStaysRefusedWhenThatComes", []edit{
		{"serve/frontend/dispatch.go", "call.Revoke()", "call.Unproven = resp.Revoked()"},
	}},
	{"IDs: an unverified token changes the hash of arguments", "serve/frontend.TestARepeatGetsItsFirstReplyThoughItsTokensKeyIsGone", []edit{
		{"store/session/once.go", "common.Flags &^= Unverified", ""},
	}},
	{"IDs: a restore is numbered without the witnesses", "TestARestoreOnEmptyDisksIsNumberedFromTheWitnesses", []edit{
		{"protocol/voter/founding.go", "witnessed = f.takeover.Set.Ceilings", ""},
	}},
}
