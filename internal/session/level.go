package session

// A feature level numbers what a build can apply. A group logs an op only once all of its
// voters have the op's level, so that neighbouring builds can share a group.
//
// Whoever adds a kind of write, or changes what one does or leaves in a snapshot,
// raises NewestLevel once for that release, and adds a case to Op.Level.
const (
	FirstLevel  = 1 // the first release, which does not state its level
	NewestLevel = 2 // more string commands, transactions, versioned consumers, moves and restores
)

// Level returns the feature level that every voter needs before op may be logged.
func (op *Op) Level() int {
	switch {
	case !op.Kind.Writes():
		return FirstLevel
	case op.Kind > Unsubscribe,
		op.Kind == Subscribe && op.Flags&Versioned != 0,
		op.Kind == Acknowledge && op.TTL != 0,
		op.Kind == Unsubscribe && op.IfVersion != 0:
		return 2
	}
	return FirstLevel
}

// Level returns the highest level of the batch's writes, or 0 if it has none.
func (b *Batch) Level() int { return b.level }

// Level returns the highest level of the ops that this Store has performed, or 0.
// It is not in snapshots: the roster keeps it.
func (s *Store) Level() int { return s.level }
