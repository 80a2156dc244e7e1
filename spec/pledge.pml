/* One hash slot that has moved from a source to a target, after which both have lost their records.
 *
 * Each command recovers one group, on disks from before or after the move. It bids, reads, pledges and orders, and may stop
 * for any time between two requests. Its order may arrive at any later time. Each group has a witness of its own. */

#include "common.pml"

#define COMMANDS 3
#define SOURCE   0
#define TARGET   1

#define UNKNOWN 0
#define OWNS    1
#define LACKS   2
#define SENDS   3

typedef Witness { byte ballot; byte holdings; bool recorded /* if not, they are a pledge's */ };
typedef Command { byte step; bit group; byte seen[2]; bool recorded[2]; byte order };
Witness witness[2];
Command command[COMMANDS];

bool shows_frozen; /* a stale record of the source has survived, from between the freeze and the drop */

bool one_owner = true;
bool never_ownerless = true;

#define C      command[c]
#define BALLOT (c + 1)
#define HOME   witness[C.group]
#define OWN    C.seen[C.group]
#define OTHER  C.seen[1 - C.group]
#define DONE   6

#ifdef NO_BALLOTS
#define MAY_PLEDGE true
#else
#define MAY_PLEDGE (HOME.ballot == BALLOT)
#endif

/* k says whether its log has the move. */
inline decide(pledge) {
	if
	:: C.group == SOURCE && OWN != UNKNOWN -> pledge = OWN
	:: C.group == SOURCE && OWN == UNKNOWN && OTHER == OWNS -> pledge = LACKS
	:: C.group == SOURCE && OWN == UNKNOWN && OTHER == LACKS && !shows_frozen -> pledge = (k && !C.recorded[TARGET] -> SENDS : OWNS)
	:: C.group == SOURCE && OWN == UNKNOWN && OTHER == UNKNOWN && !shows_frozen -> pledge = (k -> LACKS : OWNS)
	:: C.group == SOURCE && OWN == UNKNOWN && OTHER == UNKNOWN && shows_frozen -> pledge = (k -> LACKS : SENDS)
#ifdef LOG_DROPS_PARCEL
	:: C.group == SOURCE && OWN == UNKNOWN && OTHER == LACKS && shows_frozen -> pledge = (k -> LACKS : SENDS)
#else
	:: C.group == SOURCE && OWN == UNKNOWN && OTHER == LACKS && shows_frozen -> pledge = SENDS
#endif
	:: C.group == TARGET && OWN != UNKNOWN -> pledge = (k && OTHER >= LACKS -> OWNS : OWN)
	:: C.group == TARGET && OWN == UNKNOWN -> pledge = (OTHER == LACKS || k && OTHER != OWNS -> OWNS : LACKS)
	fi;
	C.order = pledge;
	if
	:: C.group == SOURCE && OWN == OWNS && k && !C.recorded[TARGET] ->
#if defined(PLEDGE_TAKEN_BACK)
		C.order = SENDS; pledge = SENDS
#elif defined(NOT_SENT_AGAIN)
		C.order = LACKS
#else
		C.order = SENDS
#endif
	:: else
	fi;
	C.seen[0] = UNKNOWN; C.seen[1] = UNKNOWN; C.recorded[0] = false; C.recorded[1] = false
}

init {
	byte c, k, h;
	if :: skip :: shows_frozen = true fi;
end:	do
	:: atomic {
		k = COMMANDS - 1; select (c : 0 .. k); select (k : 0 .. 1);
		if
		:: C.step < 2 && witness[C.step].ballot < BALLOT -> witness[C.step].ballot = BALLOT; C.step++
		:: C.step == 2 || C.step == 3 && k != C.group ->  /* until the next step, group is the witness that it has read */
			C.seen[k] = witness[k].holdings; C.recorded[k] = witness[k].recorded; C.group = k; C.step++
		:: C.step == 4 ->
			select (h : 0 .. 1); C.group = h;
			if
			:: !C.recorded[C.group] && MAY_PLEDGE ->
				decide(h); C.step++; printf("command %d pledges %d for group %d, and orders %d\n", c, h, C.group, C.order);
				if :: !HOME.recorded -> HOME.holdings = h :: else fi
			:: else -> C.step = DONE
			fi
		:: C.step == 5 && !HOME.recorded -> HOME.holdings = C.order; HOME.recorded = true; C.step = DONE; printf("its order founds group %d\n", C.group)
		:: witness[SOURCE].recorded && witness[TARGET].recorded && witness[SOURCE].holdings == SENDS ->
			witness[SOURCE].holdings = LACKS; witness[TARGET].holdings = OWNS; printf("the parcel is installed or confirmed\n")
		:: else
		fi;
		if
		:: witness[SOURCE].recorded && witness[TARGET].recorded ->
			require(one_owner, witness[SOURCE].holdings != OWNS || witness[TARGET].holdings != OWNS);
			require(never_ownerless, witness[SOURCE].holdings != LACKS || witness[TARGET].holdings != LACKS)
		:: else
		fi;
		c = 0; k = 0; h = 0
	}
	od
}
