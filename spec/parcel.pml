/* One move, whose parcel may arrive at any later time, and three ways in which a group can forget that move.
 *
 * The source may lose its disks and its records, and be recovered from what the target's records show. Its old leader lives on, but gets no receipt.
 * The target may be recovered, and then awaits nothing.
 * Or the hash slot may come back, the target be retired, and an order from before all that found the target again. */

#include "common.pml"

#define ERAS 3

byte era = 1;                    /* the target's */
byte answered, sent;             /* sets of its eras: those that have asked for the pieces, and those that a batch names */
bool announced, lost, recovered, source_serves;
bool awaits, recorded, knows_epoch, target_serves, retired;
bool one_owner = true;

#ifdef NO_ANNOUNCEMENT
#define ASKED BIT(era)
#else
#define ASKED answered
#endif
#ifdef NO_NEW_RECEIPT
#define HAS_RECEIPT true
#else
#define HAS_RECEIPT !lost
#endif
#ifdef ANSWERED_UNSETTLED
#define MAY_ANSWER awaits
#else
#define MAY_ANSWER (awaits && recorded)
#endif
#ifdef RECORDS_NOT_READ
#define HAS_LEFT knows_epoch
#else
#define HAS_LEFT (recorded || knows_epoch)
#endif
#ifdef ANY_ERA_INSTALLS
#define ADMITS (sent != 0)
#else
#define ADMITS HAS(sent, era)
#endif

init {
end:	do
	:: atomic {
		if
		:: announced = true
		:: announced -> awaits = !knows_epoch; printf("the target hears of the move\n")
		:: awaits -> recorded = true; printf("and settles that\n")
		:: MAY_ANSWER -> answered = answered | BIT(era); printf("it asks for the pieces\n")
		:: HAS_RECEIPT -> sent = sent | ASKED; printf("the source sends what was asked for\n")
		:: ADMITS && awaits -> awaits = false; recorded = false; knows_epoch = true; target_serves = true; printf("it is installed\n")
		:: era < ERAS -> era++; awaits = false; recorded = false; printf("the target is recovered\n")
		:: !lost -> lost = true; source_serves = false; printf("the source is lost\n")
		:: lost && !recovered -> recovered = true; source_serves = !HAS_LEFT; printf("and is recovered\n")
		:: target_serves && lost == recovered -> target_serves = false; source_serves = true; retired = true; printf("the target is emptied and retired\n")
#ifdef STALE_ORDER_FOUNDS
		:: retired -> retired = false; knows_epoch = false; printf("an old order founds it\n")
#endif
		:: retired -> retired = false; printf("it is founded with the epochs of its closed records\n")
		fi;
		require(one_owner, !(source_serves && target_serves))
	}
	od
}
