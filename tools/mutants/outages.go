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
		{"protocol/datadir/reclaim.go", "err != nil || !m.UnlessContinued", "true"},
	}},
	{"any later log is taken to continue another", "TestALogThatARecoverDoesNotContinueIsKeptThroughInterruptedRejoins", []edit{
		{"protocol/datadir/reclaim.go", "f == theirs.Founding()", "f.Era >= theirs.Era"},
	}},
	{"others are admitted while a named claimant asks", "TestReplaceTakesASlotFromAProcessThatKeepsRetakingIt", []edit{
		{"protocol/voter/contest.go", "l.waits.NamedIsAsking(c.claimant.Slot)", "false"},
	}},
	{"a log is reclaimed for a fenced one", "store/storage.TestProcessesThatReclaimAtOnceLoseNothingThatALiveOwnerConfirms", []edit{
		{"store/storage/reclaim.go", "o.syncSubdir(kept.name)", "error(nil)"},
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
}
