//go:build full

package spec

var smallWitnessBounds = []check{
	{"witness", "ENTRIES=5"},
	{"witness", "ENTRIES=5 CHANGES START=1"},
	{"witness", "ENTRIES=4 CHANGES OPERATOR RECORDS=3"},
	{"witness", "ENTRIES=5 OPERATOR START=1 RECORDS=1"},
	{"witness", "ENTRIES=5 START=0"},
	{"witness", "ENTRIES=4 SAFETY_ONLY COPIED FIVE_SLOTS"},
	{"witness", "ENTRIES=4 SAFETY_ONLY IN_DOUBT"},
	{"witness", "ENTRIES=4 SAFETY_ONLY SHORT=1 DATA_SOUND START=1 RECORDS=1"},
	{"ownership", "MOVES=2 DISASTERS=1"},
	{"witness", "ENTRIES=4 FAR"},
	{"witness", "ENTRIES=4 FAR SAFETY_ONLY CHANGES START=1"},
	{"twosites", "WRITES=6"},
	{"twosites", "WRITES=6 WEST=2 COMMANDS=2"},
	{"parcel", ""},
	{"pledge", ""},
	{"salvage", ""},
	{"consumers", ""},
	{"rivals", ""},
	{"rivals", "LOST"},
	{"ownership", "MOVES=1 DISASTERS=3 REDO"},
	{"stale", ""},
	{"sharing", ""},
	{"bequest", "STOPS_FIRST"},
}

var largeWitnessBounds = []check{
	{"witness", "ENTRIES=6"},
	{"witness", "ENTRIES=6 CHANGES START=1"},
	{"witness", "ENTRIES=5 CHANGES OPERATOR RECORDS=3"},
	{"witness", "ENTRIES=6 OPERATOR START=1 RECORDS=1"},
	{"witness", "ENTRIES=6 START=0"},
	{"witness", "ENTRIES=5 SAFETY_ONLY COPIED FIVE_SLOTS"},
	{"witness", "ENTRIES=4 SAFETY_ONLY SHORT=7 WITNESS_SOUND CHANGES RECORDS=3"},
	{"witness", "ENTRIES=4 SAFETY_ONLY SHORT=1 DATA_SOUND CHANGES RECORDS=3"},
	{"witness", "ENTRIES=5 FAR"},
	{"witness", "ENTRIES=4 FAR CHANGES RECORDS=3"},
	{"ownership", "MOVES=2 DISASTERS=2"},
	{"ownership", "MOVES=3 DISASTERS=1"},
}

// SAFETY_ONLY turns off no_false_latch, which would otherwise fail first.
var witnessMutants = []mutant{
	{"a founder takes one record of two", check{"witness", "SAFETY_ONLY TAKES_ONE"}, "no_stale_answer"},
	{"a log fits one record of two", check{"witness", "SAFETY_ONLY FITS_ONE"}, "no_stale_answer"},
	{"a founder appends one tail of two", check{"witness", "SAFETY_ONLY ONE_TAIL"}, "no_stale_answer"},
	{"one cursor for both records", check{"witness", "SAFETY_ONLY ONE_CURSOR"}, "no_stale_answer"},
	{"a lower era takes a record", check{"witness", "SAFETY_ONLY ANY_ERA_TAKES"}, "no_stale_answer"},
	{"an era takes its record back", check{"witness", "SAFETY_ONLY TAKEN_BACK"}, "no_stale_answer"},
	{"a record in doubt keeps its owner", check{"witness", "SAFETY_ONLY IN_DOUBT STILL_OWNED"}, "no_stale_answer"},
	{"a lost record is refilled from its partner", check{"witness", "SAFETY_ONLY REFILLED_FROM_PARTNER"}, "no_stale_answer"},

	{"a dropped record's receipts count", check{"witness", "SAFETY_ONLY CHANGES DROPPED_BUT_USED"}, "no_stale_answer"},
	{"the list is as of the tail", check{"witness", "SAFETY_ONLY CHANGES LIST_FROM_TAIL"}, "no_stale_answer"},
	{"a founder believes its disk's list", check{"witness", "SAFETY_ONLY CHANGES LIST_FROM_DISK"}, "no_stale_answer"},
	{"a late note sets the list", check{"witness", "SAFETY_ONLY CHANGES START=1 LIST_FROM_LATE_NOTE"}, "no_stale_answer"},
	{"a new record is used at once", check{"witness", "SAFETY_ONLY CHANGES START=1 USED_AT_ONCE"}, "no_stale_answer"},
	{"a late Create brings back a deleted record", check{"witness", "SAFETY_ONLY CHANGES CREATED_AGAIN"}, "no_stale_answer"},
	{"enrolment fills the lists at once", check{"witness", "SAFETY_ONLY START=0 ENROLLED_AT_ONCE"}, "no_stale_answer"},

	{"any era gets receipts", check{"witness", "SAFETY_ONLY NO_FENCE"}, "no_stale_answer"},
	{"a read without a note", check{"witness", "SAFETY_ONLY READ_WITHOUT_NOTE"}, "no_stale_answer"},
	{"a note of an old term is accepted", check{"witness", "SAFETY_ONLY OLD_TERM_ACCEPTED"}, "no_stale_answer"},
	{"the last note to arrive wins", check{"witness", "SAFETY_ONLY LATEST_NOTE_WINS"}, "no_stale_answer"},
	{"a note keeps the grants", check{"witness", "SAFETY_ONLY GRANTS_KEPT"}, "no_stale_answer"},
	{"a deposed leader uses its own receipt", check{"witness", "SAFETY_ONLY ENTRIES=5 DEPOSED_USES_OWN_RECEIPT"}, "no_stale_answer"},
	{"an overwritten write is refused", check{"witness", "SAFETY_ONLY OPERATOR REFUSALS"}, "no_refused_write_is_shown"},
	{"any descendant fits", check{"witness", "SAFETY_ONLY OPERATOR ANY_DESCENDANT"}, "no_trial_is_served"},
	{"only the owner's founding fits", check{"witness", "NO_GRANTS"}, "no_false_latch"},
	{"logs rank by term alone", check{"witness", "RANKED_BY_TERM"}, "no_false_latch"},

	{"a base passes the far voters", check{"witness", "FAR BASE_AT_COMMIT"}, "far_site_has_all"},
	{"a far index of another term counts", check{"witness", "FAR FAR_BY_INDEX"}, "far_site_has_all"},
	{"one far disk is enough to take over", check{"witness", "FAR ONE_FAR_DISK"}, "far_site_has_all"},
	{"the far site takes over without the tails", check{"witness", "FAR TAILS_UNUSED"}, "far_site_has_all"},
	{"a note's list is ahead of its far base", check{"witness", "FAR SAFETY_ONLY CHANGES START=1 LIST_AS_APPLIED"}, "far_site_has_all"},
	{"the witnesses' majority is beside the group's", check{"twosites", "EAST=3 WEST=2 SAFETY_ONLY"}, "no_stale_answer"},
	{"the west takes over without a Take", check{"twosites", "NO_TAKE"}, "no_stale_answer"},
	{"the west takes over on a log that does not fit", check{"twosites", "WEST=2 COMMANDS=2 FIT_UNCHECKED"}, "no_stale_answer"},
	{"a site that returns protects at once", check{"twosites", "PROTECTED_AT_ONCE"}, "no_loss_while_protected"},

	{"a founder trusts its old reading of a missing record", check{"rivals", "LOST NO_REREAD"}, "one_era_answers"},
	{"a founder leaves a record that a later era has taken", check{"rivals", "STRAYS_LEFT"}, "one_era_answers"},
	{"a restart does without a dropped witness", check{"rivals", "WHOLE_SET_EXCUSES_SILENCE"}, "one_era_answers"},

	{"a later log must have outgrown every record", check{"stale", "OUTGROWS_BOTH"}, "later_log_is_offered"},
	{"whatever fits the records loses nothing", check{"stale", "FITTING_IS_LOSSLESS"}, "no_unlisted_loss"},
	{"a record keeps the names of an earlier count", check{"consumers", "OLD_NAMES_KEPT"}, "the_lost_are_told"},
	{"the names leave out those who have yet to be told", check{"consumers", "UNTOLD_LEFT_OUT"}, "the_lost_are_told"},
	{"a founder ignores the names", check{"consumers", "NEVER_NAMED"}, "the_new_are_not"},

	{"a founder does without its salvage", check{"salvage", "FOUNDED_WITHOUT_PIECES"}, "kept_or_given_up"},
	{"a copy is set aside before it is taken", check{"salvage", "HOLDER_FIRST"}, "kept_or_given_up"},
	{"a hash slot starts empty unasked", check{"salvage", "EMPTY_UNASKED"}, "kept_or_given_up"},

	{"two final notices excuse a split", check{"sharing", "NOTICES=2"}, "no_saved_write_is_lost"},
	{"an earlier voter's notice is final", check{"sharing", "ANY_INCARNATION"}, "no_saved_write_is_lost"},
	{"a notice on a swapped disk is final", check{"sharing", "ANY_NOTICE"}, "no_saved_write_is_lost"},

	{"holdings forget what is gone", check{"ownership", "DISASTERS=1 ONLY_OWNED_EPOCHS"}, "one_owner"},
	{"a parcel is sent before the freeze is settled", check{"ownership", "MOVES=1 DISASTERS=1 SENT_ON_A_TAIL"}, "one_owner"},
	{"a move is not announced", check{"parcel", "NO_ANNOUNCEMENT"}, "one_owner"},
	{"a parcel is sent on an old receipt", check{"parcel", "NO_NEW_RECEIPT"}, "one_owner"},
	{"recover ignores what a target's records await", check{"parcel", "RECORDS_NOT_READ"}, "one_owner"},
	{"pieces are sent before the announcement is settled", check{"parcel", "ANSWERED_UNSETTLED"}, "one_owner"},
	{"a target installs what an earlier era asked for", check{"parcel", "ANY_ERA_INSTALLS"}, "one_owner"},
	{"an old order founds a retired group", check{"parcel", "STALE_ORDER_FOUNDS"}, "one_owner"},
	{"recover cancels a freeze", check{"ownership", "MOVES=1 DISASTERS=1 FREEZE_CANCELLED"}, "one_owner"},
	{"recover believes a disk's holdings", check{"ownership", "MOVES=1 DISASTERS=1 DISK_BELIEVED"}, "one_owner"},
	{"one record settles a step", check{"ownership", "MOVES=1 DISASTERS=1 EITHER_SETTLES"}, "never_ownerless"},
	{"a parcel is confirmed before the install is settled", check{"ownership", "DISASTERS=1 CONFIRMED_ON_A_TAIL"}, "never_ownerless"},
	{"recover takes a freeze as finished", check{"ownership", "MOVES=1 DISASTERS=1 FREEZE_TAKEN_AS_FINISHED"}, "never_ownerless"},
	{"a move is made again beside its target's last era", check{"ownership", "MOVES=1 DISASTERS=1 REDO TARGET_RUNS_ON"}, "never_ownerless"},
	{"a fenced target's confirmation counts", check{"ownership", "MOVES=1 DISASTERS=1 REDO OLD_CONFIRMATIONS_COUNT"}, "never_ownerless"},
	{"a pledge needs no ballot", check{"pledge", "NO_BALLOTS"}, "one_owner"},
	{"better disks take a pledge back", check{"pledge", "PLEDGE_TAKEN_BACK"}, "one_owner"},
	{"a pledged source just gives a hash slot up", check{"pledge", "NOT_SENT_AGAIN"}, "never_ownerless"},
	{"a shrink bars no move", check{"ownership", "DISASTERS=1 NO_BAR"}, "never_ownerless"},
	{"recover reads one ceiling", check{"ownership", "MOVES=1 DISASTERS=1 ONE_CEILING"}, "fences_rise"},

	// Not broken rules: these show that the stated limits are real ones, and why a bequest and a short restart were rejected.
	{"a witness is copied", check{"witness", "SAFETY_ONLY COPIED"}, "no_stale_answer"},
	{"a ceiling is lost with its witness", check{"ownership", "DISASTERS=1 FENCES_WITH_A_LOST_WITNESS"}, "fences_rise"},
	{"each of two sites is told that the other is lost", check{"twosites", "COMMANDS=2"}, "no_stale_answer"},
	{"a short restart", check{"witness", "SAFETY_ONLY SHORT=1 START=1 RECORDS=1"}, "no_stale_answer"},
	{"a bequest", check{"bequest", ""}, "no_saved_write_is_lost"},
}

// These are no broken rules either. They show that the large bounds let a search get far enough.
var reachedAtLargeBounds = []mutant{
	{"a new era follows the replacement of a record", check{"witness", "ENTRIES=5 CHANGES RECORDS=3 REACH"}, "never_replaced"},
	{"one recover follows another", check{"rivals", "LOST REACH"}, "never_refounded"},
	{"a shrink follows moves", check{"ownership", "DISASTERS=1 REACH"}, "never_shrinks"},
}
