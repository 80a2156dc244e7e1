package main

const (
	inFleet    = "config/fleet."
	leftBehind = "TestAHostFromBeforeAPartingLearnsNoLaterCredential"
)

// bundleMutants break the rules by which the fleet's files travel.
var bundleMutants = []mutant{
	{"bundle: the longer history wins", inFleet + "TestASplitIsEndedByNamingBothParentsAndLosesNothing", []edit{
		{"config/bundle/order.go", "b.Includes(ancestor.ID()) &&", "b.Version() > ancestor.Version() &&"},
	}},
	{"bundle: a new operator's key outranks nothing", inFleet + "TestAThiefOfTheOperatorsKeyCannotKeepTheFleet", []edit{
		{"config/bundle/seal.go", "t.Revocations++", ""},
	}},
	{"bundle: an operator may go back to an old trust", inFleet + "TestAnOperatorCannotStandInForTheAuthority", []edit{
		{"config/bundle/order.go", "b.Trust.Serial > ancestor.Trust.Serial", "true"},
	}},
	{"bundle: any authority of the fleet's name", inFleet + "TestAForgedOrDamagedBundleChangesNothing", []edit{
		{"config/bundle/order.go", "return bytes.Equal(a.Key, b.Key)", "return bytes.Equal(a.Key, a.Key)"},
	}},
	{"bundle: a name that is added again revives its old certificates",
		inFleet + "TestNothingNewIsEncryptedToARevokedHostAndAllItsCertificatesAreRefused", []edit{
			{"config/fleet/members.go", "generation < member.Generation", "generation < member.Generation && member.Key == nil"},
		}},
	{"snapshots: a parting retires no credential", inFleet + leftBehind, []edit{
		{"config/fleet/oldsnapshots.go", "d.files[usersPath] = list.Text()", ""},
	}},
	{"snapshots: a host from before a parting learns later credentials", inFleet + leftBehind, []edit{
		{"config/fleet/oldsnapshots.go", "own == nil || !list.HasSuccessors()", "true || !list.HasSuccessors()"},
	}},
	{"snapshots: a merge retires nothing of the other side's", inFleet + "TestAMergeAcrossAPartingRetiresWhatOldHostsMayKnow", []edit{
		{"config/fleet/oldsnapshots.go", "append([]bundle.Files{d.before}, d.merged...)", "[]bundle.Files{d.before}"},
	}},
	{"snapshots: a witness that was left behind gives receipts", inFleet + "TestAWitnessOnTheHostsThatItHasLeftIsNotBelieved", []edit{
		{"config/fleet/oldsnapshots.go", "applies && hasMajorityOutside(hosts, members)", "false && applies && hosts == nil"},
	}},
	{"snapshots: a witness that has yet to leave gives none", inFleet + "TestAWitnessOnTheHostsThatItHasLeftIsNotBelieved", []edit{
		{"config/fleet/oldsnapshots.go", "> 0 && list.HasSuccessors()", "> 0"},
	}},
	{"snapshots: new users beside an old guard", inFleet + "TestAVoterJudgesWitnessesByTheFilesThatAdmitItsClients", []edit{
		{"config/fleet/users.go", "Store(new(witnessCheck(&list)))", "CompareAndSwap(nil, new(witnessCheck(&list)))"},
	}},
	{"snapshots: a second retirement ends the guard", inFleet + "TestRetiringAgainExposesNoCredential", []edit{
		{"config/users/retired.go", "if len(l.Retired) == 0 {", "if true {"},
	}},
	{"snapshots: a merge trusts a side that had no guard", inFleet + "TestAMergeRetiresWhatWasMadeWithoutTheList", []edit{
		{"config/fleet/oldsnapshots.go", "retires || len(had.Retired) == 0 || len(list.WitnessHosts) > 0 && !wasApart", "retires"},
	}},
	{"snapshots: a password that is given back passes for new", inFleet + "TestAPasswordThatIsGivenBackIsNotTakenForANewOne", []edit{
		{"config/users/retired.go", "len(l.Retired) > 0 && !slices.Contains(l.Default, h)", "false"},
	}},
	{"snapshots: an emptied host passes the guard with its old key", inFleet + "TestAnEmptiedHostIsKeptForTheWitnessesOnlyWithANewKey", []edit{
		{"config/fleet/oldsnapshots.go", "key != nil && key.Equal(have[host].Key)", "key == nil && key.Equal(have[host].Key) && false"},
	}},
	{"snapshots: a leader with old credentials serves relayed reads", "serve/frontend.TestNoReadIsRelayedToALeaderThatKnowsOnlyRetiredCredentials", []edit{
		{"serve/frontend/relay.go", "&& !u.Accepts(successor)", "&& false"},
	}},
}
