package main

// ownerMutants break the rules by which the witnesses' records say who owns a hash slot.
var ownerMutants = []mutant{
	{"no move is made again", "TestARecoveryOfBothGroupsMakesTheirMoveAgain", []edit{
		{"operate/rescue/redo.go", "p.sendAgain(g)", "_ = g"},
	}},
	{"a target gives up what its source has not frozen again", "TestNoTargetGivesUpAHashSlotThatItsSourceHasNotFrozenAgain", []edit{
		{"store/session/adopt.go", "return keyspace.Dropped", "return keyspace.Frozen"},
	}},
	{"redo: a source that is recovered alone deletes what it had sent", "TestRecoveriesOneByOneMakeAMoveAgain", []edit{
		{"operate/rescue/redo.go", "&& !target.Health.Serving()", "&& p.partOf(target.Number) != nil"},
	}},
	{"redo: only a leader's memory has a new signature", "TestTheNextLeaderSendsAParcelUnderItsLatestSignature", []edit{
		{"store/session/move.go", "s.renewOrder(i, m)", ""},
	}},
	{"grow: held up by a dead founder", "TestAGrowGoesOnIfItsFounderDiesBeforeItsRecordAtANewWitness", []edit{
		{"operate/moves/step.go", "isUnused = later.Has", "isUnused = false && later.Has"},
	}},
	{"grow: held up by an unfinished shrink", "TestAGrowFollowsAShrinkThatStoppedWhileItsGroupReplacedAClosedRecord", []edit{
		{"operate/moves/step.go", "isUnused = later.Has", "isUnused = false && later.Has"},
	}},
	{"grow: held up by a record that missed a shrink", "TestAGrowGoesOnBesideARecordThatHadMissedTheShrink", []edit{
		{"operate/moves/step.go", "isUnused = later.Has", "isUnused = false && later.Has"},
	}},
	{"grow: a group that has been filled is founded unasked", "TestAHeldUpGrowDoesNotFoundAGroupThatHasBeenFilledAndHasLostARecord", []edit{
		{"operate/moves/step.go", "|| !isUnused {", "|| !isUnused && false {"},
	}},
	{"grow: a recover overlooks a former witness", "TestAGroupWithNoLogsIsFoundedOnItsRecordAtAFormerWitness", []edit{
		{"operate/rescue/former.go", "p.Census == nil ||", "true ||"},
	}},
	{"grow: a restore overlooks a former witness", "TestAGroupWithNoLogsIsFoundedOnItsRecordAtAFormerWitness", []edit{
		{"operate/rescue/restore.go", "g.Number); set != nil {", "g.Number); false {"},
	}},
	{"grow: a record is dropped for a witness that is not there", "TestASoundRecordStaysUntilItsSuccessorsWitnessAnswers", []edit{
		{"protocol/voter/relist.go", "if l.nextWitnessAnswers(other) {", "if true {"},
	}},
	{"grow: a migration deletes an enrolment's records", "TestAMigrationWhoseFounderLosesItsDiskCanBeRepeated", []edit{
		{"protocol/evidence/takeover.go", "case len(r.List) == 0:", "case false:"},
	}},
	{"redo: an unmoved store ignores its deed", "store/session.TestAStoreThatHasNeverMovedAdoptsADeed", []edit{
		{"store/session/adopt.go", " && want.Deed == nil", ""},
	}},
	{"redo: a fenced era's confirmation drops a parcel", "TestAConfirmationFromBeforeATargetsRecoveryDropsNoParcel", []edit{
		{"store/session/move.go", "era < ms.outgoing[i].era", "false"},
	}},
	{"redo: a pledged source ignores its better log", "TestAKilledRecoversPledgeCostsBetterDisksNoSession", []edit{
		{"operate/owners/betterdisks.go", "logs[group] == nil ||", "true ||"},
	}},
	{"redo: a source takes back what a pledged target has", "TestAKilledRecoversPledgeCostsBetterDisksNoSession", []edit{
		{"operate/owners/infer.go", "c.sendAgainToPledged(known)", ""},
	}},
	{"a pledge deletes what has arrived since", "operate/owners.TestAPledgeDeletesNoHashSlotThatHasArrivedSince", []edit{
		{"operate/owners/pledge.go", "!g.isPledged || log == nil", "true"},
	}},
	{"owners: a parcel sent before the freeze is settled", "TestOneRecordAloneSettlesNoStep", []edit{
		{"serve/courier/courier.go", "case !c.cfg.HasSettled():", "case false:"},
	}},
	{"owners: a parcel dropped before the install is settled", "TestOneRecordAloneSettlesNoStep", []edit{
		{"serve/courier/courier.go", "case d.installed && r.Unsettled:", "case false:"},
	}},
	{"owners: a freeze while a witness is silent", "TestNothingIsFrozenWhileAWitnessIsSilent", []edit{
		{"protocol/voter/holdings.go", " || c.timer.Silent()", ""},
	}},
	{"owners: a move waits long for a silent witness", "TestAWitnessThatFallsSilentHoldsUpAMoveForSecondsOnly", []edit{
		{"protocol/voter/relist.go", "c.timer.HoldsUpAMove(len(l.Sessions.Incoming()) > 0)", "false"},
	}},
	{"owners: a recover believes its log", "TestAGroupThatIsOutOfReachDuringARecoveryIsNoSecondOwner", []edit{
		{"protocol/voter/grant.go", "gaveUp = state.Sessions.Adopt(want, grant.Carried, salvaged)", "_ = want"},
	}},
	{"owners: a recover believes a stale order", "TestARecoverFailsIfHashSlotsHaveMovedSinceItsPlan", []edit{
		{"protocol/orders/grant.go", "case set.Whole() && set.Served", "case false && set.Served"},
	}},
	{"owners: a recover goes by the earlier record", "TestARecoverGoesByTheLaterRecord", []edit{
		{"protocol/evidence/records.go", "slices.MaxFunc(s.Records", "slices.MinFunc(s.Records"},
	}},
	{"owners: a recover takes a freeze as finished", "TestAFrozenHashSlotIsSentAgainByItsRecoveredSource", []edit{
		{"store/session/adopt.go", "range want.Frozen {", "range want.Frozen[:0] {"},
	}},
	{"owners: a recover keeps sessions from an earlier epoch", "TestRecoverAdvancesToTheLastFinishedMove", []edit{
		{"store/session/adopt.go", "keyspace.Contains(losses.Deleted, hashSlot)", "false"},
	}},
	{"owners: a record forgets the hash slots that are gone", "TestALateParcelDoesNotReviveAHashSlotInARecoveredGroup", []edit{
		{"store/witness/holdings.go", "case known.Epoch == 0:", "case part.Epoch == 0:"},
	}},
	{"owners: a hash slot starts empty unlisted", "TestATargetThatHasLostADroppedParcelStartsEmptyOnlyByAPlan", []edit{
		{"store/keyspace/ownership.go", ", Missing: o.claimsBeyond(log)", ""},
	}},
	{"owners: a parcel without its source's counter", "TestAnEmptyParcelCarriesTheCeilingOfASourceWhoseClockWasFast", []edit{
		{"store/session/parcel.go", "s.RaiseCounter(it.number)", ""},
	}},
	{"owners: a joined parcel is refused once a part has moved on", "TestATargetTakesTheRestOfAParcelOfWhichItHasAPart", []edit{
		{"store/session/move.go", " || s.Level() >= WitnessLevel && isPast(r, ordered)", ""},
	}},
	{"owners: a joined parcel overwrites what has arrived", "TestATargetTakesTheRestOfAParcelOfWhichItHasAPart", []edit{
		{"store/session/parcel.go", "arrived != nil && it.belongsTo(arrived)", "false"},
	}},
	{"owners: a group with no record skips a parcel that is on its way", "TestAGroupThatHasLostItsRecordsStillTakesAParcelThatIsOnItsWay", []edit{
		{"operate/owners/infer.go", "m.HashSlots = own.Map.Newer(m.HashSlots)", "m.HashSlots = nil"},
	}},
	{"owners: a move though the records disagree", "operate/moves.TestNothingMovesWhileTwoGroupsRecordsClaimAHashSlot", []edit{
		{"operate/owners/census.go", "case len(c.Disputed) > 0:", "case false:"},
	}},
	{"owners: an invented parcel is signed", "TestAThiefsInventedMoveIsNeverSigned", []edit{
		{"operate/moves/step.go", " && c.Shows(&m)", ""},
	}},
	{"owners: no deed is renewed", "TestTwoOperatorsMoveToOneGroup", []edit{
		{"operate/moves/step.go", "&& !r.Deed.Covers(g.Ownership)", "&& false"},
	}},
	{"owners: a shrink bars no move", "TestALateOrderFreezesNothingForAGroupThatIsBeingRetired", []edit{
		{"store/session/move.go", "ms.bar.Bars(m.Target)", "false"},
	}},
	{"owners: a late order lifts a later bar", "TestALateOrderLiftsNoLaterBar", []edit{
		{"store/session/adopt.go", "ms.bar.Max(a.Bar)", "a.Bar"},
	}},
	{"owners: a bar is lifted before its group knows", "TestAShrinkThatAnotherOperatorHasUndoneClosesNothing", []edit{
		{"operate/moves/step.go", "next = first", "_ = first"},
	}},
	{"owners: a group is closed with hash slots", "operate/moves.TestAGroupThatOwnsHashSlotsIsNotRetired", []edit{
		{"operate/moves/step.go", "len(c.Map.RangesOf(g.Number)) > 0 || ", ""},
	}},
	{"owners: a record that missed a shrink revives its group", "TestARetiredGroupDoesNotRestartByItself", []edit{
		{"protocol/evidence/records.go", " || r.Base.Compare(s.RetiredAt) <= 0", ""},
	}},
	{"owners: a group that is founded again inherits no epochs", "TestAFleetShrinksAndGrowsAgainOnAnyDisks", []edit{
		{"operate/moves/step.go", "c.HoldingsFor(g.Number, nil)", "new(witness.Holdings)"},
	}},
}
