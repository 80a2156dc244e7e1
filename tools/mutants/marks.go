package main

// markMutants break the rules by which a rollback is noticed, or by which nothing else is taken for one.
var markMutants = []mutant{
	{"marks: covered by a log that is not chosen", "protocol/evidence.TestAMarkIsNotCoveredByALogThatTheRollCallWouldLeaveOut", []edit{
		{"protocol/evidence/verdict.go", "v.bestChosen().History()", "best.History()"},
	}},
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
	{"marks: no survey weighs them", "TestARollbackOfThreeOrMoreSlotsLatchesAndSaysHowMuchIsMissing", []edit{
		{"protocol/evidence/verdict.go", "v.doubtMarks(s.Marks)", ""},
		{"protocol/marks/check.go", "len(suspects) > 0", "false"},
	}},
	{"marks: holders that a resize can all replace", "TestARollbackIsNoticedThoughAResizeHasBroughtHoldersThatAreDown", []edit{
		{"config/fleet/holders.go", "slices.Contains(neighbours[:], rest.Group)", "slices.Contains(neighbours[:0], rest.Group)"},
	}},
	{"marks: no wait for a holder that is not needed", "TestARollCallWaitsForTheLastHolderThoughFourHaveAnswered", []edit{
		{"protocol/marks/check.go", "case !unheard && c.wait.Over():", "case !unheard:"},
	}},
	{"marks: the first holder's answer ends the wait", "TestARollCallWaitsForAHolderThatIsSlowToStart", []edit{
		{"protocol/marks/check.go", "len(c.query.silent()) == 0", "len(c.query.silent()) < 5"},
	}},
	{"marks: a wait for every holder without end", "TestAnHonestRestartNeedsNoOperatorWhateverHappenedToTheHolders", []edit{
		{"protocol/marks/check.go", "case !unheard && c.wait.Over():", "case false:"},
	}},
	{"marks: a wait for slow fixed holders that never grows", "TestAnHonestRestartNeedsNoOperatorWhateverHappenedToTheHolders", []edit{
		{"protocol/marks/check.go", "c.Timer.HolderAnsweredLate()", ""},
	}},
	{"marks: a roll call without the fixed holders", "TestARolledBackGroupWaitsForTheFixedHoldersThatMayHaveItsMark", []edit{
		{"protocol/marks/check.go", "need == Restarting && len", "false && len"},
	}},
	{"marks: three fixed holders are enough to hear", "TestARolledBackGroupWaitsForTheFixedHoldersThatMayHaveItsMark", []edit{
		{"protocol/marks/fixed.go", "all-passed >= min", "all-passed > min"},
	}},
	{"marks: an emptied fixed holder is one of the four", "TestARolledBackGroupWaitsForTheFixedHoldersThatMayHaveItsMark", []edit{
		{"protocol/marks/fixed.go", "q.holders, q.Showed)", "q.holders, q.Answered)"},
	}},
	{"marks: only one neighbour is heard", "TestARolledBackGroupWaitsForTheFixedHoldersThatMayHaveItsMark", []edit{
		{"protocol/marks/fixed.go", "h.Group == neighbour &&", "h.Group == neighbour && neighbour == Neighbours(q.link.Group)[0] &&"},
	}},
	{"marks: a wait for fixed holders is a latch", "TestAnHonestRestartGoesOnByItselfWhenTheFixedHoldersReturn", []edit{
		{"protocol/voter/diagnosis.go", "case verdict.Doubts.AwaitHolders():", "case false:"},
	}},
	{"marks: one that does not verify is an answer", "TestAMarkUnderAnotherKeyIsNoAnswer", []edit{
		{"protocol/marks/check.go", "if !c.IsGenuine(*reply.Mark) {", "if false {"},
	}},
	{"marks: a coordinator that knows of fewer fixed holders", "TestAProcessThatKnowsOfFewerFixedHoldersCallsNoRoll", []edit{
		{"protocol/evidence/marks.go", "c.FixedHolders > asked", "c.FixedHolders < 0"},
	}},
	{"marks: stored by one fixed holder", "TestAParcelIsKeptUntilTwoFixedHoldersHaveTheMark", []edit{
		{"protocol/marks/fixed.go", "having >= min(storers, all)", "having > 0"},
	}},
	{"marks: a receipt from a holder that has no disk", "serve/server.TestAHolderWithNoSubdirectoryAcknowledgesNoMark", []edit{
		{"store/storage/memo.go", "return ErrNoSubdirectory", "return nil"},
	}},
	{"marks: writes go on while none is stored", "TestWritesAreRefusedWhileNoMarkIsStored", []edit{
		{"protocol/voter/level.go", "case l.unmarked &&", "case false &&"},
	}},
	{"marks: a new leader saves the writes that were waiting for it", "TestANewLeaderSavesNoWriteWhileTheMarksAreOverdue", []edit{
		{"protocol/voter/marks.go", "l.unmarked = k.inheritedLateness() >= marks.OverdueAfter && l.needsMarks()", "l.unmarked = false"},
	}},
	{"marks: each leader counts their lateness afresh", "TestWritesAreRefusedWhileNoMarkIsStored", []edit{
		{"protocol/voter/marks.go", "v.marks.hearLateness(h.MarksLate)", ""},
	}},
	{"marks: an idle leader does not miss its holders", "TestWritesAreRefusedWhileNoMarkIsStored", []edit{
		{"protocol/marks/marker.go", "k.idle >= probeAfter &&", "false &&"},
	}},
	{"marks: a leader that cannot store them stays", "TestWritesGoOnWhileSomeNeighbourStoresTheMarks", []edit{
		{"protocol/voter/marks.go", "k.marker.HasTriedEnough() &&", "false &&"},
	}},
	{"marks: only the latest one's receipt lets writes go on", "TestWritesGoOnWhileSomeNeighbourStoresTheMarks", []edit{
		{"protocol/marks/marker.go", "reply.Nonce >= k.awaited", "reply.Nonce >= k.query.Nonce"},
	}},
	{"marks: an unsigned reply is an answer", "TestAnUnsignedAnswerOfNoMarkLetsNoRollCallGoOn", []edit{
		{"protocol/marks/check.go", " && reply.Signed", ""},
	}},
	{"marks: the reply to an offer is signed", "serve/server.TestAHolderSignsItsReplyToASurveyAndToNothingElse", []edit{
		{"serve/server/marks.go", "case query.Mark == nil:", "case true:"},
	}},
	{"marks: pruned without being read again", "serve/server.TestAMarkThatALivePredecessorStoresLateSurvivesPruning", []edit{
		{"store/storage/prune.go", "o.rescueMemos(fenced)", "error(nil)"},
	}},
	{"marks: a survey answered from memory", "serve/server.TestAHolderShowsAMarkThatAnotherProcessStoredInItsDirectory", []edit{
		{"serve/server/marks.go", "s.holder.afterReading(reply)", "reply()"},
	}},
	{"hold: a write is applied before its mark is stored", "TestARollbackOverTheVeryLastWriteLatches", []edit{
		{"protocol/voter/hold.go", "len(writes) > 0 ||", "len(writes) < 0 ||"},
	}},
	{"hold: a session expires before its mark is stored", "TestNoReaderSeesASessionExpireUntilThatIsMarked", []edit{
		{"protocol/voter/hold.go", " || n.Sessions.ExpiresBy(h.LogTime)", " || h.LogTime < 0"},
	}},
	{"hold: Raft is not told of entries that are applied before a held one", "TestHandoffsFinishAmongHeldWrites", []edit{
		{"protocol/voter/pump.go", "must(m.raft.Step(response))", "if applied == len(entries) {\nmust(m.raft.Step(response))\n}"},
	}},
	{"hold: a restore waits for the holders", "TestARestoreGoesOnWhileBothNeighboursAreDown", []edit{
		{"protocol/voter/hold.go", "n.Sessions.Restoration().Closed &&", "false &&"},
	}},
	{"hold: every entry waits", "TestAnEntryThatOnlyMovesLogTimeWaitsForNoMark", []edit{
		{"protocol/voter/hold.go", "return ok && (", "return ok || ("},
	}},
	{"hold: followers are told of a held commit", "TestNobodyIsToldOfAWriteUntilItsMarkIsStored", []edit{
		{"protocol/voter/node.go", "n.hideCommit(body)", ""},
	}},
	{"hold: a leader's first messages tell of its commit", "TestNobodyIsToldOfAWriteUntilItsMarkIsStored", []edit{
		{"protocol/voter/node.go", "n.awaitsMarks = n.cfg.Holders != nil", "n.awaitsMarks = false"},
	}},
	{"hold: what a founder has applied needs no mark", "TestNobodyIsToldOfAWriteUntilItsMarkIsStored", []edit{
		{"protocol/voter/node.go", "n.Roster.Founding().ByOperator && ", ""},
	}},
	{"hold: a deposed leader answers what it holds", "TestADeposedLeaderThatCampaignsAnswersNoHeldWrite", []edit{
		{"protocol/voter/pump.go", "m.rounds.failAll(unstoredReason)", ""},
	}},
	{"hold: a held write keeps a rollback from being noticed", "TestARollbackThatSlipsThroughLatchesThoughAWriteIsHeld", []edit{
		{"protocol/voter/marks.go", "m.readiness.add(committed,", "m.readiness.add(applied,"},
	}},
	{"hold: one neighbour is not waited for", "TestAGroupSavesNoWriteWhileItsOnlyNeighbourIsSilent", []edit{
		{"protocol/voter/marks.go", "k.FixedHolders() > 0", "k.FixedHolders() > 5"},
	}},
	{"passing: writes are taken until the marks are overdue", "TestReadsPauseOnlyUntilTheHeldWritesHaveTimedOut", []edit{
		{"protocol/voter/level.go", "case l.stalled() &&", "case false &&"},
	}},
	{"passing: a handoff waits", "TestVotersRestartAndReadsGoOnWhileWritesWaitForTheirMarks", []edit{
		{"protocol/voter/marks.go", "(!l.ready || l.mustApply)", "!l.ready"},
	}},
	{"passing: a new leader waits", "TestVotersRestartAndReadsGoOnWhileWritesWaitForTheirMarks", []edit{
		{"protocol/voter/marks.go", "(!l.ready || l.mustApply)", "l.mustApply"},
	}},
	{"passing: readers are shown the writes", "TestVotersRestartAndReadsGoOnWhileWritesWaitForTheirMarks", []edit{
		{"protocol/voter/answers.go", "if as.wouldShowUnmarked(request) {", "if false {"},
	}},
	{"passing: readers are shown an expiry", "TestVotersRestartAndReadsGoOnWhileWritesWaitForTheirMarks", []edit{
		{"store/session/footprint.go", "eachDue(0, logTime,", "eachDue(0, -logTime,"},
	}},
	{"passing: followers take the entries for cleared", "TestVotersRestartAndReadsGoOnWhileWritesWaitForTheirMarks", []edit{
		{"protocol/voter/hold.go", "body.SetCleared(cleared)", ""},
	}},
	{"passing: a restarted voter is not told what they touch", "TestVotersRestartAndReadsGoOnWhileWritesWaitForTheirMarks", []edit{
		{"protocol/voter/marks.go", "m.hearOfUnmarked(h.Unmarked)", ""},
	}},
	{"passing: a restarted voter is told only in the next period", "TestVotersRestartAndReadsGoOnWhileWritesWaitForTheirMarks", []edit{
		{"protocol/voter/marks.go", "l.toldAt != l.Applied.Index", "false"},
	}},
	{"passing: what is on a disk touches nothing", "TestAVoterThatRestartsOnAnUnmarkedWriteShowsItToNobody", []edit{
		{"protocol/voter/hold.go", "n.passed.After > n.cleared || ", ""},
	}},
	{"passing: an operator's question waits", "TestAnOperatorHearsWhichHashSlotsAGroupHasThoughItHoldsAWrite", []edit{
		{"protocol/voter/operator.go", "l.mustApply = true", ""},
	}},
	{"passing: ready before the era has applied anything", "TestNoVoterIsReadyInAnEraThatHasAppliedNothing", []edit{
		{"protocol/voter/hold.go", " || n.Applied.Term != n.term", ""},
	}},
	{"passing: a refused append speaks for later entries", "TestARefusedAppendNeitherClearsNorPassesLaterWrites", []edit{
		{"protocol/voter/pump.go", "m.forgetBeyondLog()", ""},
	}},
	{"passing: an impostor says what they touch", "TestOnlyASeatedVoterSaysWhatUnmarkedWritesTouch", []edit{
		{"protocol/voter/marks.go", "m.Roster.JudgeSender(msg.From, msg.Sender)", "m.Roster.Judge(msg.Sender)"},
	}},
	{"passing: a step of a move touches nothing", "TestAnInstallThatHasBeenPassedIsNeitherServedNorBelieved", []edit{
		{"store/session/footprint.go", "if touched || f.Everything {", "if touched {"},
	}},
	{"passing: a passed freeze sends its parcel", "TestAFreezeThatHasBeenPassedSendsNoParcel", []edit{
		{"serve/courier/courier.go", "case !c.cfg.HasMarked(d.move):", "case false:"},
	}},
	{"marks: a voter without hints counts group 2", "serve/server.TestALeaderDistrustsGroup2AfterAShrinkWhateverItsHints", []edit{
		{"serve/server/marks.go", "hinted.With(own.Map.Moved()...)", "hinted.With()"},
	}},
	{"marks: a voter without hints takes its group for the only one", "serve/server.TestAGroupNeedsMarksIfItsLogOrItsHintsShowAnotherOwner", []edit{
		{"serve/server/marks.go", "another) || own != nil &&", "another) || false &&"},
	}},
	{"marks: an emptied neighbour's receipts count", "TestNoWriteIsSavedOnTheWordOfANeighbourThatMayBeRetired", []edit{
		{"protocol/marks/fixed.go", "h.Group < 2)", "true)"},
	}},
	{"passing: an operator counts on an install that has no mark", "TestARollbackOfAStepThatAnOperatorHasSeenLosesNoSession", []edit{
		{"store/keyspace/merge.go", " && !e.Holdings[group].Unmarked", ""},
	}},
	{"passing: a backup has them", "TestNoBackupIsTakenOfAWriteThatWaitsForItsMark", []edit{
		{"protocol/voter/readiness.go", " && !r.hasPassed()", ""},
	}},
	{"passing: readiness waits", "TestVotersAreReadyBehindAHeldWriteAndItsLeaderCanStillStop", []edit{
		{"protocol/voter/serve.go", "v.confirm(now, seatKept, nil, done)", "v.confirm(now, applied, nil, done)"},
	}},
	{"passing: readiness overlooks a change of seats", "TestAVoterIsNotReadyPastAChangeOfSeatsThatItHasNotApplied", []edit{
		{"protocol/replica/entry.go", "return change.Step != roster.Progress", "return change.Step == \"\""},
	}},
	{"hold: only the quickest holders are asked", "TestAWriteWaitsOnlyAMomentForHoldersThatHaveGone", []edit{
		{"protocol/marks/urgent.go", "if k.repeat.Over() {", "if false {"},
	}},
	{"receipts: a plain one is believed", "TestAForgedReceiptSavesNoWrite", []edit{
		{"protocol/marks/receipt.go", "return reply.ReceiptOf == own", "return true || reply.ReceiptOf == own"},
	}},
	{"receipts: one of another history is believed", "TestAForgedReceiptSavesNoWrite", []edit{
		{"protocol/marks/receipt.go", "reply.ReceiptOf == own", "reply.ReceiptOf.Entry == own.Entry"},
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
		{"protocol/evidence/verdict.go", "len(back)+len(bare) >=", "len(back) >="},
	}},
	{"progress: two disks that have gone back latch", "TestThreeDisksThatHaveVisiblyGoneBackLatchTheGroup", []edit{
		{"protocol/evidence/verdict.go", "len(back)+len(bare) >= roster.Quorum", "len(back)+len(bare) >= 2"},
	}},
	{"marks: a serving group ignores them", "TestARollbackThatSlipsThroughLatchesWhenAHolderReturns", []edit{
		{"protocol/voter/marks.go", "k.reading != m &&", "false &&"},
	}},
	{"marks: only the leader stops", "TestARollbackThatSlipsThroughLatchesWhenAHolderReturns", []edit{
		{"protocol/voter/marks.go", "v.tellEveryone(k.rollback)", ""},
	}},
	{"marks: judged without a linearizable read", "TestALeaderThatWakesAfterAnHonestRollCallDoesNotLatchOnTheNewErasMark", []edit{
		{"protocol/voter/marks.go", "k.reading = m\n", "k.reading, k.disproved, k.proof = m, m, suspects[0]\n"},
	}},
	{"marks: the leader's term with an inherited index", "TestANewLeaderMarksNothingUntilItHasCommittedInItsOwnTerm", []edit{
		{"protocol/voter/marks.go", "l != nil && l.committed().Term == l.term {", "l != nil {\nhistory := l.committedHistory()\nhistory.End.Term = l.term"},
		{"protocol/voter/marks.go", "History: l.committedHistory()", "History: history"},
	}},
	{"marks: foundings without IDs", "TestOneBackupRestoredTwiceIsNotTakenForOneEra", []edit{
		{"protocol/history/history.go", "(f.ID == id || ", "(true || "},
	}},
	{"marks: compared by term and index alone", "TestARolledBackEraThatOvertakesTheMarkNeitherCoversNorReplacesIt", []edit{
		{"protocol/marks/history.go", "return h.Judge(m.Position()) != history.Lost", "return h.End.Compare(m.End) >= 0"},
	}},
	{"marks: one to a holder", "TestARolledBackEraThatOvertakesTheMarkNeitherCoversNorReplacesIt", []edit{
		{"protocol/marks/holder.go", "h.sets[m.Group].With(m)", "Set{m}"},
	}},
	{"marks: an unknown era taken for covered", "TestARollbackPastARollCallIsNoticedThoughTheLostEraIsTheNewer", []edit{
		{"protocol/history/history.go", "found && end.Compare(p.Entry) >= 0", "!found || end.Compare(p.Entry) >= 0"},
	}},
	{"marks: not recorded", "TestAHolderThatFallsSilentClearsNoLatch", []edit{
		{"protocol/datadir/datadir.go", "c.Marks = d.Genuine(c.Marks, m.Marks...)", ""},
	}},
	{"marks: judged before all five have answered", "TestTwoLaggardsAloneAreNoEvidenceOfLoss", []edit{
		{"protocol/evidence/marks.go", "if !v.Complete() {", "if false {"},
	}},
	{"marks: judged against answers that are older", "TestAMarkThatIsNewerThanASurveysAnswersRaisesNoAlarm", []edit{
		{"protocol/marks/check.go", "c.later = c.Genuine(c.later, m)", "*c.Evidence = c.Genuine(*c.Evidence, m)"},
		{"protocol/marks/check.go", "type Check struct {", "type Check struct {\nEvidence *Set"},
		{"protocol/voter/survey.go", "check.BeginSurvey(s.nonce)", "check.BeginSurvey(s.nonce)\ncheck.(*markKeeper).Evidence = &s.Marks"},
	}},
	{"held: reads wait behind a write", "TestReadsGoOnPastAHeldWriteWhileNoVoterCanReachTheHolders", []edit{
		{"protocol/voter/rounds.go", "if r.pastHeld {", "if false {"},
	}},
	{"held: an expiry is judged before its write is applied", "TestNoReaderSeesASessionExpireBeforeThatIsMarkedThoughItsWriteWasHeld", []edit{
		{"protocol/voter/hold.go", "if n.cleared > max(n.Applied.Index, n.examined) {", "if false {"},
	}},
	{"held: a new leader reads past an inherited write", "TestANewLeaderReadsPastNoWriteThatItsPredecessorAcknowledged", []edit{
		{"protocol/voter/hold.go", "l.marksLate && l.ready &&", "l.marksLate &&"},
		{"protocol/voter/marks.go", "(!l.ready || l.mustApply)", "l.ready && l.mustApply"},
		{"protocol/voter/leader.go", "l.catchUp.Refill(l.clock.Now)", "l.catchUp.Refill(l.clock.Now)\nif l.stalled() {\nl.beginRounds()\n}"},
	}},
	{"held: leadership is passed on in vain", "TestReadsGoOnPastAHeldWriteWhileNoVoterCanReachTheHolders", []edit{
		{"protocol/voter/marks.go", "if l.stalled() && l.other", "if false && l.other"},
	}},
	{"held: leadership is never passed on", "TestAVoterThatCannotReachTheHoldersIsNotGivenLeadershipBack", []edit{
		{"protocol/voter/marks.go", " && l.otherMayMark.Over()", ""},
	}},
	{"held: a voter that reaches no holder leads again", "TestAVoterThatCannotReachTheHoldersIsNotGivenLeadershipBack", []edit{
		{"protocol/voter/member.go", " || m.missesHolders", ""},
	}},
	{"marks: not verified", "TestAMarkThatDoesNotVerifyIsIgnored", []edit{
		{"protocol/marks/check.go", " && l.IsGenuine(m)", ""},
		{"protocol/marks/check.go", "if !c.IsGenuine(*reply.Mark) {", "if false {"},
	}},
	{"marks: not written off by a recovery", "TestARollbackThatSlipsThroughLatchesWhenAHolderReturns", []edit{
		{"protocol/marks/history.go", "h.Judge(m.Position()) != history.Lost", "h.Judge(m.Position()) == history.Held"},
	}},
	{"marks: only a clock outranks a mark", "TestRecoverOutranksTheMarkOfAnEraThatAClockAnHourAheadBegan", []edit{
		{"protocol/orders/plan.go", "p.MarkedEra-p.Term < nearbyTerms", "false"},
	}},
	{"marks: a recovery below a mark's era", "TestRecoverRefusesAMarkFromTheFutureAndNewKeysVoidIt", []edit{
		{"protocol/orders/plan.go", "p.MarkedEra >= o.Ballot.Term", "false"},
	}},
	{"marks: a client's position judged without a quorum", "TestALeaderOfAnEndedEraDoesNotTellAClientThatItsWritesAreLost", []edit{
		{"protocol/voter/position.go", "case m.judge(w) == history.Held:\n\t\tdone(history.Held, nil)", "case true:\n\t\tdone(m.judge(w), nil)"},
	}},
	{"marks: a lineage left behind by a move", "TestAWriteIsHeldWhereverItsHashSlotGoes", []edit{
		{"store/session/parcel.go", "run.Before.Then(eras, run.Since)", "run.Before"},
	}},
	{"marks: a lineage that takes a roll call for a recover", "TestALineageTellsARollCallFromARecoverThatLeftNoNote", []edit{
		{"protocol/replica/history.go", "r.Roster.UnaccountedEra() <= f.Era", "false"},
	}},
	{"marks: a lineage that takes a recover for a roll call", "TestALineageTellsARollCallFromARecoverThatLeftNoNote", []edit{
		{"protocol/replica/history.go", "r.Roster.UnaccountedEra() <= f.Era", "true"},
	}},
	{"marks: a lineage that vouches for an era after a recover", "TestALineageTellsARollCallFromARecoverThatLeftNoNote", []edit{
		{"store/keyspace/lineage.go", "l[i].Accounted = log.accountsFor(s)", "l[i].Accounted = s.Accounted"},
	}},
	{"marks: a continuity that outlasts a hash slot's empty return", "TestAWriteThatTheTargetOfAMoveHasLostIsNotHeld", []edit{
		{"store/session/tenure.go", "ts.setbacks++", ""},
	}},
	{"marks: a write held by a hash slot that a founding emptied", "TestAWriteThatAFoundingEmptiesIsNotHeld", []edit{
		{"store/session/reconcile.go", "ms.tenures.empty(group, known, next)", ""},
	}},
}
