/* Who may go on when a site is lost, or only seems to be. A data group has three voters in the east and two in the west.
 * Its witness has EAST and WEST voters in those sites, and the rest of five in a third.
 *
 * This assumes witness.pml with FAR, and so has no terms. Nothing ever dies: a site that is declared lost runs on, and may reach
 * anybody again. A log is the set of its writes. COMMANDS bounds the runs of `site lose` between two runs of `site return`. */

#ifndef EAST
#define EAST 2
#endif
#ifndef WEST
#define WEST 3
#endif
#ifndef COMMANDS
#define COMMANDS 1
#endif
#ifndef WRITES
#define WRITES 4
#endif

#include "common.pml"

#define FIRST     0  /* the era and the record that were there at first */
#define TOOK_OVER 1  /* the west's era, and its record if it had to make one */
#define REFOUNDED 2  /* the same for the east */

typedef Era { bool runs; bool alone; byte log; byte commit; byte record };
typedef Record { byte owner; byte base; byte end };
Era era[3];
Record rec[3];

byte far;              /* the better log of the two western voters */
byte made, shown, commands;
byte eastern = FIRST;  /* the era that the eastern voters are in */
bool protected = true; /* what `status` says */

bool no_stale_answer = true;
bool no_loss_while_protected = true;
bool no_hidden_fork = true;

#define E era[e]
#define R rec[era[e].record]
#define SURVIVES_WITHOUT(voters) (5 - (voters) >= 3)

inline found(n, from, record_) {
	era[n].runs = true; era[n].alone = true; era[n].log = from; era[n].commit = from; era[n].record = record_;
	rec[record_].owner = n; rec[record_].base = from; rec[record_].end = from
}

#ifdef FIT_UNCHECKED
#define FAR_FITS true
#else
#define FAR_FITS WITHIN(R.base, far)
#endif
#ifdef NO_TAKE
#define OWNS true
#else
#define OWNS (R.owner == e)
#endif
#ifdef PROTECTED_AT_ONCE
#define CAUGHT_UP true
#else
#define CAUGHT_UP WITHIN(E.commit, far)
#endif

#ifdef ALWAYS_GIVES_WAY
#define GIVES_WAY true
#else
#define GIVES_WAY (rec[FIRST].owner == FIRST)
#endif

inline step() {
	if
	:: E.runs && made < WRITES -> E.log = E.log | BIT(made); made++; printf("era %d proposes write %d\n", e, made)
	:: E.runs -> E.commit = E.log; printf("era %d commits within its site\n", e)
	:: e == eastern && !era[TOOK_OVER].runs -> far = E.log; printf("a western voter stores the log\n")
	:: E.runs && OWNS ->
		R.base = R.base | (E.alone -> E.commit : E.commit & far); R.end = R.end | E.log;
		shown = shown | E.commit; printf("era %d gets a receipt, and answers\n", e)

	:: e == eastern && commands < COMMANDS && !era[TOOK_OVER].runs ->
		commands++; printf("site lose east\n");
		if
		:: SURVIVES_WITHOUT(EAST) && FAR_FITS -> r = E.record; x = (WITHIN(R.base, far) -> far | R.end : far); found(TOOK_OVER, x, r)
		:: SURVIVES_WITHOUT(EAST) && WITHIN(rec[FIRST].base, far) && e != FIRST && E.alone ->
			x = far | rec[FIRST].end; found(TOOK_OVER, x, FIRST)  /* the witness that the east gave up still runs */
		:: !SURVIVES_WITHOUT(EAST) -> found(TOOK_OVER, far, TOOK_OVER)
		:: else -> printf("the west latches\n")
		fi
	:: e == eastern && commands < COMMANDS && !E.alone && (e == FIRST || SURVIVES_WITHOUT(WEST)) ->
		commands++; protected = false; printf("site lose west\n");
		if
		:: SURVIVES_WITHOUT(WEST) -> E.alone = true
		:: else -> x = E.log; found(REFOUNDED, x, REFOUNDED); E.runs = false; eastern = REFOUNDED
		fi
	:: e == eastern && E.alone && !era[TOOK_OVER].runs && CAUGHT_UP ->
		E.alone = false; protected = true; commands = 0; printf("site return west\n")
	:: else
	fi
}

init {
	byte e, r, x;
	era[FIRST].runs = true;
end:	do
	:: atomic {
		select (e : 0 .. 2);
		step();
		/* Whoever can get a receipt has every write that was shown. So there is one primary, and it has lost nothing. */
#ifndef FORKS_ONLY
		for (e : 0 .. 2) { require(no_stale_answer, !(E.runs && OWNS) || WITHIN(shown, E.commit)) }
#endif
		/* If the witness that the east gave up would give way to it now, with no latch, the east has every write. */
		require(no_hidden_fork, !(rec[REFOUNDED].owner == REFOUNDED && GIVES_WAY) || WITHIN(shown, era[REFOUNDED].commit));
		e = eastern;
#ifndef SAFETY_ONLY
		require(no_loss_while_protected, !protected || era[TOOK_OVER].runs ||
			WITHIN(shown, far) || SURVIVES_WITHOUT(EAST) && WITHIN(R.base, far) && WITHIN(shown, R.end));
#endif
		e = 0; r = 0; x = 0
	}
	od
}
