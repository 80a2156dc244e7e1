package main

const (
	receiptsFile = "protocol/voter/receipts.go"
	notesFile    = "protocol/voter/notes.go"
	answersFile  = "protocol/voter/answers.go"
	relistFile   = "protocol/voter/relist.go"

	everyAnswerWaits = "TestEveryKindOfAnswerWaitsForTheReceiptOfALaterNote"
)

// receiptMutants break the rules by which a group serves on receipts, and changes its list of records.
var receiptMutants = []mutant{
	{"a note that follows a lost one gets a receipt", "TestANoteLeavesOutWhatIsOnItsWayAndGetsNoReceiptIfThatIsLost", []edit{
		{"store/witness/note.go", "q.after() > known,", "q.after() > known+1,"},
	}},
	{"a note for reads repeats a base from before the list", "TestANoteForReadsRepeatsNoBaseFromBeforeTheList", []edit{
		{notesFile, " && c.baseFrom > max(ns.listedFrom, ns.heldFrom)", ""},
	}},
	{"a round's answers need no receipt", everyAnswerWaits, []edit{
		{answersFile, "case as.cover(o.need):", "case true:"},
	}},
	{"a read takes the receipt of an earlier note", everyAnswerWaits, []edit{
		{answersFile, "as.want(r.Number)", "as.want(0)"},
	}},
	{"readiness and backups need no receipt", everyAnswerWaits, []edit{
		{receiptsFile, "		rs.await(done)", "done(nil)"},
	}},
	{"readiness takes the receipt of an earlier note", everyAnswerWaits, []edit{
		{receiptsFile, "rs.want(rs.nextNumber())", "rs.want(0)"},
	}},
	{"a claimant's refusal needs no receipt", everyAnswerWaits, []edit{
		{"protocol/voter/contest.go", `case r.Refusal == "":`, "case true:"},
	}},
	{"a receipt need not cover the answer's entry", "TestALargeRoundIsNotedAsTheBaseOnceItHasCommitted", []edit{
		{receiptsFile, "Term: rs.term, Index: rs.Applied.Index}", "Term: rs.term}"},
	}},
	{"a receipt need not cover the answer's ceilings", "TestAnAnswerWaitsUntilARecordsCeilingsCoverIt", []edit{
		{receiptsFile, "rs.Ceilings()}", "witness.Ceilings{}}"},
	}},
	{"an answer held for a receipt names a later entry", "TestAHeldAnswerShowsItsOwnEntryAndNoLaterOne", []edit{
		{answersFile, "as.giving = o", ""},
	}},
	{"a deposed leader uses its own receipt", "TestADeposedLeaderAnswersOnlyOnANoteOfItsSuccessorsTerm", []edit{
		{receiptsFile, "storage.EntryID{Term: rs.term, Index: rs.Applied.Index}", "rs.Applied"},
	}},
	{"an overwritten write is refused", "TestALossyRecoverAppliesNoWriteThatWasRefused", []edit{
		{answersFile, "if len(r.Writes()) > 0 {", "if false {"},
	}},
	{"a founding is noted for a receipt as if it were committed", everyAnswerWaits, []edit{
		{notesFile, " && ns.term > ns.me.Era", ""},
	}},
	{"one record's receipt moves the other's cursor", "TestEachRecordIsSentWhatItHasNotAcknowledged", []edit{
		after(receiptsFile, "c.acknowledged.max(note.extent), note.end", "for _, other := range rs.cursors { other.has = note.end }"),
	}},
	{"a tail for a receipt is not encrypted", "TestOneNoteGoesWithARoundAndHasItsEntryEncrypted", []edit{
		{notesFile, "ns.cipher.Encrypt(e)", "e.GetData()"},
	}},
	{"a leader without receipts takes requests", "TestWithoutReceiptsALeaderAppliesRefusesAndHoldsLogTime", []edit{
		{"protocol/voter/level.go", "case l.unwitnessed:", "case false:"},
	}},
	{"log time runs without receipts", "TestWithoutReceiptsALeaderAppliesRefusesAndHoldsLogTime", []edit{
		{"protocol/voter/propose.go", "Closed || l.unwitnessed", "Closed"},
	}},
	{"a leader without receipts never yields", "TestALeaderYieldsToAFollowerThatGetsReceipts", []edit{
		{"protocol/voter/gate.go", "m.leader.yieldIfUnwitnessed(sender)", ""},
	}},
	{"an overdue receipt is not sought from the other witness", "TestOneWitnessesTroubleFailsNoCall", []edit{
		{notesFile, "second != nil && first.timer.Overdue(&second.timer)", "false"},
	}},
	{"one refused receipt stops an era", "TestARecordIsReplacedWhileTheGroupServes", []edit{
		{notesFile, "reply.Base.Founding.Era > ns.me.Era", "true"},
	}},
	{"an era goes on though no record will give it a receipt", "TestAnEraStopsOnceEveryRecordHasBeenTaken", []edit{
		{notesFile, "!slices.ContainsFunc(ns.cursors, (*cursor).mayVouch)", "false"},
	}},
	{"an era goes on though a later one has had a receipt", "TestAnEraStopsOnceOneRecordHasALaterErasBase", []edit{
		{notesFile, "reply.Base.Founding.Era > ns.me.Era", "false"},
	}},
	{"an entry without a receipt can show a fork", "TestWhatAFencedEraCommitsIsNoFork", []edit{
		{receiptsFile, "return rs.vouched", "return rs.Applied"},
	}},
	{"a later era's disk is judged without a receipt", "TestAFencedEraNeitherRefusesNorRebuildsItsSuccessorsDisk", []edit{
		{"protocol/voter/contest.go", "max(c.Era, c.OperatorEra)", "c.OperatorEra"},
	}},
	{"a dropped record's receipts count", "TestADroppedRecordsReceiptsCountForNothing", []edit{
		{receiptsFile, "	rs.cursors = cursors", `for _, old := range rs.cursors { cursors[0].acknowledged = cursors[0].acknowledged.max(old.acknowledged) }
			rs.cursors = cursors`},
	}},
	{"a joining record's receipts count", "TestANewRecordCountsOnlyOnceTheOtherListsIt", []edit{
		{"protocol/roster/records.go", "record.ID != r.Joining && ", ""},
	}},
	{"USE needs no receipt for JOIN", "TestANewRecordCountsOnlyOnceTheOtherListsIt", []edit{
		{relistFile, "case !l.isUpToDate(other):", "case !other.answers():"},
	}},
	{"a record is deleted before the receipt for its DROP", "TestADroppedRecordIsDeletedOnlyOnceTheOtherNoLongerListsIt", []edit{
		{relistFile, "!l.isUpToDate(stays)", "!stays.answers()"},
	}},
	{"a coordinator counts on its own slot's answer", "TestACoordinatorMayFindThreeSlotsReadyWithoutItsOwn", []edit{
		{"protocol/voter/coordinator.go", "chosen != nil && ", ""},
	}},
	{"the last record that gives receipts may be dropped", "protocol/roster.TestTheListAlwaysHasARecordInUse", []edit{
		{"protocol/roster/records.go", " && slices.ContainsFunc(r.Records.Without(record.ID), r.Uses)", ""},
	}},
}
