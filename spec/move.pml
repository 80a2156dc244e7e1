/* Moves of one hash slot, by operators whose folders may be lost, behind the fleet
 * or ahead of it, while groups are rolled back, emptied and recovered.
 *
 * Each group is one replicated state machine: handoff.pml and rollcall.pml check
 * that, and marks.pml that a rollback past a mark latches. Orders, parcels and receipts
 * stay in the network, so each may arrive late, twice or never. A move is known by
 * its target and the epoch that it gives.
 *
 * Each #ifdef below removes one rule, or one limit; spec_test.go says what then breaks.
 */
#include "common.pml"

#ifndef GROUPS
#define GROUPS 2
#endif
#ifndef MOVES
#define MOVES 2
#endif
#ifndef OPERATORS
#define OPERATORS 1
#endif
#ifndef DISASTERS
#define DISASTERS 1
#endif
#define NOBODY   GROUPS
#define EVERYONE (BIT(GROUPS) - 1)

/* The hash slot's contents are an old session and a count of later writes. A disaster may
 * lose those writes, so there are some only if there is none. */
#define EMPTY  0
#define OLD    1
#define NEWEST (DISASTERS == 0 -> OLD + 2 : OLD)

typedef Group {
	byte owner, epoch;  /* what it knows of the hash slot; at first group 0, epoch 0 */
	bool proven;        /* it has an operator's signature of those two */
	byte contents;
	byte parcelOf, parcelTo, parcel;  /* the epoch is 0 if it holds no parcel */
	bool latched
}
Group group[GROUPS];
byte marked[GROUPS];  /* the group's epoch as of the last mark that a holder has stored */
bool exposed[GROUPS]; /* it has sent a parcel, and has neither marked its freeze nor dropped it */

/* The routing map, which follows the highest epoch that it has heard of. */
byte routedOwner, routedEpoch;

/* Every group's disks at one earlier instant. */
Group old[GROUPS];
bool hasSnapshot;

typedef Operator {
	byte owner, epoch;  /* the folder's record of finished moves */
	byte destination = NOBODY; /* the target of its unfinished move */
	/* A confirmed plan of `recover`, whose founding has yet to happen. */
	byte planOf = NOBODY;
	bool namesRival
}
Operator operator[OPERATORS];
#define folder operator[o]

/* The network, by epoch. */
short orders[MOVES+1];  /* a bit for each source and target */
short sent[MOVES+1];    /* a bit for each target and contents */
byte receipts[MOVES+1]; /* a bit for each target */
#define ORDER(source, target)    ((source) * GROUPS + (target))
#define PARCEL(target, contents) ((target) * 4 + (contents))
#define PARCELS_TO(target)       (15 << PARCEL(target, 0))

byte latest = OLD, disasters;
bool hasLatched;
/* What plans have said: that the hash slot starts empty, or that another group may serve it too. */
bool lossListed, rivalNamed;
/* The fleet may go on from an older epoch than a folder or the routing map remembers, if it is
 * rolled back with its marks, or if every group that knew has lost its disks. A group is then
 * a rival of the one that `recover` gives the hash slot to, until it has been recovered too. */
bool epochsLost;

/* These are zero between steps. */
byte g, h, o, m, t, c, heard, topOwner, topEpoch, from, count, floor, pass;
bool travels;

#define owns(g)   (group[g].owner == g)
#define serves(g) (owns(g) && !group[g].latched)

bool no_saved_write_is_lost = true, one_group_serves = true, nothing_is_emptied_in_silence = true;
bool only_ordered_moves_happen = true, the_fleet_can_be_mended = true, epochs_never_fall = true;
bool a_rollback_is_undone = true, no_loss_goes_unnoticed = true;

/* A broken rule breaks several properties. ONLY names the one to look for. */
inline expect(property, condition) {
#ifdef ONLY
	property = (condition); assert(ONLY); property = true
#else
	require(property, condition)
#endif
}

inline copy(into, source) {
	into.owner = source.owner; into.epoch = source.epoch; into.proven = source.proven;
	into.contents = source.contents; into.latched = source.latched;
	into.parcelOf = source.parcelOf; into.parcelTo = source.parcelTo; into.parcel = source.parcel
}

inline dropParcel(g) { group[g].parcelOf = 0; group[g].parcelTo = 0; group[g].parcel = EMPTY }

/* A plan's ID covers its group's log, so any change of that voids the plan. */
inline voidPlans(g) {
	for (count : 0 .. OPERATORS-1) {
		if
		:: operator[count].planOf == g -> operator[count].planOf = NOBODY; operator[count].namesRival = false
		:: else
		fi
	}
}

/* The check of the epoch is the compare-and-set between two operators. */
inline freeze(g, m, t) {
	if
#ifdef FREEZE_AT_ANY_EPOCH
	:: owns(g) ->
#else
	:: owns(g) && group[g].epoch == m - 1 ->
#endif
		group[g].owner = t; group[g].epoch = m; group[g].proven = true;
		group[g].parcelOf = m; group[g].parcelTo = t; group[g].parcel = group[g].contents; group[g].contents = EMPTY;
		voidPlans(g)
#ifdef EMPTY_PARCEL
	:: group[g].owner == t && group[g].epoch == m && group[g].parcelOf == 0 ->
		group[g].parcelOf = m; group[g].parcelTo = t
#endif
	:: else
	fi
}

inline install(g, m, c) {
	if
#ifdef EPOCH_FORGOTTEN
	:: !owns(g) ->
#else
	:: m > group[g].epoch ->
#endif
		group[g].owner = g; group[g].epoch = m; group[g].proven = true; group[g].contents = c;
		routedOwner = (m > routedEpoch -> g : routedOwner); routedEpoch = MAX(routedEpoch, m);
		voidPlans(g)
	:: else
	fi
}

inline learn(newOwner, newEpoch) {
	if
	:: newEpoch > topEpoch -> topOwner = newOwner; topEpoch = newEpoch
	:: else
	fi
}

#define lacksTop(g) (!HAS(heard, g) || group[g].epoch < topEpoch)

/* How every command begins: it merges the folder with what the groups in `heard` say. */
inline merge() {
	topOwner = 0; topEpoch = 0; from = NOBODY; t = NOBODY;
#ifndef FOLDER_IS_TRUSTED
	for (h : 0 .. GROUPS-1) {
		if
		:: HAS(heard, h) && serves(h) -> learn(h, group[h].epoch)
		:: else
		fi
	}
	for (h : 0 .. GROUPS-1) {
		if
		:: HAS(heard, h) && group[h].proven -> learn(group[h].owner, group[h].epoch)
		:: else
		fi
	}
	learn(routedOwner, (heard == EVERYONE) * routedEpoch);
#endif
	learn(folder.owner, folder.epoch);
#ifdef UNSIGNED_REPORTS
	learn(GROUPS - 1, MOVES);  /* a thief's invention */
#endif

	/* A move is unfinished if the folder has ordered it, and nothing shows that it has begun; */
	if
	:: folder.destination != NOBODY && folder.owner == topOwner && folder.epoch == topEpoch ->
		from = folder.owner; t = folder.destination; topEpoch++
	:: else
	fi;
	/* or else, whatever the folder says, if its source holds the parcel; */
	for (h : 0 .. GROUPS-1) {
		if
#ifndef PARCELS_ARE_IGNORED
		:: from == NOBODY && HAS(heard, h) && topEpoch > 0 &&
		   group[h].parcelOf == topEpoch && group[h].parcelTo == topOwner -> from = h; t = topOwner
#endif
		:: else
		fi
	}
	/* or if the folder has ordered it, and a silent source may hold the parcel; */
	if
	:: from == NOBODY && topOwner == folder.destination && topEpoch == folder.epoch + 1 &&
	   !HAS(heard, folder.owner) && lacksTop(topOwner) -> from = folder.owner; t = folder.destination
	:: else
	fi;
	/* or if it has been rolled back. */
	for (h : 0 .. GROUPS-1) {
		if
#ifndef NO_REOPENING
		:: from == NOBODY && HAS(heard, h) && owns(h) && group[h].epoch + 1 == topEpoch && h != topOwner &&
#ifdef REOPENED_ONLY_FOR_THE_SOURCE
		   h == g &&
#endif
		   lacksTop(topOwner) && (HAS(heard, topOwner) || group[h].latched) ->
#ifdef SOURCE_KEEPS_ITS_EPOCH
			topOwner = h; topEpoch--
#else
			from = h; t = topOwner
#endif
#endif
		:: else
		fi
	}
	if
	:: from == NOBODY -> folder.owner = topOwner; folder.epoch = topEpoch; folder.destination = NOBODY
	:: else -> folder.owner = from; folder.epoch = topEpoch - 1; folder.destination = t
	fi;
	folder.planOf = NOBODY; folder.namesRival = false
}

#ifdef RIVALS_STAY
#define isBehind(g) (group[g].epoch < folder.epoch)
#else
#define isBehind(g) \
	(group[g].epoch < folder.epoch || group[g].epoch == folder.epoch && group[g].owner != folder.owner)
#endif
#ifdef FINISHED_IS_FINAL
#define needsRecover(g) (group[g].latched)
#else
#define needsRecover(g) (group[g].latched || isBehind(g) && (owns(g) || folder.owner == g))
#endif

/* What `recover` does to a group: the founding of one that is latched, or one entry in one that serves. */
inline recover(g) {
#ifndef RECOVER_IGNORES_FINISHED
	if
	:: isBehind(g) ->
		group[g].owner = folder.owner; group[g].epoch = folder.epoch; group[g].contents = EMPTY;
#ifdef RECOVER_LEAVES_NO_PROOF
		group[g].proven = owns(g)
#else
		group[g].proven = true
#endif
	:: else
	fi;
#endif
#ifndef PLAN_OMITS_LOSSES
	lossListed = lossListed || owns(g) && group[g].contents == EMPTY;
#endif
	if
	:: group[g].latched && group[g].parcelOf <= folder.epoch -> dropParcel(g)
	:: else
	fi;
#ifndef RECOVER_IGNORES_UNFINISHED
	if
	:: group[g].latched && folder.destination != NOBODY && folder.owner == g ->
		freeze(g, folder.epoch + 1, folder.destination)
	:: else
	fi;
#endif
	/* Its first mark is taken to be stored at once, so the older disks would now latch. */
	group[g].latched = false; marked[g] = group[g].epoch; exposed[g] = false; old[g].latched = hasSnapshot;
	voidPlans(g)
}

/* A silent group matters only if it owns the hash slot, or knows better than the record. The
 * plan names all the silent ones, and the model is excused only for those. */
inline plan(g) {
	for (h : 0 .. GROUPS-1) {
		for (m : 1 .. MOVES) {
#ifndef PARCEL_OUTLIVES_ITS_SENDER
			/* The limit: a dead group's last request is not delivered after its target has been heard. */
			sent[m] = sent[m] & ~(HAS(heard, h) && group[g].latched -> PARCELS_TO(h) : 0);
#endif
#ifndef SILENCE_IS_TRUSTED
			folder.namesRival = folder.namesRival || !HAS(heard, h) &&
				(owns(h) && folder.owner == g ||
				 m > folder.epoch + (folder.destination == h) &&
				 (group[h].epoch == m || (sent[m] & PARCELS_TO(h)) != 0))
#endif
		}
	}
	floor = routedEpoch;
	for (h : 0 .. OPERATORS-1) {
		floor = MAX(floor, operator[h].epoch)
	}
	for (h : 0 .. GROUPS-1) {
		floor = (group[h].epoch >= floor -> 0 : floor)
	}
	epochsLost = epochsLost || floor > folder.epoch + (folder.destination != NOBODY);
	folder.planOf = g
}

/* Receipts die with the source's processes. */
inline strike(g) {
	voidPlans(g);
	for (m : 1 .. MOVES) {
		receipts[m] = receipts[m] & BIT(g)
	}
}

inline check() {
	count = 0;
	for (g : 0 .. GROUPS-1) {
		if
		:: serves(g) ->
			count++;
			expect(no_saved_write_is_lost, disasters > 0 || group[g].contents == latest);
			expect(nothing_is_emptied_in_silence, lossListed || group[g].contents != EMPTY);
			expect(only_ordered_moves_happen, group[g].epoch == 0 || orders[group[g].epoch] != 0)
		:: else
		fi
	}
	expect(one_group_serves, rivalNamed || count <= 1);
	count = 0;
	for (g : 0 .. GROUPS-1) {
		count = count + group[g].contents + group[g].parcel
	}
	expect(no_loss_goes_unnoticed, hasLatched || epochsLost || lossListed || count > 0);
	g = 0; h = 0; o = 0; m = 0; t = 0; c = 0; heard = 0; topOwner = 0; topEpoch = 0; from = 0; count = 0; floor = 0
}

/* One operator, who hears every group and is not disturbed, recovers those that need it, beginning
 * with group g, and finishes any unfinished move. One group then serves, at the highest epoch. */
inline mend() {
	heard = EVERYONE; floor = routedEpoch; c = routedOwner;
	for (h : 0 .. GROUPS-1) {
		c = (group[h].epoch > floor -> group[h].owner : c); floor = MAX(floor, group[h].epoch)
	}
	/* If another group than c has the sessions that are due there at that epoch, none may be lost. */
	count = 0;
	for (h : 0 .. GROUPS-1) {
		if
		:: owns(h) && group[h].epoch == floor -> count = GROUPS
		:: owns(h) && group[h].epoch + 1 == floor && group[h].contents != EMPTY && h != c ||
		   floor > 0 && group[h].parcelOf == floor && group[h].parcel != EMPTY -> count++
		:: else
		fi
	}
	travels = count == 1 && folder.epoch + (folder.destination != NOBODY) <= floor && !lossListed && !rivalNamed;

	for (pass : 1 .. 2 * GROUPS) {
		merge();
		if
		:: needsRecover(g) -> recover(g)
		:: else
		fi;
		if
		:: pass % GROUPS == 0 && folder.destination != NOBODY ->
			h = folder.owner; t = folder.destination;
			freeze(h, folder.epoch + 1, t);
			if
			:: group[h].parcelOf == folder.epoch + 1 -> install(t, folder.epoch + 1, group[h].parcel); dropParcel(h)
			:: else
			fi
		:: else
		fi;
		g = (g + 1) % GROUPS
	}
	count = 0;
	for (h : 0 .. GROUPS-1) {
		if
		:: serves(h) ->
			count++;
			expect(epochs_never_fall, group[h].epoch >= floor);
			expect(a_rollback_is_undone, !travels || group[h].contents != EMPTY)
		:: else
		fi
	}
	expect(the_fleet_can_be_mended, count == 1)
}

/* Like select (x : 0 .. last), in one step. */
#define choose(x, last) if :: x = 0 :: last > 0 -> x = 1 :: last > 1 -> x = 2 :: last > 2 -> x = 3 fi

active proctype fleet() {
	group[0].contents = OLD;
	do
	:: atomic {
		choose(g, GROUPS-1);
		if
		:: serves(g) && latest < NEWEST -> latest++; group[g].contents = latest

		/* The operators. An order may follow its command's merge after any delay. */
		:: choose(o, OPERATORS-1);
			if
			:: folder.destination == NOBODY && folder.planOf == NOBODY && folder.epoch < MOVES && g != folder.owner ->
				folder.destination = g; orders[folder.epoch+1] = orders[folder.epoch+1] | BIT(ORDER(folder.owner, g));
				printf("operator %d orders epoch %d from group %d to %d\n", o, folder.epoch + 1, folder.owner, g)
			:: select (heard : 1 .. EVERYONE);
				if
				:: HAS(heard, g) -> d_step {
					merge();
					printf("operator %d hears the set %d: group %d at epoch %d, moving to %d\n",
						o, heard, folder.owner, folder.epoch, folder.destination);
					if
					:: folder.destination != NOBODY ->
						orders[folder.epoch+1] = orders[folder.epoch+1] | BIT(ORDER(folder.owner, folder.destination))
					:: else
					fi
				};
					if
					:: needsRecover(g) -> d_step { plan(g) }; printf("and confirms a plan for group %d\n", g)
					:: true
					fi
				:: else
				fi
			:: folder.planOf == g -> d_step {
				rivalNamed = rivalNamed || folder.namesRival || epochsLost;
				recover(g); printf("operator %d recovers group %d\n", o, g)
			}
			:: folder.planOf == NOBODY ->
				folder.owner = 0; folder.epoch = 0; folder.destination = NOBODY;
				printf("operator %d loses the folder\n", o)
			:: else
			fi

		/* The groups. */
		:: !group[g].latched -> select (m : 1 .. MOVES);
			if
			:: choose(t, GROUPS-1);
				if
				:: HAS(orders[m], ORDER(g, t)) ->
					freeze(g, m, t); printf("order %d, to group %d, reaches group %d\n", m, t, g)
				:: else
				fi
			:: group[g].parcelOf == m ->
				sent[m] = sent[m] | BIT(PARCEL(group[g].parcelTo, group[g].parcel));
				exposed[g] = marked[g] < m; printf("group %d sends parcel %d\n", g, m)
			:: choose(c, NEWEST);
				if
				:: HAS(sent[m], PARCEL(g, c)) ->
					install(g, m, c); printf("parcel %d reaches group %d\n", m, g);
#ifdef INSTALL_NOT_MARKED
					receipts[m] = receipts[m] | BIT(g)
#else
					receipts[m] = receipts[m] | (marked[g] >= m -> BIT(g) : 0)
#endif
				:: else
				fi
			:: marked[g] = group[g].epoch; exposed[g] = false; printf("group %d is marked\n", g)
			:: group[g].parcelOf == m &&
#ifndef DROP_WITHOUT_RECEIPT
			   HAS(receipts[m], group[g].parcelTo) &&
#endif
#ifndef FREEZE_NOT_MARKED
			   marked[g] >= m &&
#endif
			   true -> dropParcel(g); exposed[g] = false; printf("group %d drops parcel %d\n", g, m)
#ifdef THAW_ON_A_TIMER
			:: group[g].parcelOf == m && group[g].epoch == m ->
				group[g].owner = g; group[g].epoch = m - 1; group[g].contents = group[g].parcel; dropParcel(g)
#endif
			fi

		/* Disasters. */
		:: disasters < DISASTERS && !hasSnapshot -> d_step {
			for (h : 0 .. GROUPS-1) {
				copy(old[h], group[h])
			}
			hasSnapshot = true; printf("a snapshot is taken\n")
		}
		:: disasters < DISASTERS -> disasters++;
			if
			:: strike(g); dropParcel(g); printf("group %d loses its disks\n", g);
				group[g].owner = 0; group[g].epoch = 0; group[g].proven = false; group[g].contents = EMPTY;
				group[g].latched = true; hasLatched = true
			:: hasSnapshot ->
				strike(g); copy(group[g], old[g]); group[g].latched = true; hasLatched = true;
				printf("group %d is rolled back, and latches\n", g)
			:: hasSnapshot &&
#ifndef FREEZE_UNDONE_UNMARKED
			   !exposed[g] &&  /* the limit of marks */
#endif
			   old[g].epoch >= marked[g] ->
				strike(g); copy(group[g], old[g]); printf("group %d is rolled back, unnoticed\n", g)
			:: hasSnapshot && g == 0 -> d_step {
				for (h : 0 .. GROUPS-1) {
					voidPlans(h); copy(group[h], old[h]); marked[h] = group[h].epoch; exposed[h] = false
				}
				for (m : 1 .. MOVES) {
					sent[m] = 0; receipts[m] = 0
				}
				epochsLost = true; printf("the whole fleet is rolled back, with its marks\n")
			};
				if
				:: routedOwner = 0; routedEpoch = 0; printf("and its routing map\n")
				:: true
				fi
			fi;
			if
			:: disasters == DISASTERS -> d_step {  /* nothing can use the snapshot any more */
				for (h : 0 .. GROUPS-1) {
					old[h].owner = 0; old[h].epoch = 0; old[h].proven = false; old[h].latched = false;
					old[h].contents = EMPTY; old[h].parcelOf = 0; old[h].parcelTo = 0; old[h].parcel = EMPTY
				}
				hasSnapshot = false
			}
			:: else
			fi
		:: true
		fi;
		d_step { check() }
	}

	:: atomic {
		choose(g, GROUPS-1); choose(o, OPERATORS-1);
		d_step { mend() };
		break
	}
	od
}
