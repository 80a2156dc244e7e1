package main

const (
	orderTest   = "store/session.TestEventsKeepTheirOrderThroughALargeMoveAndItsSnapshots"
	outlastTest = "store/session.TestTimersSelectionsAndFencesOutlastSnapshotsMovesAndRestores"
	stoppedTest = "store/session.TestAStoppedConsumerCostsOnlyItself"
)

// eventMutants break the rules on selected events, timers and fenced owners.
var eventMutants = []mutant{
	{"events: they stay behind in a move", "store/session.TestUnreadEventsGoWithTheirHashSlots", []edit{
		{"store/session/eventitems.go", "if len(s.selective.feeds) == 0 {", "if true {"},
	}},
	{"events: a source gives those that it has yet to pack", orderTest, []edit{
		{"store/session/feed.go", "f.selection != nil && ms.isLeaving(r.key)", "false"},
	}},
	{"events: a target fires timers while it unpacks", orderTest, []edit{
		{"store/session/eventitems.go", "p.phase == unpacking &&", "false &&"},
	}},
	{"events: serials begin again in a target", "store/session.TestSerialsRiseAcrossAMoveThoughTimersTakeNoVersions", []edit{
		{"store/session/eventitems.go", "max(s.selective.serial, it.number)", "1"},
	}},
	{"events: an emptied group keeps quiet about what was missed", stoppedTest, []edit{
		{"store/session/eventitems.go", "emptied && c.cursor < f.first", "false"},
	}},
	{"events: a gap that is dropped counts as one", stoppedTest, []edit{
		{"store/session/selective.go", "f.first += event.Count - 1", ""},
	}},
	{"events: a lossy recover reports nothing", "TestALossyRecoverTellsConsumersThatTheyHaveMissedEvents", []edit{
		{"protocol/voter/founding.go", "state.Sessions.ReportLostEvents()", ""},
	}},
	{"events: a parcel's timers keep the source's log time", outlastTest, []edit{
		{"store/session/parcel.go", "r.labels = r.labels.stoppedAt(p.since)", ""},
	}},
	{"events: an idle leader sleeps through a date", "TestAnIdleLeaderFiresTimersOnTime", []edit{
		{"protocol/voter/leader.go", ", l.nextDate())", ")"},
	}},
	{"events: a parcel brings no fenced owner", outlastTest, []edit{
		{"store/session/eventitems.go", "s.addFence(name, rest, time.Duration(it.number))", ""},
	}},
	{"events: a fenced owner may create", "TestRandomWithEvents", []edit{
		{"store/session/write.go", "op.Kind == Create && s.fenced.shutOut(op.Owner, op.Key, s.now)", "false"},
	}},
	{"events: a fenced owner may write with its heir's fence", "TestAFencedOwnerCannotWriteWithItsHeirsFence", []edit{
		{"store/session/write.go", "!bytes.Equal(op.IfOwner, e.owner)", "!bytes.Equal(op.IfOwner, op.IfOwner)"},
	}},
	{"events: a fenced owner may write if it names nobody", "TestAFencedOwnerCannotWriteWithItsHeirsFence", []edit{
		{"store/session/write.go", " || e.hidesItsWriter(op)", ""},
	}},
	{"events: a take-over trusts a cursor from before its fence", "store/session.TestATakeOverGoesInStepsAndBeginsAgainIfItsFenceWasLifted", []edit{
		{"store/session/owners.go", "from = 0 //", "//"},
	}},
}
