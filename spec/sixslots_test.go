//go:build full

package spec

var smallBoundsOfSix = []check{
	{"handoff", "SLOTS=6 TERMS=2 ENTRIES=4"},
	{"handoff", "SLOTS=6 TERMS=2 ENTRIES=4 HANDOFFS=2 ADMITTED_EARLIER"},
	{"handoff", "SLOTS=6 WIDEN TERMS=2 ENTRIES=4 ADMITTED_EARLIER"},
	{"rollcall", "SLOTS=6 TERMS=2"},
	{"rollcall", "SLOTS=6 TERMS=2 ROLL=6 UNSOUND=3"},
	{"rollcall", "SLOTS=6 WIDEN TERMS=2"},
	{"widen", "TERMS=3"},
}

var largeBoundsOfSix = []check{
	{"handoff", "SLOTS=6 WIDEN TERMS=2 ENTRIES=5"},
	{"rollcall", "SLOTS=6 TERMS=3"},
	{"rollcall", "SLOTS=6 WIDEN TERMS=3"},
}

var mutantsOfSix = []mutant{
	{"six slots and no ballast", check{"handoff", "SLOTS=6 NO_BALLAST"}, "a_quorum_is_current"},
	{"two of six slots vacant", check{"handoff", "SLOTS=6 TWO_VACANT HANDOFFS=2 ADMITTED_EARLIER"}, "a_quorum_is_current"},
	{"three of six slots save", check{"rollcall", "SLOTS=6 SAVE=3 LOSS_ONLY"}, "no_saved_write_is_lost"},
	{"three of six slots elect", check{"rollcall", "SLOTS=6 ELECT=3"}, "one_author_a_term"},
	{"three of six slots seat", check{"rollcall", "SLOTS=6 SEAT=3"}, "no_stale_handoff"},
	{"a fourth slot is merely awaited", check{"rollcall", "SLOTS=6 SEAT=3 ELECT=3 LOSS_ONLY"}, "no_saved_write_is_lost"},
	{"a roll call of four of six slots", check{"rollcall", "SLOTS=6 ROLL=4 LOSS_ONLY"}, "no_saved_write_is_lost"},
	{"an heir promises among six slots", check{"rollcall", "SLOTS=6 HEIR_PROMISES LOSS_ONLY"}, "no_saved_write_is_lost"},
	{"a roll call of six outlasts handoffs", check{"rollcall", "SLOTS=6 LOGS_MAY_GROW"}, "one_author_a_term"},
	{"a roll call of five outlasts a widening and handoffs", check{"rollcall", "SLOTS=6 WIDEN LOGS_MAY_GROW"}, "one_author_a_term"},
	{"a sixth slot answers for a log of five", check{"rollcall", "SLOTS=6 WIDEN SIXTH_COUNTS_AT_ONCE LOSS_ONLY"}, "no_saved_write_is_lost"},
	{"a sixth slot counts before it is seated", check{"widen", "TERMS=3 SIXTH_COUNTS_AT_ONCE"}, "no_saved_write_is_lost"},

	// Not a broken rule: this shows that the assumption is needed.
	{"three unsound slots and one left out", check{"rollcall", "SLOTS=6 UNSOUND=3 LOSS_ONLY"}, "no_saved_write_is_lost"},
}
