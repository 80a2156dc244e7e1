/* The handoff: how a slot passes from one incarnation to the next, within an era.
 *
 * Raft is modelled as etcd's library runs it: a configuration entry takes effect
 * on each node when that node applies it, so nodes disagree about who votes.
 * Seals, timers and the wait for a learner to catch up only ever forbid a
 * handoff, so they are left out: a leader may replace anyone at any moment.
 * The gate only drops messages, so it is left out too, and an incarnation that
 * has been retired goes on answering for ever. A crash, a pause and a partition
 * are all a node that takes no step: no node restarts. */

#ifndef TERMS
#define TERMS 2     /* the highest term; the run starts with a leader in term 1 */
#endif
#ifndef ENTRIES
#define ENTRIES 4   /* entries written, by all leaders together */
#endif
#ifndef HANDOFFS
#define HANDOFFS 1  /* handoffs in any one log, of one slot or of several */
#endif

/* With SLOTS=6, Raft's configuration also has the ballast, a voter that no process ever is. With WIDEN too,
 * the run starts with five slots, and one entry adds the ballast and a sixth, whose first voter is absent. */

#include "common.pml"

/* ---- State ---- */

/* Entries are numbered as they are written, from 1, and never withdrawn: one may
 * arrive long after its author has died. An entry also names the log that ends
 * with it. The greater of two logs is the one
 * with the greater (term, number). */
typedef Entry {
	byte term;
	short log;   /* the set of entries up to this one */
	bool narrow; /* its roster lacks the sixth slot */
	byte known   /* what its author had committed, as everyone who holds it knows */
};
Entry entry[ENTRIES + 1];
byte written;    /* the last entry */
byte committed;  /* the last entry that any leader has committed */
byte newest = 1; /* the last term to have a leader */

typedef Node {
	byte term;
	byte last;
	bool leads;
	byte applied  /* a leader's; see CAN_STAND for the others' */
};

/* The roster is a count of the steps that each slot has taken. Generation g is
 * voter at 3g, has a learner beside it at 3g+1, and is retired at 3g+2. */
typedef Slot {
	Node node[HANDOFFS + 1];  /* by generation */
	bool added;               /* by a widening */
	byte steps[ENTRIES + 1]   /* the roster after each entry */
};
Slot slot[SLOTS];

#define N(s, g)          slot[s].node[g]
#define GENERATION(s, e) (slot[s].steps[e] / 3)
#define VACANT(s, e)     (slot[s].steps[e] % 3 == 2)
#define ABSENT(s, g)     (slot[s].added && g == 0)
#define ADMITTED(s, g)   (!ABSENT(s, g) && slot[s].steps[committed] + 2 >= 3 * g)
#define HOLDS(e, d)      HAS(entry[e].log, d)
#define RANK(e)          (entry[e].term * 16 + e)

/* ---- Quorums. q is a set of slots, and e the entry whose roster is used. ---- */

#define IN(s)     HAS(q, s)
#define VOTER(s)  N(s, GENERATION(s, e))
#define FILLED(s) (!VACANT(s, e) && !(slot[s].added && entry[e].narrow))
#define RUNS(s)   (FILLED(s) && !ABSENT(s, GENERATION(s, e)))
#ifdef NO_BALLAST
#define BALLAST   0
#else
#define BALLAST   (SLOTS == 6 && !entry[e].narrow)
#endif
#define MAJORITY  ((SLOTS_WITH(FILLED) + BALLAST) / 2 + 1)

/* Picks any smallest quorum of slots whose voters satisfy F, or gives up. */
#define PICK(F, s) if :: RUNS(s) && COUNT(q) < MAJORITY && F(s) -> q = q | BIT(s) :: true fi
#if SLOTS == 6
#define PICK_SIXTH(F) PICK(F, 5)
#else
#define PICK_SIXTH(F) skip
#endif
#define PICK_QUORUM(F) \
	PICK(F, 0); PICK(F, 1); PICK(F, 2); PICK(F, 3); PICK(F, 4); PICK_SIXTH(F); \
	if :: COUNT(q) < MAJORITY -> goto next :: else fi

/* ---- What must hold ---- */

bool a_quorum_is_current = true;
bool one_leader_a_term = true;
bool no_saved_write_is_lost = true;
bool no_stale_read = true;

/* The voter that q counts for slot s has no seated successor. */
#define CURRENT(s) (IN(s) && GENERATION(s, e) >= GENERATION(s, committed))

/* Three may still be a quorum until the sixth slot has had a voter. */
#define AWAITED(s) ABSENT(s, GENERATION(s, committed))

inline count_quorum() {
#ifdef LOSS_ONLY
	skip
#else
	require(a_quorum_is_current, SLOTS_WITH(CURRENT) >= SLOTS - 2 - SLOTS_WITH(AWAITED))
#endif
}

/* ---- Steps. Each is taken by node `me`: generation g of slot s. ---- */

#define me N(s, g)

/* The new entry leaves the roster as it was. */
inline write_entry() {
	written++;
	entry[written].term = me.term;
	entry[written].log = entry[me.last].log | BIT(written);
	entry[written].narrow = entry[me.last].narrow;
	entry[written].known = me.applied;
	for (u : 0 .. TOP) { slot[u].steps[written] = slot[u].steps[me.last] }
	me.last = written
}

inline follow(who, new_term) {
	who.term = new_term;
	who.leads = false;
	who.applied = 0
}

/* -- Replication. A learner that starts from the log on its disk, be that its
 *    predecessor's or an old copy, looks just like one that was sent it. -- */

#define CAN_STORE (e <= written && ADMITTED(s, g) && me.term <= entry[e].term && RANK(me.last) < RANK(e))

inline store() {
	printf("generation %d of a slot stores entry %d\n", g, e);
	follow(me, entry[e].term);
	me.last = e
}

/* -- Commit: the leader counts, by the roster that it has applied, the nodes that
 *    have stored entry d. It need not be one of them. -- */

#define CAN_COMMIT (me.leads && me.applied < d && HOLDS(me.last, d) && entry[d].term == me.term)
#define STORED(s)  (VOTER(s).term == me.term && HOLDS(VOTER(s).last, d))

inline commit() {
	printf("the leader of term %d commits entry %d\n", me.term, d);
	count_quorum();
	require(no_saved_write_is_lost, HOLDS(d, committed) || HOLDS(committed, d));
	committed = MAX(committed, d);
	me.applied = d;
	if
	:: VACANT(s, d) || GENERATION(s, d) != g -> follow(me, me.term)
	:: else
	fi
}

/* -- Election. The candidate has applied up to entry e: at least what its last
 *    entry told it, and at most what is committed. -- */

#ifdef COMMIT_NOT_STORED
#define KNOWS true
#else
#define KNOWS HOLDS(e, entry[me.last].known)
#endif
#define CAN_STAND (newest < TERMS && written < ENTRIES && e <= written && HOLDS(me.last, e) && HOLDS(committed, e) && \
	KNOWS && FILLED(s) && GENERATION(s, e) == g)
#define GRANTS(s) (RANK(VOTER(s).last) <= RANK(me.last))
#define KNOWS_NEWEST(s) (IN(s) && VOTER(s).term == newest)

/* A quorum that has not heard of the newest term could elect a rival for it. */
inline elect() {
	printf("generation %d of a slot is elected in term %d, by the roster of entry %d\n", g, newest + 1, e);
	count_quorum();
#ifndef LOSS_ONLY
	require(one_leader_a_term, SLOTS_WITH(KNOWS_NEWEST) > 0);
#endif
	require(no_saved_write_is_lost, HOLDS(me.last, committed));
	newest++;
	for (u : 0 .. TOP) {
		if :: IN(u) -> follow(VOTER(u), newest) :: else fi
	}
	me.leads = true;
	me.applied = e;
	write_entry()
}

/* -- The three entries of a handoff, for slot d. Raft lets a leader propose one
 *    only when it has applied its whole log. -- */

#ifdef TWO_PENDING
#define CAN_PROPOSE (me.leads && written < ENTRIES)
#else
#define CAN_PROPOSE (me.leads && written < ENTRIES && me.applied == me.last)
#endif

#define BEGUN(n)   ((slot[n].steps[me.last] + 2) / 3)
#define EMPTY(n)   VACANT(n, me.last)
#define STAGE      (slot[d].steps[me.last] % 3)
#define CAN_ADMIT  (STAGE == 0 && !(slot[d].added && entry[me.last].narrow) && SLOTS_WITH(BEGUN) < HANDOFFS)
#define CAN_RETIRE (STAGE == 1 && MAY_VACATE)
#define CAN_SEAT   (STAGE == 2)
#ifdef TWO_VACANT
#define MAY_VACATE true
#else
#define MAY_VACATE (SLOTS_WITH(EMPTY) == 0)
#endif

inline propose(count) {
	write_entry();
	slot[d].steps[written] = slot[d].steps[written] + count;
	printf("the leader of term %d writes entry %d, taking a slot to step %d\n", me.term, written, slot[d].steps[written])
}

/* -- A read or a readiness probe: a round that begins after it arrives. The asker
 *    then applies the leader's commit index, and checks that it is seated. So if
 *    that index is the latest, no superseded incarnation is ever ready. -- */

#define CAN_READ (me.leads && entry[me.applied].term == me.term)
#ifdef READ_WITHOUT_ROUND
#define CONFIRMS(s) true
#else
#define CONFIRMS(s) (RUNS(s) && VOTER(s).term <= me.term)
#endif

inline read() {
	printf("the leader of term %d answers a read\n", me.term);
	require(no_stale_read, SLOTS_WITH(CONFIRMS) < MAJORITY || me.applied == committed)
}

/* ---- Every order of steps ---- */

/* Counterexamples show each slot's first two generations as term and last entry. */
#define SHOWN(n) (n.leads -> '*' : ' '), n.term, n.last
#define SHOW(s)  printf("  [%c%d %d %c%d %d]", SHOWN(N(s, 0)), SHOWN(N(s, 1)))

inline step() {
	if
	:: select (e : 0 .. ENTRIES);
		if
		:: d_step { CAN_STORE -> store() }
		:: CAN_STAND ->
			PICK_QUORUM(GRANTS);
			if :: d_step { IN(s) -> elect(); skip } :: else -> goto next fi
		:: else -> goto next
		fi
	:: me.leads ->
		select (d : 1 .. ENTRIES);
		if
		:: CAN_COMMIT -> e = me.applied; PICK_QUORUM(STORED); d_step { commit() }
		:: else -> goto next
		fi
	:: CAN_PROPOSE ->
		select (d : 0 .. TOP);
		if
#if defined(ONE_ENTRY_SWAP)
		:: d_step { CAN_ADMIT -> propose(3) }
#elif defined(ADMITTED_EARLIER)
		/* A bound, not a mutant: admit changes no quorum, so leave it out to go deeper. */
		:: d_step { CAN_ADMIT && MAY_VACATE -> propose(2) }
		:: d_step { CAN_SEAT -> propose(1) }
#else
		:: d_step { CAN_ADMIT || CAN_RETIRE || CAN_SEAT -> propose(1) }
#endif
		:: else -> goto next
		fi
	:: d_step { CAN_PROPOSE && entry[me.last].narrow -> write_entry(); entry[written].narrow = false }
#ifndef LOSS_ONLY
	:: d_step { CAN_READ -> e = me.applied; read() }
#endif
#ifdef REUSED_ID
	:: d_step { !me.leads && me.last -> printf("a copy of a disk resumes its Raft id\n"); me.term = 1; me.last = 0 }
#endif
	fi
}

/* The locals are scratch, and are cleared so that they tell no two states apart. */
init {
	byte s, g, d, e, q, u;

	d_step {
		for (u : 0 .. TOP) { N(u, 0).term = 1 }
		N(0, 0).leads = true;
#ifdef WIDEN
		slot[TOP].added = true;
		entry[0].narrow = true;
#endif
		entry[0].term = 1;
		entry[0].log = BIT(0)
	}
	do
	:: atomic {
		select (s : 0 .. TOP);
		select (g : 0 .. HANDOFFS);
		if :: ADMITTED(s, g) -> step() :: else -> goto next fi;
		d_step {
			c_code { SORT_DOWN(now.slot); };
			for (u : 0 .. TOP) { SHOW(u) } printf("\n")
		};
next:		s = 0; g = 0; d = 0; e = 0; q = 0; u = 0
	}
	od
}
