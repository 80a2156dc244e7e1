/* What muster recover plans when each of a group's two records may have gone back, to an instant of its own.
 *
 * Eras are founded one after another, each on all that the last has saved, so an era stands for its log. A roll call
 * may fail after either Take. In any state the records may be replaced by their snapshots, and any logs be surveyed. */

#include "common.pml"

#define ERAS 5

typedef Record { byte owner; byte granted; byte base };
Record rec[2], snapshot[2];
byte called = 1;          /* the latest roll call */
byte founded = BIT(1);

bool later_log_is_offered = true;
bool no_unlisted_loss = true;

#define FITS(w, e)   (snapshot[w].base == e || HAS(snapshot[w].granted, e))
#define BEYOND(w, e) (snapshot[w].owner < e)
#ifdef OUTGROWS_BOTH
#define OUTGROWN(e) (BEYOND(0, e) && BEYOND(1, e))
#else
#define OUTGROWN(e) ((FITS(0, e) || BEYOND(0, e)) && (FITS(1, e) || BEYOND(1, e)))
#endif
#ifdef FITTING_IS_LOSSLESS
#define LOSSLESS(latest) true
#else
#define LOSSLESS(latest) (latest <= winner)
#endif

inline take_snapshot(w) {
	snapshot[w].owner = rec[w].owner; snapshot[w].granted = rec[w].granted; snapshot[w].base = rec[w].base
}

/* The survey has the logs of two eras. If neither fits, the plan goes on from the later, and lists a loss. */
inline plan(earlier, latest) {
	winner = (FITS(0, latest) && FITS(1, latest) -> latest : (FITS(0, earlier) && FITS(1, earlier) -> earlier : 0));
	require(later_log_is_offered, !winner || winner == latest || OUTGROWN(latest));
	require(no_unlisted_loss, !winner || !LOSSLESS(latest) || winner == latest)
}

init {
	byte w, a, b, winner;

	d_step {
		for (w : 0 .. 1) { rec[w].owner = 1; rec[w].base = 1; take_snapshot(w) }
		w = 0
	}
end:	do
	:: atomic {
		select (w : 0 .. 1);
		if
		:: called < ERAS -> called++
		:: rec[w].owner < called ->
			printf("era %d takes record %d\n", called, w);
			rec[w].owner = called; rec[w].granted = rec[w].granted | BIT(called)
		:: rec[0].owner == called && rec[1].owner == called -> founded = founded | BIT(called)
		:: HAS(founded, rec[w].owner) -> printf("record %d has a note\n", w); rec[w].base = rec[w].owner; rec[w].granted = 0
		:: printf("record %d is snapshotted\n", w); take_snapshot(w)
		fi;
		d_step {
			for (b : 1 .. ERAS) { for (a : 1 .. b) { if :: HAS(founded, a) && HAS(founded, b) -> plan(a, b) :: else fi } }
			w = 0; a = 0; b = 0; winner = 0
		}
	}
	od
}
