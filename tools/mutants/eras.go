package main

// eraMutants break the rules that keep a recover from leaving two eras or two owners, and from deleting what it gave up.
var eraMutants = []mutant{
	{"eras: a founder trusts its old reading of a missing record", "TestARecordThatIsMadeLateFoundsNoSecondEra", []edit{
		{"protocol/evidence/takeover.go", "!set.Whole() && !t.reread", "false"},
	}},
	{"eras: a restart does without a dropped witness", "TestASiteThatWasPoweredOffForARecoverDoesNotRestartAlone", []edit{
		{"protocol/evidence/records.go", "!slices.Contains(configured, w)", "true"},
	}},
	{"eras: a handoff deletes the log of another era", "TestADiskThatMissedALossyRecoverKeepsTheLostWrites", []edit{
		{"protocol/voter/claimant.go", "found.SetAside || found.Barred || found.Foreign || found.Roster != nil && !ofThisEra", "found.SetAside"},
	}},
	{"eras: a roll call deletes the log of another era", "TestADiskThatMissedALossyRecoverKeepsTheLostWrites", []edit{
		{"protocol/voter/promiser.go", "SetAsideUnlessContinuedIf(other)", "SetAsideUnlessContinuedIf(other && p.cfg.RebuildSuperseded)"},
	}},
	{"eras: a founder leaves a record that a later era has taken", "TestARestartFencesARecoverThatHasYetToSendANote", []edit{
		{"protocol/evidence/takeover.go", "slices.Concat(set.Records, set.Strays)", "set.Records"},
	}},
	{"eras: a recover takes only its survivor's tail", "TestARecoverTakesTheTailOfTheRecordThatItDoesNotGoOnFrom", []edit{
		{"protocol/evidence/records.go", "!s.Whole() && i < len(s.Strays)", "false"},
	}},
	{"eras: a held-up grow founds a group that has been retired since", "TestAHeldUpGrowDoesNotFoundAGroupThatHasBeenRetiredWithNoBar", []edit{
		{"protocol/orders/grant.go", "case o.RetiredAt != nil &&", "case false &&"},
	}},
	{"eras: one that still gets receipts leaves in silence", "TestErasThatBothServeLatchWhenTheyMeetAndKeepTheirFiles", []edit{
		{"protocol/voter/fence.go", "if err == nil {", "if false {"},
	}},
	{"eras: a recover ignores the moves that a target awaits", "TestALostSourcesLateParcelMakesNoSecondOwner", []edit{
		{"operate/owners/infer.go", "range c.announced {", "range c.announced[:0] {"},
	}},
	{"eras: a target installs what an earlier era asked for", "TestALostSourcesLateParcelMakesNoSecondOwner", []edit{
		{"serve/courier/batch.go", "b.Era == 0 ||", "true ||"},
	}},
	{"eras: pieces are sent before the announcement is settled", "TestNoPieceIsSentUntilEveryRecordOfTheTargetAwaitsIt", []edit{
		{"serve/courier/courier.go", "keyspace.Awaited && !r.Unsettled", "keyspace.Awaited"},
	}},
	{"eras: no record shows an announcement to a recover", "TestALateParcelMakesNoSecondOwnerThoughTheRecoverCouldNotReachItsTarget", []edit{
		{"protocol/replica/noted.go", ", r.Sessions.Incoming()...", ""},
	}},
	{"eras: no record shows an announcement to a restore", "TestALateParcelMakesNoSecondOwnerInARestore", []edit{
		{"protocol/replica/noted.go", ", r.Sessions.Incoming()...", ""},
	}},
	{"eras: a target installs a move that was not announced", "TestALostSourcesLateParcelMakesNoSecondOwner", []edit{
		{"serve/courier/batch.go", "announcement.Keys = nil", ""},
	}},
	{"eras: a parcel is sent on an old receipt", "TestASourceThatGetsNoReceiptSendsNoParcel", []edit{
		{"serve/courier/courier.go", "case !d.current &&", "case false &&"},
	}},
	{"eras: a member's message is no notice of its promise", "TestPromisersThatMissedTheNoticesOfTwoMembersStillTakeTheFounding", []edit{
		{"protocol/voter/promiser.go", "m.Sender.Era == p.term && ", "false && "},
	}},
	{"disks: only a fleet that rebuilds minds a late admission", "TestARefusalEndsTheClaimThatItsProcessMadeEarlier", []edit{
		{"protocol/voter/claimant.go", " && found.Refused == evidence.Refusal{} // see", " // see"},
	}},
	{"disks: a live log is never reread", "TestDamageToEachRunningVotersLogInTurnLosesNothing", []edit{
		{"protocol/voter/member.go", "m.writer.scrub()", ""},
	}},
	{"disks: a log's stamp is not read", "TestAWitnessLatchesIfThreeOfItsLogsLoseTheirEndsAfterAPowerCut", []edit{
		{"store/storage/logscan.go", "s.stamp.endOf(seg)", "seg.end"},
	}},
	{"disks: a log's stamp is not synced", "TestAWitnessLatchesIfThreeOfItsLogsLoseTheirEndsAfterAPowerCut", []edit{
		{"protocol/voter/member.go", "m.writer.syncStamp()", ""},
	}},
	{"copies: damage lifts a refusal", "TestARefusedCopyWhoseOldFilesCannotBeReadStaysRefused", []edit{
		{"protocol/evidence/summary.go", "s.Barred && s.Damage", "false && s.Damage"},
	}},
	{"copies: a witness's new leader says that it gave no receipt", "TestCopiesDoNotDisplaceVotersThatAwaitAReceiptFromNewLeaders", []edit{
		{"protocol/voter/keeper.go", "c.clock.AtMostSince(c.electedAt, ago)", "ago"},
	}},
	{"copies: a roll call seats an empty process at once", "TestARollCallGivesAVoterTimeBeforeItSeatsAnEmptyProcess", []edit{
		{"protocol/evidence/verdict.go", "&& policy.AwaitsOwnDisks", "&& false"},
	}},
	{"positions: the present one needs no receipt", "TestThePresentPositionIsNotGivenWithoutAReceipt", []edit{
		{"protocol/voter/position.go", "case !withPosition && ", "case "},
	}},
	{"eras: voters that no witness fences need no naming", "operate/rescue.TestVotersThatNoWitnessFencesMustBeNamedAsDead", []edit{
		{"operate/rescue/plan.go", "case !terms.Fences() || f.Survey.Migration != nil:", "case len(names) > 0:"},
	}},
	{"eras: a witness gives way to a recovered copy of itself", "TestAWitnessThatServesLatchesWhenItMeetsARecoveredCopyOfItself", []edit{
		{"protocol/voter/fence.go", "records.Len() > 0", "false"},
	}},
	{"eras: a recover lifts a copy's refusal", "TestARefusedCopyStaysRefusedThoughARecoverGivesUpItsRefusal", []edit{
		{"protocol/evidence/claim.go", "s.Refused.After(seat.AbsentSince)", "false"},
	}},
	{"eras: stale records choose a laggard", "TestStaleRecordsDoNotLetALaggardWinARecover", []edit{
		{"protocol/evidence/witnessed.go", "return !held || ", "return true || !held || "},
	}},
	{"eras: a later log must have outgrown every record", "TestRecordsThatGoBackToDifferentInstantsDoNotLetALaggardWin", []edit{
		{"protocol/evidence/witnessed.go", "return r.Fits(s.End())", "return false"},
	}},
	{"eras: a later log is set aside as no loss", "TestAPlanThatSetsALaterEraAsideCountsAsALoss", []edit{
		{"protocol/orders/records.go", "case verdict.Outranked:", "case false:"},
	}},
	{"eras: a copy's clock counts", "TestTheClocksOfRefusedCopiesDecideNoDate", []edit{
		{"protocol/voter/clocks.go", " && from.Boot == e.clocks.holders[from.Slot]", ""},
	}},
	{"eras: stale clocks count for no expiry", "TestTwoFastClocksEndNoSessionEarlyWhoeverIsSilent", []edit{
		{"protocol/voter/clocks.go", "return now + e.clocks.reached(own, now)", "return now + e.clocks.median(own, now)"},
	}},
	{"eras: voters beside a silent witness need no naming", "TestAPlanWithoutAWitnessNamesTheVotersThatCouldServeOnItsReceipts", []edit{
		{"operate/rescue/plan.go", "return append(names, unseenVoters(f.Survey)...)", "return names"},
	}},
}
