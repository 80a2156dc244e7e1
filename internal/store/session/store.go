package session

import (
	"time"

	"example.com/muster/internal/store/witness"
)

// endOfTime is where log time stops, after 146 years or at a lying leader's word, so that no deadline can overflow.
const endOfTime = 1 << 62

// Store is the state of one group.
type Store struct {
	level int // see Level
	now   time.Duration
	// counter is the last version, fence or token given out. All keys share it,
	// so no number is reused after a delete.
	counter uint64

	sessions  table
	deadlines deadlines // has an entry for each session that expires, and no others
	timers    timers
	census    census
	replies   replies
	held      held
	horizon   horizon

	reservations table
	revoked      map[uint16]uint64 // by hash slot of alias, the greatest token revoked here
	revocations  revocations
	feed         feed // of expiries, for the consumers that have no selection
	selective    selective
	fenced       fencedOwners
	absences     absences
	moves        moves

	terms         Terms // those of the current entry
	restoration   Restoration
	restoreNumber uint64 // see cursor.go
	lostConsumers lostConsumers
	recoveries    recoveries
	records       *witness.Table // nil unless the group is a witness

	// skipping is how many more writes a failed Guard cancels. It is zero between batches.
	skipping int
	// late is the same for a Guard that has found an ID too late. See guardids.go.
	late int
	// together is how many more writes follow a Guard that lists IDs.
	together int
	// overpaid is the weight of the expiries that this entry's writes have done beyond what they owed. Advance clears it.
	overpaid int
	// hashedIDs has the secure reply IDs of the entry's ops that have yet to be decoded, if its check has made them. It is nil between entries.
	hashedIDs []replyID
	// passing has the aliases that the Atomic op in progress passes on. It is nil between ops.
	passing map[localAlias]bool
	// reserving has those that the write in progress is to reserve. It is nil between ops.
	reserving [][]byte

	births         *births       // not replicated; see births.go
	effort         [Chores]int64 // not replicated; see Effort
	hiddenWork     int64         // not replicated; see HiddenWork
	recordWork     int64         // not replicated; see ReplayWork
	drainings      uint64        // not replicated; see Drainings
	compactionOwed int           // bytes written or expired since the last step of compaction

	// Memory that ops reuse, so that they allocate nothing.
	decoded      [lookahead]decodedOp
	chains       [lookahead]chain
	result       Result
	scratch      []byte
	labels       Labels
	edited       []byte
	search       search
	digits       []byte
	sums         []uint64 // of the last Atomic op's counters
	collection   collection
	recordsReply witness.Reply
}

// New returns an empty store at log time zero.
func New() *Store { return &Store{reservations: newReservations()} }

// Now returns the log time.
func (s *Store) Now() time.Duration { return s.now }

// Counter returns the last version, fence or token that was given out.
func (s *Store) Counter() uint64 { return s.counter }

// RaiseCounter makes every later version, fence and token greater than atLeast.
func (s *Store) RaiseCounter(atLeast uint64) { s.counter = max(s.counter, atLeast) }

// counterLeap is more numbers than a group gives out in twenty minutes, and about four and a half minutes of the clock.
const counterLeap = 1 << 28

// Leap returns a number beyond those that a lost log is likely to have given out after a counter.
// It varies with the time, so that two leaps from one counter do not meet either.
func Leap(counter uint64, wall time.Time) uint64 {
	if counter >= MaxFloor {
		return counter
	}
	return counter + counterLeap + uint64(wall.UnixMicro())%counterLeap
}

// Len returns the number of sessions that have not expired.
func (s *Store) Len() int { return s.sessions.len() - s.deadlines.overdue(s.now) }

func (s *Store) nextVersion() uint64 {
	s.counter++
	return s.counter
}

// An entry is a record with its row, if it has one yet. Its slices point
// into the table, and are valid until the table changes.
type entry struct {
	record
	row   row
	found bool
}

func lookUp(t *table, key []byte) (e entry) {
	e.key = key
	e.row, e.found = t.find(key)
	if e.found {
		e.parse(t.at(e.row))
	}
	return e
}

// lookUpForWrite finds a session. If its deadline has passed, it is expired first, so
// that its event reaches the feed before the write can replace it.
func (s *Store) lookUpForWrite(key []byte) entry {
	e := lookUp(&s.sessions, key)
	if e.found && s.hasEnded(&e.record) {
		s.end(e.row, &e.record, s.now)
		return entry{record: record{key: key}}
	}
	return e
}

// put stores e in t under a new version. A record without a fence takes that
// version as its fence.
func (s *Store) put(t *table, e *entry) Status {
	if !e.found && t.len() >= MaxSessions {
		return Full
	}
	e.version = s.nextVersion()
	if e.fence == 0 {
		e.fence = e.version
	}
	s.store(t, e)
	return OK
}

func (s *Store) store(t *table, e *entry) {
	s.scratch = appendRecord(s.scratch[:0], &e.record)
	s.hiddenWork += int64(max(0, len(s.scratch)-smallRecord))
	s.recordWork += int64(KeyWeight + min(len(s.scratch), smallRecord))
	if e.found {
		t.replace(e.row, s.scratch)
	} else {
		e.row = t.used.lowestFree()
		t.insert(e.row, s.scratch)
	}
}

func (s *Store) save(e *entry, res *Result) Status {
	var event Event
	if len(s.selective.feeds) > 0 {
		event = s.eventOf(e)
	}
	keepsDeadline := e.found && e.deadline == deadlineOf(s.sessions.at(e.row))
	status := s.put(&s.sessions, e)
	if status == OK {
		if !e.found {
			s.noteBirth(e)
		}
		if !keepsDeadline { // which spares two cache misses
			s.deadlines.set(e.row, e.deadline)
		}
		if len(e.labels) > 0 || s.timers.len() > 0 {
			s.indexTimers(e.row, labelsOf(s.scratch)) // e.labels may point into what was overwritten
		}
		res.Version, res.Fence = e.version, e.fence
		if len(s.selective.feeds) > 0 {
			s.announce(event, e.row)
		}
	}
	return status
}

func (s *Store) drop(p row) {
	s.sessions.remove(p)
	s.deadlines.set(p, 0)
	s.indexTimers(p, nil)
}

// delete drops a session at a client's request.
func (s *Store) delete(p row) {
	s.announce(Event{Kind: Deleted}, p)
	s.drop(p)
}

func (s *Store) expire(p row) {
	s.fireBeforeExpiry(p)
	s.announce(Event{Kind: TimedOut}, p)
	s.feed.add(s.sessions.at(p), s.now)
	s.drop(p)
}
