/* Why a witness on shared hosts may restart, whatever has been restored, if three disks have their voters' final shutdown notices.
 *
 * This assumes what handoff.pml shows, so there is one log, and a disk holds a prefix of it. A voter may shut down, and one may find
 * its disk swapped for an empty log. The first entry may seat a successor. The survey may find each disk as it was at any instant,
 * and one copy may take the notice later than the log. split.pml has why a split is remembered. */

#include "common.pml"

#define ENTRIES 2
#ifndef NOTICES
#define NOTICES 3
#endif

/* An incarnation is named by the entry that seated it, plus one. */
typedef Slot {
	byte voter; bool running; byte length; byte notice;
	bool copied; byte copied_length; byte copied_notice;
	bool copied_short;    /* the copy's log ends before its notice says */
	byte seats    /* the set of entries that seat a voter here */
};
Slot slot[5];
byte made, commit;
bool swapped, torn;

bool no_saved_write_is_lost = true;

#define S         slot[s]
#define STORED(i) (slot[i].running && slot[i].length > commit)
#define LENGTH(i) (slot[i].copied -> slot[i].copied_length : slot[i].length)
#define NOTICE(i) (slot[i].copied -> slot[i].copied_notice : slot[i].notice)
#ifdef ANY_END
#define WHOLE(i) true
#else
#define WHOLE(i) (!slot[i].copied_short)
#endif
/* No entry up to the best log's end has seated a later voter. */
#ifdef ANY_INCARNATION
#define FINAL(i) (NOTICE(i) > 0 && WHOLE(i))
#else
#define FINAL(i) (NOTICE(i) > 0 && WHOLE(i) && NOTICE(i) <= best + 1 && (slot[i].seats & (BIT(best + 1) - 1)) < BIT(NOTICE(i)))
#endif

init {
	byte s, best;

	d_step { for (s : 0 .. 4) { S.voter = 1; S.running = true }; s = 0 }
end:	do
	:: atomic {
		select (s : 0 .. 4);
		if
		:: made == commit && made < ENTRIES -> made++
		:: made == 0 && !S.running ->
			made++; S.seats = S.seats | BIT(made); printf("entry %d seats a successor\n", made)
		:: !S.running && HAS(S.seats, commit) && S.voter <= commit -> S.voter = commit + 1; S.running = true; S.length = commit
		:: S.running && S.length < made -> S.length = made
		:: SLOTS_WITH(STORED) >= 3 -> commit++; printf("entry %d is committed\n", commit)
		:: S.running -> S.running = false; S.notice = S.voter; printf("a voter shuts down with %d entries\n", S.length)
		:: S.running && S.copied && S.copied_length < S.length && !torn ->
			torn = true; S.running = false; S.copied_notice = S.voter; S.copied_short = true;
			printf("a voter shuts down with %d entries, and its copy takes the notice\n", S.length)
		:: S.running && !swapped ->
			swapped = true; S.running = false; S.length = 0; printf("a voter finds its disk swapped\n");
#ifdef ANY_NOTICE
			S.notice = S.voter
#else
			S.notice = 0
#endif
		:: !S.copied -> S.copied = true; S.copied_length = S.length; S.copied_notice = S.notice
		:: else
		fi;
		d_step {
			if :: S.copied -> S.notice = 0 :: else fi;   /* only the copy's is read */
			for (s : 0 .. 4) { best = MAX(best, LENGTH(s)) }
			s = SLOTS_WITH(FINAL);
			require(no_saved_write_is_lost, s < NOTICES || commit <= best);
			s = 0; best = 0
		};
		c_code { SORT_DOWN(now.slot); }
	}
	od
}
