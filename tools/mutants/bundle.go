package main

const inFleet = "config/fleet."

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
}
