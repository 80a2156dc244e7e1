package main

const (
	closings  = "store/session.TestAGroupIsClosedUntilALaterRepairInAnyOrderOfNewsParcelsAndForgeries"
	heirMoves = "TestAnInheritedAliasIsNotFreedWhenItsSessionMoves"
	oneHeir   = "store/session.TestAnAliasHasOneHeir"
)

// aliasMutants break the rules by which a transaction passes an alias on.
var aliasMutants = []mutant{
	{"aliases that are open after a lossy recover", "TestALossyRecoverClosesAliasesUntilTheirRepair", []edit{
		{"protocol/voter/founding.go", "f.order != nil && f.order.Lossy", "false"},
	}},
	{"aliases that are listed after a lossy recover", "store/session.TestAClosedGroupListsNoAliasAndDelaysPassingOneOn", []edit{
		{"store/session/read.go", "s.recoveries.withholds(op, res)", "false"},
	}},
	{"aliases that a parcel reopens", closings, []edit{
		{"store/session/parcel.go", "s.recoveries.hear(", "s.recoveries.obey("},
	}},
	{"aliases that the repair of another recovery with that number reopens", closings, []edit{
		{"store/session/recoveries.go", " && r.ID == other.ID", ""},
	}},
	{"aliases that the repair of one of two recoveries reopens", closings, []edit{
		{"store/session/recoveries.go", "if ok && !known.Repaired {", "if ok && false {"},
	}},
	{"a repair that guesses who keeps an alias", "operate/aliases.TestASessionLosesAnAliasOnlyIfItAloneCanHaveGivenItUp", []edit{
		{"operate/aliases/contest.go", "if holder {", "other = other && !holder\n\tif holder {"},
	}},
	{"a loss that an upgrade hides", "operate/recovery.TestInAnyOrderOfRollbacksMovesAndUpgradesNoLiveSessionLosesAnAliasToOneThatHadEnded", []edit{
		{"operate/admin/doubts.go", "return g.Roster.MayHideLoss(", "return g.Roster.Level < session.RecoveriesLevel && g.Roster.MayHideLoss("},
	}},
	{"a loss that empty disks hide", "operate/recovery.TestALossThatNoRosterShowsIsDoubtedInAFleetThatBeganBelowLevel4", []edit{
		{"operate/admin/doubts.go", "!g.Roster.BeganAccounted &&", "false &&"},
	}},
	{"a loss that only the folder has noted", "operate/recovery.TestTheFoldersNoteKeepsALossInDoubtThatNoRosterShows", []edit{
		{"operate/recovery/aliases.go", "hasMoved && len(a.notes) > 0 ||", ""},
	}},
	{"a loss that only a move hints at", "operate/recovery.TestALossThatNeitherADiskNorTheFolderShowsTakesNoAliasFromALiveSession", []edit{
		{"operate/aliases/contest.go", " && !d.HasMoved(c.Other)", ""},
	}},
	{"a code that outlives its incident", "operate/recovery.TestAnOperatorsCodeDoesNotOutliveTheNextRecoveryOrMove", []edit{
		{"operate/aliases/contest.go", "c.rivalOf(loser), c.Incident)", `c.rivalOf(loser), "")`},
	}},
	{"a marker that a revocation leaves as it is", "store/session.TestAFloorIsNotLoweredPastATokenThatWasRevokedMeanwhile", []edit{
		{"store/session/alias.go", "floor++ // see Marker", ""},
	}},
	{"a write takes over a reservation without revoking it", "store/session.TestAWriteReservesAllOfItsAliasesOrNone", []edit{
		{"store/session/localalias.go", "s.revokeToken(Label{Name: alias, Slot: uint16(keyspace.HashSlot(alias)), Token: e.version})", ""},
	}},
	{"spared: a revocation that is no longer recent is forgotten", "store/session.TestNoRevokedTokenIsEverSpared", []edit{
		{"store/session/revocations.go", "max(settled, oldest.token)", "settled"},
	}},
	{"spared: a floor that a repair has raised spares tokens", "store/session.TestNoRevokedTokenIsEverSpared", []edit{
		{"store/session/alias.go", "delete(s.revocations.settled, slot)", ""},
	}},
	{"spared: a repair's revocation spares tokens", "store/session.TestARepairOrAMoveSparesNoToken", []edit{
		{"store/session/alias.go", "op.Flags&Repairs != 0", "false"},
	}},
	{"a take ignores a quarantine", "store/session.TestAQuarantineKeepsAValueFromOthersUntilItEnds", []edit{
		{"store/session/pool.go", "quarantine > 0 {", "quarantine < 0 {"},
	}},
	{"a take does not wait for a repair", "store/session.TestAPoolWaitsForTheRepairOfAliases", []edit{
		{"store/session/recoveries.go", " || op.Kind == TakeFromPool", ""},
	}},
	{"a repeated take gives a token for a later pool's value", "store/session.TestARepeatedTakeGivesNoTokenForAnotherPoolsValue", []edit{
		{"store/session/pool.go", "pool.fence > res.Version", "pool.fence == 0"},
	}},
	{"an heir that a look-up misses", heirMoves, []edit{
		{"store/session/read.go", "return s.getHeir(op, res)", "return NotFound"},
	}},
	{"an heir's alias revoked", heirMoves, []edit{
		{"store/session/alias.go", " || s.hasHeir(op.Key, l.Name)", ""},
	}},
	{"an heir's alias added with the old token", heirMoves, []edit{
		{"store/session/alias.go", "case passed, s.hasHeir(op.Key, l.Name):", "case passed:"},
	}},
	{"an heir to an alias that is kept", oneHeir, []edit{
		{"store/session/inherit.go", "!kept.Has(l)", "len(kept) >= 0"},
	}},
	{"two heirs to one alias", oneHeir, []edit{
		{"store/session/inherit.go", "claims[local] == 1", "claims[local] > 0"},
	}},
}
