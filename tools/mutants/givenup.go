package main

const firstZoneFile = "protocol/evidence/firstzone.go"

var givenUpMutants = []mutant{
	{"a zone that was given up restarts beside restored disks", "TestRestoredDisksDoNotReviveAZoneThatWasGivenUp", []edit{
		{firstZoneFile, "return !crossed ||", "return true || !crossed ||"},
	}},
	{"a zone that was given up restarts beside copies, in random runs", "TestRandomBesideAZoneThatWasGivenUp", []edit{
		{firstZoneFile, "return !crossed ||", "return true || !crossed ||"},
	}},
	{"a witness obeys an era that it has given up, in random runs", "TestRandomBesideAZoneThatWasGivenUp", []edit{
		{"protocol/voter/firstzone.go", "return c.order == nil && ", "return false && "},
	}},
	{"an empty place stands for a voter, in random runs", "TestRandomWithSlotsInTwoPlaces", []edit{
		{"protocol/evidence/elsewhere.go", "return !hasData && ", "return false && !hasData && "},
	}},
	{"a group's own disks speak for the first zone", "TestClonesDoNotLetTheSecondZoneGoOnByItself", []edit{
		{firstZoneFile, "max(needs, 1)", "needs"},
	}},
	{"two disks speak for the first zone", "TestClonesDoNotLetTheSecondZoneGoOnByItself", []edit{
		{firstZoneFile, "firstZoneQuorum = 3", "firstZoneQuorum = 2"},
	}},
	{"a restart needs four disks of the first zone", "TestTwoZonesRestartByThemselvesWithAMajorityOfTheFirst", []edit{
		{firstZoneFile, "firstZoneQuorum = 3", "firstZoneQuorum = 4"},
	}},
	{"a founder does not wait for the first zone", "TestAFounderWaitsUntilTheFirstZoneHasStoredItsTake", []edit{
		{"protocol/evidence/takeover.go", "if t.Automatic && ", "if false && "},
	}},
	{"an empty disk that takes a seat speaks for the first zone", "TestEmptyDisksDoNotReviveAZoneThatWasGivenUp", []edit{
		{"protocol/voter/contest.go", "= l.admitsUnvouched(c, seat)", "= false"},
	}},
	{"an empty disk that answers a roll call speaks for the first zone", "TestEmptyDisksDoNotReviveAZoneThatWasGivenUp", []edit{
		{firstZoneFile, "c != nil && !policy.NeedsRecords", "false && c != nil"},
	}},
	{"an empty disk speaks for the first zone once it has restarted", "TestEmptyDisksDoNotReviveAZoneThatWasGivenUp", []edit{
		{"protocol/roster/places.go", "hasItsDisk && p.SpeaksForFirstZone(seat.Successor())", "hasItsDisk"},
	}},
	{"a rebuilt disk never speaks for the first zone", "TestRebuiltDisksSpeakForTheFirstZoneOnceAGroupHasHadAReceipt", []edit{
		{"protocol/voter/progress.go", "Vouched: l.mayVouch()", "Vouched: false"},
	}},
	{"a witness's leader has no first zone on its own file's word", "TestAWitnessLeaderWithAnOldFileDoesNotReviveAZoneThatWasGivenUp", []edit{
		{"protocol/voter/firstzone.go", "if l.mayLackFirstZone() {", "if false {"},
	}},
	{"a witness's leader with an old file vouches for an empty disk", "TestAWitnessLeaderWithAnOldFileVouchesForNoEmptyDisk", []edit{
		{"protocol/voter/firstzone.go", "nil && l.mayLackFirstZone()", "nil && false"},
	}},
	{"a witness's coordinator with an old file vouches for an empty disk", "TestAWitnessCoordinatorWithAnOldFileVouchesForNoEmptyDisk", []edit{
		{firstZoneFile, "return r.NamesFirstZone", "return false"},
	}},
	{"a coordinator with an old file needs one disk of the first zone", "TestACoordinatorWithAnOldFileNeedsTwoWitnessVotersInTheFirstZone", []edit{
		{firstZoneFile, " || inFirstZone == nil && s.witnessNamesFirstZone()", ""},
	}},
	{"a dead voter's old file holds a witness back", "TestAWitnessForgetsTheFirstZoneOnceAQuorumHas", []edit{
		{"protocol/voter/firstzone.go", " && !l.Roster.Shape().Commits(without)", ""},
	}},
	{"a witness counts voters that lack a Take", "TestAFounderWaitsUntilTheFirstZoneHasStoredItsTake", []edit{
		{"protocol/voter/firstzone.go", "l.healthyVoters(seen)", "l.healthyVoters(min(seen, 0))"},
	}},
	{"a witness obeys an era that it has given up", "TestAWitnessThatRestartsObeysNoEraThatItHasGivenUp", []edit{
		{"protocol/voter/firstzone.go", "return c.order == nil && ", "return false && "},
	}},
	{"an empty place stands for a voter that is in another", "TestAnEmptyPlaceDoesNotStandForAVoterThatIsInAnother", []edit{
		{"protocol/evidence/elsewhere.go", "return !hasData && ", "return false && !hasData && "},
	}},
	{"a process that an operator has named does not stand for its slot", "TestAnOperatorMayGiveUpTheSlotsOtherPlace", []edit{
		{"protocol/evidence/elsewhere.go", " && !c.Named", ""},
	}},
	{"a take-over chooses between a voter and its clone by chance", "TestATakeOverSeatsTheVotersThatAttestAndNotTheirClones", []edit{
		{"protocol/evidence/verdict.go", "cmp.Compare(c.likeness, than.likeness),", ""},
	}},
	{"a roll call chooses between a disk and its copy by chance", "TestARollCallSeatsTheDisksThatHaveStayedAndNotTheirCopies", []edit{
		{"protocol/evidence/verdict.go", "case r.Addr == voter.Addr && r.Bound == voter.Bound:", "case false:"},
	}},
	{"a voter's memory does not count against its disk", "TestAVoterThatRemembersMoreThanItsDiskHasContradictsThePlan", []edit{
		{attestFile, "r.Memory.Stored.Compare(log.Last) > 0", "false"},
	}},
	{"a take-over goes on from disks that a voter contradicts", "operate/sites.TestATakeOverLeavesAGroupStoppedIfAVoterRemembersMore", []edit{
		{"operate/sites/takeover.go", " && !survey.Contradicted", ""},
	}},
	{"a group makes a record at a witness that was given up", "TestAGroupMakesNoRecordAtAWitnessThatWasGivenUp", []edit{
		{"protocol/voter/relist.go", "if reply.Op == witness.Read && !evidence", "if false && !evidence"},
	}},
	{"a witness is given up though it would not wait for the first zone", "operate/sites.TestAWitnessThatWouldNotWaitForTheFirstZoneIsNotGivenUp", []edit{
		{"operate/sites/takeover.go", "l.checkHeldBack(g); err != nil", "l.checkHeldBack(g); false"},
	}},
	{"a voter that was started by hand is taken for a move", "TestTheRosterSaysWhichVotersWereStartedByHand", []edit{
		{"protocol/voter/contest.go", ", ByHand: c.ByHand}", "}"},
	}},
	{"a roll call forgets which voters were started by hand", "TestTheRosterSaysWhichVotersWereStartedByHand", []edit{
		{"protocol/voter/rollcall.go", " ByHand: a.ByHand,", ""},
	}},
	{"a zone is given up though it has begun an era", "operate/sites.TestAZoneThatHasBegunAnEraIsNotGivenUp", []edit{
		{"operate/sites/takeover.go", "t.checkOwners(g, part.Survey), ", ""},
	}},
	{"a zone is given up while a witness's disk in the other is off", "operate/sites.TestTheSecondZoneIsNotGivenUpWhileAWitnessVoterInTheFirstIsOff", []edit{
		{"operate/sites/takeover.go", ", l.checkAllHear(g, part.Survey)", ""},
	}},
	{"a zone is given up while the host of a witness's heir is off", "operate/sites.TestATakeOverHearsFromEveryPlaceWhereAWitnessVoterMayBe", []edit{
		{"operate/sites/owners.go", "case isSilent(s.Heir) && ", "case false && "},
	}},
	{"a zone is given up while the home of a witness's heir is off", "operate/sites.TestATakeOverHearsFromEveryPlaceWhereAWitnessVoterMayBe", []edit{
		{"operate/sites/owners.go", "case isSilent(s.Home) && ", "case false && "},
	}},
	{"a voter that no take-over would find speaks for the first zone", "config/fleet.TestOnlyAPlaceThatATakeOverWouldAskSpeaksForTheFirstZone", []edit{
		{"protocol/roster/places.go", "p.Unlisted == nil ||", "true ||"},
	}},
	{"a group goes on before the first zone's witness voters know", "operate/sites.TestNoGroupGoesOnAloneUntilTheFirstZonesWitnessVotersServe", []edit{
		{"operate/sites/takeover.go", "}, l.checkAllHeard(g)", "}, nil"},
	}},
	{"a witness that is halfway to three zones is not held back", "config/fleet.TestAWitnessThatTheSecondZoneCanBlockCountsTheOthers", []edit{
		{"config/fleet/rollcallplaces.go", "<= Spare", "<= Spare+1"},
	}},
}
