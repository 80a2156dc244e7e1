package main

const (
	restoreSteps = "operate/rescue/restore.go"
	restorePlan  = "operate/rescue/restoreplan.go"
)

// rescueMutants break the decisions of recover and restore.
var rescueMutants = []mutant{
	{"rescue: an absent slot of a blank roster has no number", "TestThreeSlotsAreRecoveredAndTheOtherTwoRejoin", []edit{
		{"protocol/roster/absent.go", "voter.Slot = slot", "_ = slot"},
	}},
	{"rescue: with no log, an absent slot is the founder", "TestThreeSlotsAreRecoveredAndTheOtherTwoRejoin", []edit{
		{"protocol/voter/rollcall.go", "rc.ballot.Present()[0].Slot", "0"},
	}},
	{"rescue: a restore's first order ignores the stamp", "TestASlowCommandWithTheSamePlanEmptiesNothing", []edit{
		{restoreSteps, "return g.Stamp() != r.plan.Fleet[g.Number].Stamp()", "return false"},
	}},
	{"rescue: a restore does not outwait repeats", "TestABackupWithoutRepliesKeepsTheGroupClosed", []edit{
		{restoreSteps, "if now.Before(r.plan.ClosedUntil) {", "if false {"},
	}},
	{"rescue: a resumed restore picks another floor", "TestRandomRestores", []edit{
		{restoreSteps, "if step.Floor == 0 {", "if true {"},
	}},
	{"rescue: a restore is resumed whatever the other groups have done", "TestAConfirmationLapsesIfAGroupRestartsBeforeItIsEmptied", []edit{
		{restorePlan, "(p.name() == id || p.hasOnlyToOpen()) && ", ""},
	}},
}
