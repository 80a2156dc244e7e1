package main

const noticeTest = "TestAClaimantThatShutsDownKeepsTheNoticeOfItsSeatedKey"

var noticeMutants = []mutant{
	{"a shutdown notice replaces the one before", noticeTest, []edit{
		{"protocol/datadir/datadir.go", "if m.Shutdown == nil {", "if true {"},
	}},
	{"a claimant exits before it has stored a shutdown notice", noticeTest, []edit{
		{"protocol/voter/shutdown.go", "v.dir.Own == nil && c.shutdown != nil", "false && c.shutdown != nil"},
	}},
	{"a promiser waits out a roll call that has lost", "TestThePromisersOfARollCallThatHasLostDoNotWaitItOut", []edit{
		{"protocol/voter/promiser.go", "if p.losesTo(m.Sender.Era) {", "if false {"},
	}},
}
