/* One dated ID, which may be repeated at any time, and a store that may hold or release its birth at any time.
 *
 * Its birth and its reply each have the second of log time at which they are forgotten, counted from now.
 * A move brings the birth first and the reply later, and the hash slot is not served in between. */

#include "common.pml"

#define WINDOW 3

byte cohort, reply;  /* the seconds that are left, or 0 */
byte first, last;    /* of the replies that are kept, in the same terms */
bool applied, behind, held, held_reply, unpacking, in_parcel;
bool applies_once = true;

#ifdef HELD_WHILE_UNPACKING
#define MAY_HOLD true
#else
#define MAY_HOLD !unpacking
#endif
#ifdef ONLY_THE_COHORTS_SECOND
#define LAST cohort
#else
#define LAST WINDOW
#endif
#define SOONER(seconds) seconds = seconds - (seconds > 0)

init {
end:	do
	:: atomic {
		if
		:: !unpacking && !reply && !(held && held_reply) && !behind ->
			require(applies_once, !applied); applied = true; cohort = WINDOW; reply = WINDOW; printf("it is applied\n")
		:: behind = behind || cohort == 1; held_reply = held_reply || held && reply == 1 && first <= 1 && last >= 1;
			SOONER(cohort); SOONER(reply); SOONER(first); SOONER(last); printf("a second passes\n")
		:: cohort && MAY_HOLD -> held = true; first = cohort; last = LAST; cohort = 0; printf("its birth is held\n")
		:: held -> behind = true; held = false; held_reply = false; printf("and released\n")
		:: !unpacking -> unpacking = true; in_parcel = reply || held_reply; cohort = (cohort || held -> WINDOW : 0);
			reply = 0; held = false; held_reply = false; printf("a parcel brings its birth\n")
		:: unpacking -> unpacking = false; reply = (in_parcel -> WINDOW : 0); in_parcel = false; printf("and its reply\n")
		fi
	}
	od
}
