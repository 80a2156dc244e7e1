package main

// levelMutants break the rules by which builds of different feature levels share a group.
var levelMutants = []mutant{
	{"a new feature before every voter has it", "TestANewFeatureWaitsUntilEveryVoterHasIt", []edit{
		{"protocol/voter/level.go", "level = min(level, seat.Voter.Level)", ""},
	}},
	{"floor: a promise is made to an outdated coordinator", "TestNobodyPromisesToAnOutdatedCoordinator", []edit{
		{"protocol/voter/outdated.go", "return slices.Contains(e.outdatedKeys, p.Boot)", "return false"},
	}},
	{"an older build admitted after a new feature", "TestAnOlderBuildIsRefusedByAGroupOfTheNewestLevel", []edit{
		{"protocol/voter/contest.go", "< l.usedLevel()", "< 0"},
	}},
	{"an entry that does not state its new level", "TestANewFeatureWaitsUntilEveryVoterHasIt", []edit{
		{"protocol/voter/level.go", "l.usedLevel() > l.Sessions.Level()", "l.usedLevel() < 0"},
	}},
	{"a snapshot that does not state its level", "store/session.TestAWriteIsRepeatedAcrossARiseOfLevelAndAMove", []edit{
		{"store/session/view.go", "uint64(s.Level())", "FirstLevel"},
	}},
	{"replies forgotten at a rise of level", "store/session.TestAWriteIsRepeatedAcrossARiseOfLevelAndAMove", []edit{
		{"store/session/replyid.go", "s.replies.legacy == 0", "true"},
	}},
	{"reply IDs whose collisions can be computed", "store/session.TestAWriteToOneKeyCannotTakeTheIDOfAnother", []edit{
		{"store/session/replyid.go", "return s.level >= SecureIDLevel", "return false"},
	}},
	{"a secure reply found by the fast hash", "store/session.TestXXH3FindsNoSecureReply", []edit{
		{"store/session/replyid.go", " && !r.secure", ""},
	}},
	{"floor: a claimant joins outdated voters", "TestAClaimantJoinsNoRosterThatHasAnOutdatedVoter", []edit{
		{"protocol/voter/claimant.go", "!c.refusesRoster(&body.Roster) &&", ""},
	}},
	{"floor: a promiser installs an outdated voter's founding", "TestNoRollCallSeatsAProcessBesideAnOutdatedOne", []edit{
		{"protocol/voter/promiser.go", " || p.refusesRoster(&state.Roster)", ""},
	}},
	{"floor: an outdated leader's refusal is believed", "TestAnOutdatedLeadersRefusalIsNotBelieved", []edit{
		{"protocol/voter/outdated.go", "body.At.Era == 0 &&", "false &&"},
	}},
	{"floor: a leader admits an outdated claimant", "TestALeaderAtTheFloorRefusesAnOutdatedClaimant", []edit{
		{"protocol/voter/contest.go", "c.Level < l.usedLevel()", "c.Level < l.usedLevel()-1"},
	}},
	{"floor: a roll call raises a group to the newest level", "TestAnUpgradeCanBeRolledBackThroughHandoffsAndRollCalls", []edit{
		{"protocol/voter/level.go", "\t\treturn session.FloorLevel\n", "return voters[0].Level\n"},
	}},
	{"floor: an absent slot counts as an old build", "TestARecoverWithoutTwoSlotsStillRefusesALostID", []edit{
		{"protocol/voter/level.go", "!voter.IsAbsent() && voter.Level < level", "voter.Level < level"},
	}},
}
