/* Marks: how a group notices that it has been rolled back.
 *
 * This model takes for granted what the other two show: an election, or a roll
 * call with at most two unsound slots, goes on from a log that is at least as
 * late as the last committed entry. Beyond that limit a roll call may go on from
 * any log that there has ever been, and has forgotten all later terms. So here,
 * unlike in rollcall.pml, two entries may have the same term and index.
 *
 * There is one holder. It may miss any mark, and may be silent whenever it is asked. */

#ifndef ENTRIES
#define ENTRIES 5  /* the run starts with one: the founding that formed the group */
#endif

#include "common.pml"

/* ---- State ---- */

/* Entries form a tree, and an entry's number names the log that ends with it.
 * The number of a founding stands for its random ID. No rule looks at `log`. */
typedef Entry {
	byte parent, term, index;
	byte era;     /* the founding that it follows, or is */
	byte oldest;  /* the era number of its history's oldest founding */
	byte log      /* the set of entries up to this one */
};
Entry entry[ENTRIES + 1];
byte entries;

byte head, committed;  /* the ends of the leader's log, and of its committed part */
byte term;             /* the leader's */
byte sleeper;          /* the last committed entry of a leader whose era has ended */
byte markable;         /* the set of entries that their own leader has committed */
byte held;             /* the set of marks that the holder has */
byte owed;             /* the set of all entries whose marks it has ever been given */

#define AT_LEAST(a, b) (entry[a].term > entry[b].term || entry[a].term == entry[b].term && entry[a].index >= entry[b].index)
#define ROOM           (entries < ENTRIES)

inline add_entry(after, in_term, founds) {
	entries++;
	entry[entries].parent = after;
	entry[entries].term = in_term;
	entry[entries].index = entry[after].index + 1;
	entry[entries].era = (founds -> entries : entry[after].era);
	entry[entries].oldest = entry[after].oldest;
	entry[entries].log = entry[after].log | BIT(entries);
	head = entries;
	term = in_term
}

/* ---- Covering ---- */

#ifdef NO_IDS
#define SAME_FOUNDING(a, b) (entry[a].term == entry[b].term && entry[a].index == entry[b].index)
#else
#define SAME_FOUNDING(a, b) (a == b)
#endif

/* A recovery writes off every era with a lower number, even one that begins after it. */
#define WRITTEN_OFF(m, h) (entry[entry[m].era].term < entry[h].oldest)

/* Sets `covers` to whether the history that ends at entry h covers mark m. */
inline judge(h, m) {
#ifdef TERM_AND_INDEX
	covers = AT_LEAST(h, m)
#else
	last = h;  /* goes back to where m's era ends in h, or to 0 */
	do
	:: last && !SAME_FOUNDING(entry[last].era, entry[m].era) -> last = entry[last].parent
	:: else -> break
	od;
	covers = last && AT_LEAST(last, m);
#ifndef NO_WRITE_OFF
	covers = covers || WRITTEN_OFF(m, h)
#endif
#endif
}

/* Sets `uncovered` to the holder's marks that the history does not cover. */
inline ask_holder(h) {
	uncovered = 0;
	for (i : 1 .. ENTRIES) {
		judge(h, i);
		uncovered = uncovered | (HAS(held, i) && !covers -> BIT(i) : 0)
	}
}

/* The holder keeps only marks that no other covers. */
inline send_mark(m, truly) {
	owed = owed | BIT(truly);
#ifdef ONE_MARK
	held = BIT(m)
#else
	ask_holder(m);
	known = false;
	for (i : 1 .. ENTRIES) { judge(i, m); known = known || HAS(held, i) && covers }
	held = (known -> held : uncovered | BIT(m))
#endif
}

/* ---- What must hold ---- */

bool no_false_alarm = true;
bool no_rollback_is_missed = true;

/* The group latches exactly when the log that it would serve lacks a marked entry
 * that no operator has written off. */
inline check(judged, served) {
	ask_holder(judged);
	lost = false;
	for (i : 1 .. ENTRIES) { lost = lost || HAS(owed, i) && !HAS(entry[served].log, i) && !WRITTEN_OFF(i, served) }
	require(no_false_alarm, !uncovered || lost);
	require(no_rollback_is_missed, uncovered || !lost)
}

/* ---- Steps. e is any entry. ---- */

#define COULD_WIN (entry[e].era == entry[committed].era && AT_LEAST(e, committed) && entry[e].log)

#ifdef INHERITED_ENTRY
#define MAY_MARK (HAS(entry[committed].log, e) && entry[e].era == entry[committed].era)
#else
#define MAY_MARK HAS(markable, e)
#endif

inline found(in_term) {
	sleeper = committed;
	add_entry(e, in_term, true);
	committed = head
}

/* A survey of all five slots, whose best log is e. If the holder answers in time
 * and has a mark that is uncovered, there is no roll call. That leaves the state
 * as it was, so only the roll call that goes ahead needs a step. */
inline survey() {
	check(e, e);
#ifdef LAGGARDS
	check(entry[e].parent, e)
#endif
}

inline step() {
	if
	:: d_step { ROOM && e == head -> printf("the leader appends\n"); add_entry(e, term, false) }
	:: d_step { ROOM && COULD_WIN -> printf("a leader is elected on log %d\n", e);
#ifdef INHERITED_INDEX
		add_entry(entry[e].parent, term + 1, false);  /* a position that is in no log */
		entry[head].era = entry[e].era;
		entry[head].oldest = entry[e].oldest;
		entry[head].log = 0;
		send_mark(head, committed);
		head = e
#else
		add_entry(e, term + 1, false)
#endif
	}
	:: d_step { e == head && entry[e].term == term -> printf("entry %d is committed\n", e); committed = e; markable = markable | BIT(e) }

	/* A mark may arrive late, even after its era has ended. */
	:: d_step { MAY_MARK -> printf("entry %d is marked\n", e); send_mark(e, e) }

	/* After a linearizable read the leader has applied all that is committed. One whose era has ended completes none. */
	:: d_step { e == committed -> printf("the leader hears from the holder\n"); check(e, e) }
#ifdef NO_READ
	:: d_step { e == sleeper -> printf("a leader wakes, and hears from the holder\n"); check(e, committed) }
#endif

	:: d_step { ROOM && COULD_WIN -> printf("an honest roll call on log %d\n", e); survey(); found(term + 1) }
	:: d_step { ROOM && entry[e].log -> printf("a rollback to log %d\n", e); survey(); found(entry[e].term + 1) }

	/* The operator's clock gives a term above all that there have been. */
	:: d_step { ROOM && entry[e].log -> printf("a recovery on log %d\n", e);
		found(ENTRIES * (entries + 1));
		entry[head].oldest = term
	}
	:: else
	fi
}

/* The locals are scratch, and are cleared so that they tell no two states apart. */
init {
	byte e, i, last, uncovered;
	bool covers, known, lost;

	d_step { add_entry(0, 1, true); entry[1].oldest = 1; committed = 1 }
end:	do
	:: atomic {
		select (e : 1 .. entries);
		step();
#ifndef NO_READ
		sleeper = 0;
#endif
		e = 0; i = 0; last = 0; uncovered = 0; covers = false; known = false; lost = false
	}
	od
}
