package main

var clientMutants = []mutant{
	{"a relayed read overtakes a refused write", "serve/frontend.TestNoReadIsRelayedAfterARefusal", []edit{
		{"serve/frontend/relay.go", "_, c.relaying.spoiled = s.refused[c]", ""},
	}},
	{"a relayed read overtakes a write that awaits the voter", "serve/frontend.TestAFollowerRelaysTheReadsThatCannotFollowARedirect", []edit{
		{"serve/frontend/relay.go", "return b.request.Len() > 0", "return false"},
	}},
	{"a connection is served a hash slot for which it was redirected", "serve/frontend.TestAPipelineKeepsItsOrderWhenItsHashSlotArrives", []edit{
		{"serve/frontend/redirected.go", "o.redirected.add(hashSlot)", ""},
	}},
	{"a command that overtook one of its hash slot succeeds", "serve/frontend.TestNoCommandSucceedsThatWasWithTheVoterAsItsHashSlotCameBack", []edit{
		{"serve/frontend/burst.go", "if b.overtook(a, res) {", "if false {"},
	}},
	{"a porter's write overtakes one that the voter has refused", "serve/frontend.TestTheVoterWithdrawsWhatFollowsARefusalBeforeThePorterHearsOfIt", []edit{
		{"serve/frontend/exchange.go", "b.request.WithdrawLater()", ""},
	}},
	{"a porter's write is served in a later era", "serve/frontend.TestANewEraServesNothingThatAPorterHasReadForTheOld", []edit{
		{"serve/frontend/service.go", "c.line.unordered.Cut()", ""},
	}},
	{"a porter serves a user that has been removed", "serve/frontend.TestAPorterThatHasNotWokenSinceARevocationTakesNoCommand", []edit{
		{"serve/frontend/conn.go", "c.service.catchUp()", ""},
	}},
	{"a connection escapes its revocation by moving", "serve/frontend.TestARevocationFindsAConnectionThatIsBetweenThreads", []edit{
		{"serve/frontend/handover.go", "if users != to.users {", "if users == nil {"},
	}},
	{"results are shown without their receipt", "serve/frontend.TestNoReplyIsMadeBeforeItsReceipt", []edit{
		{"serve/frontend/exchange.go", "if b.refusal == nil {", "if true {"},
	}},
	{"anyone may relay", "serve/frontend.TestOnlyASeatedVoterRelaysAndOnlyForAClient", []edit{
		{"serve/frontend/relay.go", "!s.cfg.Relays.IsSeated(proof, c.tlsState())", `proof == ""`},
	}},
	{"a waiting read holds back a write's reply", "serve/proxy.TestAReadFailsOnlyToLetTheReplyOfAWriteLeaveInTime", []edit{
		{"serve/proxy/pipeline.go", "c.endStretch(c.deadlineFrom(time.Now()))", ""},
	}},
	{"a write behind a listing is never seen", "serve/proxy.TestAPipelineThatWritesIsAnsweredWithinTheTimeout", []edit{
		{"serve/proxy/pipeline.go", "s.cancel()", ""},
	}},
	{"a command overtakes one that was alone", "serve/proxy.TestACommandThatIsAloneBecomesAJobWhenAnythingElseHappens", []edit{
		{"serve/proxy/pipeline.go", "overlapped := c.endSolo()", "overlapped := false"},
	}},
	{"a run of GETs goes on past one that has changed", "serve/proxy.TestGetsTakeEffectTogetherOnlyAsFarAsTheFirstThatMayHaveChanged", []edit{
		{"serve/proxy/gets.go", "if !s.unchanged {", "if s.reply == nil {"},
	}},
	{"a run of GETs overtakes a hung-up program's write", "serve/proxy.TestARunOfGetsWaitsForTheWritesOfAProgramThatHasHungUp", []edit{
		{"serve/proxy/gets.go", "upTo: g.behind,", ""},
	}},
	{"the proxy reorders a pipeline", "serve/proxy.TestAConnectionsCommandsTakeEffectInTheOrderSent", []edit{
		{"serve/proxy/sequence.go", "if q.unordered {", "if true {"},
	}},
	{"the proxy applies a write behind one that failed", "serve/proxy.TestNoWriteOfAPipelineIsAppliedWithoutAnEarlierOne", []edit{
		{"serve/proxy/forward.go", "c.noteFailure(err)", ""},
	}},
	{"the proxy lets a queue take a healthy group's room", "serve/proxy.TestCommandsBehindAGroupThatIsDownLeaveRoomForOtherConnections", []edit{
		{"serve/proxy/sequence.go", "if last == nil ||", "if true ||"},
	}},
	{"a linked write overtakes the one that it names", "serve/frontend.TestAWriteNeverOvertakesTheOneThatItNames", []edit{
		{"store/session/after.go", "earlier == nil || earlier.isEarly()", "earlier != nil && earlier.isEarly()"},
	}},
	{"a linked write follows one that was early", "serve/frontend.TestAWriteNeverOvertakesTheOneThatItNames", []edit{
		{"store/session/after.go", " || earlier.isEarly()", ""},
	}},
	{"a linked write overtakes another in a failover", "TestLinkedWritesKeepTheirOrderThroughFailovers", []edit{
		{"store/session/replies.go", "s.runInTurn(op, res)", "s.run(op, res)"},
	}},
	{"a late attempt at an early write is applied", "TestLinkedWritesKeepTheirOrderThroughFailovers", []edit{
		{"store/session/replies.go", "} else if res.Status == Needs {", "} else if res.Status == Needs || res.Status == Early {"},
	}},
	{"the proxy does not read ahead", "serve/proxy.TestAProgramThatHasHungUpGivesUpItsPlace", []edit{
		{"serve/proxy/intake.go", "if in.readerHere || in.readingAhead || in.closed ||", "if true ||"},
	}},
	{"the proxy handles input before it knows who has hung up", "serve/proxy.TestAHangUpIsKnownBeforeAnyLaterInputIsHandled", []edit{
		{"serve/proxy/pipeline.go", "c.server.hangUps.catchUp()", ""},
	}},
	{"a departed connection waits for no other", "serve/proxy.TestTwoProgramsThatHaveHungUpDoNotWaitForEachOther", []edit{
		{"serve/proxy/departures.go", "p.upTo = own - 1", "p.upTo = 0"},
	}},
	{"the proxy fails a read for lack of time", "serve/proxy.TestAReadWaitsUntilItIsAnswered", []edit{
		{"serve/proxy/reads.go", "if c.pipeline.writes {", "if true {"},
	}},
	{"a full group says that a forgotten ID was never applied", "store/session.TestARecalledWriteThatMayHaveBeenForgottenIsTooLate", []edit{
		{"store/session/replies.go", "s.horizon.hides(op.ID)", "len(op.ID) == 0"},
	}},
	{"a scan goes on across a move", "store/session.TestAPlainScanIsRefusedAcrossAMove", []edit{
		{"store/session/scan.go", "op.Cursor>>movesShift != count", "false"},
	}},
}
