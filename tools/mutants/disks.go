package main

// diskMutants break the rules on files that cannot be read, or whose times have changed, and on slow disks.
var diskMutants = []mutant{
	{"unreadable: a memo taken for none", "store/storage.TestAFailedLookIsNeverTakenForNothing", []edit{
		{"store/storage/memo.go", "unread == nil && ignoreAbsent(err) != nil", "false"},
	}},
	{"unreadable: a memo set aside unread", "store/storage.TestAFailedLookIsNeverTakenForNothing", []edit{
		{"store/storage/prune.go", "o.hiddenName(name, unrescuedSuffix)", "o.hiddenName(name, asideSuffix)"},
	}},
	{"unreadable: a subdirectory passed over", "store/storage.TestAFailedLookIsNeverTakenForNothing", []edit{
		{"store/storage/dirscan.go", "return ignoreNotDir(err)", "return nil"},
	}},
	{"files: a memo's name synced only when it is new", "store/storage.TestAMemoWhoseFirstWriteFailedSurvivesAPowerCutAfterTheNext", []edit{
		{"store/storage/memo.go", "named && !isNew", "!isNew"},
	}},
	{"files: a new time taken for a write", "TestNewFileTimesUnseatNobody", []edit{
		{"store/storage/touched.go", "r.size != f.info.Size", "true"},
	}},
	{"files: a new time, and no checksum verified", "store/storage.TestAFileWithANewTimeIsJudgedByItsBytes", []edit{
		{"store/storage/check.go", "o.checkLog(o.audit)", "o.checkLog(o.verify)"},
	}},
	{"slow disks: an operator's survey does not wait for a refused copy", "TestARecoverWaitsForARefusedCopyOnASlowDisk", []edit{
		{"protocol/voter/survey.go", "s.timer.AwaitsRefused(slot)", "false"},
	}},
	{"slow disks: a roll call does not wait for a refused promiser", "TestARecoverWaitsForARefusedCopyOnASlowDisk", []edit{
		{"tuning/timers/outage.go", "max(o.groupSlack(), o.refusedSlack)", "o.groupSlack()"},
	}},
	{"slow disks: each recover has the log read again", "TestRepeatsOfARecoverDoNotQueueUpAtASlowDisk", []edit{
		{"protocol/voter/operator.go", "v.logReaders = append(v.logReaders, done)", "v.logReaders = append(v.logReaders, done); v.answerLogReaders()"},
	}},
}
