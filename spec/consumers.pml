/* The consumers of one group, its two records, and recoveries from any earlier log, from a trial's, or from none.
 *
 * A note may arrive late or never, and may lack the names, as when its sender has yet to learn that the witness keeps them.
 * witness.pml shows that a founding has all that either record has given a receipt for. */

#include "common.pml"

#define ARRIVALS 6
#define UNKNOWN  255

typedef Log { byte count; byte present; byte lost /* a set of names, or UNKNOWN */ };
typedef Names { byte count; byte names };
Log now, disk;
Names note, record[2];

byte confirmed;   /* those that have been told that they are subscribed, and have not left */
byte owed;        /* of those, the ones whose subscription has been lost */
byte ever;        /* all that have asked to subscribe */
bool names_were_missing;

bool the_lost_are_told = true;
bool the_new_are_not = true;

#define R      record[k]
#define LATEST record[record[1].count > record[0].count || record[1].count == record[0].count && record[0].names == UNKNOWN]
#define IS_TOLD (now.lost == UNKNOWN || HAS(now.lost, k))

#ifdef UNTOLD_LEFT_OUT
#define TO_TELL now.present
#else
#define TO_TELL (now.present | now.lost)
#endif

inline copy(from, to) { to.count = from.count; to.present = from.present; to.lost = from.lost }

inline accept(with) {
	if
#ifdef OLD_NAMES_KEPT
	:: note.count > R.count -> R.count = note.count; R.names = (with == UNKNOWN -> R.names : with)
#else
	:: note.count > R.count -> R.count = note.count; R.names = with
#endif
	:: note.count == R.count && R.names == UNKNOWN -> R.names = with
	:: else
	fi
}

inline recover() {
	owed = owed | confirmed & ~now.present;
	if
#ifdef NEVER_NAMED
	:: true -> now.lost = UNKNOWN
#else
#ifdef COUNT_TRUSTED
	:: LATEST.names == UNKNOWN && now.count >= LATEST.count
#endif
	:: else ->
		now.lost = (LATEST.names == UNKNOWN -> UNKNOWN : now.lost | LATEST.names & ~now.present);
		names_were_missing = names_were_missing || LATEST.names == UNKNOWN
#endif
	fi;
	owed = owed & ~now.present;
	/* The leap takes the count past all that any disk has, and the new era notes before it answers. */
	now.count = MAX(MAX(now.count, LATEST.count), disk.count) + 1;
	note.count = now.count; note.names = TO_TELL;
	record[0].count = note.count; record[0].names = note.names
}

active proctype world() {
	bit k;
end:
	do
	:: d_step { k = 1 - k }
	:: d_step { now.count < ARRIVALS && !HAS(now.present, k) ->
		require(the_lost_are_told, !HAS(owed, k) || IS_TOLD);
		require(the_new_are_not, HAS(ever, k) || !IS_TOLD || names_were_missing);
		now.count++; now.present = now.present | BIT(k); ever = ever | BIT(k);
		now.lost = (now.lost == UNKNOWN -> UNKNOWN : now.lost & ~BIT(k)); printf("consumer %d arrives\n", k) }
	:: d_step { HAS(now.present, k) && LATEST.count == now.count -> confirmed = confirmed | BIT(k); owed = owed & ~BIT(k); printf("it is answered\n") }
	:: d_step { HAS(now.present, k) -> now.present = now.present & ~BIT(k); confirmed = confirmed & ~BIT(k); owed = owed & ~BIT(k) }

	:: d_step { note.count = now.count; note.names = TO_TELL }
	:: d_step { accept(note.names) }
	:: d_step { accept(UNKNOWN) }

	:: d_step { copy(now, disk) }
	:: d_step { disk.count < now.count && !HAS(disk.present, k) ->
		disk.count++; disk.present = disk.present | BIT(k); ever = ever | BIT(k); printf("consumer %d arrives in a trial\n", k) }
	:: d_step { now.count < ARRIVALS -> copy(disk, now); recover(); printf("the group is recovered from an earlier log\n") }
	:: d_step { now.count < ARRIVALS -> now.count = 0; now.present = 0; now.lost = 0; recover(); printf("it is recovered from none\n") }
	od
}
