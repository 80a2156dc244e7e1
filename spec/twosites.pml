/* Who may go on when a site is lost, or only seems to be. A data group has three voters in the east and two in the west.
 * Its witness has EAST and WEST voters in those sites, and the rest of five in a third.
 *
 * This assumes witness.pml with FAR, and so has no terms. Nothing ever dies: a site that is declared lost runs on, and may reach
 * anybody again. A log is the set of its writes. COMMANDS bounds the runs of `site lose` between two runs of `site return`.
 *
 * Up to DATA_COPIES of the group's eastern disks, and WITNESS_COPIES of the witness's, may be cloned or restored. Such a disk is
 * of the first era, knows of no command, and may reach the west while the true ones are cut off from it.
 * With EMPTY_DISKS, the west's witness may also seat empty processes in its eastern slots, as heirs or on new disks.
 * With SLEEPERS, so many of the witness's eastern hosts may be off. One that misses a take-over is then as good as a copy.
 * That is any host where a voter that speaks for the east may be, a home's or an heir's, whatever the disks that answer show.
 *
 * A witness of six can spare two voters too. So WEST=3 also covers one that has moved its fourth western voter to a third site. */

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

#ifndef DATA_COPIES
#define DATA_COPIES 0
#endif
#ifndef WITNESS_COPIES
#define WITNESS_COPIES 0
#endif

#ifndef EMPTY_DISKS
#define EMPTY_DISKS 0
#endif

#ifndef SLEEPERS
#define SLEEPERS 0
#endif

#include "common.pml"

#define FIRST     0  /* the era and the record that were there at first */
#define TOOK_OVER 1  /* the west's era, and its record if it had to make one */
#define REFOUNDED 2  /* the same for the east */
#define REVIVED   3  /* an era that the western voters and some copies have founded with no command */

typedef Era { bool runs; bool alone; byte log; byte commit; byte record };
typedef Record { byte owner; byte base; byte end };
Era era[4];
Record rec[3];

byte far;              /* the better log of the two western voters */
byte made, shown, commands;
byte eastern = FIRST;  /* the era that the eastern voters are in */
bool protected = true; /* what `status` says */

byte data_copies, witness_copies;
byte empty_disks;      /* those that the first witness has seated in the east, and that have yet to be vouched for */
byte asleep, missed;   /* the witness's eastern hosts that are off, and those that were when the west was given up */
bool cut;              /* between the west and the witness's true eastern voters */
bool given_up;         /* their disks have the founding that gave the west up */
bool saw_take;         /* one of them has stored REVIVED's Take */

bool new_witness_stays = true;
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

/* Whether so many of the group's and the witness's eastern disks may begin an era with the west. */
#if defined(WEST_DECIDES)
#define HEARS_THE_EAST(data, witness) true
#elif defined(ANY_THREE_DISKS)
#define HEARS_THE_EAST(data, witness) ((data) + (witness) >= 3)
#elif defined(ONE_WITNESS_VOTER)
#define HEARS_THE_EAST(data, witness) ((witness) >= 1)
#else
#define HEARS_THE_EAST(data, witness) ((witness) >= 1 && (data) + (witness) >= 3)
#endif
#if defined(TAKE_UNSEEN)
#define MAY_GIVE_UP (asleep == 0)
#elif defined(SLEEPERS_LEFT_OUT)
#define MAY_GIVE_UP (!saw_take)
#else
#define MAY_GIVE_UP (!saw_take && asleep == 0)
#endif
#ifdef OBEYS_GIVEN_UP
#define OBEYS true
#else
#define OBEYS false
#endif

#ifdef EMPTY_DISKS_COUNT
#define OLD_WITNESS_VOTERS (witness_copies + missed + empty_disks)
#else
#define OLD_WITNESS_VOTERS (witness_copies + missed)
#endif

inline revive() {
	printf("the west and %d copies call the roll\n", data_copies);
	x = far | rec[FIRST].end; found(REVIVED, x, FIRST)
}
#define MAY_REVIVE (data_copies > 0 && !era[REVIVED].runs && rec[FIRST].owner == FIRST && WITHIN(rec[FIRST].base, far))

inline step() {
	if
	:: E.runs && made < WRITES -> E.log = E.log | BIT(made); made++; printf("era %d proposes write %d\n", e, made)
	:: E.runs -> E.commit = E.log; printf("era %d commits within its site\n", e)
	:: e == eastern && !era[TOOK_OVER].runs && !era[REVIVED].runs -> far = E.log; printf("a western voter stores the log\n")
	:: E.runs && OWNS ->
		R.base = R.base | (E.alone -> E.commit : E.commit & far); R.end = R.end | E.log;
		if
		:: E.record == FIRST -> empty_disks = 0  /* they are true eastern voters from now on */
		:: else
		fi;
		shown = shown | E.commit; printf("era %d gets a receipt, and answers\n", e)

	:: data_copies < DATA_COPIES -> data_copies++; printf("an eastern disk of the group is copied\n")
	:: witness_copies < WITNESS_COPIES -> witness_copies++; printf("an eastern disk of the witness is copied\n")
	:: empty_disks < EMPTY_DISKS -> empty_disks++; printf("the first witness seats an empty disk in the east\n")
	:: asleep < SLEEPERS -> asleep++; printf("an eastern host of the witness goes off\n")
	:: asleep > 0 -> asleep--; printf("it boots\n")
	:: DATA_COPIES > 0 -> cut = !cut; printf("the link is cut or mended\n")
	:: MAY_REVIVE && HEARS_THE_EAST(data_copies, OLD_WITNESS_VOTERS) -> revive()
	:: MAY_REVIVE && !cut && !given_up && HEARS_THE_EAST(data_copies, EAST) -> saw_take = true; revive()
	:: DATA_COPIES > 0 && given_up && !cut && OBEYS ->
		given_up = false; printf("the new witness restarts, and its disks obey the old leader\n");
#ifndef SAFETY_ONLY
		require(new_witness_stays, false)
#endif

	:: e == eastern && commands < COMMANDS && !era[TOOK_OVER].runs && !era[REVIVED].runs ->
		commands++; printf("site lose east\n");
		if
		:: SURVIVES_WITHOUT(EAST) && FAR_FITS -> r = E.record; x = (WITHIN(R.base, far) -> far | R.end : far); found(TOOK_OVER, x, r)
		:: SURVIVES_WITHOUT(EAST) && WITHIN(rec[FIRST].base, far) && e != FIRST && E.alone ->
			x = far | rec[FIRST].end; found(TOOK_OVER, x, FIRST)  /* the witness that the east gave up still runs */
		:: !SURVIVES_WITHOUT(EAST) -> found(TOOK_OVER, far, TOOK_OVER)
		:: else -> printf("the west latches\n")
		fi
	:: e == eastern && commands < COMMANDS && !E.alone && (e == FIRST || SURVIVES_WITHOUT(WEST)) && MAY_GIVE_UP ->
		commands++; protected = false; printf("site lose west\n");
		if
		:: SURVIVES_WITHOUT(WEST) -> E.alone = true
		:: else -> x = E.log; found(REFOUNDED, x, REFOUNDED); E.runs = false; eastern = REFOUNDED; given_up = true; missed = asleep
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
		select (e : 0 .. 3);
		step();
		/* Whoever can get a receipt has every write that was shown. So there is one primary, and it has lost nothing. */
#ifndef FORKS_ONLY
		for (e : 0 .. 3) { require(no_stale_answer, !(E.runs && OWNS) || WITHIN(shown, E.commit)) }
#endif
		/* If the witness that the east gave up would give way to it now, with no latch, the east has every write. */
		require(no_hidden_fork, !(rec[REFOUNDED].owner == REFOUNDED && GIVES_WAY) || WITHIN(shown, era[REFOUNDED].commit));
		e = eastern;
#ifndef SAFETY_ONLY
		require(no_loss_while_protected, !protected || era[TOOK_OVER].runs || era[REVIVED].runs ||
			WITHIN(shown, far) || SURVIVES_WITHOUT(EAST) && WITHIN(R.base, far) && WITHIN(shown, R.end));
#endif
		e = 0; r = 0; x = 0
	}
	od
}
