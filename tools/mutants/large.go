package main

// largeMutants break the rules by which a large log is read once and kept.
var largeMutants = []mutant{
	{"large: a file kept after its owner has given it up", "store/storage.TestAFileThatItsOwnerIsAboutToReuseIsNotKept", []edit{
		{"store/storage/keep.go", "from)); err != nil || info != found.info", "from)); err == nil && info != found.info"},
	}},
	{"large: a successor's link taken for the owner's", "store/storage.TestAFileWhoseOnlyNameIsAnothersIsNotReused", []edit{
		{"store/storage/os.go", "err == nil && os.SameFile(", "err != nil || os.SameFile("},
	}},
	{"large: a log kept however long it has grown", "TestKillsLateInCheckpointsFillNoDisk", []edit{
		{"tuning/flow/checkpoints.go", "return files <= ", "return true || files <= "},
	}},
	{"large: the salts taken for a segment", "store/storage.TestReclaimingAfterACrashLeavesAKeptLogWhole", []edit{
		{"store/storage/logscan.go", "name.kind() != segmentKind", "name.kind() == replySegmentKind"},
	}},
	{"large: kept files not synced", "store/storage.TestKeepMakesAFreshCopyDurable", []edit{
		{"store/storage/keep.go", "errors.Join(file.Sync(), file.Uncache())", "nil"},
	}},
	{"large: the open segment linked", "TestAnOriginalCannotHarmTheFilesThatItsSuccessorHasKept", []edit{
		{"store/storage/keep.go", "kept.writtenFile, err = o.copySegment(f.subdir, found, kept.name)", "err = o.link(f, found, kept.name.String())"},
	}},
	{"large: a file remembered though it has changed", "store/storage.TestARescanReadsAFileThatHasBeenWrittenTo", []edit{
		{"store/storage/rescan.go", "uint64(i.Modified), ", ""},
	}},
	{"large: a load resumed on another log", "store/storage.TestALoadIsNotResumedOnAnotherLog", []edit{
		{"store/storage/feed.go", "!f.Damaged && f.isFed()", "!f.Damaged && f.feed.isOpen()"},
	}},
	{"large: no time allowed for a load", "TestOneOrderRecoversALargeGroupThatIsSlowToLoad", []edit{
		{"tuning/timers/disk.go", "max(d.Scan, d.Load)", "d.Scan"},
	}},
	{"large: a plan uses up what was loaded", "TestOneOrderRecoversALargeGroupThatIsSlowToLoad", []edit{
		{"protocol/datadir/load.go", "c.Log.WithoutSink()", "c.Log"},
	}},
	{"large: a founding's counter not applied", "TestALargeRestartCopiesNothing", []edit{
		{"protocol/replica/founding.go", "r.Sessions.RaiseCounter(l.Counter)", ""},
	}},
	{"large: a log of three times the state", "TestALargeVoterNeedsThreeTimesItsDataOnDisk", []edit{
		{"tuning/flow/checkpoints.go", "c.limits.Checkpoint+l.State/2", "c.limits.Checkpoint+3*l.State"},
	}},
	{"large: few entries kept for a missing voter", "TestALargeVoterIsKeptAQuarterOfItsSizeInEntries", []edit{
		{"tuning/flow/retention.go", "min(snapshotBytes/lackedShare, ", "min(0, "},
	}},
	{"large: Raft lacks the entries from before a restart", "TestALeaderThatHasRestartedHasTheEntriesFromBeforeThat", []edit{
		{"protocol/replica/trail.go", "return after, entries", "return applied, nil"},
	}},
	{"large: a cached file is not read back", "store/storage.TestAFileIsReadBackOnlyIfTheScanMayHaveReadThePageCache", []edit{
		{"store/storage/subdir.go", "file.IsCold()", "file != nil"},
	}},
	{"large: the work of replaying a kept log is forgotten", "TestAVoterThatHasRestartedStillCountsTheWorkInItsLog", []edit{
		{"protocol/voter/logwriter.go", "w.checkpoints.Kept(len(batch.source.Changes))", ""},
	}},
	{"large: a slow snapshot taken for a deadlock", "TestTheTimeToStoreASnapshotIsNotTakenForADeadlock", []edit{
		{"protocol/voter/promise.go", "outage.VotingLength()", "outage.Length()"},
	}},
	{"large: entries sent after another history's entry", "protocol/replica.TestATrailLeadsOnOnlyFromItsOwnEntries", []edit{
		{"protocol/replica/trail.go", " || IDOf(t.Entries[n-1]) != id)", ")"},
	}},
}
