package main

// consumerMutants break the rules by which a loss is reported to just the consumers that it concerns.
var consumerMutants = []mutant{
	{"consumers: their names are never noted", "TestARecoverTellsJustTheConsumersThatItHasLost", []edit{
		{"protocol/voter/notes.go", "q.Ceilings.Consumers = ns.Sessions.KnownConsumers()", ""},
	}},
	{"consumers: a record keeps the names of an earlier count", "TestARecoverTellsJustTheConsumersThatItHasLost", []edit{
		{"store/witness/record.go", "other.Restores, other.Consumers", "other.Restores, cmp.Or(c.Consumers, other.Consumers)"},
	}},
	{"consumers: those that have yet to be told are not noted", "TestARecoverTellsJustTheConsumersThatItHasLost", []edit{
		{"store/session/lostconsumers.go", "l = l.with(false, s.consumersMarks())", "l = lostConsumers{}.with(false, s.consumersMarks())"},
	}},
	{"consumers: a count stands in for the names", "store/session.TestALogFromATrialWithAsManyArrivalsHidesNoLostConsumer", []edit{
		{"store/session/lostconsumers.go", "|| !known ||", "|| !known && own < witnessed ||"},
	}},
	{"consumers: a witness is sent names uninvited", "TestAWitnessOfTheLastReleaseIsSentNoConsumers", []edit{
		{"protocol/voter/notes.go", "c.keepsConsumers && (has", "(has"},
	}},
	{"consumers: no restore is in place", "TestARestoreInPlaceTellsJustTheConsumersThatItHasLost", []edit{
		{"protocol/voter/founding.go", " || f.order.InPlace", ""},
	}},
	{"consumers: every restore is in place", "TestARestoreOfAnotherFormationsBackupTellsEveryNewConsumer", []edit{
		{"operate/rescue/restore.go", "InPlace = p.IsOfThisFormation()", "InPlace = true"},
	}},
}
