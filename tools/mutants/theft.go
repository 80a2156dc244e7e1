package main

// theftMutants break the rules that keep one certificate from stopping a data group.
var theftMutants = []mutant{
	{"pass: any will do", "TestOneCertificateChangesNoRecord", []edit{
		{"store/witness/table.go", "case !t.permits(q):", "case false:"},
	}},
	{"pass: a Create needs none", "TestOneCertificateChangesNoRecord", []edit{
		{"store/witness/pass.go", "q.Op != Create || g == nil", "true || g == nil"},
	}},
	{"pass: any proof stands in for it", "TestOneCertificateChangesNoRecord", []edit{
		{"store/witness/request.go", "len(q.Proof) > 0 || ", ""},
	}},
	{"pass: an old order stands in for it", "TestOneCertificateChangesNoRecord", []edit{
		{"protocol/voter/keeper.go", "era == order.Ballot.Term", "era > 0"},
	}},
	{"pass: a recover makes a new one", "TestARecoverFromEmptyDisksGetsThePassBack", []edit{
		{"protocol/voter/takeover.go", "t.pass = reply.Pass", ""},
	}},
	{"one slot's word of a fork latches a data group", "TestOneCertificateLatchesNoDataGroupWithAFalseFork", []edit{
		{"protocol/voter/gate.go", "m.reports.Forked(*f)", "true"},
	}},
	{"one slot's rival roster latches a data group", "TestOneCertificateLatchesNoDataGroupWithAFalseFork", []edit{
		{"protocol/voter/gate.go", "m.reports.Confirm(r, forked)", "true"},
	}},
	{"no fork latches a data group", "TestErasThatRolledBackWitnessesHaveForkedLatchWhenTheyMeet", []edit{
		{"protocol/voter/gate.go", "m.reports.Confirm(r, forked)", "false"},
	}},
	{"a stranger's refusal is believed", "TestForgedRefusalsLatchNoRestartOfADataGroup", []edit{
		{"protocol/voter/claimant.go", "own.Includes(leader)", "true"},
	}},
	{"an unconfirmed refusal outweighs the records", "TestForgedRefusalsLatchNoRestartOfADataGroup", []edit{
		{"protocol/evidence/refusal.go", "if v.vouchedFor(best) {", "if false {"},
	}},
}
