package main

// resizeMutants break the rules around a move: those of its messages, of the operator's command, of the
// routing map and of the Go client. The simulator has none of that code, so ordinary tests catch them.
var resizeMutants = []mutant{
	{"grow: a founding may be planned before the last shrink", "protocol/orders.TestAGrantFromBeforeTheLastShrinkIsRefused", []edit{
		{"protocol/orders/grant.go", "case !set.Served && ", "case false && "},
	}},
	{"a batch from any group", "serve/courier.TestOnlyTheSourceCanSignABatchAndNoByteOfItMayChange", []edit{
		{"serve/courier/wire.go", `signedText("parcel", body), signature); err != nil {`, `signedText("parcel", body), signature); false {`},
	}},
	{"a receipt from any group", "serve/courier.TestAReceiptCountsOnlyFromTheTargetAndForItsMove", []edit{
		{"serve/courier/wire.go", "wire[:ed25519.SignatureSize]); err != nil {", "wire[:ed25519.SignatureSize]); false {"},
	}},
	{"a receipt for any move", "serve/courier.TestAReceiptCountsOnlyFromTheTargetAndForItsMove", []edit{
		{"serve/courier/wire.go", `signedText("receipt", m.Encode(), text)`, `signedText("receipt", text)`},
		{"serve/courier/wire.go", `signedText("receipt", m.Encode(), wire`, `signedText("receipt", wire`},
	}},
	{"a parcel that no seated voter vouches for", "../test.TestATargetRefusesAParcelThatNoSeatedVoterIsSending", []edit{
		{"serve/server/vouch.go", " || !isSending:", ":"},
	}},
	{"a move that no operator ordered", "../test.TestOnlyAnOperatorOrdersAMoveAndOnlyItsSourceSendsTheParcel", []edit{
		{"serve/server/moves.go", "case !m.SignedBy(s.credentials.OperatorsNow()):", "case false:"},
	}},

	{"two moves to one group at once", "operate/moves.TestOrdersAreSmallAndOneAtATimeInEachGroup", []edit{
		{"operate/moves/transfer.go", "!busy[t.Source] && !busy[t.Target]", "!busy[t.Source]"},
	}},
	{"a move to an unhealthy group", "operate/moves.TestWhatWouldLeaveAMoveStuckIsRefusedBeforeAnyOrder", []edit{
		after("operate/moves/checks.go", "g.CountSlots(admin.Process.Serves) < fleet.Slots {", "return nil"),
	}},
	{"a move to a group without room", "operate/moves.TestWhatWouldLeaveAMoveStuckIsRefusedBeforeAnyOrder", []edit{
		{"operate/moves/checks.go", "checkTarget(groups[group], size)", "checkTarget(groups[group], 0*size)"},
	}},
	{"a move before the voters have the files", "operate/moves.TestWhatWouldLeaveAMoveStuckIsRefusedBeforeAnyOrder", []edit{
		{"operate/moves/checks.go", "if len(behind) > 0 {", "if false {"},
	}},
	{"room for a move checked only once", "operate/moves.TestATargetThatFillsUpIsGivenNoMore", []edit{
		{"operate/moves/transfer.go", " || time.Since(t.lookedAt) > lookLife", ""},
	}},

	{"moved hash slots claimed without a deed", "serve/routes.TestAGroupCannotClaimWhatNoOperatorGaveIt", []edit{
		{"serve/routes/claims.go", "&& !deed.SignedBy(c.Operators())", "&& !deed.SignedBy(c.Operators()) && false"},
	}},
	{"an election held back by moves", "serve/routes.TestASeriesOfMovesMakesOneRouteAndDelaysNoOtherNews", []edit{
		{"serve/routes/node.go", "n.settledAt != 0 && n.own.Leader == listed.Leader && n.own.Members == listed.Members", "n.settledAt != 0 && listed != nil"},
	}},

	{"a listing that ends at an anchor which a move made stale", "../client.TestAListingSkipsNothingThatMovesBehindIt", []edit{
		{"../client/everywhere.go", "t.stale[a] = clock()-t.staleSince[a] > patience", ""},
	}},
	{"a client that ignores where a hash slot has moved", "../client.TestARedirectToAnotherGroupCorrectsOneHashSlot", []edit{
		{"../client/layout.go", "c.fleet.owners[call.hashSlot].Store(owner)", ""},
	}},
	{"a client that ignores the anchor after a move", "../client.TestAnAnchorThatHasChangedHasTheMapFetchedAgain", []edit{
		{"../client/search.go", "f.text() != anchor {", "f.text() != anchor && false {"},
	}},
}
