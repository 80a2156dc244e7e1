/* One data group and its records, each of which is linearizable and is kept by a witness.
 *
 * This assumes what handoff.pml shows of one era: a leader holds all that its era has committed.
 * It assumes nothing about the voters' disks. A roll call may begin at any moment, from any log that
 * there has ever been, and stops nobody: every leader of every era lives on with a quorum of its own.
 * So nothing rests on how long a fenced roll call waits.
 * Any number of founders may be between their two Takes. A note may arrive late, twice or never.
 * A lost witness is a record that takes no more steps, and a dropped record goes on answering. */

#ifndef ENTRIES
#define ENTRIES 4
#endif
#ifndef START
#define START 3     /* the first list, as a set: 3 is a pair, 1 is one witness, 0 is a group to be enrolled */
#endif
#ifndef RECORDS
#define RECORDS 2   /* records that are ever made; none is used twice */
#endif
/* CHANGES lets leaders change the list. OPERATOR adds recovers and trials. COPIED lets record 0 go back or
 * exist twice, and IN_DOUBT lets it go back with no owner and a partner that never existed.
 * With FAR two voters are at a second site, and a note's base is an entry that one of them has stored.
 * With FIVE_SLOTS each roll call is one of rollcall.pml: it ends the earlier eras, and misses no commit.
 *
 * SHORT is for a rejected design (journal/short-restart.md).
 * It is the set of records whose witnesses may restart without all their slots, any number of times. It has two cases:
 *   WITNESS_SOUND   the witness loses nothing by that, and nothing is assumed of the group's disks
 *   DATA_SOUND      the witness's old life runs on beside the new, and each roll call has at most two unsound slots */

#include "common.pml"

/* Entries are numbered as they are made. A term is named by its first entry, and an era by its founding,
 * whose number is reserved when its roll call begins. */
byte made = 1;
byte log[ENTRIES + 1];       /* the set of entries up to this one; 0 for a founding that is not made yet */
byte term[ENTRIES + 1];
byte era[ENTRIES + 1];
byte list[ENTRIES + 1];      /* the records that a note with this base names */
byte uses[ENTRIES + 1];      /* those whose receipts count for this entry */

/* What the leader of a term knows. Each is an entry of that term, or 0. */
byte last[ENTRIES + 1];
byte commit[ENTRIES + 1];
byte receipt[ENTRIES + 1];
byte joined;                 /* the records for which some leader has had the receipt that allows USE */

typedef Founder {
	byte from;    /* its best log */
	byte wants;   /* the records that it means to take */
	byte has;
	byte loses;   /* what its plan lists as lost */
	bool waived   /* it is a recover */
};
Founder call[ENTRIES + 1];

typedef Record {
	byte owner;    /* the only era that is given receipts; 0 if the record has not been made */
	byte granted;  /* the eras that have taken it since the last note */
	byte names;    /* the list as of base */
#ifdef SHORT
	byte doubt;    /* 0, TAKEN or UNOWNED */
#endif
	byte base;     /* a committed entry */
	byte end       /* it keeps the entries after base and up to this one, which are all of base's term */
};
Record rec[RECORDS];
Record copy;
byte newest;                 /* with FIVE_SLOTS, every era before this one has stopped */

#ifdef SHORT
#define TAKEN   1
#define UNOWNED 2
Record other[RECORDS];       /* each record in the life of its witness that is not answering just now */
byte vouching;               /* the eras whose roll calls had all five slots, and may take records in doubt */
byte stored, deserted;       /* those whose founding all five have stored, and those that one left before it had */
bool never_vouched = true;
#endif

#ifdef FAR
byte far[2];                 /* the last entry of each far voter, the better first */
byte spread[ENTRIES + 1];    /* by term, the last entry of that term that a far voter has stored */
bool far_site_has_all = true;
#endif

byte trials;                 /* eras that were founded apart from the fleet */
byte shown;                  /* the entries whose effect a client may have seen */
byte given_up;               /* those that a confirmed plan has listed as lost */

bool no_stale_answer = true;
bool no_fork = true;
bool no_trial_is_served = true;
bool no_false_latch = true;
bool never_replaced = true;
bool no_refused_write_is_shown = true;
byte refused;                /* entries whose clients were told that they had not been applied */

#define KEPT     (shown & ~given_up)
#define REAL(e)  (log[e] && !HAS(trials, era[e]))
#define LEADS(t) (term[t] == t)
#define ROOM     (made < ENTRIES)
#define R        rec[w]

#ifdef RANKED_BY_TERM
#define RANK(e) (16 * term[e] + (e))
#else
#define RANK(e) (256 * era[e] + 16 * term[e] + (e))
#endif

/* ---- Record w ---- */

#ifdef NO_FENCE
#define OWNS(t) R.owner
#elif defined(SHORT) && !defined(STILL_OWNED)
#define OWNS(t) (era[t] == R.owner && R.doubt != UNOWNED && !HAS(deserted, era[t]))
#else
#define OWNS(t) (era[t] == R.owner)
#endif
#ifdef OLD_TERM_ACCEPTED
#define ACCEPTS(t) OWNS(t)
#else
#define ACCEPTS(t) (OWNS(t) && (era[R.base] != era[t] || term[R.base] <= t))
#endif

#define REACHES(x) (era[x] == era[R.base] && RANK(x) >= RANK(R.base))
#if defined(NO_GRANTS)
#define FITS(x) (REACHES(x) || era[x] == R.owner && era[x] != era[R.base])
#elif defined(ANY_DESCENDANT)
#define FITS(x) (REACHES(x) || HAS(R.granted, era[x]) || HAS(log[x], R.end))
#else
#define FITS(x) (REACHES(x) || HAS(R.granted, era[x]))
#endif

/* Log x with what it lacks of the tail. Nothing is ever cut off a log. */
#define MENDED(x) (term[x] == term[R.end] && x < R.end -> R.end : x)

/* ---- Raft, within an era ---- */

inline make(after, in_term, in_era) {
	made++;
	log[made] = log[after] | BIT(made);
	term[made] = (in_term -> in_term : made);
	era[made] = (in_era -> in_era : made);
	list[made] = list[after];
	uses[made] = uses[after];
	last[term[made]] = made
}

#define FOLLOWS(u, t) (LEADS(u) && era[u] == era[t] && u > t)
#define MAY_PROPOSE   (ROOM && log[x] && last[term[x]] == x && commit[term[x]])

inline elect() {
	ok = true;
	for (u : 1 .. made) { ok = ok && (!commit[u] || era[u] != era[x] || HAS(log[x], commit[u])) }
	if :: ok -> make(x, 0, era[x]); printf("log %d wins term %d\n", x, made) :: else fi
}

inline try_commit() {
	ok = true;
	for (u : 1 .. made) { ok = ok && (!FOLLOWS(u, term[x]) || HAS(log[u], x)) }
	if :: ok -> commit[term[x]] = x; printf("entry %d is committed\n", x) :: else fi;
	/* Before enrolment an answer needs no receipt. */
	if :: ok && !uses[x] -> receipt[term[x]] = MAX(receipt[term[x]], x) :: else fi
}

/* ---- A note to record w, with base b and entries up to x ---- */

#if !defined(FAR) || defined(BASE_AT_COMMIT)
#define IS_FAR(b) true
#elif defined(FAR_BY_INDEX)
#define IS_FAR(b) (COUNT(log[b]) <= MAX(COUNT(log[far[0]]), COUNT(log[far[1]])))
#else
#define IS_FAR(b) (b <= spread[term[b]])
#endif
#define MAY_NOTE (IS_FAR(b) && log[x] && term[b] == term[x] && b <= commit[term[x]] && HAS(list[b], w) && ACCEPTS(term[x]))

inline note() {
	printf("record %d accepts a note: base %d, end %d\n", w, b, x);
	/* What a plan gave up counts again if the latest era turns out to have it. */
	ok = era[R.base] != era[x];
	for (u : 1 .. made) { ok = ok && (!REAL(u) || era[u] <= era[x]) }
	if :: ok -> given_up = given_up & ~log[x] :: else fi;
#ifdef SHORT
	R.doubt = 0;
#if defined(DATA_SOUND) && !defined(NO_WAIT)
	stored = stored | vouching & BIT(era[x]);
#endif
#endif
	t = x;
#ifdef ONE_CURSOR
	/* The leader leaves out what it has sent to the other witness, so this tail has a hole. */
	for (u : b + 1 .. x - 1) { if :: term[u] == term[x] && !HAS(log[R.end], u) -> t = b :: else fi }
#endif
	if
#ifndef LATEST_NOTE_WINS
	:: term[R.end] == term[x] -> R.base = MAX(R.base, b); R.end = MAX(R.end, t)
#else
	:: false
#endif
	:: else -> R.base = b; R.end = t
	fi;
#if defined(LIST_FROM_TAIL)
	R.names = list[R.end];
#elif defined(LIST_AS_APPLIED)
	R.names = list[R.base]; joined = joined | (HAS(uses[b], w) -> list[commit[term[x]]] : 0);
#elif defined(LIST_FROM_LATE_NOTE)
	R.names = list[b];
#else
	R.names = list[R.base];
#endif
#ifdef GRANTS_KEPT
	R.granted = R.granted & ~BIT(era[x]);
#else
	R.granted = 0;
#endif
	if :: HAS(uses[b], w) -> joined = joined | list[b] & ~uses[b] :: else fi;
	if :: HAS(uses[x], w) -> receipt[term[x]] = MAX(receipt[term[x]], x) :: else fi
}

/* ---- The founding of era x. Reading a record and taking it if it is unchanged is as good as one step. ---- */

#define C call[x]

#if defined(LIST_FROM_DISK)
#define AGREES true
#else
#define AGREES (R.names == C.wants || !R.names)   /* an enrolment's record has no list until its first note */
#endif
#ifdef FITS_ONE
#define MAY_GO_ON (C.has || FITS(C.from))
#else
#define MAY_GO_ON (C.waived || FITS(C.from))
#endif
#ifdef ANY_ERA_TAKES
#define OUTRANKS true
#else
#define OUTRANKS (x > R.owner)
#endif
#if defined(SHORT) && !defined(THREE_VOUCH)
#define MAY_TRUST (!R.doubt || HAS(vouching, x))
#else
#define MAY_TRUST true
#endif
#define MAY_TAKE (HAS(C.wants & ~C.has, w) && R.owner && OUTRANKS && AGREES && MAY_GO_ON && MAY_TRUST)

inline take() {
	printf("era %d takes record %d, with log %d\n", x, w, C.from);
	if
	:: C.waived && !FITS(C.from) -> C.loses = C.loses | log[R.end]
#ifdef ONE_TAIL
	:: C.has
#endif
	:: else -> C.from = MENDED(C.from)
	fi;
	R.owner = x;
#ifdef SHORT
	R.doubt = MIN(R.doubt, TAKEN);
#endif
	R.granted = R.granted | BIT(x);
	C.has = C.has | BIT(w);
	if
#ifdef TAKES_ONE
	:: true ->
#else
	:: C.has == C.wants ->
#endif
		printf("era %d is founded on log %d\n", x, C.from);
		log[x] = log[C.from] | BIT(x); term[x] = x; era[x] = x; last[x] = x;
		list[x] = C.wants; uses[x] = C.wants;
		given_up = given_up | C.loses & ~log[x];
		C.from = 0; C.wants = 0; C.has = 0; C.loses = 0; C.waived = false
	:: else
	fi
}

/* A roll call shows in the state from its first Take, and eras are numbered in that order. One that began
 * later with a lower era could never take the record that its rival has, so it would found nothing. */
inline begin(by_operator) {
	made++;
#ifdef FIVE_SLOTS
	newest = made;
#endif
	call[made].from = x;
#ifdef LIST_FROM_DISK
	call[made].wants = uses[x] | BIT(w);
#else
	call[made].wants = R.names;
#endif
	call[made].waived = by_operator;
	x = made;
	take()
}

#ifdef SHORT
/* ---- Short restarts. Rivals may take different lives of a record, so a roll call shows from its promises on. ---- */

/* Five slots, of which three are sound, end the earlier eras and have the last commit. Three have one that is sound. */
inline call_roll(five) {
	ok = true;
#ifdef DATA_SOUND
	for (u : 1 .. made) { ok = ok && !(HAS(stored, u) && era[x] < u) && !(five && commit[u] && RANK(commit[u]) > RANK(x)) }
#endif
	if
	:: ok ->
		made++; call[made].from = x; call[made].wants = R.names;
		printf("era %d is promised on log %d, by all five: %d\n", made, x, five);
#ifdef DATA_SOUND
#ifndef NO_WAIT
		for (u : era[x] + 1 .. made) { deserted = deserted | vouching & BIT(u) }
#endif
		newest = (five -> made : newest);
#endif
		vouching = vouching | five * BIT(made)
	:: else
	fi
}

#define OTHER(field) t = other[w].field; other[w].field = R.field; R.field = t

inline restart_short() {
	printf("the witness of record %d restarts short\n", w);
#ifndef WITNESS_SOUND
	other[w].owner = R.owner; other[w].granted = R.granted; other[w].names = R.names;
	other[w].base = R.base; other[w].end = R.end; other[w].doubt = R.doubt;
#endif
#ifdef LIST_FORGOTTEN
	R.names = BIT(w);
#endif
#ifdef TAIL_FORGOTTEN
	R.end = R.base;
#endif
	R.doubt = UNOWNED
}
#endif

/* ---- Changes of the list ---- */

inline seed(n, names_) {
	rec[n].owner = era[x]; rec[n].base = commit[term[x]]; rec[n].end = rec[n].base; rec[n].names = names_
}

#ifdef USED_AT_ONCE
#define MAY_USE true
#else
#define MAY_USE HAS(joined, w)
#endif

#define SWAP(field) t = copy.field; copy.field = R.field; R.field = t

inline step() {
	if
	:: d_step { w == 0 && MAY_PROPOSE -> make(x, term[x], era[x]); printf("term %d proposes entry %d\n", term[x], made) }
	:: d_step { w == 0 && ROOM && REAL(x) -> elect(); skip }
	:: d_step { w == 0 && REAL(x) && era[x] >= newest && commit[term[x]] < x -> try_commit(); skip }
	:: log[x] && ACCEPTS(term[x]) -> select (b : 1 .. x); skip; d_step { if :: MAY_NOTE -> note() :: else fi; skip }
#ifdef SHORT
	:: d_step { ROOM && log[x] && HAS(R.names, w) -> call_roll(0); skip }
	:: d_step { ROOM && log[x] && HAS(R.names, w) -> call_roll(1); skip }
	:: d_step { x == 1 && R.owner && HAS(SHORT, w) -> restart_short() }
	:: d_step { x == 1 && other[w].owner ->
		OTHER(owner); OTHER(granted); OTHER(names); OTHER(base); OTHER(end); OTHER(doubt); printf("the other life of record %d answers\n", w) }
#ifdef TWO_LIVES
	:: d_step { MAY_TAKE -> R.owner = x; R.granted = R.granted | BIT(x); printf("era %d takes record %d, and will do so again\n", x, w) }
#endif
#else
	:: d_step { ROOM && log[x] && HAS(R.names, w) && FITS(x) ->
		ok = true;
#ifdef FIVE_SLOTS
		for (u : 1 .. made) { ok = ok && (!commit[u] || HAS(log[x], commit[u])) }
#endif
		if :: ok -> begin(false) :: else fi; skip }
#endif
	:: d_step { MAY_TAKE -> take(); skip }
#ifdef FAR
	:: d_step { w < 2 && REAL(x) && RANK(x) > RANK(far[w]) ->
		far[w] = x; spread[term[x]] = MAX(spread[term[x]], x); printf("a far voter stores entry %d\n", x);
		if :: RANK(far[1]) > RANK(far[0]) -> far[1] = far[0]; far[0] = x :: else fi; skip }
#endif

#ifdef CHANGES
	:: d_step { MAY_PROPOSE && HAS(list[x], w) && uses[x] & ~BIT(w) ->
		make(x, term[x], era[x]); list[made] = list[x] & ~BIT(w);
#ifndef DROPPED_BUT_USED
		uses[made] = list[made];
#endif
		printf("entry %d is DROP %d\n", made, w) }
	:: d_step { MAY_PROPOSE && COUNT(list[x]) == 1 && !R.owner ->
		seed(w, list[x] | BIT(w)); make(x, term[x], era[x]); list[made] = R.names;
		printf("record %d is made, and entry %d is JOIN %d\n", w, made, w) }
	:: d_step { MAY_PROPOSE && HAS(list[x] & ~uses[x], w) && MAY_USE ->
		make(x, term[x], era[x]); uses[made] = list[x]; printf("entry %d is USE %d\n", made, w) }
#endif
#if START == 0
	:: d_step { MAY_PROPOSE && !rec[0].owner ->
#ifdef ENROLLED_AT_ONCE
		seed(0, 3); seed(1, 3);
#else
		seed(0, 0); seed(1, 0);
#endif
		make(x, term[x], era[x]); list[made] = 3; uses[made] = 3; printf("entry %d enrols the group\n", made) }
#endif
#ifdef OPERATOR
	:: d_step { ROOM && REAL(x) && HAS(R.names, w) -> printf("recover: "); begin(true); skip }
	:: d_step { w == 0 && ROOM && log[x] && !trials -> make(x, 0, 0); trials = BIT(made); printf("a trial founds era %d on log %d\n", made, x) }
#endif

#ifdef TAKEN_BACK
	:: d_step { commit[x] && rec[1 - w].owner == era[x] && R.owner != era[x] ->
		R.owner = era[x]; printf("era %d still owns the other record, and takes record %d back\n", era[x], w) }
#endif
#ifdef REFILLED_FROM_PARTNER
	:: d_step { R.owner = rec[1 - w].owner; R.granted = rec[1 - w].granted; R.base = rec[1 - w].base; R.end = rec[1 - w].end;
		printf("record %d is lost, and is copied from the other\n", w) }
#endif
#ifdef CREATED_AGAIN
	:: d_step { x == 1 && rec[1 - w].names == BIT(1 - w) ->
		seed(w, START); R.granted = 0; printf("record %d was dropped and deleted, and a late Create brings it back\n", w) }
#endif
#ifdef COPIED
	:: d_step { w == 0 && x == 1 && !copy.owner ->
		copy.owner = R.owner; copy.granted = R.granted; copy.base = R.base; copy.end = R.end; printf("witness 0 is copied\n") }
	:: d_step { w == 0 && x == 1 && copy.owner ->
		SWAP(owner); SWAP(granted); SWAP(base); SWAP(end); printf("the other copy of witness 0 answers\n") }
#endif
#ifdef IN_DOUBT
	:: d_step { w == 0 && x == 1 && !copy.owner ->
		copy.owner = R.owner; copy.granted = R.granted; copy.base = R.base; copy.end = R.end; printf("a disk of witness 0 is copied\n") }
	:: d_step { w == 0 && x == 1 && copy.owner ->
		R.owner = copy.owner; R.granted = copy.granted; R.base = copy.base; R.end = copy.end; R.names = BIT(w) | BIT(RECORDS);
#ifndef STILL_OWNED
		R.owner = 0;
#endif
		printf("witness 0 restarts from that copy, with its record in doubt\n") }
#endif
	:: else
	fi
}

/* ---- What must hold ---- */

inline answer(e) {
	require(no_fork, WITHIN(KEPT, log[e]) || WITHIN(log[e] & ~given_up, shown));
	require(no_trial_is_served, !(log[e] & trials));
	require(no_refused_write_is_shown, !(log[e] & refused));
	shown = shown | log[e]
}

inline check() {
	for (t : 1 .. made) {
		/* A leader answers what is committed and has a receipt, however long ago it was fenced. */
		if :: commit[t] && receipt[t] -> b = MIN(commit[t], receipt[t]); answer(b) :: else fi;
#ifdef REFUSALS
		/* A deposed leader refuses the writes that a later term has overwritten, once that term has a receipt. */
		for (u : 1 .. t) {
			if :: commit[t] && receipt[t] && log[u] && !LEADS(u) && era[u] == era[t] && !HAS(log[t], u) -> refused = refused | BIT(u) :: else fi
		}
#endif
#ifdef DEPOSED_USES_OWN_RECEIPT
		for (u : t + 1 .. made) {
			if :: receipt[t] && commit[u] && era[u] == era[t] && HAS(log[u], receipt[t]) -> b = receipt[t]; answer(b) :: else fi
		}
#endif
	}

	/* Whoever could now pass a read or a readiness check, by either record, has all that anybody was shown. */
	for (t : 1 .. made) {
		ok = commit[t] && !uses[commit[t]];
		for (w : 0 .. RECORDS - 1) { ok = ok || HAS(uses[commit[t]], w) && ACCEPTS(t) }
#ifdef READ_WITHOUT_NOTE
		ok = commit[t] && receipt[t];
#endif
		for (u : 1 .. made) { ok = ok && !FOLLOWS(u, t) }
		require(no_stale_answer, !ok || era[t] < newest || WITHIN(KEPT, log[commit[t]]))
	}

#ifdef FAR
	/* The other site is destroyed at this moment. Each set of records that name exactly one another must vouch for the far log. */
	for (t : 0 .. RECORDS - 1) {
		ok = HAS(rec[t].names, t);
		for (w : 0 .. RECORDS - 1) { ok = ok && (!HAS(rec[t].names, w) || R.names == rec[t].names) }
#ifdef ONE_FAR_DISK
		x = far[1];
#else
		x = far[0];
#endif
		b = x;
		for (w : 0 .. RECORDS - 1) {
			if :: ok && HAS(rec[t].names, w) -> require(far_site_has_all, FITS(x)); b = MENDED(b) :: else fi
		}
#ifdef TAILS_UNUSED
		b = x;
#endif
		require(far_site_has_all, !ok || WITHIN(KEPT, log[b]))
	}
#endif

#if defined(REACH) && defined(SHORT)
	/* Not a property: breaking it shows that a group vouches, serves, and then restarts from three slots. */
	for (t : 3 .. made) { require(never_vouched, !(era[t] == t && HAS(shown & ~vouching, t) && HAS(shown & stored, t - 1))) }
#elif defined(REACH)
	/* Not a property: breaking it shows that the search gets as far as a new era after a record's replacement. */
	for (t : 2 .. made) { require(never_replaced, !(era[t] == t && HAS(shown, t) && HAS(shown, t - 1) && HAS(uses[t] & uses[t - 1], 2))) }
#endif

#ifndef SAFETY_ONLY
	/* After a power cut at this moment, the best log of any three sound slots ranks at least as high as b, the last
	 * committed entry of the latest era. Some records must name exactly one another, and any such log must fit them. */
	b = 0; x = 0;
	for (t : 1 .. made) { if :: commit[t] && (era[t] > era[b] || era[t] == era[b] && t > term[b]) -> b = commit[t] :: else fi }
	for (w : 0 .. RECORDS - 1) {
		ok = HAS(R.names, w);
		for (u : 0 .. RECORDS - 1) { ok = ok && (!HAS(R.names, u) || rec[u].names == R.names || !rec[u].names) }
		x = x || ok;
		for (t : 1 .. made) { require(no_false_latch, !ok || !REAL(t) || RANK(t) < RANK(b) || FITS(t)) }
	}
	require(no_false_latch, x || START == 0 && !rec[0].names && !rec[1].names)
#endif
}

init {
	byte x, w, b, t, u;
	bool ok;

	d_step {
		log[1] = BIT(1); term[1] = 1; era[1] = 1; last[1] = 1; commit[1] = 1; receipt[1] = 1;
		list[1] = START; uses[1] = START; x = 1;
#ifdef FAR
		far[0] = 1; far[1] = 1; spread[1] = 1;
#endif
		for (w : 0 .. RECORDS - 1) { if :: HAS(START, w) -> seed(w, START) :: else fi }
		skip
	}
end:	do
	:: atomic {
		select (x : 1 .. made);
		u = RECORDS - 1; select (w : 0 .. u);
		step();
		skip;
		d_step { check(); x = 0; w = 0; b = 0; t = 0; u = 0; ok = false }
	}
	od
}
