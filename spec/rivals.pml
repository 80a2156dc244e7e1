/* Rival founders of one group, whose readings of the two witnesses are separate steps and may be stale.
 *
 * witness.pml begins with records that exist, and lets a founder take only a whole set. Here an operator's founder may make
 * do with one record of two, or create both. A founded era lives for ever, and answers while it owns a record that it uses.
 * With LOST, both witnesses begin with no record. Otherwise era 1 has both, and may drop the one at witness 0. The site of
 * witness 1 may then lose power, be named as dead meanwhile, and come back. Only that site restarts unaided. */

#include "common.pml"

#define ERAS 3

/* A record is named by the era that made it. */
typedef Record { byte maker, owner, base, list, version };
typedef Founder {
	Record saw[2];
	byte read;      /* the witnesses whose readings it has */
	byte chosen;    /* the set that it first admitted, as SET below */
	byte uses;      /* once it has founded its era */
	bool begun, ordered, names_dead, reread, stopped
};
Record rec[2];
Founder era[ERAS + 1];
bool dark, was_dark;

bool one_era_answers = true;
bool never_refounded = true;

#define F        era[e]
#define NEEDED   (F.names_dead -> 1 : 3)
#define SEES(w)  (HAS(F.read, w) && F.saw[w].maker && F.saw[w].maker != e)
#define ALONE(w) (SEES(w) && F.saw[w].list == BIT(w))
#define PAIR     (SEES(0) && SEES(1) && F.saw[0].maker == F.saw[1].maker && F.saw[0].list == 3 && F.saw[1].list == 3)
#define WHOLE    (PAIR || ALONE(0) || ALONE(1))
#define LATER(IS) (IS(0) && (!IS(1) || F.saw[0].base >= F.saw[1].base) -> 1 : (IS(1) -> 2 : NONE))
#define NONE     4
#define SET      (PAIR -> 3 : (WHOLE -> LATER(ALONE) : LATER(SEES)))
#define LIST     (F.chosen == NONE -> NEEDED : F.chosen)
#ifdef STRAYS_LEFT
#define STRAY(w) false
#else
#define STRAY(w) (SEES(w) && F.saw[w].owner > F.saw[1 - (w)].base)
#endif
#define OWNS(w)  (!HAS(LIST, w) && !STRAY(w) || F.saw[w].owner == e)
#ifdef WHOLE_SET_EXCUSES_SILENCE
#define HEARD    (WITHIN(NEEDED, F.read) || WHOLE && !F.ordered)
#else
#define HEARD    WITHIN(NEEDED, F.read)
#endif
#ifdef NO_REREAD
#define SURE     true
#else
#define SURE     (WHOLE || F.reread)
#endif
#define WORKS    (F.begun && !F.stopped && !F.uses)
#define ADMITS   (WORKS && HEARD && F.chosen == SET && (F.ordered || WHOLE))
#define REACHES  (HAS(NEEDED, w) && !(w == 1 && dark))
#define ANSWERS(n) (!era[n].stopped && (HAS(era[n].uses, 0) && rec[0].owner == n || HAS(era[n].uses, 1) && rec[1].owner == n))

inline step() {
	if
	:: d_step { !F.begun -> F.begun = true; F.ordered = true; F.names_dead = dark; printf("a recover begins era %d\n", e) }
	:: d_step { !F.begun && !dark -> F.begun = true; printf("a restart begins era %d\n", e) }
	:: d_step { WORKS && REACHES -> F.read = F.read | BIT(w); printf("era %d reads witness %d\n", e, w);
		F.saw[w].maker = rec[w].maker; F.saw[w].owner = rec[w].owner; F.saw[w].base = rec[w].base;
		F.saw[w].list = rec[w].list; F.saw[w].version = rec[w].version }
	:: d_step { WORKS && HEARD && !F.chosen -> F.chosen = SET }
	/* A Take and a Create both fail unless the witness is as it was read. */
	:: d_step { ADMITS && REACHES && !OWNS(w) && rec[w].version == F.saw[w].version && e > rec[w].owner ->
		if :: F.chosen == NONE -> rec[w].maker = e; rec[w].base = e; rec[w].list = LIST :: else fi;
		rec[w].owner = e; rec[w].version++; F.reread = false; printf("era %d owns record %d\n", e, w) }
	:: d_step { ADMITS && OWNS(0) && OWNS(1) && !SURE -> F.reread = true; F.read = 0 }
	:: d_step { ADMITS && OWNS(0) && OWNS(1) && SURE -> F.uses = LIST; printf("era %d is founded\n", e) }
	:: d_step { !F.stopped && HAS(F.uses, w) && REACHES && rec[w].owner == e && (rec[w].base != e || rec[w].list != F.uses) ->
		rec[w].base = e; rec[w].list = F.uses; rec[w].version++; printf("era %d notes in record %d\n", e, w) }
#ifndef LOST
	:: d_step { e == 1 && F.uses == 3 -> F.uses = 2; printf("era 1 drops record 0\n") }
	:: d_step { !was_dark -> dark = true; was_dark = true; printf("the site of witness 1 loses power, with all that ran\n");
		for (e : 1 .. ERAS) { F.stopped = F.begun }; skip }
	:: d_step { dark && F.names_dead && F.uses -> dark = false; printf("its power returns\n");
		for (e : 1 .. ERAS) { F.stopped = F.stopped || F.begun && !F.uses }; skip }
#endif
	:: else
	fi
}

init {
	byte e, w;
	d_step {
		era[1].begun = true;
#ifdef LOST
		era[1].stopped = true;
#else
		era[1].uses = 3;
		for (w : 0 .. 1) { rec[w].maker = 1; rec[w].owner = 1; rec[w].base = 1; rec[w].list = 3 }
#endif
		w = 0
	}
end:	do
	:: atomic {
		select (e : 1 .. ERAS); select (w : 0 .. 1);
		step();
		skip;
		d_step {
			require(one_era_answers, ANSWERS(1) + ANSWERS(2) + ANSWERS(3) <= 1);
#ifdef REACH
			/* Not a property: breaking it shows that the search gets as far as two foundings. */
			require(never_refounded, !(era[2].uses && ANSWERS(3)));
#endif
			e = 0; w = 0
		}
	}
	od
}
