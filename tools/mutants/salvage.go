package main

const salvagePlan, forksPlan = "operate/rescue/salvage.go", "operate/rescue/forks.go"

// salvageMutants break the rules by which a recover keeps the sessions that only an earlier owner has.
var salvageMutants = []mutant{
	{"salvage: a founding does not load it", "TestARollbackDuringASecondMoveKeepsTheOnlySessions", []edit{
		{"store/session/adopt.go", "s.loadSalvaged(salvaged, empty)", "_ = empty"},
	}},
	{"salvage: a founder does without some pieces", "TestNoEraBeginsWithoutTheSessionsThatItsOrderNames", []edit{
		{"protocol/voter/salvaged.go", " || want.Pieces != sent", ""},
	}},
	{"salvage: a repeat of a recover undoes the first", "TestARepeatOfARecoverDoesNotTakeAwayItsSalvagedSessions", []edit{
		{"protocol/voter/salvaged.go", "case !bytes.Equal(piece, s.pieces[index]):", "case bytes.Equal(piece, piece):"},
	}},
	{"salvage: a holder is founded before its taker", "TestAGroupThatIsBeingRetiredGetsItsSessionsBack", []edit{
		{"operate/rescue/redo.go", "holders[g] = p.holdersFor(g)", "holders[g] = nil"},
	}},
	{"salvage: any copy will do", "TestASalvageTakesTheLatestCopy", []edit{
		{forksPlan, "cmp.Compare(c.rank(hashSlot), other.rank(hashSlot))", "cmp.Compare(other.rank(hashSlot), c.rank(hashSlot))"},
	}},
	{"salvage: a frozen parcel is left out", "TestATargetThatCanAwaitNoParcelTakesItFromItsServingSource", []edit{
		{"store/session/export.go", "e.appendParcels(e.appendReplies(buf))", "e.appendReplies(buf)"},
	}},
	{"salvage: a group that has just been recovered hides no copy", "TestNoPlanGivesUpACopyWithoutSayingSo", []edit{
		{salvagePlan, "return !isSavedBefore(era)", "return false"},
	}},
	{"salvage: a file from after a recovery stands for what that set aside", "TestALogThatWasSavedAfterItsRecoveryStandsForNoCopy", []edit{
		{salvagePlan, "isSavedBefore(era)", "isSavedBefore(math.MaxUint64)"},
	}},
	{"salvage: a recovered source's parcel is always the best", "TestASavedLogGoesBeforeTheParcelOfASourceThatWasRecoveredOnLess", []edit{
		{salvagePlan, "return own == nil || own.overruled[hashSlot] || !own.contains(best, hashSlot)", "return own == nil"},
	}},
	{"salvage: copies rank by their last entries", "TestOfTwoSavedLogsOnlyOneThatContainsTheOtherDisplacesIt", []edit{
		{forksPlan, "c.Descent.Contains(hashSlot, other.Descent.Log)", "c.Last.Compare(other.Last) >= 0"},
	}},
	{"salvage: a later epoch always wins", "TestALaterEpochWinsUnaskedOnlyIfItDescendsFromTheSavedLog", []edit{
		{forksPlan, "order > 0 && inService && ", "order > 0 || inService && "},
	}},
	{"salvage: the operator's choice is not followed", "TestTheOperatorChoosesBetweenASavedLogAndASourceThatWasRecoveredOnLessAndHasLatchedAgain", []edit{
		{forksPlan, "winner != nil && c.equals(winner, hashSlot)", "winner != nil"},
	}},
	{"salvage: an era that no record knows wins unasked", "TestATrialThatNoRecordKnowsNeverWinsUnasked", []edit{
		{forksPlan, "c.Unproved = !serves && ", "c.Unproved = false && !serves && "},
	}},
	{"salvage: an unproved copy displaces one of an earlier era", "TestATrialThatNoRecordKnowsNeverWinsUnasked", []edit{
		{forksPlan, "c.Descent.Log.Extends(", "c.Descent.Log.Continues("},
	}},
	{"salvage: a log outside the plan needs no proof", "TestATrialsLogInAGroupOutsideThePlanNeverWinsUnasked", []edit{
		{forksPlan, " && p.partOf(c.Group) != nil", ""},
	}},
	{"salvage: a log of the plan's own displaces another without proof", "TestATrialsDisksInAGroupOfThePlanDisplaceNoCopyUnasked", []edit{
		{forksPlan, "c.Unproved = !serves && ", "c.Unproved = p.partOf(c.Group) == nil && !serves && "},
	}},
	{"salvage: among latched logs a later epoch wins", "TestAmongLatchedLogsALaterEpochWinsOnlyWithProof", []edit{
		{forksPlan, "(c.isVouchedFor || ", "(true || "},
	}},
	{"salvage: a file of a later epoch is passed over", "TestAFileFillsAHashSlotWhoseMoveWasLostWithTheRecords", []edit{
		{salvagePlan, `(c.Saved != "" || c.epochs`, "(c.epochs"},
	}},
	{"salvage: a source drops a parcel that its target awaits", "TestATargetThatIsRecoveredBeforeItsSourceGetsTheParcelThatItAwaits", []edit{
		{"operate/owners/infer.go", "c.keepAwaitedFrozen(known)", ""},
	}},
	{"salvage: a plan is not audited", "TestAPlanNamesAGroupsOwnFileThatGoesFurtherThanItsDisks", []edit{
		{"operate/rescue/plan.go", "p.audit()", ""},
	}},
	{"salvage: a target awaits two senders", "TestTheOperatorsChoiceBetweenTwoSendersOfOneEpochHolds", []edit{
		{"operate/rescue/redo.go", " && !p.hasOtherSender(source, hashSlot, epoch)", ""},
	}},
	{"salvage: a trial's file lets a group delete its copy", "TestATrialsFileStandsForNoDisk", []edit{
		{salvagePlan, "c.standsFor(own, hashSlot)", "c.contains(own, hashSlot)"},
	}},
	{"salvage: a trial's file stands for disks that were not read", "TestATrialsFileStandsForNoDisk", []edit{
		{salvagePlan, " && (!c.Unproved || p.isNamed(c))", ""},
	}},
	{"salvage: a named copy wins only its forks", "TestANamedCopyWinsOverOneThatContainsIt", []edit{
		{forksPlan, "p.chosenOf(all, best)", "p.chosenOf(best, best)"},
	}},
	{"salvage: a parcel goes before a named copy", "TestANamedCopyWinsOverOneThatContainsIt", []edit{
		{salvagePlan, "own.overruled[hashSlot] || ", ""},
	}},
	{"salvage: any saved log lets its group delete a copy", "TestASavedLogThatLacksWritesDoesNotLetItsGroupDeleteThem", []edit{
		{salvagePlan, " && c.standsFor(own, hashSlot)", ""},
	}},
	{"salvage: empty disks make a move again", "TestNoMoveIsMadeAgainFromEmptyDisks", []edit{
		{"operate/rescue/redo.go", " || !source.hasEntries()", ""},
	}},
	{"salvage: empty disks take only what has moved", "TestAGroupWithEmptyDisksTakesItsOwnSavedLog", []edit{
		{"store/session/adopt.go", "empty = want.Claims()", ""},
	}},
	{"salvage: a copy is set aside in silence", "TestNoPlanGivesUpACopyWithoutSayingSo", []edit{
		{"operate/rescue/redo.go", "g.NeededBy = p.neededBy(g)", "_ = g"},
	}},
}
