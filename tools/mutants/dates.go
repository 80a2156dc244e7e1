package main

var dateMutants = []mutant{
	{"dates: a leader trusts its own clock", "TestAMinorityOfWrongClocksDecidesNoDate", []edit{
		{"protocol/voter/clocks.go", "if r.expires != 0 {", "if false {"},
	}},
	{"dates: an outvoted clock counts again once it is silent", "TestADeadVotersFastClockStaysOutvoted", []edit{
		{"protocol/voter/clocks.go", "min(date, cmp.Or(r.limit, date))", "date"},
	}},
	{"dates: a silent clock stops counting", "TestADeadVotersRightClockStillOutvotesTwoSlowOnes", []edit{
		{"protocol/voter/clocks.go", "if r.expires != 0 {", "if now < r.expires {"},
	}},
	{"dates: a voter's own leap counts before it has asked again", "TestAFastClockOfTheLeaderCompletesNoMajorityOfEarlierReadings", []edit{
		{"protocol/voter/clocks.go", "min(own, cmp.Or(c.ownThen, own))", "own"},
	}},
	{"dates: two clocks of three leave no doubt", "TestTwoSlowClocksAmongThreePutTheDateInDoubt", []edit{
		{"protocol/voter/clocks.go", "dates[min(len(dates), roster.Quorum)-1]", "dates[len(dates)/2]"},
	}},
	{"dates: a clock that is at all fast says nothing", "TestDelayedAnswersAboutTheTimeLengthenNoExpiry", []edit{
		after("protocol/voter/clocks.go", "off := (own - nearest).Abs()", "\nif own > r.latest { off = time.Hour }"),
	}},
}
