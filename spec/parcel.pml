/* One move, whose parcel may arrive at any later time, and two ways in which a group can forget that move.
 *
 * The source may lose its disks and its records, and be recovered from what the target reports. Its old leader lives on, but gets no receipt.
 * Or the hash slot may come back, the target be retired, and an order from before all that found the target again.
 * This assumes that the recover reaches the target. */

#include "common.pml"

bool announced, answered, sent;  /* by the leader that froze the hash slot, to it, and by it */
bool lost, recovered, source_serves;
bool awaits, knows_epoch, target_serves, retired;
bool one_owner = true;

#ifdef NO_ANNOUNCEMENT
#define MAY_SEND !lost
#elif defined(NO_NEW_RECEIPT)
#define MAY_SEND answered
#else
#define MAY_SEND (answered && !lost)
#endif
#ifdef TARGET_NOT_ASKED
#define HAS_LEFT knows_epoch
#else
#define HAS_LEFT (awaits || knows_epoch)
#endif

init {
end:	do
	:: atomic {
		if
		:: announced = true
		:: announced -> awaits = !knows_epoch; answered = true; printf("the target hears of the move\n")
		:: MAY_SEND -> sent = true; printf("the parcel is sent\n")
		:: sent && awaits -> awaits = false; knows_epoch = true; target_serves = true; printf("it is installed\n")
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
