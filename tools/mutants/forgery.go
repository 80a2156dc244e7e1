package main

// forgeryMutants break the bounds on what the holder of one certificate can say.
var forgeryMutants = []mutant{
	{"no ceiling on terms", "TestOneCertificateCannotUseUpTheTerms", []edit{
		{"protocol/voter/voter.go", "term > evidence.LowestCeiling &&", "term < 0 &&"},
		{"protocol/datadir/datadir.go", "m.Term >= evidence.ImpossibleTerm", "false"},
	}},
	{"a ceiling that never rises", "TestOneCertificateCannotUseUpTheTerms", []edit{
		{"protocol/evidence/bounds.go", "max(wall.UnixMicro(), 0)", "0"},
	}},
	{"a stored ballot that is believed unchecked", "TestABallotThatAnOlderBuildStoredUncheckedIsIgnored", []edit{
		{"protocol/datadir/datadir.go", "m.Ballot.Check() != nil", "false"},
	}},
	{"a seated voter's messages are believed", "TestASeatedThiefCannotTripRaftsAssertions", []edit{
		{"protocol/voter/plausible.go", "!m.isPlausible(msg)", "false"},
	}},
	{"a seated voter's entries are believed", "TestAMalformedEntryIsRefusedAndTheGroupGoesOn", []edit{
		{"protocol/voter/plausible.go", "replica.Decode(msg.GetEntries())", "replica.Decode(nil)"},
	}},
	{"a log may begin without a founding", "TestALearnerThatAwaitsItsSnapshotTakesNoEntries", []edit{
		{"protocol/voter/plausible.go", "msg.GetIndex() > 0 && ", ""},
	}},
	{"Raft is told of the subject that a change names", "FuzzASeatedThiefsRostersAndChanges", []edit{
		{"protocol/replica/entry.go", "change.Subject = seat.Voter", "_ = seat"},
		{"protocol/replica/entry.go", "change.Subject = seat.Learner", "_ = seat"},
	}},
	{"an operator's order may have any term", "TestAnOrderThatAThiefPlannedCannotUseUpTheTerms", []edit{
		{"protocol/voter/env.go", "err == nil && e.isAboveEveryOrder(term)", "false"},
	}},
	{"dead ballots never make room", "TestHundredsOfFailedRollCallsNeedNoOperator", []edit{
		{"protocol/datadir/datadir.go", "d.dead[b] = s.Dead(&b)", "d.dead[b] = false"},
	}},
	{"a live ballot makes room", "TestABallotThatMayHaveAQuorumIsNotLostAmongHundreds", []edit{
		{"protocol/datadir/datadir.go", "d.dead[b] = s.Dead(&b)", "d.dead[b] = true"},
	}},
	{"anyone may name the founder", "TestOneCertificateCannotBeginAnHonestRollCallsEra", []edit{
		{"protocol/voter/promiser.go", "from.Boot == p.caller.Boot", "true"},
	}},
	{"a callee that is its own witness", "serve/server.TestARequestGoesOnlyToItsCallee", []edit{
		{"config/adminapi/callee.go", " && witness.Slot != named.Slot", ""},
	}},
	{"a callee that need not prove its boot key", "serve/server.TestARequestGoesOnlyToItsCallee", []edit{
		{"config/adminapi/callee.go", "proved := ed25519", "proved := true || ed25519"},
	}},
	{"a message that is not checked", "protocol/message.TestAMessageThatCouldCrashOrExhaustItsReceiverDoesNotParse", []edit{
		{"protocol/message/check.go", "		return v.Check()\n	case *roster.Incarnation:", "	case *roster.Incarnation:"},
	}},
}
