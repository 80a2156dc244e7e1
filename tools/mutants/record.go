package main

// recordMutants break the rules by which the record of moves is rebuilt, and a group is brought into line with it.
var recordMutants = []mutant{
	{"record: a rolled-back move stays finished", "TestARolledBackMoveTravelsAgainWhicheverGroupIsRecoveredFirst", []edit{
		{"store/keyspace/merge.go", "m.leaveUnfinished(source.Group, rolledBack[target])", "_ = target"},
	}},
	{"record: a move lapses once a founding has discarded its pieces", "TestASilentTargetIsNotLeftWaitingForAParcelThatItsSourceHasLost", []edit{
		{"store/keyspace/merge.go", "if !e.serves(move.Source) {", "if e.Holdings[move.Source] == nil {"},
	}},
	{"record: a source's copy deleted for an install that is not committed", "TestAnUncommittedInstallDoesNotDeleteARolledBackSourcesCopy", []edit{
		{"store/keyspace/merge.go", "heard && !m.serves(source) {", "heard && false {"},
	}},
	{"record: a source that has lost earlier moves too vouches for the last", "TestAnUncommittedInstallDoesNotFinishAMoveWhoseSourceHasLostEarlierOnesToo", []edit{
		{"store/keyspace/merge.go", "heard && !m.serves(source) {", "heard && !m.serves(source) && m.maps[source].Epoch(moved.First)+1 == moved.Epoch {"},
	}},
	{"record: pieces reopen a move that a plan has ended", "TestPiecesOfAMoveThatAPlanHasEndedDoNotReopenIt", []edit{
		{"store/keyspace/merge.go", " && !m.hasBypassed(move)", ""},
	}},
	{"record: a joined parcel is refused", "TestATargetTakesTheRestOfAParcelOfWhichItHasAPart", []edit{
		{"store/session/move.go", "all(known, m, isBeforeOrExactly)", "all(known, m, isBefore)"},
	}},
	{"record: a joined parcel overwrites what has arrived", "TestATargetTakesTheRestOfAParcelOfWhichItHasAPart", []edit{
		{"store/session/parcel.go", "arrived != nil && it.belongsTo(arrived)", "false"},
	}},
	{"record: epochs fall to what the groups have", "TestARolledBackMoveTravelsAgainWhicheverGroupIsRecoveredFirst", []edit{
		{"store/keyspace/merge.go", "m.withDeeds(latest, proofs...).With(m.cached.Finished.Moved()...)", "m.withDeeds(latest, proofs[:0]...)"},
	}},
	{"record: no move reopened for a silent target", "TestARecoveredSourceSendsItsParcelToATargetThatWasSilent", []edit{
		{"store/keyspace/merge.go", " || !source.Serving", ""},
	}},
	{"record: a serving source frozen for a silent target", "TestAServingSourceKeepsItsWritesUnlessItsTargetIsHeardToLackThem", []edit{
		{"store/keyspace/merge.go", " || !source.Serving", " || true"},
	}},
	{"record: a move reopened though its target has it", "TestAServingSourceKeepsItsWritesUnlessItsTargetIsHeardToLackThem", []edit{
		{"store/keyspace/merge.go", "m.lacking(now.Group, []Range{now})...", "now"},
	}},
	{"record: the routing map's deeds ignored", "TestAnOldMapGivesNothingBackWhileTheTargetServesOutOfReach", []edit{
		{"store/keyspace/merge.go", "groups), m.Routed", "groups), m.Routed[:0]"},
	}},
	{"record: a promiser hides its log", "TestAGroupIsHeardWhileItsVotersAwaitAFounding", []edit{
		{"protocol/voter/operator.go", "nil || v.resigning ||", "nil || v.resigning || v.promiser() != nil ||"},
	}},
	{"record: a source that keeps no proof", "TestASourceProvesAMoveThatItsTargetAndTheFolderHaveLost", []edit{
		{"store/session/move.go", "ms.deed, m.Deed)", "ms.deed, nil)"},
	}},
	{"record: a founding that keeps no proof", "TestASourceProvesAMoveThatItsTargetAndTheFolderHaveLost", []edit{
		{"store/session/reconcile.go", "(ms.deed), ledger.Proof)", "(ms.deed), nil)"},
	}},
	{"record: a target that keeps only its last deed", "TestTwoOperatorsMoveToOneGroup", []edit{
		{"store/session/move.go", "{deed, other, ms.deed}", "{deed, other}"},
	}},
	{"record: no deed is renewed", "TestTwoOperatorsMoveToOneGroup", []edit{
		{"store/keyspace/merge.go", ".IsBehind(served...)", ".IsBehind(served[:0]...)"},
	}},
	{"record: a frozen parcel overlooked", "TestALostFolderFindsAFrozenMove", []edit{
		{"store/keyspace/merge.go", "if m.isOnItsWay(&move) {", "if false {"},
	}},
	{"record: a held parcel overlooked", "TestAFinishedMoveIsOpenWhileItsSourceHoldsTheParcel", []edit{
		{"store/keyspace/merge.go", "if m.isOnItsWay(&move) {", "if !cached.HasFinished(&move) && m.isOnItsWay(&move) {"},
	}},
	{"record: an unsigned deed believed", "TestAThiefsInventedMoveIsNeverSigned", []edit{
		{"store/keyspace/merge.go", " && d.SignedBy(e.Operators)", ""},
	}},
	{"record: an unsigned move believed", "TestAThiefsInventedMoveIsNeverSigned", []edit{
		{"store/keyspace/merge.go", "&& !move.SignedBy(m.Operators):", "&& false:"},
	}},
	{"record: an unproven source believed", "TestAThiefsInventedMoveIsNeverSigned", []edit{
		{"store/keyspace/merge.go", "range m.proven(source, m.latest.firstGroups)", "range owned"},
	}},
	{"record: a later deed hides an old copy", "TestAnOldCopyIsKeptThoughAnotherMoveHasBeenMadeAgain", []edit{
		{"store/keyspace/merge.go", "proven.add(first.agreed(owned)...)", "proven.add(e.withDeeds(first, h.Proofs...).agreed(owned)...)"},
		{"store/keyspace/merge.go", "len(rest) > 0 {", "len(rest) > 0 && d == h.Deed && d != nil {"},
	}},
	{"record: an empty parcel sent", "TestATargetThatHasLostADroppedParcelStartsEmptyOnlyByAPlan", []edit{
		{"serve/courier/courier.go", "marked: t.Stage == keyspace.Dropped", "marked: false"},
		{"store/session/parcel.go", "s.moves.outgoing[i].phase != packed", "s.moves.outgoing[i].packing()"},
	}},
	{"record: a silent source's parcel given up", "TestATargetWaitsForTheParcelThatASilentSourceMayHold", []edit{
		{"store/keyspace/merge.go", "if !e.serves(move.Source) {", "if false {"},
		{"store/keyspace/merge.go", "if len(news) == 0 {", "if true {"},
	}},
	{"record: a hash slot starts empty unlisted", "TestATargetThatHasLostADroppedParcelStartsEmptyOnlyByAPlan", []edit{
		{"store/keyspace/holding.go", "missing.add(r)", ""},
	}},
	{"record: clients not told of an emptied hash slot", "TestATargetThatHasLostADroppedParcelStartsEmptyOnlyByAPlan", []edit{
		{"store/session/reconcile.go", "ms.tenures.setbacks++", ""},
	}},
	{"record: sessions deleted unlisted", "TestAServingSourceKeepsItsWritesUnlessItsTargetIsHeardToLackThem", []edit{
		{"store/keyspace/holding.go", "deleted.add(own)", ""},
	}},
	{"record: a plan applied to other hash slots", "TestAPlanForAServingGroupLapsesWhenItsHashSlotsChange", []edit{
		{"store/session/reconcile.go", "if known.Digest(group) != op.Fence || ", "if "},
	}},
	{"record: an overtaken order kept", "TestAnOrderThatAnotherOperatorHasOvertakenIsForgotten", []edit{
		{"store/keyspace/merge.go", "return now.Group == move.Source && now.Epoch+1 == next.Epoch", "return true"},
	}},
	{"record: two owners at one epoch stay", "TestAnEpochThatTwoGroupsWereGivenIsSettled", []edit{
		{"store/keyspace/map.go", " || r.Epoch == own.Epoch && r.Group != own.Group", ""},
	}},
	{"record: an order gives way to an earlier move", "TestARolledBackMoveDoesNotDisplaceALaterOrder", []edit{
		{"store/keyspace/merge.go", "return now.Group == move.Source && ", "return false && "},
	}},
	{"record: an order gives way to a lingering parcel", "TestAParcelThatLingersDoesNotDisplaceALaterOrder", []edit{
		{"store/keyspace/merge.go", "return now.Group == move.Source && ", "return len(parcels) == 0 && now.Group == move.Source && "},
	}},
	{"record: a log's tail finishes a move", "TestAnUncommittedInstallDoesNotFinishAMove", []edit{
		{"store/keyspace/merge.go", "if len(news) == 0 {", "if true {"},
	}},
	{"record: a parcel installed by its first batch", "TestALostSourcesLastBatchMakesNoSecondOwner", []edit{
		{"serve/courier/courier.go", "if d.staged == 0 {", "if false {"},
	}},
	{"record: a parcel dropped over a recalled receipt", "TestAParcelThatAPlanCountsOnIsNotDroppedOverAnEarlierReceipt", []edit{
		{"serve/courier/courier.go", "d.recalls++", ""},
	}},
	{"record: an old copy that no other group has is deleted", "TestAnOldCopyOfAHashSlotThatWentThereAndBackIsKept", []edit{
		{"store/session/reconcile.go", " && !ledger.Keeps(hashSlot)", ""},
	}},
	{"record: an old copy from two moves ago stays behind", "TestEveryRollbackAcrossTwoMovesKeepsASessionOrListsItsHashSlot", []edit{
		{"store/keyspace/salvage.go", "case part.Epoch <= old.Epoch+1:", "case true:"},
	}},
	{"record: an older copy goes on in place of a later one", "TestTheLatestOldCopyGoesOnWhicheverGroupIsRecoveredFirst", []edit{
		{"store/keyspace/salvage.go", "m.moving.add(part) // another plan", "// another plan"},
	}},
	{"record: an old copy's move lapses over an older deed", "TestAMoveFromAnOldCopyOutlastsAnOlderDeed", []edit{
		{"store/keyspace/merge.go", "m.latest.replace(m.salvaged())", "m.latest.replace(nil)"},
	}},
	{"record: an old copy in a parcel is deleted", "TestTheOnlyCopyOfAHashSlotSurvivesARollbackPastTwoMoves", []edit{
		{"store/session/reconcile.go", "s.takeBack(p, ledger)", ""},
	}},
	{"record: a move ends while its silent source holds the parcel", "TestAMoveIsOpenWhileItsSourceIsSilentThoughItsTargetServes", []edit{
		{"store/keyspace/merge.go", "== nil && !retired {", "== nil && !retired && false {"},
	}},
	{"record: a partly overtaken parcel is deleted", "TestAParcelThatIsPartlyOvertakenSurvivesARollbackOfBothItsGroups", []edit{
		{"store/keyspace/salvage.go", "part.Epoch++", ""},
	}},
	{"record: a serving source unpacks no parcel", "TestAServingSourceUnpacksTheParcelThatAPlanCountedOn", []edit{
		{"store/session/reconcile.go", "s.giveUpParcels(&ledger, ledger.Unpacks)", ""},
	}},
	{"record: a receipt for a parcel that a plan counts on", "TestAServingSourceUnpacksTheParcelThatAPlanCountedOn", []edit{
		{"store/keyspace/salvage.go", "told.replace(keeps.of(parked))", "told.replace(nil)"},
	}},
	{"record: a parcel that its target refuses is on its way", "TestAServingSourceUnpacksTheParcelThatAPlanCountedOn", []edit{
		{"store/keyspace/merge.go", "m.latest.replace(m.givenBack(&move))", "m.latest.replace(m.givenBack(&move)[:0])"},
	}},
	{"record: a source that may drop the only copy does not go first", "TestASourceKeepsAParcelThatIsTheOnlyCopyAfterAnotherMove", []edit{
		{"store/keyspace/salvage.go", "if source != group && slices", "if false && slices"},
	}},
	{"record: a parcel's target is recovered before its source", "TestAParcelThatIsTheOnlyCopySurvivesTheRecoveryOfItsTarget", []edit{
		{"store/keyspace/salvage.go", "return !e.countsOn(", "return false && !e.countsOn("},
	}},
	{"record: a source that goes first serves its old copy", "TestASourceThatGoesFirstNeverServesBesideAnOwnerThatComesBack", []edit{
		{"store/session/reconcile.go", "s.freeze(&onward[i], true)", "_ = i"},
	}},
	{"record: a source keeps a parcel that it has dropped", "TestAPlanLapsesIfTheParcelThatItKeepsIsDroppedBeforeItsEntry", []edit{
		{"store/session/reconcile.go", " || !ms.hasCopies(group, known, ledger.Kept)", ""},
	}},
	{"record: an old copy's move lapses beside a silent target", "TestAParcelThatAPlanCountedOnIsKeptThoughItsTargetIsSilent", []edit{
		{"store/keyspace/merge.go", "if !areRivals(rival, r) {", "if !areRivals(rival, r) || m.Holdings[rival.Group] == nil {"},
	}},
	{"record: an old copy is sent at an epoch that its owner refuses", "TestAnOldCopyReachesAnOwnerThatHasGivenItsEpochToAnother", []edit{
		{"store/keyspace/salvage.go", " || refused[part.First]", ""},
	}},
	{"record: a lost source's pieces keep an old copy out", "TestPiecesFromALostSourceGiveWayToAnOldCopy", []edit{
		{"store/session/move.go", "return staged.Epoch <= ordered.Epoch", "return staged.Epoch < ordered.Epoch"},
	}},
	{"record: a silent source's pieces displace the move of an old copy", "TestPiecesFromASilentSourceDoNotDisplaceTheMoveOfAnOldCopy", []edit{
		{"store/keyspace/merge.go", "return !slices.ContainsFunc(m.cached.Unfinished, move.isMadeAgainBy)", "return true"},
	}},
	{"record: an epoch falls when a later old copy is heard of", "TestAMoveOfAnOldCopyPassesToAGroupThatTurnsOutToHaveALaterOne", []edit{
		{"store/keyspace/merge.go", "m.passToRivals(&move)", ""},
	}},
	{"record: another folder leaves a target waiting", "TestTwoFoldersDoNotLeaveATargetWaitingForALostParcel", []edit{
		{"store/keyspace/salvage.go", "source != nil && isFounded(before.Group) {", "source != nil && false {"},
	}},
	{"record: a lingering parcel is a loss", "TestAParcelThatLingersDoesNotDisplaceALaterOrder", []edit{
		{"store/keyspace/holding.go", " && !h.Serving", ""},
	}},
}
