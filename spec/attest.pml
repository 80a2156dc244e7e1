/* Three processes that remember what they stored attest a log, with no record.
 *
 * This assumes that Raft keeps each log a prefix of the leader's, and so has one term. A disk may go back at any time,
 * which ends its voter. A process may give its incarnation up, be seated again, or be restarted, which erases its memory. */

#ifndef ENTRIES
#define ENTRIES 2
#endif

#include "common.pml"

#define NOTHING 0  /* what a process remembers */
#define FORMER  1  /* an incarnation that has lost its seat to another process */
#define SEATED  2

typedef Slot { bool votes; byte disk; byte remembers; byte stored };
Slot slot[SLOTS];
byte made, committed;

bool attested_log_is_whole = true;

#define S slot[s]
#define HAS_LAST(i) (slot[i].votes && slot[i].stored == made)

#ifdef RESTARTED_ATTESTS
#define REMEMBERS(i) true
#elif defined FORMER_ATTESTS
#define REMEMBERS(i) (slot[i].remembers != NOTHING)
#else
#define REMEMBERS(i) (slot[i].remembers == SEATED)
#endif
#ifdef DISK_TRUSTED
#define REACHES(i) true
#else
#define REACHES(i) (best >= slot[i].stored)
#endif
#ifndef ATTESTERS
#define ATTESTERS 3
#endif
#define ATTESTS(i) (HAS(heard, i) && REMEMBERS(i) && REACHES(i))

init {
	byte s, heard, best;
	atomic { for (s : 0 .. TOP) { S.votes = true; S.remembers = SEATED }; s = 0 }
end:	do
	:: atomic {
		select (s : 0 .. TOP);
		if
		:: made < ENTRIES && made == committed -> made++
		:: S.votes -> S.disk = made; S.stored = made
		:: SLOTS_WITH(HAS_LAST) >= 3 -> committed = made
		:: S.disk > 0 -> S.disk--; S.votes = false; printf("slot %d's disk goes back\n", s)
		:: S.votes = false; S.remembers = NOTHING; S.stored = 0; printf("slot %d restarts\n", s)
		:: S.remembers == SEATED ->  /* the survey hears the old process, and not the new one, whose writes count from here on */
			S.votes = false; S.remembers = FORMER; printf("another process takes slot %d\n", s)
		:: S.remembers == FORMER && SLOTS_WITH(HAS_LAST) >= 2 -> committed = made
		:: !S.votes -> S.votes = true; S.remembers = SEATED; S.disk = committed; S.stored = committed
		fi;
		d_step {
			for (heard : 0 .. 31) {
				best = 0;
				for (s : 0 .. TOP) { best = (HAS(heard, s) -> MAX(best, S.disk) : best) }
				require(attested_log_is_whole, SLOTS_WITH(ATTESTS) < ATTESTERS || best >= committed)
			}
			s = 0; heard = 0; best = 0
		}
		c_code { SORT_DOWN(now.slot); }
	}
	od
}
