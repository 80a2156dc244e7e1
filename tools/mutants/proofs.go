package main

var proofMutants = []mutant{
	{"proofs: one survivor of a fork is not believed", "TestErasThatRolledBackWitnessesHaveForkedLatchWhenTheyMeet", []edit{
		{"protocol/voter/proof.go", "return proves(m.TailKey.Pass(), from, proof)", "return false"},
	}},
	{"proofs: a witness believes any word of a fork", "TestOneCertificateLatchesNoWitnessWithAFalseFork", []edit{
		{"protocol/voter/founding.go", "f.fillRandom(state.TailKey[:])", ""},
	}},
	{"proofs: a witness stores any refusal", "TestOneForgedRefusalLatchesNoRestartOfAWitness", []edit{
		{"protocol/voter/claimant.go", "&& isUnproven &&", "&& isUnproven && false &&"},
	}},
	{"proofs: anybody may call a tail unreadable", "TestAFalseReportOfAnUnreadableTailLatchesNoRestart", []edit{
		{"protocol/voter/coordinator.go", "a.Storage.Unreadable = witness.Position{}", ""},
	}},
	{"proofs: a founding needs no pass", "TestAnAutomaticRollCallInstallsNoInventedLog", []edit{
		{"protocol/voter/promiser.go", "state.TailKey.Pass() != p.dir.Pass", "false"},
	}},
}
