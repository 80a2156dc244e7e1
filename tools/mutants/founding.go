package main

// foundingMutants break the rules by which an era is founded: mostly those of a group that has witnesses.
var foundingMutants = []mutant{
	{"founding: an abandoned set that is read first ends the roll call", "protocol/evidence.TestAFounderWaitsForItsOwnRecordThoughAnAbandonedOneIsReadFirst", []edit{
		{"protocol/evidence/takeover.go", "if t.mayHaveLaterSet(readings, set) {", "if false {"},
	}},
	{"a disk that is ahead of its absent slot is superseded", "TestADiskThatOnlyAFencedEraHasSealedRejoinsUnaided", []edit{
		{"protocol/roster/absent.go", "sealed.After(seat.AbsentSince)", "false"},
	}},
	{"an absent slot takes a superseded disk", "TestASupersededDiskIsRefusedThoughItsSlotIsAbsent", []edit{
		{"protocol/roster/absent.go", "sealed.After(seat.AbsentSince)", "true"},
	}},
	{"recover chooses between histories", "TestRecoverDoesNotChooseBetweenHistories", []edit{
		{"protocol/evidence/verdict.go", "v.findSides(s)", ""},
	}},
	{"a held-off namesake sends clients nowhere", "TestACopyWithTheLeadersNameSendsClientsOnThoughNoRefusalReachesIt", []edit{
		{"protocol/voter/claimant.go", "body.Leader.SharesName(c.self)", "false"},
	}},
	{"founding: a survey does not judge the fit", "TestARollbackOfEveryDataDiskLatchesAndTheRightDisksClearThat", []edit{
		{"protocol/evidence/witnessed.go", "case !v.heardEnough():", "case true:"},
	}},
	{"founding: a log need fit only one record", "TestALogMustFitBothRecords", []edit{
		{"protocol/evidence/records.go", "if !r.Fits(log) && r.End()", "if r.Fits(log) {\nreturn witness.Position{}\n} else if r.End()"},
	}},
	{"founding: no tail is appended", "TestAFounderAppendsTheTailOfEitherRecord", []edit{
		{"protocol/replica/inherit.go", "r.Tail = append(r.Tail, e)", "_ = e"},
	}},
	{"founding: a dropped record is a set", "TestARecordThatWasDroppedFoundsNoEra", []edit{
		{"protocol/evidence/records.go", "&& len(agreeing) == len(r.List)", ""},
		{"protocol/evidence/records.go", "return b.Base.Compare(a.Base)", "return a.Base.Compare(b.Base)"},
	}},
	{"founding: a silent witness has lost its record", "TestARollCallWaitsForASilentWitness", []edit{
		{"protocol/evidence/witnessed.go", "case len(records.Silent) > 0:", "case false:"},
	}},
	{"founding: one Take is enough", "TestAFounderThatHasTakenOnlyOneRecordFoundsNothing", []edit{
		{"protocol/evidence/takeover.go", "len(steps) == 0, nil", "len(steps) == 0 || len(steps) < len(set.Records), nil"},
	}},
	{"founding: a record is not judged again", "TestAWriteBetweenAFoundersReadAndItsTakeIsNotLost", []edit{
		{"protocol/orders/records.go", "\tcase o == nil:\n", "\tcase o == nil:\nreturn nil\n"},
	}},
	{"founding: a founder makes do with a survivor", "TestAFounderLooksForTheWholeSetAgain", []edit{
		{"protocol/orders/records.go", "o == nil && !set.Whole()", "false"},
	}},
	{"founding: the records' terms are not outbid", "TestARollCallOutbidsARecoverThatDiedAfterItsTakes", []edit{
		{"protocol/evidence/verdict.go", "highest = v.Records.Term", ""},
	}},
	{"founding: only the owner's founding fits", "TestTheLogOfAFoundingThatNeverServedStillFits", []edit{
		{"store/witness/record.go", "slices.Contains(r.Granted, last.Founding)", "last.Founding == r.Owner && r.Owner != r.Base.Founding"},
	}},
	{"founding: an owner's notes hold up no roll call", "TestCopiesBeginNoRollCallWhileTheirOriginalsGetReceipts", []edit{
		{"protocol/evidence/witnessed.go", "!policy.IsQuiet(records.Quiet)", "false"},
	}},
	{"founding: probes alone show that the owner has ended", "TestCopiesBeginNoRollCallWhileTheirOriginalsGetReceipts", []edit{
		{"protocol/evidence/witnessed.go", "!policy.IsQuiet(s.Readings.linkedQuiet(slot))", "false"},
	}},
	{"founding: logs rank by term", "TestALaterEraOutranksTheLaterTermsOfOneThatIsFenced", []edit{
		{"protocol/evidence/witnessed.go", "return s.Roster.Era", "return 0"},
	}},
	{"founding: a learner stays in a fenced era's term", "TestADirectoryPrefersItsNewLogToThatOfAFencedEra", []edit{
		{"protocol/voter/claimant.go", "found.Last.Term+1", "found.Last.Term"},
	}},
	{"founding: a fenced era's seat deletes older seals", "TestADiskThatAFencedEraHasSeatedStillRejoinsItsSuccessor", []edit{
		{"protocol/voter/maintenance.go", "m.receipts.lastKept().Index > 0", "m.Applied.Index > m.Roster.Founding().Index"},
	}},
	{"founding: a founder deletes its older seals at once", "TestAFounderThatGoesDarkAtOnceRejoinsOnItsOwnDisk", []edit{
		{"protocol/voter/maintenance.go", "m.receipts.lastKept().Index > 0", "true"},
	}},
	{"founding: two current slots are enough", "TestTwoCurrentDisksCallNoRoll", []edit{
		{"protocol/evidence/witnessed.go", "!v.Shape.Commits(len(current))", "len(current) < 2"},
	}},
	{"founding: three slots do not wait for five", "TestARollCallWaitsAMomentForAllFive", []edit{
		{"protocol/evidence/witnessed.go", "&& !policy.WaitedForAll", "&& false"},
	}},
	{"founding: a laggard is used while others still read", "TestARollCallThatWouldNeedALaggardWaitsForThoseThatStillRead", []edit{
		{"protocol/evidence/witnessed.go", "policy.AwaitsReaders(v.quorumLag())", "false"},
	}},
	{"founding: a slow snapshot is taken to hang", "TestAFoundingThatIsSlowlyStoredIsNotUndone", []edit{
		{"protocol/voter/logwriter.go", "w.timer.Reached(w.own.Steps())", ""},
	}},
	{"founding: a new member reads its log again", "TestAMemberOfAnEraWithoutALeaderDoesNotReadItsLogAgain", []edit{
		{"protocol/voter/transitions.go", "v.dir.StopLoading()", "v.dir.ForgetReading()"},
	}},
	{"founding: superseded storage is seated", "TestASlotOnSupersededStorageIsLeftAbsentAndRefused", []edit{
		{"protocol/evidence/witnessed.go", "c.Condition.MaySucceed() && c.awaited", "c.awaited"},
	}},
	{"founding: an absent slot loses its seal", "TestAThirdVoterRestartsWhileTwoAreDark", []edit{
		{"protocol/roster/absent.go", "voter.Boot, voter.Bound = absentKey, \"\"", "voter.Boot, voter.Bound, voter.Seal = absentKey, \"\", SealHash{}"},
	}},
	{"founding: three slots do without records", "TestAWitnessNeedsAllFiveSlotsWhateverTheSettings", []edit{
		{"protocol/voter/promise.go", "&& v.cfg.Witnesses == nil", "&& false"},
	}},
	{"founding: every roll call is fenced", "TestThreeVotersAtNewAddressesRestartOnlyIfRollCallsAreFenced", []edit{
		{"protocol/evidence/verdict.go", "|| !policy.Fenced", ""},
	}},
	{"founding: form ignores the records", "TestFormIsRefusedIfTheWitnessesRememberTheGroup", []edit{
		{"protocol/orders/records.go", "o.Kind == Form && set.Served", "false"},
	}},
	{"founding: form does without a silent witness", "TestFormWaitsForEveryWitness", []edit{
		{"protocol/orders/plan.go", "len(p.Records.Silent) > 0:", "false:"},
	}},
	{"founding: form deletes a record without taking it", "TestAFormLeavesARecordThatGetsItsFirstNoteMeanwhile", []edit{
		{"protocol/evidence/takeover.go", "case r.Owner != t.Founding:", "case r.Noted:"},
	}},
	{"founding: recover gives up what its plan did not list", "TestARecoverThatPromisedNoLossFailsIfAWriteFollowsItsPlan", []edit{
		{"protocol/orders/records.go", " && entry.Founding.Era <= o.Records.UnfitEra", ""},
	}},
	{"founding: a garbled tail is dropped unlisted", "TestARecoverThatPromisedNoLossFailsOnATailThatDoesNotDecrypt", []edit{
		{"protocol/voter/takeover.go", "!t.order.GivesUp(unreadable)", "t.order == nil"},
	}},
	{"founding: a garbled tail is told to no survey", "TestATailThatDoesNotDecryptLatchesAndRecoverListsIt", []edit{
		{"protocol/voter/takeover.go", "dir.Unreadable = unreadable", ""},
	}},
	{"founding: a garbled tail hides a sound one", "TestAnEntryThatOneTailHasGarbledIsTakenFromTheOther", []edit{
		{"protocol/replica/inherit.go", "if err == nil {", "if true {"},
	}},
	{"founding: a record takes any term", "TestNoRecordTakesATermThatNoEraCouldOutbid", []edit{
		{"protocol/voter/keeper.go", "v.isAboveEveryOrder(max(", "v.isAboveEveryOrder(min(0, "},
	}},
	{"founding: the counter ignores its ceiling", "TestFencesDoNotFallIfARecoverGoesBackToBeforeAFastClock", []edit{
		{"protocol/replica/inherit.go", "min(c.Counter, session.MaxFloor)", "min(0, session.MaxFloor)"},
	}},
	{"founding: the horizon ignores its ceiling", "TestALostWritesRepeatIsTooLateAfterARecover", []edit{
		{"protocol/replica/inherit.go", "range c.Born.Spans()", "range c.Born.Spans()[:0]"},
	}},
	{"founding: the horizon takes only the latest births", "TestALostWriteIsTooLateHoweverFastItsClocksWere", []edit{
		{"protocol/replica/inherit.go", "range c.Born.Spans()", "range c.Born.Spans()[max(len(c.Born.Spans())-1, 0):]"},
	}},
	{"founding: slow voters are stopped for ever", "TestAGroupElectsALeaderThoughEachErasFirstElectionOutlastsADeadlock", []edit{
		{"protocol/voter/coordinator.go", "c.outage.BrokeDeadlock()", ""},
	}},
	{"founding: no outsider is introduced", "TestAnOldDiskIsRefusedThoughTheThirdVoterKnowsNothingOfItsAddress", []edit{
		{"protocol/voter/gate.go", "m.greet(*h.Asker)", ""},
	}},
	{"founding: only the leader greets an absent slot", "TestAnOldDiskIsRefusedThoughOneOfThreeVotersCannotBeDialled", []edit{
		{"protocol/voter/member.go", "&& m.Roster.HasAbsent()", "&& false"},
		{"protocol/voter/gate.go", "m.greet(*h.Asker)", ""}, // which would make up for it
	}},
}
