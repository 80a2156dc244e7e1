package main

// resizeMutants break the rules around a move: those of its messages, of the operator's command, of the
// routing map and of the Go client. The simulator has none of that code, so ordinary tests catch them.
var resizeMutants = []mutant{
	{"a batch from any group", "courier.TestOnlyTheSourceCanSignABatchAndNoByteOfItMayChange", []edit{
		{"courier/wire.go", `signedText("parcel", body), signature); err != nil {`, `signedText("parcel", body), signature); false {`},
	}},
	{"a receipt from any group", "courier.TestAReceiptCountsOnlyFromTheTargetAndForItsMove", []edit{
		{"courier/wire.go", "wire[:ed25519.SignatureSize]); err != nil {", "wire[:ed25519.SignatureSize]); false {"},
	}},
	{"a receipt for any move", "courier.TestAReceiptCountsOnlyFromTheTargetAndForItsMove", []edit{
		{"courier/wire.go", `signedText("receipt", m.Encode(), text)`, `signedText("receipt", text)`},
		{"courier/wire.go", `signedText("receipt", m.Encode(), wire`, `signedText("receipt", wire`},
	}},
	{"a move that no operator ordered", "../test.TestOnlyAnOperatorOrdersAMoveAndOnlyItsSourceSendsTheParcel", []edit{
		{"server/moves.go", "case !m.SignedBy(s.credentials.OperatorsNow()):", "case false:"},
	}},

	{"an order that is not in the folder", "admin.TestOrdersAreSmallRecordedFirstAndOneAtATimeInEachGroup", []edit{
		{"admin/transfer.go", "record.Unfinished = append(record.Unfinished, move)", ""},
	}},
	{"two moves to one group at once", "admin.TestOrdersAreSmallRecordedFirstAndOneAtATimeInEachGroup", []edit{
		{"admin/transfer.go", "!busy[t.Source] && !busy[t.Target]", "!busy[t.Source]"},
	}},
	{"a move finished without its target", "admin.TestAMoveIsNotFinishedUntilItsTargetSaysSo", []edit{
		{"admin/mover.go", "case progress.Stage == want:", "case progress.Stage == want, want == keyspace.Installed:"},
	}},
	{"a move to an unhealthy group", "admin.TestWhatWouldLeaveAMoveStuckIsRefusedBeforeAnyOrder", []edit{
		after("admin/moveplan.go", "if g.Health != Healthy {", "return nil"),
	}},
	{"a move to a group without room", "admin.TestWhatWouldLeaveAMoveStuckIsRefusedBeforeAnyOrder", []edit{
		{"admin/moveplan.go", "checkTarget(size)", "checkTarget(0)"},
	}},
	{"a move despite a claim that nothing proves", "admin.TestWhatWouldLeaveAMoveStuckIsRefusedBeforeAnyOrder", []edit{
		{"admin/record.go", "if known.Epoch < claim.Epoch && ", "if false && "},
	}},
	{"a move from a group that is out of line", "admin.TestNothingMovesFromAGroupThatIsOutOfLine", []edit{
		{"admin/moveplan.go", "if slices.Contains(p.groups(), g.Number) {", "if false {"},
	}},
	{"a move before the voters have the files", "admin.TestWhatWouldLeaveAMoveStuckIsRefusedBeforeAnyOrder", []edit{
		{"admin/moveplan.go", "if len(behind) > 0 {", "if false {"},
	}},
	{"room for a move checked only once", "admin.TestATargetThatFillsUpIsGivenNoMore", []edit{
		{"admin/transfer.go", " || time.Since(t.lookedAt) > lookLife", ""},
	}},
	{"a group retired before its moves", "admin.TestAGroupThatOwnsHashSlotsIsNotRetired", []edit{
		{"admin/resize.go", " || slices.ContainsFunc(record.Finished.Ranges(), unused)", ""},
	}},

	{"moved hash slots claimed without a deed", "routes.TestAGroupCannotClaimWhatNoOperatorGaveIt", []edit{
		{"routes/claims.go", "&& !deed.SignedBy(c.Operators)", "&& !deed.SignedBy(c.Operators) && false"},
	}},
	{"an election held back by moves", "routes.TestASeriesOfMovesMakesOneRouteAndDelaysNoOtherNews", []edit{
		{"routes/node.go", "n.settledAt != 0 && n.own.Leader == listed.Leader && n.own.Members == listed.Members", "n.settledAt != 0 && listed != nil"},
	}},

	{"a listing that ends at an anchor which a move made stale", "../client.TestAListingSkipsNothingThatMovesBehindIt", []edit{
		{"../client/layout.go", "stale = append(stale, a)", ""},
	}},
	{"a client that ignores where a hash slot has moved", "../client.TestARedirectToAnotherGroupCorrectsOneHashSlot", []edit{
		{"../client/layout.go", "c.fleet.owners[call.hashSlot].Store(owner)", ""},
	}},
	{"a client that ignores the anchor after a move", "../client.TestAnAnchorThatHasChangedHasTheMapFetchedAgain", []edit{
		{"../client/search.go", "f.text() != anchor {", "f.text() != anchor && false {"},
	}},
}
