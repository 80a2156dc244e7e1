/* One voter's date of expiries, from its own clock and the readings of four others.
 *
 * Each clock is slow, right or fast. The asker's changes at any time, and the others' between two questions.
 * At a question any slots may be silent, whatever their clocks showed last. Of the rest, at most two are wrong. Answers take no time.
 * In a storm all five clocks are fast. The date must be right again once three of them have answered a later question.
 * A silent slot's reading may expire at any question. A slow one does at once, since until then it counts as a wrong clock. */

#include "common.pml"

#define SLOW  1
#define RIGHT 2
#define FAST  3

/* Slot 4 asks. A reading of 0 has never come. */
typedef Other { byte reading, limit, fresh, answers };
Other other[4];
byte own = RIGHT, own_then = RIGHT, i, date, wrong, heard;
bool doubts, stormy, enough_answer, never_early = true, late_is_doubted = true;

#ifdef OWN_LEAP_COUNTS
#define OWN own
#else
#define OWN MIN(own, own_then)
#endif
#ifdef NO_LIMIT
#define LIMITED(s) other[s].reading
#else
#define LIMITED(s) MIN(other[s].reading, other[s].limit)
#endif
#define ANSWERS(s) (s == 4 || other[s].answers)
#ifdef SILENT_COUNTS
#define LEFT_OUT(s) false
#else
#define LEFT_OUT(s) (enough_answer && !other[s].answers)
#endif
#define COUNTED(s) (s == 4 -> OWN : (LEFT_OUT(s) -> 0 : (other[s].fresh && own == own_then -> LIMITED(s) : MIN(LIMITED(s), own))))
#define REACHED_FAST(s)  (COUNTED(s) >= FAST)
#define REACHED_RIGHT(s) (COUNTED(s) >= RIGHT)
#define REACHED (SLOTS_WITH(REACHED_FAST) >= 3 -> FAST : (SLOTS_WITH(REACHED_RIGHT) >= 3 -> RIGHT : SLOW))

#define HEARD_SLOW(s) (s == 4 -> own == SLOW : other[s].fresh && other[s].reading == SLOW)
#ifdef DOUBT_BY_MEDIAN
#define DOUBTS (2 * SLOTS_WITH(HEARD_SLOW) <= heard + 1)
#else
#define DOUBTS (SLOTS_WITH(HEARD_SLOW) < 3)
#endif

inline answer(shown) {
	other[i].reading = shown; other[i].limit = FAST; other[i].fresh = true; other[i].answers = true; heard++; wrong = wrong + (shown != RIGHT);
	printf("clock %d shows %d\n", i, shown)
}

init {
end:	do
	:: atomic {
		if
		:: select(own : SLOW .. FAST); printf("the asker's clock is set to %d\n", own)
		:: stormy = true; enough_answer = true; own = FAST; own_then = FAST; printf("a storm\n");
			for (i : 0 .. 3) { answer(FAST) }
		:: date = REACHED; own_then = own; wrong = (own != RIGHT); printf("it asks\n");
			for (i : 0 .. 3) {
				other[i].fresh = false; other[i].answers = false;
				if
				:: answer(RIGHT)
				:: wrong < 2 -> answer(SLOW)
				:: wrong < 2 -> answer(FAST)
				:: other[i].limit = MIN(other[i].limit, date)
				:: other[i].reading > SLOW -> other[i].limit = MIN(other[i].limit, date); other[i].fresh = true; heard++
				fi
			};
			enough_answer = SLOTS_WITH(ANSWERS) >= 3; stormy = stormy && !enough_answer;
			date = REACHED; doubts = heard < 2 || DOUBTS;
			require(late_is_doubted, date != SLOW || doubts)
		fi;
		date = REACHED;
		require(never_early, stormy || date != FAST);
		i = 0; date = 0; wrong = 0; heard = 0; doubts = false;
		c_code { SORT_DOWN(now.other); }
	}
	od
}
