package main

const (
	heirsFile = "operate/owners/infer.go"

	oneOwnerFromAnyDisks = "operate/owners.TestGroupsWithNoRecordsGiveEachHashSlotOneOwnerFromAnyDisksInAnyOrder"
	racingRecoveries     = "operate/owners.TestRecoveriesThatRaceGiveEachHashSlotOneOwner"
)

// heirMutants break the rules that give each hash slot one owner when records are lost.
var heirMutants = []mutant{
	{"heirs: only a group with no log inherits", oneOwnerFromAnyDisks, []edit{
		{heirsFile, "len(unknown) > 0", "true"},
	}},
	{"heirs: nothing that was delivered is taken back", oneOwnerFromAnyDisks, []edit{
		{heirsFile, "c.Map.Newer(m.Moved())", "nil"},
	}},
	{"heirs: a log that fits a stale record yields nothing", "TestALogThatFitsAStaleRecordStillYieldsToAGroupThatWasRecoveredFirst", []edit{
		{"protocol/voter/grant.go", " && !grant.Overrules", ""},
	}},
	{"heirs: a third group records a parcel that only a log has", racingRecoveries, []edit{
		{heirsFile, "other.Group != group && ", "false && "},
	}},
	{"pledges: one is accepted after a higher bid", racingRecoveries, []edit{
		{"store/witness/pledge.go", "q.Ticket != t.ballot || ", ""},
	}},
	{"pledges: a census ignores them", "TestARecoveryWhoseOrderArrivesAfterAnotherHasEndedSharesNoHashSlot", []edit{
		{"operate/owners/census.go", "c.afterPledges()", "c"},
	}},
	{"pledges: one outlives a move to its group", "operate/owners.TestAPledgeIsVoidOnceAMoveToItsGroupHasFinished", []edit{
		{"operate/owners/pledge.go", " && !c.hasOutgrown(o)", ""},
	}},
	{"pledges: a rival is not fenced", "TestARecoveryTakesNoHashSlotFromAGroupThatCanStillServeOnOneRecord", []edit{
		{"operate/owners/pledge.go", "rivals[rival] = true", "_ = rival"},
	}},
	{"pledges: a recover makes none", "TestTwoRecoveriesThatHearNothingOfEachOtherShareNoHashSlot", []edit{
		{"operate/rescue/pledge.go", "len(parts) == 0", "true"},
	}},
	{"heirs: a record that missed a shrink keeps its group in use", "operate/owners.TestARecordThatMissedAShrinkDoesNotBringItsGroupBack", []edit{
		{"operate/owners/census.go", "if c.hasMissedAShrink(g) {", "if false {"},
	}},
}
