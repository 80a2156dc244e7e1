package main

// forkMutants break the rules that keep a group to one history.
var forkMutants = []mutant{
	{"any promiser may found the era", "TestAPromiserOfAnotherSlotDoesNotFoundTheEraToo", []edit{
		{"protocol/voter/rollcall.go", "begin.Founder = rc.ballot.Promisers[winner].Boot", ""},
	}},
	{"a promiser may found another ballot's era", "TestAPromiserOfAnotherBallotDoesNotFoundTheEraToo", []edit{
		{"protocol/voter/promiser.go", "b.Voters[slot].Process != promised", "b.Voters[slot].Slot != promised.Slot"},
		{"protocol/voter/promiser.go", "from.Boot == p.caller", "true"}, // which would refuse it too
	}},
	{"a refusal that is not stored", "TestRefusedCopiesDoNotRestartTheGroupAmongThemselves", []edit{
		{"protocol/voter/claimant.go", "m.Refused = r.Seat", ""},
	}},
	{"a refusal that no survey heeds", "TestRefusedCopiesDoNotRestartTheGroupAmongThemselves", []edit{
		{"protocol/evidence/verdict.go", "c.Condition = Superseded", ""},
	}},
	{"a refusal that condemns the whole directory", "TestARefusalInASharedDirectoryDoesNotCondemnTheOriginal", []edit{
		{"protocol/evidence/verdict.go", "r.Storage.Refused.After(best.Revision(r.Slot))", "r.Storage.Refused.Era != 0"},
	}},
	{"a refusal with no new seal behind it", "TestACopyOfAWaitingLearnerIsHeldOffUntilThatDies", []edit{
		{"protocol/voter/contest.go", "evidence.IncumbentAnswers, true", "evidence.IncumbentAnswers, false"},
	}},
	{"one new seal for two contests, against a refusal", "TestACopyOfAnUncommittedSealStaysRefused", []edit{
		{"protocol/voter/contest.go", "c.Nonce != m.resealedFor", "c.Copied == m.dir.Seal()"},
	}},
}
