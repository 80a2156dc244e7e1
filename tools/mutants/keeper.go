package main

// keeperMutants break the rules by which a witness keeps a record.
var keeperMutants = []mutant{
	{"witness's record: any era gets a receipt", "store/witness.TestATakeFencesTheOwnerAndKeepsTheLog", []edit{
		{"store/witness/note.go", "q.Base.Founding != r.Owner", "false"},
	}},
	{"witness's record: an old term gets a receipt", "store/witness.TestARecordHoldsAllThatItHasGivenReceiptsFor", []edit{
		{"store/witness/note.go", "q.Base.Term < r.Base.Term", "false"},
	}},
	{"witness's record: a tail may have a gap", "store/witness.TestARecordHoldsAllThatItHasGivenReceiptsFor", []edit{
		{"store/witness/note.go", "q.after() > known,", "q.after() > known+99,"},
	}},
	{"witness's record: a late note lowers the base", "store/witness.TestARecordHoldsAllThatItHasGivenReceiptsFor", []edit{
		{"store/witness/note.go", "q.Base.Index > r.Base.Index", "q.Base.Index != r.Base.Index"},
	}},
	{"witness's record: a ceiling falls", "store/witness.TestARecordHoldsAllThatItHasGivenReceiptsFor", []edit{
		{"store/witness/note.go", "true, nil, r.Ceilings.Max(q.Ceilings)", "true, nil, q.Ceilings"},
	}},
	{"witness's record: a note keeps the grants", "store/witness.TestATakeFencesTheOwnerAndKeepsTheLog", []edit{
		{"store/witness/note.go", "= true, nil,", "= true, r.Granted,"},
	}},
	{"witness's record: the base passes holdings that it lacks", "store/witness.TestHoldingsAreAsOfTheBase", []edit{
		{"store/witness/note.go", "q.Digest != r.digest", "false"},
	}},
	{"witness's record: a Take ignores a change since the read", "store/witness.TestATakeNeedsTheRecordAsItWasReadAndAHigherEra", []edit{
		{"store/witness/table.go", "return Outranked\n\tcase q.Version != r.Version:", "return Outranked\n\tcase false:"},
	}},
	{"witness's record: a lower era takes it", "store/witness.TestATakeNeedsTheRecordAsItWasReadAndAHigherEra", []edit{
		{"store/witness/table.go", "q.Owner.Era <= max(r.Owner.Era, r.Base.Term)", "false"},
	}},
	{"witness's record: the oldest grant is always forgotten", "store/witness.TestManyTakesKeepTheFoundingThatTheyGoOnFrom", []edit{
		{"store/witness/table.go", "return f != q.From", "return true"},
	}},
	{"witness's record: a Create needs no ticket", "store/witness.TestALateCreateBringsNoRecordBack", []edit{
		{"store/witness/table.go", "q.Ticket != t.ticket(q.Group)", "false"},
	}},
	{"witness's record: a deposed leader deletes it", "store/witness.TestADeposedLeaderDeletesNothing", []edit{
		{"store/witness/table.go", "q.Base.Compare(r.Base) < 0", "false"},
	}},
	{"witness's record: a lossy recover of its witness keeps it", "TestAWitnessThatMayHaveLostWritesKeepsNoRecord", []edit{
		{"protocol/voter/founding.go", "!(recovers && f.order.Lossless)", "!recovers"},
	}},
	{"witness's record: any group may touch it", "TestAWitnessForbidsOtherGroupsRequestsAndUnsignedOnes", []edit{
		{"protocol/voter/keeper.go", "from != q.Group ||", ""},
	}},
	{"witness's record: closing it needs no signature", "TestAWitnessForbidsOtherGroupsRequestsAndUnsignedOnes", []edit{
		{"protocol/voter/keeper.go", "!v.authorizes(q)", "false"},
	}},
}
