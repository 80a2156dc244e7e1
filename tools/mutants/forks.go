package main

// forkMutants break the rules that keep a group to one history.
var forkMutants = []mutant{
	{"any promiser may found the era", "TestAPromiserOfAnotherSlotDoesNotFoundTheEraToo", []edit{
		{"protocol/voter/rollcall.go", "begin.Founder = rc.ballot.Promisers[winner].Boot", ""},
	}},
	{"a promiser may found another ballot's era", "TestAPromiserOfAnotherBallotDoesNotFoundTheEraToo", []edit{
		{"protocol/voter/promiser.go", "b.Voters[slot].Boot != promised.Boot", "b.Voters[slot].Slot != promised.Slot"},
	}},
}
