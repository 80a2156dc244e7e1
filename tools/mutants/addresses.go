package main

// addressMutants break the rules on names, addresses and evidence of death.
var addressMutants = []mutant{
	{"a leader that counts itself as departed", "TestBindingTheLeadersAddressInAnotherNetworkTakesNoSeat", []edit{
		{"voter/farewell.go", "h.Boot != n.self.Boot && ", ""},
	}},
	{"a wildcard taken for an address", "TestAWildcardDisplacesNobody", []edit{
		{"roster/address.go", " && other.BoundFor(p)", ""},
	}},
	{"displaced for good", "TestAVoterThatSpeaksAgainIsNoLongerTakenForDisplaced", []edit{
		{"voter/contact.go", "n.now, false, false", "n.now, false, c.displaced"},
	}},
	{"a process with our name taken for ourselves", "TestACopyThatTakesTheLeadersNameIsRefusedAndStrandsNoClient", []edit{
		{"voter/directory.go", "all := v.known.all()", "all := slices.DeleteFunc(v.known.all(), v.self.SharesName)"},
	}},
	{"one process for each name", "TestARefusedProcessWithTheLeadersNameKeepsNoRestartOut", []edit{
		after("voter/directory.go", "v.suspectName(p)", `
			for _, list := range []*[]roster.Process{&d.members, &d.met, &d.mentioned} {
				*list = slices.DeleteFunc(*list, p.SharesName)
			}`),
		{"voter/directory.go", "all = append(all, roster.Process{Slot: slot, Addr: addr})",
			"if p := (roster.Process{Slot: slot, Addr: addr}); !slices.ContainsFunc(all, p.SharesName) { all = append(all, p) }"},
		after("voter/directory.go", "func (v *Voter) learn(p roster.Process) {", "if slices.ContainsFunc(v.known.all(), p.SharesName) { return }"),
		{"voter/gate.go", "v.meet(m.From) // perhaps", "// perhaps"},
	}},
	{"the roster evicted from the directory", "TestNoCrowdOfProcessesEvictsTheRosterFromADirectory", []edit{
		{"voter/holding.go", "v.adoptRoster(r)", "v.learnRoster(r)"},
	}},
	{"redirects always by name", "TestClientsGetTheBoundAddressUntilTheLeadersNameFollowsIt", []edit{
		{"voter/redirect.go", "v.reachOf(p) == ByAddress || ", ""},
	}},
	{"a copy that keeps a voter's clients", "TestACopyThatTakesAFollowersNameSendsItsClientsOn", []edit{
		{"voter/redirect.go", " && !c.namesake", ""},
	}},
	{"a leader that no client can reach stays", "TestALeaderOnAWildcardHandsOverWhenItLosesItsName", []edit{
		{"voter/redirect.go", "n.handOver(reachable[i])", ""},
	}},
	{"a leader that never calls its own name", "TestACopyWithTheLeadersNameAndAddressIsRefused", []edit{
		{"voter/fork.go", "n.reachOf(n.self) != ByName", "false"},
	}},
	{"one slot's word moves the clients", "TestOneCertificateDoesNotChangeTheLeadersAddress", []edit{
		{"voter/redirect.go", "said[roster.Slots-2]", "said[roster.Slots-1]"},
	}},
	{"two replace orders at once", "TestTwoReplaceOrdersForOneSlotAreCarriedOutInTurn", []edit{
		{"voter/ruling.go", "n.now >= current.until", "true"},
	}},

	{"no probe after a reset", "TestAProbeAfterAResetSeesADeathThatASurveyWouldMiss", []edit{
		{"voter/election.go", "v.probeAfterHangUp(boot)", ""},
	}},
	{"verdicts never reviewed", "TestVerdictsThatWereWrongForAMomentDoNotAddUp", []edit{
		{"voter/voter.go", "v.reviewGone()", ""},
	}},
	{"a verdict that outlasts the process's own word", "TestAVerdictIsDroppedOnHearingFromItsBootKey", []edit{
		{"voter/voter.go", "v.forgetGone(m.From.Boot)", ""},
	}},
	{"a verdict on a boot key, whatever the address", "TestOneCertificateAttachesNoClosedPortToAnothersBootKey", []edit{
		after("voter/probe.go", "for _, p := range v.gone {", `
			if i := slices.IndexFunc(s.probed, hasKey(p.Boot)); i >= 0 {
				p = s.probed[i]
			}`),
	}},
	{"a plan that ignores who is alive", "TestAPlanShowsTheIncumbentsFoundAliveAndDependsOnThem", []edit{
		{"voter/plan.go", "encode(p.Alive)...", "0"},
	}},
	{"the previous era never greeted", "TestLeadersGreetThePreviousEraEvenWhereItRefuses", []edit{
		{"voter/fork.go", "append(n.everyone(), n.roster.Former...)", "n.everyone()"},
	}},
}
