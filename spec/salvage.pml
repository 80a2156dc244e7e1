/* Three groups have gone back to before some moves. Each one's log has the only copy of a hash slot that the next owns.
 *
 * Any number of commands recover them, in any order, and may stop between any two steps. A founder may restart at any time,
 * and a command may be run without the saved file. ownership.pml has the moves that are made again, which are one step here. */

#include "common.pml"

#define GROUPS 3
#define NEXT   ((g + 1) % GROUPS)

/* These are sets of groups. Each stands for the copy that the group is to get. */
byte in_log = 7, in_file, in_parcel, in_founder, served;
byte ordered;   /* an order that names the salvage is on its way */
byte founded, given_up;

bool kept_or_given_up = true;

#ifdef FOUNDED_WITHOUT_PIECES
#define HAS_PIECES true
#else
#define HAS_PIECES HAS(in_founder, g)
#endif

#ifdef HOLDER_FIRST
#define MAY_SET_ASIDE true
#else
#define MAY_SET_ASIDE (HAS(founded | in_file | in_parcel | given_up, NEXT))
#endif

#ifdef EMPTY_UNASKED
#define MAY_START_EMPTY (!HAS(in_log, g))
#else
#define MAY_START_EMPTY HAS(given_up, g)
#endif

inline found() { founded = founded | BIT(g); in_log = in_log & ~BIT(NEXT); in_founder = in_founder & ~BIT(g) }

active proctype world() {
	byte g;
end:
	do
	:: d_step { g = NEXT }
	:: d_step { HAS(in_log, g) -> in_file = in_file | BIT(g); printf("the copy for group %d is saved\n", g) }
	:: d_step { !HAS(founded, g) && HAS(in_log | in_file, g) -> in_founder = in_founder | BIT(g); printf("founder %d is sent its copy\n", g) }
	:: d_step { HAS(in_founder, g) -> in_founder = in_founder & ~BIT(g); printf("founder %d forgets it\n", g) }
	:: d_step { given_up = given_up | BIT(g) }
	:: d_step { HAS(in_founder, g) -> ordered = ordered | BIT(g) }

	:: d_step { !HAS(founded, g) && HAS(ordered, g) && HAS_PIECES && MAY_SET_ASIDE ->
		served = served | (in_founder & BIT(g)); found(); printf("group %d is founded with its salvage\n", g) }
	:: d_step { !HAS(founded, g) && HAS(ordered, g) && HAS_PIECES ->
		in_parcel = in_parcel | BIT(NEXT); served = served | (in_founder & BIT(g)); found(); printf("group %d is, and freezes what it has\n", g) }
	:: d_step { !HAS(founded, g) && HAS(in_parcel, g) && MAY_SET_ASIDE ->
		served = served | BIT(g); found(); printf("group %d is founded, and installs a parcel\n", g) }
	:: d_step { !HAS(founded, g) && MAY_START_EMPTY && MAY_SET_ASIDE -> found(); printf("group %d starts empty\n", g) }

	:: d_step { require(kept_or_given_up, (served | given_up | (in_log | in_file | in_parcel) & ~founded) == 7) }
	od
}
