package main

var dateMutants = []mutant{
	{"dates: a leader trusts its own clock", "TestAMinorityOfWrongClocksDecidesNoDate", []edit{
		{"protocol/voter/clocks.go", "if r.expires != 0 {", "if false {"},
	}},
	{"dates: an outvoted clock counts again once it is silent", "TestADeadVotersFastClockStaysOutvoted", []edit{
		{"protocol/voter/clocks.go", "min(date, cmp.Or(r.limit, date))", "date"},
	}},
	{"dates: a silent clock counts", "TestADeadVotersClockEndsNoSessionEarly", []edit{
		{"protocol/voter/clocks.go", "if enoughAnswer && ", "if false && enoughAnswer && "},
	}},
	{"dates: a voter that outvotes a slower clock asks no sooner", "TestADeadVotersClockEndsNoSessionEarly", []edit{
		{"protocol/voter/clocks.go", "own-r.latest > clocksSlack", "false"},
	}},
	{"dates: an old comparison fires a timer", "TestATimerThatSeemsDueWaitsForTheClocksAsTheyAreNow", []edit{
		{"protocol/voter/clocks.go", "c.readings[slot].overdue = now\n", "_ = slot\n"},
	}},
	{"dates: a voter's own leap counts before it has asked again", "TestAFastClockOfTheLeaderCompletesNoMajorityOfEarlierReadings", []edit{
		{"protocol/voter/clocks.go", "min(own, cmp.Or(c.ownThen, own))", "own"},
	}},
	{"dates: two clocks of three leave no doubt", "TestTwoSlowClocksAmongThreePutTheDateInDoubt", []edit{
		{"protocol/voter/clocks.go", "dates[min(len(dates), c.shape.Quorum())-1]", "dates[len(dates)/2]"},
	}},
	{"dates: a date that was refused holds back the next", "TestNoReadOvertakesADateThatPassedWhileTheLeaderLackedReceipts", []edit{
		{"protocol/voter/logtime.go", "if l.Sessions.Restoration().Closed || l.unwitnessed {", "if false {"},
	}},
	{"held births: the leader never tells the store the date", "TestClocksThatWereAheadForAWhileRefuseNoNewIDWhenThatTimeComes", []edit{
		{"protocol/voter/logtime.go", "l.Sessions.NeedsReckoning(date) {", "false {"},
	}},
	{"held births: their replies are forgotten", "store/session.TestADatedIDAppliesOnceWhateverDatesTheStoreIsTold", []edit{
		{"store/session/held.go", "s.held.replies.add(*r)", ""},
	}},
	{"held births: a parcel leaves them out", "store/session.TestADatedIDAppliesOnceWhateverDatesTheStoreIsTold", []edit{
		{"store/session/parcel.go", "frozenAt = 0", "_ = frozenAt"},
	}},
	{"held births: they are held before their parcel's replies have come", "store/session.TestNoBirthIsHeldAheadOfTheRepliesOfItsParcel", []edit{
		{"store/session/held.go", "p.phase == unpacking", "false"},
	}},
	{"held births: only the replies of their own second are kept", "store/session.TestNoBirthIsHeldAheadOfTheRepliesOfItsParcel", []edit{
		{"store/session/held.go", "h.first = min(h.first, c.until)", "h.first, h.last = min(h.first, c.until), c.until"},
	}},
	{"dates: a clock that is at all fast says nothing", "TestDelayedAnswersAboutTheTimeLengthenNoExpiry", []edit{
		after("protocol/voter/clocks.go", "off := (own - nearest).Abs()", "\nif own > r.latest { off = time.Hour }"),
	}},
}
