package main

// rollbackMutants break the rules by which a rollback is noticed, or by which nothing else is taken for one.
var rollbackMutants = []mutant{
	{"recover: new events take the numbers of lost ones", "TestAnAcknowledgementOfEventsThatARecoverLostDiscardsNoOthers", []edit{
		{"protocol/voter/founding.go", "state.Sessions.RenumberEvents()", ""},
	}},
	{"recover: a counter that is ahead of the clock goes on where it was", "TestARecoverReusesNoFenceThoughItsCounterIsAheadOfTheClock", []edit{
		{"protocol/voter/founding.go", "state.LeapIfAhead(wall)", ""},
	}},
	{"restore: a counter that is ahead of the clock goes on where it was", "TestARestoreOverEarlierDisksReusesNoFenceThoughTheirCounterIsAheadOfTheClock", []edit{
		{"protocol/voter/founding.go", "if recovers || f.order.Restores() {", "if recovers {"},
	}},
	{"recover: a new subscription takes the version of a lost one", "TestAnAcknowledgementOfEventsThatARecoverLostDiscardsNoOthers", []edit{
		{"store/session/feed.go", "max(f.subscriptions, f.first) + 1", "f.subscriptions + 1"},
	}},
	{"progress: a record spoils a handover", "TestARecordOfProgressDoesNotSpoilAHandover", []edit{
		{"protocol/voter/member.go", "if kind == pb.MsgTimeoutNow {", "if false {"},
	}},
	{"progress: records take every turn", "TestRecordsOfProgressDoNotHoldUpAHandoff", []edit{
		{"protocol/voter/leader.go", "l.driveHandoffs()", "l.recordProgress(); l.driveHandoffs()"},
	}},
	{"progress: never recorded", "TestThreeDisksThatHaveVisiblyGoneBackLatchTheGroup", []edit{
		{"protocol/voter/leader.go", "l.recordProgress()", ""},
	}},
	{"progress: an empty disk has lost nothing", "TestThreeDisksThatHaveVisiblyGoneBackLatchTheGroup", []edit{
		{"protocol/evidence/verdict.go", "len(back) + len(bare)", "len(back)"},
	}},
	{"progress: two disks that have gone back latch", "TestThreeDisksThatHaveVisiblyGoneBackLatchTheGroup", []edit{
		{"protocol/evidence/verdict.go", "v.Shape.Commits(len(back) + len(bare) + len(leftOut))", "len(back)+len(bare) >= 2"},
	}},
	{"history: foundings without IDs", "protocol/history.TestJudge", []edit{
		{"protocol/history/history.go", "(f.ID == id || ", "(true || "},
	}},
	{"history: an unknown era taken for covered", "protocol/history.TestJudge", []edit{
		{"protocol/history/history.go", "found && end.Compare(p.Entry) >= 0", "!found || end.Compare(p.Entry) >= 0"},
	}},
	{"history: a client's position judged without a quorum", "TestALeaderOfAnEndedEraDoesNotTellAClientThatItsWritesAreLost", []edit{
		{"protocol/voter/position.go", "m.judge(w) == history.Held:\n\t\tdone(Judgement{Verdict: history.Held}", "true:\n\t\tdone(Judgement{Verdict: m.judge(w)}"},
	}},
	{"history: a lineage left behind by a move", "TestAWriteIsHeldWhereverItsHashSlotGoes", []edit{
		{"store/session/parcel.go", "run.Before.Then(eras, run.Since)", "run.Before"},
	}},
	{"history: a lineage that takes a roll call for a recover", "TestALineageTellsARollCallFromARecoverThatLeftNoNote", []edit{
		{"protocol/history/history.go", "r.UnaccountedEra() <= f.Era", "false"},
	}},
	{"history: a lineage that takes a recover for a roll call", "TestALineageTellsARollCallFromARecoverThatLeftNoNote", []edit{
		{"protocol/history/history.go", "r.UnaccountedEra() <= f.Era", "true"},
	}},
	{"history: a lineage that vouches for an era after a recover", "TestALineageTellsARollCallFromARecoverThatLeftNoNote", []edit{
		{"store/keyspace/lineage.go", "l[i].Accounted = log.accountsFor(s)", "l[i].Accounted = s.Accounted"},
	}},
	{"history: a continuity that outlasts a hash slot's empty return", "TestAWriteThatTheTargetOfAMoveHasLostIsNotHeld", []edit{
		{"store/session/tenure.go", "ts.setbacks++", ""},
	}},
	{"history: a write held by a hash slot that a founding emptied", "TestAWriteThatAFoundingEmptiesIsNotHeld", []edit{
		{"store/session/adopt.go", "ms.tenures.restart(losses.Missing)", ""},
	}},
}
