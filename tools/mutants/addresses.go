package main

var importSlices = after("protocol/voter/env.go", `"io"`, `"slices"`)

// addressMutants break the rules on names, addresses and evidence of death.
var addressMutants = []mutant{
	{"a boot list that is not locked", "serve/peer.TestABootListShowsOnlyTheDeathsInItsOwnPlace", []edit{
		{"serve/peer/bootlist.go", "syscall.LOCK_EX", "syscall.LOCK_SH"},
	}},
	{"a copy of a boot list shows a death", "serve/peer.TestASilentProcessIsGoneOnlyIfItsOwnPodSaysSo", []edit{
		{"serve/peer/bootlist.go", "append(boot[:], l.place...)", "boot[:]"},
	}},
	{"a standby that claims its slot", "TestAStandbyTakesNoSlotFromASilentIncumbentUntilItIsNamed", []edit{
		{"protocol/voter/voter.go", "standby = cfg.Standby", "standby = false"},
	}},
	{"a standby that answers a survey", "TestAStandbyIsNotARollCallsEmptySlotUntilItIsNamed", []edit{
		{"protocol/voter/voter.go", "standby = cfg.Standby", "standby = false"},
	}},
	{"a leader that counts itself as departed", "TestBindingTheLeadersAddressInAnotherNetworkTakesNoSeat", []edit{
		{"protocol/voter/node.go", "h.Boot != n.self.Boot && ", ""},
	}},
	{"a wildcard taken for an address", "TestAWildcardDisplacesNobody", []edit{
		{"protocol/roster/address.go", " && other.BoundFor(p)", ""},
	}},
	{"displaced for good", "TestAVoterThatSpeaksAgainIsNoLongerTakenForDisplaced", []edit{
		{"protocol/voter/node.go", "n.clock.Now, false, false", "n.clock.Now, false, c.displaced"},
	}},
	{"a process with our name taken for ourselves", "TestACopyThatTakesTheLeadersNameIsRefusedAndStrandsNoClient", []edit{
		importSlices,
		{"protocol/voter/env.go", "all := e.known.All()", "all := slices.DeleteFunc(e.known.All(), e.self.SharesName)"},
	}},
	{"one process for each name", "TestARefusedProcessWithTheLeadersNameKeepsNoRestartOut", []edit{
		after("tuning/directory/directory.go", "d.Names.suspect(p)", `
			for _, list := range []*[]roster.Process{&d.members, &d.met, &d.mentioned} {
				*list = slices.DeleteFunc(*list, p.SharesName)
			}`),
		importSlices,
		{"protocol/voter/env.go", "all = append(all, roster.Process{Slot: slot, Addr: addr})",
			"if p := (roster.Process{Slot: slot, Addr: addr}); !slices.ContainsFunc(all, p.SharesName) { all = append(all, p) }"},
		after("tuning/directory/directory.go", "for _, p := range processes {", "if slices.ContainsFunc(d.All(), p.SharesName) { continue }"),
		{"protocol/voter/claimant.go", "c.known.Meet(m.From)", ""},
	}},
	{"the roster evicted from the directory", "TestNoCrowdOfProcessesEvictsTheRosterFromADirectory", []edit{
		{"protocol/voter/voter.go", "v.known.Adopt(r)", "v.known.Learn(r.Processes()...)"},
	}},
	{"redirects always by name", "TestClientsGetTheBoundAddressUntilTheLeadersNameFollowsIt", []edit{
		{"protocol/voter/redirect.go", "reach == directory.ByAddress || ", "_ = reach; "},
	}},
	{"a copy that keeps a voter's clients", "TestACopyThatTakesAFollowersNameSendsItsClientsOn", []edit{
		{"protocol/voter/redirect.go", " && !c.namesake", ""},
	}},
	{"a leader that no client can reach stays", "TestALeaderOnAWildcardHandsOverWhenItLosesItsName", []edit{
		{"tuning/succession/succession.go", "if s.unreachable(s.Me) {", "if false {"},
	}},
	{"a leader that never calls its own name", "TestACopyWithTheLeadersNameAndAddressIsRefused", []edit{
		{"protocol/voter/leader.go", "l.succession.OwnReach() != directory.ByName", "directory.ByName < 0"},
	}},
	{"one slot's word moves the clients", "TestOneCertificateDoesNotChangeTheLeadersAddress", []edit{
		{"tuning/directory/names.go", "said[roster.MaxSlots-2]", "said[roster.MaxSlots-1]"},
	}},
	{"a replace order loses its turn to a slow commit", "TestTwoReplaceOrdersForOneSlotDoNotUndoEachOtherWhileCommitsAreSlow", []edit{
		{"tuning/timers/handoff.go", " || current.boot == claimant.Boot", ""},
	}},
	{"two replace orders at once", "TestTwoReplaceOrdersForOneSlotAreCarriedOutInTurn", []edit{
		{"tuning/timers/handoff.go", "h.Now >= current.until", "true"},
	}},

	{"no probe after a reset", "TestAProbeAfterAResetSeesADeathThatASurveyWouldMiss", []edit{
		{"protocol/voter/voter.go", "v.coordinator.deaths.disconnected(boot)", ""},
	}},
	{"verdicts never reviewed", "TestVerdictsThatWereWrongForAMomentDoNotAddUp", []edit{
		{"protocol/voter/voter.go", "v.coordinator.deaths.review()", ""},
	}},
	{"a verdict that outlasts the process's own word", "TestAVerdictIsDroppedOnHearingFromItsBootKey", []edit{
		{"protocol/voter/voter.go", "v.coordinator.deaths.forget(m.From.Boot)", ""},
	}},
	{"a verdict on a boot key, whatever the address", "TestOneCertificateAttachesNoClosedPortToAnothersBootKey", []edit{
		after("protocol/voter/probe.go", "for _, p := range d.gone {", `
			if i := slices.IndexFunc(probing, func(q roster.Process) bool { return q.Boot == p.Boot }); i >= 0 {
				p = probing[i]
			}`),
		{"protocol/voter/probe.go", "recall(probed ", "recall(probing []roster.Process, probed "},
		{"protocol/voter/coordinator.go", "Expired()\n\t\tc.deaths.recall(", "Expired()\n\t\tc.deaths.recall(s.probing, "},
		{"protocol/voter/coordinator.go", "recall(s.Probed", "recall(s.probing, s.Probed"},
	}},
	{"a plan that ignores who is alive", "TestAPlanShowsTheIncumbentsFoundAliveAndDependsOnThem", []edit{
		{"protocol/orders/plan.go", "binfmt.JSON(p.Alive)...", "0"},
	}},
	{"the previous era never greeted", "TestLeadersGreetThePreviousEraEvenWhereItRefuses", []edit{
		{"protocol/voter/leader.go", "append(l.everyone(), l.Roster.Former...)", "l.everyone()"},
	}},
}
