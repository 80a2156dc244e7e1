package main

var laggardMutants = []mutant{
	{"laggards: every acknowledgement waits", "TestAStalledDiskKeepsOneAcknowledgementWaiting", []edit{
		{"protocol/voter/logwriter.go", "w.next.await(response)", "w.next.acks = append(w.next.acks, response)"},
	}},
	{"laggards: a late acknowledgement brings another snapshot", "TestAVoterThatStoresASnapshotSlowlyIsNotSentThemForEver", []edit{
		{"protocol/voter/transfer.go", "is && first <= index+1 &&", "is && false && first <= index+1 &&"},
	}},
	{"laggards: a sound voter is retired for one that is behind", "TestASoundVoterIsNotRetiredForALearnerThatIsFarBehind", []edit{
		{"protocol/voter/handoff.go", "(keepsPace || !isBehindIncumbent)", "(keepsPace || !isBehindIncumbent || true)"},
	}},
	{"laggards: snapshots pass for keeping pace", "tuning/timers.TestALearnerKeepsPaceOnlyIfItsLapsAreShortAndOfEntries", []edit{
		{"tuning/timers/handoff.go", "if needsSnapshot {", "if false {"},
	}},
	{"laggards: a far voter is retired with the only copy of a base", "TestAFarVoterIsRetiredOnlyOnceTheWestHasEveryBaseWithoutIt", []edit{
		{"protocol/voter/handoff.go", "l.storedFar() < l.far.stored", "false"},
	}},
	{"laggards: a postponed snapshot begins again at once", "TestALeaderThatIsShortOfMemoryLetsVotersThatAreBehindTakeTurns", []edit{
		{"protocol/voter/transfer.go", " && !ts.needThisLeader()", ""},
	}},
}
