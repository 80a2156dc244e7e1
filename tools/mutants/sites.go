package main

var siteMutants = []mutant{
	{"a witness on its groups' hosts restarts beside survivors", "TestAWitnessThatSharesHostsLatchesIfThreeComeBackBesideTwo", []edit{
		{"protocol/evidence/verdict.go", "v.doubtSharing(policy.Sharing, best.Roster)", ""},
	}},
	{"voters that were cut off forget it when they restart", "TestVotersThatWereCutOffFromSharedHostsRememberItThroughARestart", []edit{
		{"protocol/voter/split.go", "manifest.Split = split", "_ = split"},
		{"protocol/voter/split.go", "if split == m.dir.Manifest.Split {", "if true {"},
	}},
	{"three shared hosts forget that they ran alone", "TestASnapshotOfThreeSharedHostsRemembersThatTheyRanAlone", []edit{
		{"protocol/voter/split.go", "possible <= l.Roster.Shape().Quorum()", "possible < l.Roster.Shape().Quorum()"},
	}},
	{"shared hosts: only the leader remembers a split", "TestSharedHostsThatRanAloneRememberItWithoutTheirLeadersDisk", []edit{
		{"protocol/voter/member.go", "m.fourth = body.Fourth()", "m.fourth = message.FourthKeepsUp"},
	}},
	{"shared hosts: a new leader forgets a split", "TestSharedHostsThatRanAloneRememberItThroughAnElection", []edit{
		{"protocol/voter/split.go", "case sure > l.Roster.Shape().Quorum():", "case sure > 0 && possible > l.Roster.Shape().Quorum():"},
	}},
	{"shared hosts: a stalled disk counts as a fourth", "TestSharedHostsRememberThatTheyRanBesideTwoStalledDisks", []edit{
		{"protocol/voter/split.go", " && l.keepsUp(voter)", ""},
	}},
	{"shared hosts: two notices excuse a split", "TestTwoShutdownNoticesDoNotVouchForSharedHosts", []edit{
		{"protocol/evidence/sharing.go", "!v.Shape.Commits(final)", "!v.Shape.Commits(final+1)"},
	}},
	{"shared hosts: no notice excuses a split", "TestThreeSharedHostsThatShutDownRestartUnaidedBesideTwoThatRanOn", []edit{
		{"protocol/evidence/sharing.go", "!v.Shape.Commits(final)", "final >= 0"},
	}},
	{"shared hosts: a notice vouches for a shorter log", "TestNoticesThatWereCopiedBesideShorterLogsDoNotVouchForSharedHosts", []edit{
		{"protocol/evidence/sharing.go", " && n.End.Compare(s.Last) <= 0", ""},
	}},
	{"shared hosts: a notice vouches for a log of an earlier term", "protocol/evidence.TestANoticeVouchesOnlyForTheLogThatItNames", []edit{
		{"protocol/evidence/sharing.go", "n.End.Compare(s.Last) <= 0", "n.End.Index <= s.Last.Index"},
	}},
	{"shared hosts: three disks may lack a promise", "TestColdSnapshotsOfSharedHostsLatchBesideTwoThatOnlyPromised", []edit{
		{"protocol/evidence/sharing.go", "v.Shape.Blocks(lacking)", "v.Shape.Blocks(lacking-1)"},
	}},
	{"shared hosts: three disks may lack a commit", "TestThreeSharedHostsThatLackACommitOfTheOtherTwoLatch", []edit{
		{"protocol/evidence/sharing.go", "ends[roster.SpareSlots] < commit", "ends[roster.SpareSlots] < commit && false"},
	}},
	{"shared hosts: a claimant's notice is final", "protocol/evidence.TestOnlyFinalNoticesOfTheLatestVotersExcuseASplit", []edit{
		{"protocol/evidence/sharing.go", " && n.Final", ""},
	}},
	{"three disks vouch for a witness's records", "TestRecordsFromThreeDisksRestartNoGroup", []edit{
		{"protocol/orders/plan.go", "len(others) >= roster.CurrentSlots", "len(others) >= roster.CurrentSlots-1"},
	}},
	{"a record in doubt keeps its list", "TestRecordsFromThreeDisksRestartNoGroup", []edit{
		{"store/witness/doubt.go", "stale.List = List", "_ = List"},
	}},
	{"a record in doubt keeps its owner", "TestARecordInDoubtGivesNoReceiptAndIsReplaced", []edit{
		{"store/witness/doubt.go", "stale.Owner.ID = ", "_ = "},
	}},
	{"a record in doubt is taken in place of a sound one", "TestARecoveryFencesTheSoundRecordBesideOneInDoubt", []edit{
		{"protocol/evidence/records.go", "&& !other.IsInDoubt()", "&& false"},
		{"protocol/evidence/records.go", "s.Whole() && r.Owner.Era <=", "r.Owner.Era <="},
	}},
	{"a site that serves is lost", "operate/sites.TestTheWrongZoneIsNotLost", []edit{
		{"operate/sites/standins.go", "s.Voter.In(site) && !l.isLost(s.Voter)", "false"},
	}},
	{"a site's stand-ins outnumber a group's own slots", "operate/sites.TestAGroupThatHasLostItsMajorityGetsNoStandIn", []edit{
		{"operate/sites/standins.go", " || l.isBeyondHelp(g)", ""},
	}},
	{"a site's loss leaves a host that cannot be spared", "operate/sites.TestAfterAnyZoneIsLostEveryGroupCanSpareAnyHost", []edit{
		{"operate/sites/standins.go", "len(voters) - sameHost", "len(voters)-min(sameHost, 1)"},
	}},
	{"a site's stand-in is relieved while a slot is vacant", "operate/sites.TestAReturnFillsTheVacantSlotBeforeItRelievesAStandIn", []edit{
		{"operate/sites/steps.go", "[]bool{true, false}", "[]bool{false, true}"},
	}},
}
