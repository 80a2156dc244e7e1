/* Why three shared hosts that have run alone remember it.
 *
 * The other two may fall silent, or answer and store nothing. Time is left out: a leader's timeout is a step. Once a leader's word
 * from after its timeout has reached both followers, a survey must find a split for ever after, even if one of the disks is lost. */

#include "common.pml"

mtype = { unknown, keeps_up, missing };     /* a leader's word */
mtype = { storing, stalled, silent };       /* the other two */

bool split[3];
mtype word[3] = unknown;    /* what is on its way to each follower. It may be dropped or repeated */
bool late[3];               /* that word is from after the timeout */
mtype two = storing, found = unknown;
byte leader, told;          /* told is the set of those that have had a late word in this term */
bool answered, timed_out;   /* in this term */
bool noticed;

bool a_split_is_remembered = true, no_false_latch = true;

#ifdef ANSWERS_SUFFICE
#define HAS_FOURTH (answered && two != silent)
#else
#define HAS_FOURTH (answered && two == storing)
#endif
#define SPLITS (split[0] + split[1] + split[2])

inline heed(i, news) {
	if
	:: news == missing -> split[i] = true
	:: news == keeps_up -> split[i] = false
#ifdef NO_WORD_CLEARS
	:: else -> split[i] = false
#else
	:: else
#endif
	fi
}

init {
	byte s;

end:	do
	:: atomic {
		select (s : 0 .. 2);
		if
		:: two == storing -> if :: two = stalled :: two = silent fi; printf("the two are %e\n", two)
		:: two != silent -> answered = true
		:: two != storing -> timed_out = true
		:: s != leader ->
			printf("slot %d is elected\n", s);
			leader = s; found = unknown; answered = false; timed_out = false; told = 0;
			for (s : 0 .. 2) { word[s] = unknown; late[s] = false }    /* an earlier term's are not heard */
		:: s == leader ->
			if
			:: HAS_FOURTH -> found = keeps_up
			:: !HAS_FOURTH && timed_out -> found = missing
#ifdef NEW_LEADER_HOPES
			:: else -> found = keeps_up
#elif defined(NEW_LEADER_FEARS)
			:: else -> found = missing
#else
			:: else
#endif
			fi;
			heed(s, found);
			told = told | (timed_out -> BIT(s) : 0)
		:: s != leader -> word[s] = found; late[s] = HAS(told, leader)
		:: s != leader ->
#ifndef LEADER_ALONE
			heed(s, word[s]);
#endif
			told = told | (late[s] -> BIT(s) : 0)
		fi;
		s = 0;
		noticed = noticed || COUNT(told) == 3;
		require(a_split_is_remembered, !noticed || SPLITS >= 2);
		require(no_false_latch, two != storing || SPLITS == 0)
	}
	od
}
