package main

// restoreMutants break the rules of a backup and a restore.
var restoreMutants = []mutant{
	{"a restore that keeps the best log", "TestARestoreEndsAServingEraWhateverItsLogsHold", []edit{
		{"store/session/restore.go", "return &Store{counter: s.counter,", "return &Store{sessions: s.sessions, deadlines: s.deadlines, counter: s.counter,"},
	}},
	{"a restore that forgets the counter", "store/session.TestAnEmptiedStoreKeepsItsCounter", []edit{
		{"store/session/restore.go", "counter: s.counter, ", ""},
	}},
	{"a closed group that serves", "TestAHalfRestoredGroupServesNothingEvenAfterAPowerCut", []edit{
		{"protocol/voter/level.go", "(!r.ForRestore ||", "(false ||"},
	}},
	{"recover: new records lack the order's horizon", "TestARecoverThatOnlyItsNewRecordsRememberKeepsItsHorizon", []edit{
		{"protocol/evidence/takeover.go", "t.Set.Ceilings.Max(t.Ceilings)", "t.Set.Ceilings"},
	}},
	{"restore: a group that is being loaded takes a parcel", "TestAGroupThatIsBeingRestoredTakesNoParcelOnceItsLoadingHasBegun", []edit{
		{"protocol/voter/level.go", "r.BringsParcel && restore.Floor != 0", "false"},
	}},
	{"a restart that opens a closed group", "TestAHalfRestoredGroupServesNothingEvenAfterAPowerCut", []edit{
		{"store/session/restore.go", "Closed: d.Number() != 0", "Closed: d.Number() > 1"},
	}},
	{"log time that runs in a closed group", "TestNoSessionRunsOutOfTimeWhileARestoreIsHeldUpBeforeItOpens", []edit{
		{"protocol/voter/propose.go", "l.Sessions.Restoration().Closed || l.unwitnessed", "l.unwitnessed"},
	}},
	{"log time that runs while writes are refused", "TestNoSessionRunsOutOfTimeWhileWritesAreRefusedForWantOfReceipts", []edit{
		{"protocol/voter/propose.go", " || l.unwitnessed", ""},
	}},
	{"a finished restore's order obeyed again", "TestALateOrderDoesNotEmptyARestoredGroup", []edit{
		{"protocol/voter/promise.go", "!order.IsLateFor(&m.Roster, m.Sessions.Restoration())", "true"},
	}},
	{"a finished restore's order obeyed after a restart", "TestALateOrderDoesNotEmptyARestoredGroupThatIsRestarting", []edit{
		{"protocol/replica/replica.go", "if isLate(&r.Roster, r.Sessions.Restoration()) {", "if false {"},
	}},
	{"a restore that needs no signature", "TestARestoreNeedsTheOperatorsSignature", []edit{
		{"protocol/voter/promise.go", "v.verify(p.Order) == nil", "(p.Order.Restores() || v.verify(p.Order) == nil)"},
	}},
	{"a restore that descends from the old era", "TestARestoreNeverTellsAClientThatItsWritesWereKept", []edit{
		{"protocol/replica/replica.go", "r.Roster.Foundings, r.Roster.Earlier = nil, nil", ""},
	}},
	{"a backup without the remembered replies", "TestARestoreKeepsTheIDOfAWriteThatItKeeps", []edit{
		{"protocol/voter/serve.go", "ExportWithReplies(v.firstGroups(), v.cfg.Group)", "Export()"},
	}},
	{"a backup cut without a quorum", "TestABackupHoldsEveryWriteThatWasAcknowledgedBeforeIt", []edit{
		{"protocol/voter/serve.go", "v.confirm(now, func", "func(look func(), then func(error)) { look(); then(nil) }(func"},
	}},
}
