/* A move of one hash slot, with `recover` on either side at any step.
 *
 * Each group is one replicated state machine: handoff.pml and rollcall.pml check
 * that. Orders, parcels and receipts stay in the network for ever, so each may
 * arrive late, twice or never. A move is known by the epoch that it gives.
 */

#ifndef GROUPS
#define GROUPS 2
#endif
#ifndef MOVES
#define MOVES 3
#endif
#ifndef RECOVERS
#define RECOVERS 1
#endif
#define WRITES 2

/* The hash slot's contents are the number of the last write that they hold. */
#define EMPTY 0

typedef Group {
	byte owner, epoch;  /* what it knows of the hash slot; at first group 0, epoch 0 */
	byte contents;
	byte parcelOf;      /* the move whose parcel it holds, or 0 */
	byte parcel
}

Group group[GROUPS];
/* One earlier state of one group, to which `recover` may return. */
Group old;
byte oldOf = GROUPS;

/* The fleet's folder. Moves 1..finished are over, and `ordered` is at most one more. */
byte ordered, finished;
byte target[MOVES+1];
#define source(m) target[m-1]
/* What the operator's command has seen of the unfinished move since it locked the folder. */
bool sawDrop, sawInstall;

/* The network: for each move, one bit for each content that was sent, and the receipt. */
byte sent[MOVES+1];
bool receipt[MOVES+1];

byte latest, recovers;
bool recovered;  /* once an operator has accepted a loss */
byte g, m, c, servers;

#define serves(g) (group[g].owner == g)

inline copy(to, from) {
	to.owner = from.owner; to.epoch = from.epoch; to.contents = from.contents;
	to.parcelOf = from.parcelOf; to.parcel = from.parcel
}

inline freeze(g, m) {
	if
#ifdef FREEZE_AT_ANY_EPOCH
	:: serves(g) ->
#else
	:: serves(g) && group[g].epoch == m - 1 ->
#endif
		group[g].owner = target[m]; group[g].epoch = m;
		group[g].parcelOf = m; group[g].parcel = group[g].contents; group[g].contents = EMPTY
#ifndef NO_EMPTY_PARCEL
	:: !serves(g) && group[g].epoch == m && group[g].parcelOf == 0 ->
		group[g].parcelOf = m; group[g].parcel = EMPTY
#endif
	:: else
	fi
}

inline install(g, m, c) {
	if
#ifdef EPOCH_FORGOTTEN
	:: !serves(g) ->
#else
	:: m > group[g].epoch ->
#endif
		group[g].owner = g; group[g].epoch = m; group[g].contents = c
	:: else
	fi;
	receipt[m] = true
}

/* The founding entry of a recover, whose order carries the folder's record. */
inline found(g) {
#ifndef RECOVER_IGNORES_FINISHED
	if
	:: group[g].epoch < finished ->
		group[g].owner = target[finished]; group[g].epoch = finished; group[g].contents = EMPTY
	:: else
	fi;
#endif
	if
	:: group[g].parcelOf <= finished -> group[g].parcelOf = 0; group[g].parcel = EMPTY
	:: else
	fi;
#ifndef RECOVER_IGNORES_UNFINISHED
	if
	:: ordered > finished && source(ordered) == g -> freeze(g, ordered)
	:: else
	fi;
#endif
#ifndef FOLDER_NOT_LOCKED
	sawDrop = false; sawInstall = false;
#endif
	recovered = true
}

inline check() {
	servers = 0;
	for (g : 0 .. GROUPS-1) {
		if
		:: serves(g) ->
			servers++;
			no_saved_write_is_lost = recovered || group[g].contents == latest;
			assert(no_saved_write_is_lost)
		:: else
		fi
	}
	one_group_serves = servers <= 1;
	assert(one_group_serves);
	a_finished_move_has_a_server = ordered > finished || serves(target[finished]);
	assert(a_finished_move_has_a_server);
	g = 0; m = 0; c = 0; servers = 0
}

bool no_saved_write_is_lost = true, one_group_serves = true;
bool a_finished_move_has_a_server = true, repeating_the_order_finishes_it = true;

active proctype fleet() {
	do
	:: atomic {
		select (g : 0 .. GROUPS-1);
		select (m : 1 .. MOVES);
		if
		:: serves(g) && latest < WRITES -> latest++; group[g].contents = latest

		/* The operator's command. */
		:: ordered == finished && ordered < MOVES && g != target[ordered] ->
			ordered++; target[ordered] = g; printf("order %d: to group %d\n", ordered, g)
		:: ordered > finished && group[source(ordered)].epoch >= ordered && group[source(ordered)].parcelOf != ordered ->
			sawDrop = true
		:: ordered > finished && group[target[ordered]].epoch >= ordered -> sawInstall = true
		:: sawDrop && sawInstall ->
			finished = ordered; sawDrop = false; sawInstall = false; printf("move %d is finished\n", finished)

		/* The groups. */
		:: m <= ordered && source(m) == g -> freeze(g, m); printf("group %d is ordered to freeze %d\n", g, m)
		:: group[g].parcelOf == m -> sent[m] = sent[m] | 1 << group[g].parcel
		:: sent[m] != 0 && target[m] == g ->
			select (c : 0 .. WRITES);
			if
			:: sent[m] & 1 << c -> install(g, m, c); printf("parcel %d reaches group %d\n", m, g)
			:: else
			fi
#ifdef DROP_WITHOUT_RECEIPT
		:: group[g].parcelOf == m ->
#else
		:: group[g].parcelOf == m && receipt[m] ->
#endif
			group[g].parcelOf = 0; group[g].parcel = EMPTY; printf("group %d drops %d\n", g, m)
#ifdef THAW_ON_A_TIMER
		:: group[g].parcelOf == m && group[g].epoch == m ->
			group[g].owner = g; group[g].epoch = m - 1; group[g].contents = group[g].parcel; group[g].parcelOf = 0
#endif

		/* Disasters: a group goes back to an earlier state of its own, or to nothing. */
		:: recovers < RECOVERS && oldOf == GROUPS -> oldOf = g; copy(old, group[g])
		:: recovers < RECOVERS ->
			recovers++; printf("group %d is recovered\n", g);
			if
			:: oldOf == g -> copy(group[g], old)
			:: group[g].owner = 0; group[g].epoch = 0; group[g].contents = EMPTY; group[g].parcelOf = 0; group[g].parcel = EMPTY
			fi;
			found(g)
		:: true
		fi;
		check()
	}

	/* From any state, one undisturbed repetition of the order finishes the move. */
	:: atomic {
		ordered > finished ->
		m = ordered; g = source(m);
		freeze(g, m);
		if
		:: group[g].parcelOf == m -> c = group[g].parcel; g = target[m]; install(g, m, c)
		:: else
		fi;
		repeating_the_order_finishes_it = serves(target[m]);
		assert(repeating_the_order_finishes_it);
		break
	}
	od
}
