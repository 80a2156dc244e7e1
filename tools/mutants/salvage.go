package main

const salvagePlan = "operate/rescue/salvage.go"

// salvageMutants break the rules by which a recover keeps the sessions that only an earlier owner has.
var salvageMutants = []mutant{
	{"salvage: a founding does not load it", "TestARollbackDuringASecondMoveKeepsTheOnlySessions", []edit{
		{"store/session/adopt.go", "s.loadSalvaged(salvaged, empty)", "_ = empty"},
	}},
	{"salvage: a founder does without some pieces", "TestNoEraBeginsWithoutTheSessionsThatItsOrderNames", []edit{
		{"protocol/voter/salvaged.go", " || want.Pieces != len(s.pieces)", ""},
	}},
	{"salvage: a holder is founded before its taker", "TestAGroupThatIsBeingRetiredGetsItsSessionsBack", []edit{
		{"operate/rescue/redo.go", "holders[g] = p.holdersFor(g)", "holders[g] = nil"},
	}},
	{"salvage: any copy will do", "TestASalvageTakesTheLatestCopy", []edit{
		{salvagePlan, "c.rank(hashSlot) > best.rank(hashSlot)", "(best == nil || c.rank(hashSlot) < best.rank(hashSlot))"},
	}},
	{"salvage: a frozen parcel is left out", "TestATargetThatCanAwaitNoParcelTakesItFromItsServingSource", []edit{
		{"store/session/export.go", "e.appendParcels(e.appendReplies(buf))", "e.appendReplies(buf)"},
	}},
	{"salvage: a group that has just been recovered hides no copy", "TestNoPlanGivesUpACopyWithoutSayingSo", []edit{
		{salvagePlan, "return !isSavedBefore(r.Era)", "return false"},
	}},
	{"salvage: a file from after a recovery stands for what that set aside", "TestALogThatWasSavedAfterItsRecoveryStandsForNoCopy", []edit{
		{salvagePlan, "isSavedBefore(r.Era)", "isSavedBefore(math.MaxUint64)"},
	}},
	{"salvage: a recovered source's parcel is always the best", "TestASavedLogGoesBeforeTheParcelOfASourceThatWasRecoveredOnLess", []edit{
		{salvagePlan, "c.Last.Compare(parcels.Last) <= 0", "true"},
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
