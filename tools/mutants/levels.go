package main

// levelMutants break the rules by which builds of different feature levels share a group.
var levelMutants = []mutant{
	{"a new feature before every voter has it", "TestANewFeatureWaitsUntilEveryVoterHasIt", []edit{
		{"protocol/voter/level.go", "level = min(level, seat.Voter.Level)", ""},
	}},
	{"an older build admitted after a new feature", "TestAnOlderBuildIsRefusedOnceANewFeatureHasBeenUsed", []edit{
		{"protocol/voter/contest.go", "< l.usedLevel()", "< 0"},
	}},
	{"an entry that does not state its new level", "TestTheFirstReleaseCanReadNeitherTheLogNorASnapshotOfALaterLevel", []edit{
		{"protocol/voter/level.go", "l.usedLevel() > l.Sessions.Level()", "l.usedLevel() < 0"},
	}},
	{"a snapshot that does not state its level", "TestTheFirstReleaseCanReadNeitherTheLogNorASnapshotOfALaterLevel", []edit{
		{"store/session/view.go", "uint64(s.Level())", "FirstLevel"},
	}},
	{"replies forgotten at a rise of level", "TestAWriteIsRepeatedAcrossTheFirstUseOfANewFeature", []edit{
		{"store/session/replyid.go", "s.replies.legacy == 0", "true"},
	}},
	{"reply IDs whose collisions can be computed", "store/session.TestAWriteToOneKeyCannotTakeTheIDOfAnother", []edit{
		{"store/session/replyid.go", "return s.level >= SecureIDLevel", "return false"},
	}},
	{"a secure reply found by the fast hash", "store/session.TestXXH3FindsNoSecureReply", []edit{
		{"store/session/replyid.go", " && !r.secure", ""},
	}},
	{"a user with prefixes on the fast hash", "serve/frontend.TestAWriteWithAnIDNeedsSecureIDsOnlyIfItsUserHasPrefixes", []edit{
		{"serve/frontend/burst.go", "b.request.NeedLevel(session.SecureIDLevel)", ""},
	}},
	{"a hash moved or restored to voters that lack hashes", "store/session.TestWhatBringsAHashNeedsItsLevel", []edit{
		{"store/session/level.go", "max(2, op.levelOfContents())", "2"},
	}},
	{"a level that is never corrected", "TestAVoterCorrectsItsLevelInTheRoster", []edit{
		{"protocol/voter/member.go", "m.announceLevel()", ""},
	}},
}
