package main

const searchModel = "store/session.TestSearchesAgreeWithAPlainModel"

// searchMutants break the rules of searches, lookups and puts.
var searchMutants = []mutant{
	{"a search that trusts a half-built index", searchModel, []edit{
		{"store/session/candidates.go", "min(to, c.end, c.table.tags.end())", "min(to, c.end)"},
	}},
	{"a search that joins two ranges of a tag with several values", searchModel, []edit{
		{"store/session/candidates.go", " && !c.table.tags.mayRepeat(least)", ""},
	}},
	{"a search whose cursor shows other users' tags", "store/session.TestCursorsTellAUserNothingOfOthersTags", []edit{
		{"store/session/read.go", "visible || !q.blind", "true"},
	}},
	{"a search by hash tag that goes on after a move", "store/session.TestACursorFromAnotherEpochOfItsHashSlotIsStale", []edit{
		{"store/session/find.go", "s.scanWhile(epoch, ", "s.scanWhile(0*epoch, "},
	}},
	{"a search by a lookup before the repair", "store/session.TestALookupListsItsKeysUntilTheyAreTooMany", []edit{
		{"store/session/recoveries.go", " || op.Kind == Lookup", ""},
	}},
	{"a search by a lookup that a write has let go of", "TestRandomSearches", []edit{
		{"store/session/lookup.go", "if !l.isLookup() || slices", "if !l.isLookup() || len(wanted) < 2 && slices"},
	}},
	{"a put that remembers its lack of a token", "store/session.TestARepeatedPutMayHaveOtherTokens", []edit{
		{"store/session/replies.go", "res.Status == Needs {", "false {"},
	}},
	{"a put over an owner's session", "store/session.TestOnlyAFenceChangesAnOwnersSession", []edit{
		{"store/session/put.go", "case len(e.owner) > 0:", "case false:"},
	}},
	{"lookups: a plain tag is left out unasked", "serve/frontend.TestALookupListsAPlainTagOrSaysThatItCannot", []edit{
		{"store/session/lookup.go", "len(op.Labels) > 0", "false"},
	}},
	{"lookups: the proxy trusts an older voter's list", "serve/proxy.TestALookupFindsAPlainTagThatAnOlderVoterLeavesOut", []edit{
		{"serve/proxy/find.go", "err == nil || bytes.HasPrefix(", "bytes.HasPrefix("},
	}},
}
