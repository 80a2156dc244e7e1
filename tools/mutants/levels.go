package main

// levelMutants break the rules by which builds of different feature levels share a group.
var levelMutants = []mutant{
	{"a new feature before every voter has it", "TestANewFeatureWaitsUntilEveryVoterHasIt", []edit{
		{"voter/level.go", "level = min(level, seat.Voter.Level)", ""},
	}},
	{"an older build admitted after a new feature", "TestAnOlderBuildIsRefusedOnceANewFeatureHasBeenUsed", []edit{
		{"voter/contest.go", "< l.usedLevel()", "< 0"},
	}},
	{"a level that is never corrected", "TestAVoterCorrectsItsLevelInTheRoster", []edit{
		{"voter/member.go", "m.announceLevel()", ""},
	}},
}
