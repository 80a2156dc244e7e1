/* A roll call of a witness that is being widened from five slots to six. The best log that it hears
 * decides how many it needs, and that log may have been given up by three slots that went on as five.
 *
 * handoff.pml has the Raft of the widening, and rollcall.pml the steps of a roll call. Here each is one
 * step, in a term that is new. An unsound slot is answered for by a copy with any of its earlier logs, while its original lives on. */

#ifndef TERMS
#define TERMS 3
#endif
#define SLOTS 6
#include "common.pml"

#define FIVE     0
#define WIDENING 1  /* the sixth slot exists, and nobody has been seated in it */
#define RETIRING 2  /* the same, and the log retires its absent voter, so whoever has it knows that the widening is committed */
#define SIX      3

/* As in rollcall.pml, a term names its one entry, and the log that ends with it. */
byte log[TERMS + 1];
byte shape[TERMS + 1];
byte newest;

typedef Slot {
	byte term;
	byte last;
	byte stored  /* the entries that it has ever acknowledged */
};
Slot slot[6];

bool no_saved_write_is_lost = true;

#define SIXTH     5
#define FIRST(q)  ((q) & ~BIT(SIXTH))
#define ACKS(n)   (HAS(slot[n].stored, u) << (n))
#define STORERS   SLOTS_WITH(ACKS)

/* While it is widening, a leader may not know that, and go by three of the first five. */
#define IS_QUORUM(q, e) (shape[e] == SIX -> COUNT(q) >= 4 : COUNT(FIRST(q)) >= 3 + (shape[e] == RETIRING))

inline check() {
	saved = 0;
	for (u : 1 .. newest) {
		if
		:: IS_QUORUM(STORERS, u) -> require(no_saved_write_is_lost, WITHIN(saved, log[u])); saved = saved | BIT(u)
		:: else
		fi
	}
}

/* The slots of q take a new term, whose entry follows the best of their logs. */
inline begin_term() {
	newest++;
	for (u : 0 .. TOP) { if :: HAS(q, u) -> slot[u].term = newest :: else fi }
	log[newest] = log[best] | BIT(newest);
	shape[newest] = shape[best]
}

inline find_best() {
	for (u : 0 .. TOP) { if :: HAS(q, u) -> best = MAX(best, slot[u].last) :: else fi }
}

#define CAN_STORE (e <= newest && slot[s].term <= e && slot[s].last < e && (s != SIXTH || shape[e] != FIVE))

/* A seat entry follows a retire that four slots have committed. */
#define MAY_ADVANCE (shape[best] < RETIRING || shape[best] == RETIRING && COUNT(FIRST(STORERS)) >= 4)

#ifdef SIXTH_COUNTS_AT_ONCE
#define MAY_LEAVE_ONE_OUT (shape[best] != FIVE)
#else
#define MAY_LEAVE_ONE_OUT (shape[best] == SIX)
#endif

/* Two of the five that answer are unsound: slots s and r, whose copies have logs e and d. */
#define CAN_CALL (COUNT(q) == 5 && s < r && HAS(q, s) && HAS(q, r) && e <= newest && d <= newest)

inline step() {
	if
	:: select (s : 0 .. TOP); select (e : 1 .. TERMS);
		if
		:: d_step { CAN_STORE -> slot[s].term = e; slot[s].last = e; slot[s].stored = slot[s].stored | BIT(e) }
		:: else -> goto next
		fi
	:: newest < TERMS ->
		select (q : 7 .. 62); skip;
		d_step { find_best(); skip };
		if
		:: COUNT(q) < 5 && IS_QUORUM(q, best) ->
			d_step { printf("slots %x elect a leader on log %d\n", q, best); begin_term(); u = best };
			if :: MAY_ADVANCE -> shape[newest]++ :: shape[best] == FIVE -> shape[newest] = RETIRING :: true fi
		:: COUNT(q) == 5 && (q == FIRST(q) || MAY_LEAVE_ONE_OUT) ->
			d_step { printf("slots %x, all sound, found an era on log %d\n", q, best); begin_term(); skip }
		:: COUNT(q) == 5 ->
			select (s : 0 .. TOP); select (r : 1 .. TOP); select (e : 0 .. TERMS); select (d : 0 .. TERMS);
			if :: CAN_CALL && HAS(slot[s].stored | 1, e) && HAS(slot[r].stored | 1, d) :: else -> goto next fi;
			d_step { was = q; q = q & ~BIT(s) & ~BIT(r); best = MAX(e, d); find_best(); q = was };
			if :: q == FIRST(q) || MAY_LEAVE_ONE_OUT :: else -> goto next fi;
			d_step { printf("slots %x found an era on log %d\n", q, best); q = q & ~BIT(s) & ~BIT(r); begin_term(); skip }
		:: else -> goto next
		fi
	fi
}

init {
	byte s, r, e, d, q, u, best, was, saved;

	log[0] = BIT(0);
end:	do
	:: atomic {
		step();
		d_step {
			c_code { sort_down((char *) now.slot, 5, sizeof now.slot[0]); };
			check();
			skip
		};
next:		s = 0; r = 0; e = 0; d = 0; q = 0; u = 0; best = 0; was = 0; saved = 0
	}
	od
}
