package main

// markMutants break the rules by which a rollback is noticed, or by which nothing else is taken for one.
var markMutants = []mutant{
	{"marks: no survey weighs them", "TestARollbackOfThreeOrMoreSlotsLatchesAndSaysHowMuchIsMissing", []edit{
		{"voter/evidence/verdict.go", "v.doubtMarks(s.Marks)", ""},
		{"voter/coordinator.go", "len(suspects) > 0 {", "false {"},
	}},
	{"marks: no wait for holders", "TestARollCallWaitsForAHolderThatIsSlowToStart", []edit{
		{"voter/coordinator.go", "return !c.due(s.holdersBy)", "return false"},
	}},
	{"marks: the first holder's answer ends the wait", "TestARollCallWaitsForAHolderThatIsSlowToStart", []edit{
		{"voter/coordinator.go", "len(s.poll.silent()) == 0", "len(s.poll.silent()) < 5"},
	}},
	{"marks: a wait for holders without end", "TestAnHonestRestartNeedsNoOperatorWhateverHappenedToTheHolders", []edit{
		{"voter/coordinator.go", "return !c.due(s.holdersBy)", "s.holdersBy = c.now + time.Second\nreturn true"},
	}},
	{"marks: a serving group ignores them", "TestARollbackThatSlipsThroughLatchesWhenAHolderReturns", []edit{
		{"voter/rollback.go", "len(c.heard) == 0 || r.reading", "true || r.reading"},
	}},
	{"marks: only the leader stops", "TestARollbackThatSlipsThroughLatchesWhenAHolderReturns", []edit{
		{"voter/claimant.go", "c.tellEveryone(c.rollback)", ""},
		{"voter/voter.go", "v.coordinator.hear(body.Storage.Marks...)", ""},
	}},
	{"marks: judged without a linearizable read", "TestALeaderThatWakesAfterAnHonestRollCallDoesNotLatchOnTheNewErasMark", []edit{
		{"voter/rollback.go", "suspects := c.heard", "suspects := c.heard\nr.proof = &suspects[0]"},
	}},
	{"marks: the leader's term with an inherited index", "TestANewLeaderMarksNothingUntilItHasCommittedInItsOwnTerm", []edit{
		after("voter/leader.go", "func (l *leader) work() {", "l.marker.work()"),
		{"voter/marking.go", "return new(m.Sign(", "m.End.Term = k.term\nreturn new(m.Sign("},
	}},
	{"marks: foundings without IDs", "TestOneBackupRestoredTwiceIsNotTakenForOneEra", []edit{
		{"marks/history.go", "(f.ID == id || ", "(true || "},
	}},
	{"marks: compared by term and index alone", "TestARolledBackEraThatOvertakesTheMarkNeitherCoversNorReplacesIt", []edit{
		{"marks/history.go", "return h.Judge(m.Position()) != Lost", "return h.End.Compare(m.End) >= 0"},
	}},
	{"marks: one to a holder", "TestARolledBackEraThatOvertakesTheMarkNeitherCoversNorReplacesIt", []edit{
		{"marks/holder.go", "h.sets[m.Group].With(m)", "Set{m}"},
	}},
	{"marks: an unknown era taken for covered", "TestARollbackPastARollCallIsNoticedThoughTheLostEraIsTheNewer", []edit{
		{"marks/history.go", "found && end.Compare(p.Entry) >= 0", "!found || end.Compare(p.Entry) >= 0"},
	}},
	{"marks: not recorded", "TestAHolderThatFallsSilentClearsNoLatch", []edit{
		{"voter/datadir.go", "c.Marks = d.withGenuine(c.Marks, m.Marks...)", ""},
	}},
	{"marks: judged before all five have answered", "TestTwoLaggardsAloneAreNoEvidenceOfLoss", []edit{
		{"voter/evidence/marks.go", "if !v.Complete() {", "if false {"},
	}},
	{"marks: judged against answers that are older", "TestAMarkThatIsNewerThanASurveysAnswersRaisesNoAlarm", []edit{
		{"voter/coordinator.go", "s.later = c.withGenuine(s.later, m)", "s.Marks = c.withGenuine(s.Marks, m)"},
	}},
	{"marks: not verified", "TestAMarkThatDoesNotVerifyIsIgnored", []edit{
		{"voter/holders.go", " && e.genuine(m)", ""},
	}},
	{"marks: not written off by a recovery", "TestARollbackThatSlipsThroughLatchesWhenAHolderReturns", []edit{
		{"marks/history.go", "h.Judge(m.Position()) != Lost", "h.Judge(m.Position()) == Held"},
	}},
	{"marks: a recovery below a mark's era", "TestRecoverRefusesAMarkFromTheFutureAndNewKeysVoidIt", []edit{
		{"voter/plan.go", "p.MarkedEra >= o.Ballot.Term", "false"},
	}},
	{"marks: a client's position judged without a quorum", "TestALeaderOfAnEndedEraDoesNotTellAClientThatItsWritesAreLost", []edit{
		{"voter/position.go", "case m.judge(p) == marks.Held:\n\t\tdone(marks.Held, nil)", "case true:\n\t\tdone(m.judge(p), nil)"},
	}},
}
