package main

var shutOutMutants = []mutant{
	{"a leader that takes no new connections stays", "TestALeaderThatTakesNoNewConnectionsGivesUpTheLeadAndIsNotGivenItBack", []edit{
		{"tuning/directory/names.go", "c.shutOut = isHeard && ", "c.shutOut = false && "},
	}},
	{"followers that were cut off call their leader unreachable", "TestFollowersThatWereCutOffDoNotUnseatTheirLeader", []edit{
		{"tuning/directory/names.go", "c.shutOut = isHeard && ", "c.shutOut = "},
	}},
	{"a preferred voter is given the lead unchecked", "TestAnHeirBehindAClosedPortIsNotGivenTheLead", []edit{
		{"tuning/succession/succession.go", " || !s.Names.Reached(s.preferred.Slot)", ""},
		{"tuning/directory/names.go", "c.shutOut = isHeard && ", "c.shutOut = false && "},
	}},
	{"a name that leads to the bound address is not dialled", "serve/peer.TestLocateDialsEvenANameThatLeadsToTheBoundAddress", []edit{
		{"serve/peer/probe.go", "return t.lookAt(p.Bound, p.Boot, nil), boundAlone", "return roster.Alive, boundAlone"},
	}},
}
