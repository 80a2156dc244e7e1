package main

const verdictOfSix = "protocol/evidence/verdict.go"

var sixSlotMutants = []mutant{
	{"six slots: no ballast", "TestThreeSlotsOfSixCommitNothingWhileOneIsVacant", []edit{
		{"protocol/roster/roster.go", "voters = append(voters, Ballast)", ""},
	}},
	{"six slots: a widening adds no ballast", "TestAWitnessIsWidenedWhileItServes", []edit{
		{"protocol/voter/apply.go", "change.Step == roster.Widen", "false"},
	}},
	{"six slots: a roll call needs all", "TestAFleetComesBackWithoutAnyOneWitnessHost", []edit{
		{verdictOfSix, "len(v.Chosen)-len(slots) != roster.RollCallSlots", "true"},
	}},
	{"six slots: a roll call of four", "TestOneHonestDiskOfAWitnessShowsARollback", []edit{
		{"protocol/roster/shape.go", "RollCallSlots, CurrentSlots = 5, 4", "RollCallSlots, CurrentSlots = 4, 4"},
	}},
	{"six slots: three current disks are enough", "TestAWitnessOfSixNeedsFourCurrentDisks", []edit{
		{verdictOfSix, "len(v.Chosen)-len(leftOut)-len(bare)", "len(v.Chosen)-len(bare)"},
	}},
	{"six slots: one that is left out is accounted for", "TestASlotThatIsLeftOutCountsAsUnaccountedFor", []edit{
		{verdictOfSix, "slices.Concat(slots, v.leftOut())", "slots"},
	}},
	{"six slots: a roll call outlasts handoffs", "TestARollCallOfSixDoesNotOutlastHandoffs", []edit{
		{"protocol/voter/rollcall.go", "rc.order != nil || witness.Is(rc.cfg.Group)", "rc.order != nil || witness.Is(0)"},
	}},
	{"six slots: the last is not waited for", "TestARollCallWaitsAMomentForTheSixthSlot", []edit{
		{verdictOfSix, "		v.awaitSixth(policy)\n", ""},
	}},
	{"six slots: the sixth counts before it is seated", "TestASixthSlotCountsInNoRollCallUntilItHasBeenSeated", []edit{
		{verdictOfSix, "v.widening = best.Roster.Widening", ""},
	}},
	{"six slots: a witness is widened while a voter is down", "TestAWitnessIsWidenedOnlyWhenThatIsHarmless", []edit{
		{"protocol/voter/handoff.go", "len(l.Healthy(false)) == l.Roster.Slots()", "true"},
	}},
}
