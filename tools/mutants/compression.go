package main

// compressionMutants break the rules by which an entry may hold diffs.
var compressionMutants = []mutant{
	{"a diff from a session that an unapplied entry rewrites", "TestDiffsSurviveWhatBefallsTheirEntries", []edit{
		{"store/session/compressor.go", "uint64(age) < p.Round-p.Applied", "age > age"},
	}},
	{"a write in flight is hidden by another in its bucket", "store/session.TestOnlyKeysWithWritesInFlightLoseTheirDiffs", []edit{
		{"store/session/compressor.go", "w.inFlight(p) && w.key != bits", "false"},
	}},
	{"a diff is applied to any version", "store/session.TestAnEntryIsVoidEverywhereIfASessionIsNotAsItsLeaderForesaw", []edit{
		{"store/session/expand.go", "e.version != d.version", "false"},
	}},
	{"compressed entries are believed", "store/session.TestAMalformedCompressedEntryIsRefused", []edit{
		{"store/session/check.go", "return checkCompressed(d.Rest())", "return nil, nil"},
	}},
	{"entries are compressed beside an older build", "store/session.TestNothingIsCompressedForBuildsThatCouldNotReadIt", []edit{
		{"store/session/compressor.go", "s.level < CompressionLevel || ", ""},
	}},
	{"digits are packed beside an older build", "store/session.TestDigitsArePackedOnlyForBuildsThatCanReadThem", []edit{
		{"store/session/compressor.go", "s.level >= PackedDigitsLevel", "true"},
	}},
	{"a long tail for a witness that has not invited it", "TestALongTailIsSentOnlyIfEveryReaderCanParseIt", []edit{
		{notesFile, "c.answers() && !c.takesLongTails", "false"},
		{notesFile, "leads && (c.takesLongTails ||", "leads && (true ||"},
	}},
	{"all users' values share a window", "store/session.TestAGuessAtAnotherUsersDataDoesNotChangeAnyLength", []edit{
		{"store/session/compressor.go", "p.Audience(op.Key)", "0"},
	}},
}
