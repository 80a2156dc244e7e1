package main

// outageMutants break the rules by which a group on honest disks always comes back.
var outageMutants = []mutant{
	{"copies of interrupted rejoins are kept", "TestInterruptedRejoinsDoNotFillTheDisk", []edit{
		{"protocol/voter/member.go", "s.dir.Reclaimer()", "func() error { return nil }"},
	}},
	{"a claimant frees nothing on a full disk", "TestAVoterWithRoomForOneCopyRejoinsThoughItNeedsASnapshot", []edit{
		{"protocol/voter/claimant.go", "c.dir.Reclaim() == nil", "true"},
	}},
	{"a recover sets every log aside", "TestARecoverSetsAsideNoLogThatItContinues", []edit{
		{"protocol/datadir/reclaim.go", "m.UnlessContinued || isLaterCopy", "isLaterCopy"},
	}},
	{"any later log is taken to continue another", "TestALogThatARecoverDoesNotContinueIsKeptThroughInterruptedRejoins", []edit{
		{"protocol/datadir/reclaim.go", "f == theirs.Founding()", "f.Era >= theirs.Era"},
	}},
	{"others are admitted while a named claimant asks", "TestReplaceTakesASlotFromAProcessThatKeepsRetakingIt", []edit{
		{"protocol/voter/contest.go", "l.waits.NamedIsAsking(c.claimant.Slot)", "false"},
	}},
	{"a log is reclaimed for a fenced one", "store/storage.TestTwoProcessesThatPreferDifferentLogsDoNotReclaimBoth", []edit{
		{"store/storage/reclaim.go", "o.syncSubdir(kept)", "error(nil)"},
	}},
	{"a log is not judged again once it is fenced", "store/storage.TestProcessesThatReclaimAtOnceLoseNothingThatALiveOwnerConfirms", []edit{
		{"store/storage/reclaim.go", "kept == nil || !kept.covers(a, covers)", "kept == nil"},
	}},
	{"a log is reclaimed for an unsynced record", "store/storage.TestALogIsNotReclaimedForARecordThatWasNeverSynced", []edit{
		{"store/storage/reclaim.go", "durable.Last = a.log.synced", ""},
	}},
	{"a reclaimed log takes its term with it", "store/storage.TestReclaimingKeepsAllEvidenceThroughAPowerCutAtEveryOperation", []edit{
		{"store/storage/reclaim.go", "Record{Term: a.term}", "Record{}"},
	}},
	{"a leader that can commit nothing keeps its term", "TestAGroupRestartsBesideAVoterWhoseDiskHangs", []edit{
		{"protocol/voter/member.go", "m.leader != nil && m.leader.commits.Stuck", "false"},
	}},
	{"a hung voter answers surveys", "TestAGroupRestartsBesideAVoterWhoseDiskHangs", []edit{
		{"protocol/voter/promise.go", "m != nil && m.writer.timer.Hangs()", "false"},
	}},
	{"a hung voter is ready", "TestAVoterWhoseDiskHangsIsNotServing", []edit{
		{"protocol/voter/serve.go", "!m.writer.timer.Hangs()", "true"},
	}},
	{"a slow quorum never gets longer", "TestALeaderThatKeepsSteppingDownGivesItsQuorumLonger", []edit{
		{"protocol/voter/pump.go", "m.leader.commits.Ended()", ""},
	}},
	{"every probe has the window sent again", "TestASnapshotCrossesASlowNetworkOnce", []edit{
		{"protocol/voter/transfer.go", "r.Probe > t.probesBefore", "r.Probe > 0"},
	}},
	{"a roll call repeats nothing", "TestARollCallGoesOnAsSoonAsItsMessagesGetThrough", []edit{
		{"protocol/voter/rollcall.go", "rc.tell(p, rc.question)", ""},
	}},
	{"a founding is given up though its era has no leader", "TestARollCallGoesOnAsSoonAsItsMessagesGetThrough", []edit{
		{"protocol/voter/transfer.go", "t.founding && !hasLeader", "false"},
	}},
	{"a promise is announced only once", "TestAFounderThatOthersCannotDialHearsOfTheirPromises", []edit{
		{"protocol/voter/promiser.go", "p.nextNotice.Over()", "false"},
	}},
	{"a dead founder is given the doubled time", "TestAGroupRestartsSoonAfterItsFounderStopsDying", []edit{
		{"protocol/voter/promiser.go", "missing[slot] ||", ""},
	}},
	{"a founder that has vanished is given the doubled time", "TestAGroupRestartsSoonAfterItsFounderStopsVanishing", []edit{
		{"protocol/voter/promiser.go", " || p.newcomers[slot]", ""},
		{"protocol/voter/promiser.go", "return p.founderIsDark", "return false"},
	}},
	{"a coordinator that has vanished is given the doubled time", "TestAGroupRestartsSoonAfterItsCoordinatorStopsVanishing", []edit{
		{"protocol/voter/promiser.go", " || p.newcomers[slot]", ""},
	}},
	{"a slow founder's rival is always a newcomer", "TestASlowFounderBesideARivalIsStillGivenLongerEachTime", []edit{
		{"protocol/voter/promiser.go", " && !slices.Contains(p.suspected, promised)", ""},
	}},
	{"each new address of a rival is suspected afresh", "TestASlowFounderIsGivenLongerThoughARivalKeepsChangingItsAddress", []edit{
		{"protocol/voter/promiser.go", "slices.Contains(p.suspected, promised)", "slices.Contains(p.suspected, claimant)"},
		{"protocol/voter/promiser.go", "AppendBounded(p.suspected, promised)", "AppendBounded(p.suspected, claimant)"},
	}},
	{"a learner's seal is left out of a long summary", "protocol/datadir.TestThousandsOfStartsDoNotHideTheSealOfAnInterruptedLearner", []edit{
		{"protocol/datadir/datadir.go", " || s.Learner.Seal == hash", ""},
	}},
	{"only a slot's last promiser is remembered as suspected", "TestASlowFounderIsGivenLongerThoughTwoPromisersAlternateInASlot", []edit{
		{"protocol/voter/promiser.go", "AppendBounded(p.suspected, promised)", "AppendBounded(p.suspected[:0], promised)"},
	}},
	{"a slow founder loses its time when any promiser leaves", "TestASlowFounderIsGivenLongerThoughAnotherPromiserKeepsMoving", []edit{
		{"protocol/voter/promiser.go", "needed := p.founder == nil ||", "needed := true ||"},
	}},
	{"a voter with nothing to write is held by its checkpoint", "TestAnIdleVoterWhoseLogOutranItsCheckpointIsNotTakenToHang", []edit{
		{"protocol/voter/logwriter.go", "maintaining && w.next.dirty &&", "maintaining &&"},
	}},
	{"a log may take all its room at the start of a checkpoint", "TestWritesThatOutrunACheckpointSlowDownAndNeverStop", []edit{
		{"protocol/voter/maintenance.go", "return m.view.Progress()", "return 1"},
	}},
	{"a checkpoint is due only by the bytes written", "TestLargeSparesDoNotMakeALogOutgrowItsCheckpoints", []edit{
		{"protocol/voter/logwriter.go", ", w.own.ObsoleteBytes(w.Applied.Index)", ""},
	}},
	{"a log is pruned without being fenced", "store/storage.TestAProcessThatPrunesAndOneThatReclaimsDoNotRemoveBothLogs", []edit{
		{"store/storage/prune.go", "fenced := fencedName(name)", "fenced := name"},
	}},
	{"pruning forgets a log that it could not set aside", "protocol/datadir.TestALogThatCouldNotBeSetAsideIsNotDeletedLater", []edit{
		{"protocol/datadir/datadir.go", " && !d.Own.HasPassedOver()", ""},
	}},
	{"pruning hides a subdirectory before its fence is synced", "protocol/datadir.TestAPowerCutDuringPruningGivesNoSubdirectoryTwoNames", []edit{
		{"store/storage/prune.go", "err := o.root.Sync(); err != nil", "err := error(nil); err != nil"},
	}},
	{"rulings: a deposed leader is believed", "TestALeaderThatSleptThroughAnElectionCallsNoVotersOwnStorageSuperseded", []edit{
		{"protocol/voter/claimant.go", "r.At.Entry.Term < c.scanned.Last.Term", "false"},
	}},
	{"rulings: old answers show that a deposed leader's era still runs", "TestALeaderThatSleptThroughARollCallIsNotBelievedOnOldAnswers", []edit{
		{"protocol/voter/claimant.go", "c.reports.forgetRosters()", ""},
	}},
	{"rulings: a deposed leader is believed over a damaged log", "TestALeaderThatSleptCallsNoVotersOwnDamagedStorageSuperseded", []edit{
		{"protocol/voter/contest.go", "c.Undated && ", "false && "},
	}},
	{"rulings: a deposed leader is believed over a log that could not be read", "TestALeaderThatSleptCallsNoBusyDirectoryOfAVoterSuperseded", []edit{
		{"protocol/voter/claimant.go", "Undated: true", "Undated: c.damage != \"\""},
	}},
	{"rulings: a deposed leader is believed over a log that lags its seals", "TestALeaderThatSleptCallsNoVotersOwnStorageSupersededThoughItsLogLags", []edit{
		{"protocol/voter/claimant.go", "!= \"\" || !found.Holds(seat.Voter.Seal)", "!= \"\" || seat == nil"},
	}},
	{"rulings: a deposed leader is believed that storage is foreign", "TestALeaderThatSleptCallsNoVotersSalvagedStorageForeign", []edit{
		{"protocol/evidence/claim.go", " || g == ForeignStorage }", " }"},
	}},
	{"rulings: a refusal that awaits a quorum never gets one", "TestADamagedOldCopyIsRefusedOnceItsLeaderHasShownAQuorum", []edit{
		{"protocol/voter/contest.go", "confirmed.Undated = false", ""},
	}},
	{"rulings: a refusal that awaits a quorum is not stored", "TestADamagedOldCopyStoresTheRefusalOfALeaderThatHasNoQuorum", []edit{
		{"protocol/voter/claimant.go", "case r.Refusal != \"\":", "case r.Refusal != \"\" && !r.AwaitsQuorum():"},
	}},
	{"rulings: a replace waits for a claim between two changes", "TestAReplaceThatArrivesDuringAnotherChangeTakesTheNextTurn", []edit{
		{"protocol/voter/handoff.go", "if !l.changing || named.Boot", "if true || named.Boot"},
	}},
	{"a hidden subdirectory is emptied before its name is synced", "store/storage.TestAPowerCutBringsBackNoSubdirectoryThatAnotherProcessHasEmptied", []edit{
		{"store/storage/reclaim.go", "err := o.root.Sync(); err != nil", "err := error(nil); err != nil"},
	}},
	{"a summary may leave out the committed seal", "protocol/datadir.TestThousandsOfStartsDoNotMakeAVotersOwnStorageSuperseded", []edit{
		{"protocol/datadir/datadir.go", "len(manifests) > fewManifests", "false"},
	}},
	{"a log gives way to its retired predecessor's", "protocol/datadir.TestNoLogGivesWayToOneThatAnOlderBuildMayBeDeleting", []edit{
		{"protocol/datadir/reclaim.go", "!keeper.holdsASeatIn(r)", "false"},
	}},
	{"a log that a restore is to set aside is reclaimed", "protocol/datadir.TestARestoreKeepsALogWhoseOwnerWasStillToSetOthersAside", []edit{
		{"protocol/datadir/reclaim.go", " && noOperatorSince(r, other.LogInfo)", ""},
	}},
	{"a salvage is discarded after its trial has ended", "protocol/datadir.TestASalvageThatFailsDoesNotTakeTheOnlyLogWithIt", []edit{
		{"protocol/datadir/salvage.go", "\t\t\td.Close()\n", ""},
	}},
	{"an unconfirmed refusal from a later era is forgotten", "TestOldCopiesThatALeaderHasRefusedDoNotRestartTheGroupHoweverFewTheyHeard", []edit{
		{"protocol/evidence/refusal.go", "v.heardEnough() && best.Misses(refusal)", "false && best.Misses(refusal)"},
	}},
	{"a claimant that scans no log believes a deposed leader", "TestALeaderThatSleptCallsNoRetiredProcessInTheVotersDirectorySuperseded", []edit{
		{"protocol/voter/claimant.go", "Undated: true", "Undated: !c.retired"},
	}},
	{"a late message shows that a learner is alive", "TestALateMessageOfADeadLearnerDoesNotHoldOffItsRestart", []edit{
		{"protocol/voter/handoff.go", "return h.heirs[i].outlived", "return true"},
	}},
	{"a log gives way to a trial", "protocol/datadir.TestNoLogGivesWayToOneThatAnOlderBuildMayBeDeleting", []edit{
		{"protocol/datadir/reclaim.go", " || keeper.Trial", ""},
	}},
	{"a patient promiser waits though three have given up", "TestPatientPromisersGiveUpOnceThreeOthersHave", []edit{
		{"protocol/voter/promiser.go", " || !p.dir.Manifest.Ballot.Shape().Commits(remaining)", ""},
	}},
	{"a dead learner is given the doubled time", "TestAVoterRejoinsSoonAfterACrashLoopEnds", []edit{
		{"protocol/voter/contest.go", "boot == from.Boot || c.Storage.ShutDown(boot)", "true"},
	}},
	{"a pause in a scan is believed", "TestAPauseDuringAScanIsNotTakenForASlowDisk", []edit{
		{"tuning/timers/disk.go", "d.lastScan != nil", "false"},
	}},
	{"a candidate asks only once in a term", "TestThreeVotersElectALeaderSoonAfterTheirVotesGetThrough", []edit{
		{"protocol/voter/member.go", "len(m.voteRequests) == 0 ||", "true ||"},
	}},
	{"a leader yields during a snapshot", "TestALeaderDoesNotYieldToThePreferredVoterDuringASnapshot", []edit{
		{"protocol/voter/leader.go", "l.transfers.needThisLeader()", "false"},
	}},
	{"a follower that trails by hundreds of syncs gets no snapshot", "TestAFollowerIsSentASmallSnapshotInPlaceOfHundredsOfSyncs", []edit{
		{"tuning/flow/retention.go", "r.syncsAfter(cfg, p) > manySyncs", "false"},
	}},
	{"a slow learner earns no time", "TestTwoSilentLearnersOfOneDirectoryDoNotAbandonEachOtherForEver", []edit{
		{"protocol/voter/contest.go", "boot == from.Boot || c.Storage.ShutDown(boot)", "false"},
	}},
	{"a leader misses the voter to which it sends a snapshot", "TestASnapshotReachesTheThirdVoterOverASlowLink", []edit{
		{"protocol/voter/leader.go", "l.transfers.vouchForReceivers()", ""},
	}},
	{"no room is kept for a stub", "store/storage.TestALogIsReclaimedThoughItsSuccessorHasFilledTheDiskToTheLastByte", []edit{
		{"store/storage/reclaim.go", "o.reserve(min(reserveBytes, o.earlierBytes/16))", ""},
	}},
}
