/* The roll call: how a group restarts when its quorum of incarnations is gone.
 *
 * Raft and the handoff are single steps here; handoff.pml takes them apart.
 * Surveys, seals and timers only ever forbid a roll call, so they are left out:
 * one may begin at any moment, even in a healthy group. A pause or a partition
 * is a process that takes no step for a while.
 *
 * Claimants are not in the state. One appears at the moment that it promises or
 * is seated, on any disk at all: the slot's own, a copy, a backup, an empty one.
 * The slot's earlier processes may have died by then, or may live on. So there
 * is no bound on crashes, copies, wipes or handoffs. */

#ifndef TERMS
#define TERMS 2    /* the highest term; the run starts with a leader in term 1 */
#endif
#ifndef UNSOUND
#define UNSOUND 2  /* the design's limit on unsound slots */
#endif
#ifndef ROLL
#define ROLL 5     /* slots that must answer a roll call */
#endif

#include "common.pml"

#ifndef SAVE
#define SAVE (SLOTS - 2) /* slots that an answer waits for */
#endif
#ifndef ELECT
#define ELECT SAVE /* slots that an election needs: 3 or 4 */
#endif
#ifndef SEAT
#define SEAT SAVE  /* other slots that a handoff needs */
#endif

/* ---- State ---- */

/* Each term's leader or founder writes one entry, which stands for all of its
 * writes. So a term names an entry, and also the log that ends with it. Entries
 * are never withdrawn: one may arrive long after its author has died. */
byte log[TERMS + 1];     /* the set of entries up to this one; 0 if none was written */
byte era[TERMS + 1];     /* the term of the roll call that this entry descends from */
byte stored[TERMS + 1];  /* how many slots have acknowledged it, up to SAVE */
byte best[TERMS + 1];    /* the greatest log among the promisers of this term */
byte seats[TERMS + 1];   /* how often a handoff has rebuilt a slot that had promised this term */

#define NOBODY   0
#define PROMISER 'P'
#define VOTER    'V'

typedef Process {
	byte is;
	byte term;
	byte last;    /* a voter's last entry */
	bool unsound  /* a promiser that is not alone, or whose disk lacks something */
};

typedef Slot {
	Process process[2];
	byte promised;  /* the terms whose coordinators have this slot's promise in hand */

	/* What the slot's own disk holds, whichever process acknowledged it. */
	byte term;
	byte last;
	bool sixth  /* with WIDEN, the slot that is added */
};
Slot slot[SLOTS];

/* With WIDEN, six slots begin as five, so that roll calls of both shapes overlap. A term widens its log in one step, which stands
 * for the entries from the widening to the retiring of the absent sixth. widen.pml has the roll calls between those. */
#ifdef WIDEN
byte widened;  /* the set of such logs */
#define NARROW(entry) (!HAS(widened, entry))
#else
#define NARROW(entry) 0
#endif
#define COUNTS(n, entry) (!slot[n].sixth || !NARROW(entry))

#define P(s, k)      slot[s].process[k]
#define EITHER(F, s) (F(P(s, 0)) || F(P(s, 1)))

/* ---- What must hold ---- */

bool no_saved_write_is_lost = true;
bool no_stale_quorum = true;
bool one_author_a_term = true;
bool no_stale_handoff = true;

#define SAVED(entry) (stored[entry] >= SAVE - NARROW(entry))

/* A voter of era v that would still follow a leader from before entry u. A quorum
 * of them could answer a read or a readiness probe, or fork the log. */
#define BEHIND(p)     (p.is == VOTER && era[p.last] == v && (v < era[u] || p.term < u))
#define HAS_BEHIND(s) EITHER(BEHIND, s)

inline check() {
	for (u : 1 .. TERMS) {
		if
		:: SAVED(u) ->
			for (v : u .. TERMS) { require(no_saved_write_is_lost, !SAVED(v) || HAS(log[v], u)) }
#ifndef LOSS_ONLY
			for (v : 0 .. u) { require(no_stale_quorum, SLOTS_WITH(HAS_BEHIND) < SAVE - NARROW(u)) }
#endif
		:: else
		fi
	}
}

/* ---- Steps. Each is taken by process `me`, of slot s, with t a term. ---- */

#define me   P(s, k)
#define twin P(s, 1 - k)

/* Two authors in one term are a fault that this state cannot even record. */
#ifdef LOSS_ONLY
#define MAY_WRITE (!log[t])
#else
#define MAY_WRITE true
#endif

inline write_entry(after, in_era) {
	require(one_author_a_term, !log[t]);
	log[t] = log[after] | BIT(t);
#ifdef WIDEN
	widened = widened | (HAS(widened, after) << t);
#endif
	era[t] = in_era
}

/* Process j of slot n durably takes term t, which its twin's disk then lacks. */
inline take_term(n, j) {
	P(n, j).term = t;
	P(n, 1 - j).unsound = P(n, 1 - j).is == PROMISER && HAS(slot[n].promised, P(n, 1 - j).term);
	slot[n].term = MAX(slot[n].term, t)
}

inline store_entry() {
	take_term(s, k);
	me.is = VOTER;
	me.last = t;
	me.unsound = false;
	slot[s].last = MAX(slot[s].last, t);
	stored[t] = stored[t] + (stored[t] < SAVE)
}

inline die(who) {
	who.is = NOBODY;
	who.term = 0;
	who.last = 0;
	who.unsound = false
}

/* -- Raft, within an era. Slots a and b, and c if there are six, give their votes. -- */

#define GRANTS(p) (p.is == VOTER && era[p.last] == era[me.last] && p.term <= t && p.last <= me.last)
#define CAN_STAND (me.is == VOTER && me.term < t && MAY_WRITE && !(log[t] && era[t] == era[me.last]))
#define CAN_WIN   (a < b && s != a && s != b && EITHER(GRANTS, a) && EITHER(GRANTS, b) && (ELECT == 3 || (NARROW(me.last) -> b == c : b < c) && s != c && EITHER(GRANTS, c)))

inline elect() {
	printf("a quorum elects a leader for term %d\n", t);
	write_entry(me.last, era[me.last]);
	take_term(a, !GRANTS(P(a, 0)));
	take_term(b, !GRANTS(P(b, 0)));
#if ELECT == 4
	take_term(c, !GRANTS(P(c, 0)));
#endif
	take_term(s, k)
}

#define CAN_APPEND (me.is == VOTER && log[t] && era[t] == era[me.last] && me.term <= t && me.last < t)

inline append() {
	printf("a voter stores entry %d\n", t);
	store_entry()
}

/* -- The handoff. It rebuilds the slot's disk, which forgets any promise. -- */

#define AT_T(p)      (p.is == VOTER && p.term == t && p.last == t)
#define SEATS(n)     (n != s && EITHER(AT_T, n))
#define INCUMBENT(p) (p.is == VOTER && era[p.last] == era[t] || p.is == PROMISER && p.term == era[t])

/* The claimant takes the place of `me`, so the incumbent is gone from the model:
 * handoff.pml shows that it can do no harm. */
#define CAN_SEAT (SLOTS_WITH(SEATS) >= SEAT - NARROW(t) && !INCUMBENT(twin) && COUNTS(s, t))

inline seat() {
	printf("other slots seat a claimant in term %d\n", t);
#ifndef LOSS_ONLY
	for (u : t + 1 .. TERMS) { require(no_stale_handoff, !log[u]) }
#endif
#if SLOTS == 6 && !defined(LOGS_MAY_GROW)
	for (u : 2 .. TERMS) { seats[u] = seats[u] + HAS(slot[s].promised, u) }
#endif
	slot[s].term = t;
	store_entry()
}

#ifdef WIDEN
#define CAN_WIDEN (slot[s].sixth && NARROW(t) && SLOTS_WITH(SEATS) >= SEAT)

inline widen() {
	printf("term %d widens the witness\n", t);
	widened = widened | BIT(t)
}
#endif

/* A roll call of a witness of six is abandoned if a promiser's log has changed since the survey, which precedes every promise.
 * One seat entry may have been in the logs already. A second is later, and is on four slots, so on a sound promiser. */
#define LOG_HAS_GROWN (seats[t] > 1)

/* -- The roll call with term t -- */

#define HAS_PROMISED(n) HAS(slot[n].promised, t)
#define WAITS(p)        (p.is == PROMISER && p.term == t)
#define DOUBTFUL(p)     (WAITS(p) && p.unsound)
#define IS_UNSOUND(n)   EITHER(DOUBTFUL, n)

/* The claimant's disk ends with entry a. A voter that promises stops its Raft
 * node for good, which is the same as dying and claiming on its own disk. */
#define CAN_PROMISE (t > 1 && MAY_WRITE && !HAS_PROMISED(s) && SLOTS_WITH(HAS_PROMISED) < ROLL)

inline promise() {
	die(me);
	me.is = PROMISER;
#ifdef TERM_NOT_INHERITED
	me.term = t;
#else
	take_term(s, k);
#endif
	slot[s].promised = slot[s].promised | BIT(t);
#ifdef ANY_LOG_WINS
	best[t] = a
#else
	best[t] = MAX(best[t], a)
#endif
}

/* A slot is sound if one process runs for it, on a disk that holds all that the
 * slot has acknowledged: entries, votes and promises. */
#define CAN_BE_SOUND (k == 0 && slot[s].term < t && slot[s].last <= a)

inline promise_soundly() {
	printf("the only process of a slot, with log %d, promises term %d\n", a, t);
	die(twin);
	promise()
}

/* Otherwise the worst case is that an earlier process lives on beside it. */
#define CAN_BE_UNSOUND (twin.is && !WAITS(twin) && SLOTS_WITH(IS_UNSOUND) < UNSOUND)

inline promise_unsoundly() {
	printf("a copy with log %d promises term %d\n", a, t);
	promise();
	me.unsound = true
}

/* An heir is an empty process that a timer has started. It comes only by seat(), above. If it could promise,
 * it would be one more unsound slot, which no operator has counted. */
#ifdef HEIR_PROMISES
bool heir_has_promised;

inline promise_as_heir() {
	printf("an heir promises term %d\n", t);
	heir_has_promised = true;
	promise()
}
#endif

/* The recheck begins after the last promise, and a promiser never returns
 * once it has gone. So five reports prove that there was one instant at which
 * all five were waiting. This step is that instant. */
#ifdef NO_RECHECK
#define REPORTS(n) HAS_PROMISED(n)
#else
#define REPORTS(n) (HAS_PROMISED(n) && EITHER(WAITS, n))
#endif

#ifdef SIXTH_COUNTS_AT_ONCE
#define COUNTED(n) REPORTS(n)
#else
#define COUNTED(n) (REPORTS(n) && COUNTS(n, best[t]))
#endif

/* The one assumption: few enough promisers are unsound at that instant. At any
 * other time, any number of slots may be. */
#define CAN_FOUND (SLOTS_WITH(COUNTED) == ROLL && WAITS(me) && MAY_WRITE && SLOTS_WITH(IS_UNSOUND) <= UNSOUND)

inline found() {
	printf("era %d is founded on log %d\n", t, best[t]);
	write_entry(best[t], t);
	for (u : 0 .. TOP) {
		slot[u].promised = slot[u].promised & ~BIT(t);
		for (v : 0 .. 1) { P(u, v).unsound = P(u, v).unsound && !WAITS(P(u, v)) }
	}
	best[t] = 0;
	seats[t] = 0
}

/* The order to begin an era goes by address when its link is broken, so it may reach any promiser
 * of that term, late or again. The one that it names has obeyed it above, and is a promiser no
 * more. Any other must ignore it, even if its log is as long. */
#ifdef FOUNDER_NOT_NAMED
#define OBEYS_A_STRAY true
#else
#define OBEYS_A_STRAY false
#endif
#define CAN_HEAR_A_STRAY (WAITS(me) && log[t] && era[t] == t && !HAS_PROMISED(s))

inline hear_a_stray() {
	printf("a promiser gets a stray order to begin era %d\n", t);
	if
	:: OBEYS_A_STRAY -> write_entry(0, t)
	:: else
	fi
}

#define CAN_INSTALL (WAITS(me) && log[t] && era[t] == t && !HAS_PROMISED(s))

inline install() {
	printf("a promiser installs era %d\n", t);
	store_entry()
}

/* A call that can never found an era has only stopped voters and raised terms,
 * which forbids steps and allows none. The search need not go on from there. */
#define SILENT(n) (HAS_PROMISED(n) && !REPORTS(n))

/* A slot that is ahead can only promise unsoundly, or be left out. Only a handoff in an earlier term lowers
 * a slot's own, and no_stale_handoff checks that there is none once t has its entry. */
#ifdef LOSS_ONLY
#define AHEAD(n)  (!HAS_PROMISED(n) && slot[n].last >= t)
#else
#define AHEAD(n)  (!HAS_PROMISED(n) && (slot[n].last >= t || log[t] && slot[n].term >= t))
#endif
#define HOPELESS  (SLOTS_WITH(IS_UNSOUND) + MAX(SLOTS_WITH(AHEAD) - (SLOTS - ROLL), 0) > UNSOUND)

inline spot_doomed_calls() {
	for (t : 2 .. TERMS) {
		doomed = doomed || SLOTS_WITH(HAS_PROMISED) && (SLOTS_WITH(SILENT) || HOPELESS || LOG_HAS_GROWN)
	}
}

/* ---- Every order of steps ---- */

/* Counterexamples show each slot's two processes as role, term and last entry. */
#define SHOWN(p) MAX(p.is, '-'), p.term, p.last
#define SHOW(s)  printf("  [%c %d %d  %c %d %d]", SHOWN(P(s, 0)), SHOWN(P(s, 1)))

inline step() {
	if
	:: d_step { CAN_APPEND -> append() }
	:: d_step { CAN_SEAT -> seat() }
#ifdef WIDEN
	:: d_step { CAN_WIDEN -> widen() }
#endif
	:: d_step { CAN_FOUND -> found() }
	:: d_step { CAN_HEAR_A_STRAY -> hear_a_stray() }
	:: d_step { CAN_INSTALL -> install() }
	:: CAN_STAND ->
		select (a : 0 .. 4);
		if :: a != s && EITHER(GRANTS, a) :: else -> goto next fi;
		select (b : 1 .. TOP);
#if ELECT == 4
		if :: a < b && b != s && EITHER(GRANTS, b) :: else -> goto next fi;
		select (c : 1 .. TOP);
#endif
		if :: d_step { CAN_WIN -> elect() } :: else -> goto next fi
	:: CAN_PROMISE ->
		select (a : 0 .. TERMS);
		if
		:: d_step { a < t && log[a] && CAN_BE_SOUND -> promise_soundly() }
		:: d_step { a < t && log[a] && CAN_BE_UNSOUND -> promise_unsoundly() }
#ifdef HEIR_PROMISES
		:: d_step { a == 0 && !heir_has_promised -> promise_as_heir() }
#endif
		:: else -> goto next
		fi
	:: else -> goto next
	fi
}

/* The locals are scratch, and are cleared so that they tell no two states apart. */
init {
	byte s, k, t, a, b, c, u, v;
	bool doomed;

	d_step {
		for (u : 0 .. TOP) { P(u, 0).is = VOTER; P(u, 0).term = 1; slot[u].term = 1 }
#ifdef WIDEN
		die(P(TOP, 0));
		slot[TOP].sixth = true;
#endif
		log[0] = BIT(0);
		log[1] = BIT(0) | BIT(1)
	}
end:	do
	:: atomic {
		!doomed;
		select (s : 0 .. TOP);
		c_code { Pinit->u = Pinit->s > 0 && IS_AS_BEFORE(now.slot, Pinit->s); };
		if :: u -> goto next :: else fi;  /* its equal has taken that step */
		if :: k = 0 :: P(s, 0).is -> k = 1 fi;
		select (t : 1 .. TERMS);
		step();
		d_step {
			c_code { for (int n = 0; n < sizeof now.slot / sizeof now.slot[0]; n++) SORT_DOWN(now.slot[n].process); SORT_DOWN(now.slot); };
			for (u : 0 .. TOP) { SHOW(u) } printf("\n");
			check();
			spot_doomed_calls();
			if :: doomed -> c_code { memset(now.slot, 0, sizeof now.slot); } :: else fi;
			skip  /* Spin forbids a d_step to end in a jump */
		};
next:		s = 0; k = 0; t = 0; a = 0; b = 0; c = 0; u = 0; v = 0
	}
	od
}
