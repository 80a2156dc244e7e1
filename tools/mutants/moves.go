package main

// moveMutants break the rules on moving hash slots.
var moveMutants = []mutant{
	{"ownership not judged at apply", "TestAFrozenHashSlotNeverThaws", []edit{
		{"store/session/serves.go", "if !ms.serves(op.Key) {", "if false {"},
	}},
	{"ownership not judged for reads", "TestAFrozenHashSlotNeverThaws", []edit{
		{"store/session/run.go", "case refusal != OK:", "case refusal != OK && op.Kind.Writes():"},
	}},
	{"IDs judged before ownership", "TestAResentIDGetsItsFirstReplyAfterAMove", []edit{
		{"store/session/run.go", "case refusal != OK:", "case refusal != OK && (len(op.ID) == 0 || s.remembered(next) == nil):"},
	}},
	{"a parcel dropped without a receipt", "TestAFrozenHashSlotNeverThaws", []edit{
		{"serve/courier/courier.go", "case err != nil:", "case err != nil:\nd.confirmed = true"},
	}},
	{"a parcel dropped once it is partly staged", "TestAMoveSurvivesItsLeadersCrashAtEachStep", []edit{
		{"serve/courier/courier.go", "case d.installed:", "case d.installed, r.Stage == keyspace.Awaited:"},
	}},
	{"a leader that lacks an owner stays", "TestAVoterThatMissedAResizeDoesNotLead", []edit{
		{"tuning/succession/succession.go", "if leader.Unfit {", "if false {"},
	}},
	{"a voter that lacks an owner is handed leadership", "TestAVoterThatMissedAResizeDoesNotLead", []edit{
		{"protocol/voter/member.go", "m.pinger.Work(m.lacksAnOwner() ||", "m.pinger.Work("},
	}},
	{"leadership passes between voters that lack an owner", "TestVotersThatAllMissedAResizeKeepTheirLeader", []edit{
		{"tuning/succession/succession.go", "handToOneOf(slices.DeleteFunc(slices.Clone(reachable), s.Pinger.avoids)", "handToOneOf(slices.Clone(reachable)"},
	}},
	{"an install at a past epoch", "TestALateParcelOrOrderDoesNotReviveAHashSlotThatWentThereAndBack", []edit{
		{"store/session/move.go", "case all(known, m, isPast):\n\t\treturn keyspace.Installed", "case all(known, m, isExactly):\nreturn keyspace.Installed\ncase true:\nreturn keyspace.Awaited"},
	}},
	{"a freeze at a past epoch", "TestALateParcelOrOrderDoesNotReviveAHashSlotThatWentThereAndBack", []edit{
		{"store/session/move.go", " && r.Epoch+1 == ordered.Epoch", ""},
	}},
	{"pieces of two shipments mixed", "TestPiecesOfTwoShipmentsAreNeverMixed", []edit{
		{"store/session/move.go", "if p.shipment != string(op.Key) {", "if false {"},
	}},
	{"replies left behind", "TestAResentIDGetsItsFirstReplyAfterAMove", []edit{
		{"store/session/parcel.go", "replies: s.replies.clone(), ", ""},
	}},
	{"a moved reply keeps the source's deadline", "TestAResentIDGetsItsFirstReplyAfterAMove", []edit{
		{"store/session/parcel.go", "r.until = until", "_ = until"},
	}},
	{"the counter left behind", "TestVersionsAndFencesKeepGrowingAcrossAMove", []edit{
		{"store/session/parcel.go", "s.RaiseCounter(it.number)", ""},
	}},
	{"revoked floors left behind", "TestARevokedTokenStaysRevokedWhenItsSessionMoves", []edit{
		{"store/session/parcel.go", "s.raiseRevoked(uint16(it.hashSlot), it.number)", ""},
	}},
	{"reservations left behind", "TestARevokedTokenStaysRevokedWhenItsSessionMoves", []edit{
		{"store/session/parcel.go", "s.unpackRecord(&s.reservations, it.bytes)", ""},
	}},
	{"consumers left behind", "TestAGroupKeepsItsLastHashSlotsUntilItsEventsAreAcknowledged", []edit{
		{"store/session/parcel.go", "s.feed.adopt(it.bytes, s.now+time.Duration(it.number))", "false"},
	}},
	{"expiry goes on while a group drains", "TestAGroupGivesAwayItsLastHashSlotsThoughSessionsKeepExpiring", []edit{
		{"protocol/voter/propose.go", "l.helpDrain()", ""},
	}},
	{"expiry stops for an absent consumer", "TestAMoveThatWaitsForAnAbsentConsumerDelaysNoExpiry", []edit{
		{"protocol/voter/logtime.go", "case first >= d.owed:", "case first <= d.owed:"},
	}},
	{"a deadline in the source's log time", "TestNoSessionExpiresEarlyOrNeverByAMove", []edit{
		{"store/session/parcel.go", "r.deadline += s.now", ""},
	}},
	{"no time left taken for no expiry", "TestNoSessionExpiresEarlyOrNeverByAMove", []edit{
		{"store/session/parcel.go", "r.deadline -= p.since", "r.deadline = (r.deadline - p.since).Truncate(time.Millisecond)"},
	}},
	{"an overdue session packed", "store/session.TestAnOverdueSessionExpiresInTheSourceAndAFrozenOneDoesNot", []edit{
		{"store/session/parcel.go", "r.parse(t.at(at))", "r.parse(t.at(at))\nif r.deadline != 0 {\nr.deadline = max(r.deadline, p.since+1)\n}"},
	}},
	{"a frozen session expires in the source", "store/session.TestAnOverdueSessionExpiresInTheSourceAndAFrozenOneDoesNot", []edit{
		{"store/session/chores.go", " && !s.inTransit(s.deadlines.first().row)", ""},
	}},
	{"anchors not judged", "TestATakeOverCannotSkipAHashSlotThatMovesBehindIt", []edit{
		{"store/session/serves.go", "return Stale", "return OK"},
	}},
	{"an acknowledgement under any anchor", "TestAnAcknowledgementThatReachesAnotherGroupDiscardsNothing", []edit{
		{"store/session/serves.go", "if op.Fence != ms.digest &&", "if op.Kind != Acknowledge && op.Fence != ms.digest &&"},
	}},
	{"an anchor without epochs", "TestATakeOverCannotSkipAHashSlotThatMovesBehindIt", []edit{
		{"store/keyspace/anchor.go", "r.Group, r.Epoch)", "r.Group, 0)"},
	}},
	{"last hash slots that leave their events", "TestAGroupKeepsItsLastHashSlotsUntilItsEventsAreAcknowledged", []edit{
		{"store/session/move.go", "if !force && ", "if false && "},
	}},
	{"watches that outlive a move", "TestAWatchNoticesAKeyThatCameAndWentWhileItWasAway", []edit{
		{"store/session/move.go", "s.absences = absences{} // a key", "// a key"},
	}},
}
