/* Two copies of a hash slot begin as one log. Either may take writes, be founded anew, or be replaced by a snapshot of the other.
 *
 * Each entry is a bit, so a copy is the set of its entries. A plan sees only the eras and where each ends, and the era that a record names. */

#include "common.pml"

#define ENTRIES 7
#define ERAS    4

typedef Log {
	byte entries;
	byte era;         /* the ID of its last founding */
	byte number;      /* that founding's term, which a rival may share */
	byte ends[ERAS];  /* the index at which each era ends, by ID, or zero */
	byte numbers[ERAS]
};
Log copy[2];
byte made = 1, founded = 1;

byte trials;   /* the eras that were not the fleet's */
byte recorded; /* the fleet's last era, or ERAS if the record is lost */

bool the_winner_has_every_write = true;
bool no_trial_wins_unasked = true;

#define A copy[k]
#define B copy[1 - k]
#define LAST(log) log.ends[log.era]

#ifdef BY_LAST_ENTRY
#define WINS (A.number > B.number || A.number == B.number && LAST(A) >= LAST(B))
#else
#ifdef ERAS_BY_NUMBER
#define WINS (A.ends[e] >= LAST(B) && A.numbers[e] == B.number)
#else
#define WINS (A.ends[B.era] >= LAST(B))
#endif
#endif

#ifdef UNLESS_DISOWNED
#define PROVED (recorded == ERAS || A.era <= recorded)
#else
#define PROVED (A.era == recorded || B.era == recorded && B.ends[A.era] > 0)
#endif

inline append() { A.entries = A.entries | BIT(made); made++; A.ends[A.era]++ }

active proctype world() {
	bit k;
	byte e, i;
	byte running = 1; /* a disk carries no vote, so a copy takes no write until it is founded */
	d_step { copy[0].entries = 1; copy[1].entries = 1; copy[0].ends[0] = 1; copy[1].ends[0] = 1 }
end:
	do
	:: d_step { k = 1 - k }
	:: d_step { e = (e + 1) % ERAS }
	:: d_step { made < ENTRIES && HAS(running, k) -> append(); printf("copy %d takes a write\n", k) }
	:: d_step { recorded = ERAS }
	:: d_step { made < ENTRIES && founded < ERAS ->
		if
		:: e % 2 || HAS(trials, A.era) -> trials = trials | BIT(founded)
		:: else -> recorded = founded
		fi;
		A.ends[founded] = LAST(A); A.era = founded; founded++; A.number++; A.numbers[A.era] = A.number;
		running = running | BIT(k); append(); printf("copy %d is founded\n", k) }
	:: d_step {
		A.entries = B.entries; A.era = B.era; A.number = B.number; running = running & ~BIT(k);
		for (i : 0 .. ERAS - 1) { A.ends[i] = B.ends[i]; A.numbers[i] = B.numbers[i] }
		i = 0; printf("copy %d is made from the other\n", k) }
	:: d_step { WINS -> require(the_winner_has_every_write, (B.entries & ~A.entries) == 0) }
	:: d_step { PROVED -> require(no_trial_wins_unasked, !HAS(trials, A.era)) }
	od
}
