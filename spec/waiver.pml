/* When a leader may do without its far voters. The second site is marked lost, and then returns.
 *
 * This assumes that only the latest leader can save a write. The new file reaches any host at any time, or never.
 * `site return` ends once the leader and a quorum have it. */

#include "common.pml"

#ifndef AGREEING
#define AGREEING 3
#endif

byte informed;  /* the slots that have the new file */
byte leader;
byte agreed;    /* in the leader's term */
bool returned;

bool no_lone_write = true;

active proctype group() {
	byte s;
end:	do
	:: atomic {
		select(s: 0 .. TOP);
		if
		:: informed = informed | BIT(s)
		:: !HAS(informed, s) -> agreed = agreed | BIT(s)
		:: leader = s;
#ifndef AGREEMENT_OUTLASTS_TERM
			agreed = 0
#endif
		:: COUNT(informed) >= 3 && HAS(informed, leader) -> returned = true
		:: !HAS(informed, leader) && COUNT(agreed | BIT(leader)) >= AGREEING -> require(no_lone_write, !returned)
		fi;
		s = 0
	}
	od
}
