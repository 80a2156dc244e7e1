package main

// healingMutants break the rules on a slot's heir, and on how long a fenced group waits.
var healingMutants = []mutant{
	{"healing: an heir answers a survey", "TestAnHeirIsNoSlotOfARollCallUntilItIsAdmitted", []edit{
		{"protocol/voter/promise.go", " || v.abstains()", ""},
	}},
	{"healing: a voter whose disk hangs keeps its heir out", "TestAnEmptyProcessTakesTheSlotOfAVoterWhoseDiskHangs", []edit{
		{"protocol/voter/contest.go", "if m.writer.timer.Hangs() {", "if false {"},
	}},
	{"healing: an heir is stopped on its clone's word", "operate/heirs.TestAClonesRefusalDoesNotStopTheOriginal", []edit{
		{"operate/heirs/heirs.go", " && runsHere(status.Self)", ""},
	}},
	{"healing: an heir with a log abstains", "TestAnHeirThatHasALogComesBackFromAPowerCut", []edit{
		{"protocol/voter/voter.go", "v.unproven = false", ""},
	}},
	{"healing: a pause gives a fenced group to copies", "TestAFencedGroupOutwaitsAPauseOfFortySeconds", []edit{
		{"protocol/evidence/verdict.go", "!policy.OutlastsPause(v.Records.Quiet)", "false"},
	}},
	{"healing: a fenced group waits for the dead", "TestAFencedGroupWaitsItsMinuteOnlyForVotersThatMayBeAlive", []edit{
		{"protocol/evidence/verdict.go", "apart.MayRunUnseen && !policy", "!policy"},
		{"protocol/evidence/verdict.go", "apart.Doubts[0].Text", `"some are silent"`},
	}},
	{"healing: a witness's election begins the minute again", "TestAFencedGroupsMinuteOutlastsItsWitnessesElections", []edit{
		{"tuning/timers/lull.go", "!(l.wasRecent && next.wasRecent)", "!next.wasRecent"},
	}},
	{"healing: the minute runs while the originals serve", "TestVotersThatHaveLongBeenCutOffOutwaitAPauseToo", []edit{
		{"tuning/timers/lull.go", " && !(l.wasRecent && next.wasRecent)", ""},
	}},
	{"healing: the first to wake ends a fenced survey", "protocol/evidence.TestAFencedSurveyWaitsForTheOthersOnceOneOfThreeHasWoken", []edit{
		{"protocol/evidence/verdict.go", "v.Unaccounted = apart.Unaccounted", "if apart.MayRunUnseen { v.Unaccounted = apart.Unaccounted }"},
	}},
	{"healing: a voter that restarts goes on counting as silent", "operate/heirs.TestAnHeirWaitsForOneIncumbentsWholeSilence", []edit{
		{"operate/heirs/vigil.go", " || s.report == silent && s.incumbent != w.incumbent", ""},
	}},
	{"healing: an heir's files are set aside on a leader's word", "operate/heirs.TestAnHeirGoesOnlyOnAQuorumsWord", []edit{
		{"operate/heirs/vigil.go", "isSuperseded := w.wasRefused ||", "isSuperseded := w.wasRefused || s.report == heard ||"},
	}},
}
