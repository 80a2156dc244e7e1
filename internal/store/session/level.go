package session

import "fmt"

// A feature level numbers what a build can apply. A group logs an op only once all of its
// voters have the op's level, so that neighbouring builds can share a group.
//
// Whoever adds a kind of write, or changes what one does or leaves in a snapshot,
// raises NewestLevel once for that release, and states it in the table in kinds.go.
const (
	FirstLevel = 1 // the first release, which does not state its level
	// Level 2 added more string commands, transactions, versioned consumers, moves, restores, and secure reply IDs.
	// Level 3 added hashes, lists, an ID on any write, and inherited aliases.
	// Level 4 added recoveries that close a group to aliases. Level 5 added witnesses, dated IDs, events and searches.

	// SeventhLevel is that of every change of format in release 7. Each such
	// change has a constant of its own, defined as this one, which stays true when NewestLevel rises.
	SeventhLevel = 7
	// SixSlotsLevel is that of a witness of six slots.
	SixSlotsLevel = SeventhLevel
	// EighthLevel is the same for release 8.
	EighthLevel = 8

	// FloorLevel is that of the oldest build beside which this one runs. A leader raises its group to it unasked.
	// Lower levels occur only in stored data, which stays readable.
	FloorLevel = SeventhLevel
	// FloorRelease names that build to an operator.
	FloorRelease = "release 7"
	// NewestLevel is where a new fleet begins. An upgraded group reaches it only by logging
	// something that needs it, and can then no longer go back to a build of FloorLevel.
	NewestLevel = EighthLevel
)

// Level returns the feature level that every voter needs before op may be logged. Up to FloorLevel it may understate that.
func (op *Op) Level() int {
	if !op.Kind.Writes() {
		return FirstLevel
	}
	spec := &kinds[op.Kind]
	level := spec.level
	if op.Kind == Reserve {
		level = max(level, op.levelOfReservation())
	} else if spec.levelOf != nil {
		rare := *op // so that the other kinds' ops do not escape to the heap
		level = max(level, spec.levelOf(&rare))
	}
	if op.Flags&Selective != 0 || op.Labels.hasTimers() {
		level = max(level, EventsLevel)
	}
	if len(op.IfOwner) > 0 {
		level = max(level, IfOwnerLevel)
	}
	if op.hasAfter() {
		level = max(level, AfterLevel)
	}
	if op.Flags&Unverified != 0 {
		level = max(level, UnverifiedLevel)
	}
	if op.Flags&Digested != 0 || len(op.Labels) > 0 && op.Labels.needSearchLevel() {
		level = max(level, SearchLevel)
	}
	return level
}

// levelOfContents returns the level needed to hold what a Stage brings from another store.
func (op *Op) levelOfContents() (level int) {
	for _, piece := range op.Keys {
		for d := newDecoder(piece); d.More(); {
			if it := d.parcelItem(); it.kind == itemSession && labelsOf(it.bytes).level() > 0 {
				level = max(level, labelsOf(it.bytes).level())
			} else if it.needsPoolsLevel() {
				level = max(level, PoolsLevel)
			} else if it.kind == itemUntoldConsumer || it.kind == itemLostConsumers {
				level = max(level, LossesLevel)
			} else if level == 0 && (it.kind == itemHorizon || isEventItem(it.kind) || it.needsSearchLevel()) {
				level = max(DatedIDsLevel, EventsLevel, SearchLevel)
			}
		}
	}
	return level
}

// Level returns the level that the batch needs, or 0 if it needs none.
func (b *Batch) Level() int { return b.level }

// NeedLevel makes the batch need a level, whatever its ops are.
func (b *Batch) NeedLevel(level int) { b.level = max(b.level, level) }

// A store's level is replicated state, and only rises. The entry that first needs
// a level begins with a Raise op, and a snapshot's format is the store's level.

// Level returns the store's level.
func (s *Store) Level() int { return max(s.level, FirstLevel) }

// RaiseLevel gives the store the level that the next entry states, if any. Call it before Advance.
func (s *Store) RaiseLevel(level int) { s.level = max(s.level, level) }

// AppendLevel appends the Raise op with which an entry states a level, unless that is zero.
func AppendLevel(buf []byte, level int) []byte {
	if level == 0 {
		return buf
	}
	return appendOp(buf, &Op{Kind: Raise, Limit: level})
}

// CutLevel undoes AppendLevel. It panics at a level that this build lacks, as Apply does at such a kind.
func CutLevel(data []byte) (level int, rest []byte) {
	op, rest := cutOp(data, Raise)
	if op.Limit > NewestLevel {
		panic(fmt.Sprintf("session: the log has feature level %d, and this build has only %d: upgrade this voter", op.Limit, NewestLevel))
	}
	return op.Limit, rest
}
