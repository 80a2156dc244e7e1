package main

var silenceIsExcused = edit{"tuning/directory/names.go", ", c.failedAt-c.failingSince >= clock.Timing.NameCheck/2:", ":"}

var shutOutMutants = []mutant{
	{"a leader that takes no new connections stays", "TestALeaderThatTakesNoNewConnectionsGivesUpTheLeadAndIsNotGivenItBack", []edit{
		silenceIsExcused,
	}},
	{"a leader that misses two checks is unreachable", "TestLeadershipStaysWhenEveryVoterHasTheSameGreyFailure", []edit{
		{"tuning/directory/names.go", ">= clock.Timing.NameCheck/2:", ">= 0:"},
	}},
	{"a leader believes its own failed checks", "TestALeaderWhoseOwnChecksFailTooGivesUpTheLead", []edit{
		{"tuning/succession/succession.go", "case s.Names.Silent(i.Slot) && ", "case false && "},
	}},
	{"a preferred voter is given the lead unchecked", "TestAnHeirBehindAClosedPortIsNotGivenTheLead", []edit{
		{"tuning/succession/succession.go", " || !s.Names.Reached(s.preferred.Slot)", ""},
		silenceIsExcused,
	}},
	{"a copy does not wait for a paused voter", "TestACopyOfAPausedVoterWaitsWhileItsPortIsOpen", []edit{
		{"tuning/timers/contest.go", "timeout = max(timeout, c.Timing.Pause)", ""},
	}},
	{"any open port passes for a paused voter", "TestAVoterThatMovesDoesNotWaitForAPortThatIsNotItsOwn", []edit{
		{"tuning/timers/contest.go", "found == roster.Unknown", "found != roster.Alive"},
	}},
	{"a closed client port is excused", "TestALeaderWhoseClientPortIsClosedGivesUpTheLeadAndIsNotGivenItBack", []edit{
		{"tuning/directory/clientports.go", "closed == 1 && open > 0", "closed == 0 && open > 0"},
	}},
	{"every closed client port counts", "TestAFirewallThatKeepsVotersFromSeveralClientPortsMovesNoLeader", []edit{
		{"tuning/directory/clientports.go", "closed == 1 && open > 0", "closed > 0 && open > 0"},
	}},
	{"a restart clears a leader's crashes", "TestLeadershipStaysAwayFromAVoterThatKeepsCrashing", []edit{
		{"tuning/succession/avoid.go", "losses: r.losses, ", ""},
	}},
	{"a dark founder passes for a slow one", "TestNobodyWaitsLongForAFounderWhoseHostGoesDark", []edit{
		{"protocol/voter/promiser.go", "return p.founderIsDark", "return false"},
	}},
	{"a founder that seems dark never gets longer", "TestASlowFounderThatSeemsDarkIsGivenLongerInTheEnd", []edit{
		{"protocol/voter/promiser.go", "p.rememberTheDark()", ""},
	}},
	{"two lossy voters hide each other", "TestALossyLeaderYieldsThoughAnotherVoterIsLossyToo", []edit{
		{"tuning/succession/holdups.go", "fewest = min(fewest, rest)", "fewest = max(fewest, rest)"},
	}},
	{"a name that leads to the bound address is not dialled", "serve/peer.TestLocateDialsEvenANameThatLeadsToTheBoundAddress", []edit{
		{"serve/peer/probe.go", "return t.lookAt(p.Bound, p.Boot, nil), boundAlone", "return roster.Alive, boundAlone"},
	}},
}
