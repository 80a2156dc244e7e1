package session

import (
	"cmp"
	"time"
)

// A census keeps count of the sessions that are past their date, and whose timers have yet to fire (instants.go). Any number
// can pass at once, so it takes note of some in each entry, which is about ten times as quick as expiring them.
// It follows from the records and is not replicated, so voters need not be equally far.
type census struct {
	// Each session that a timer is to expire is in one of these: by its date until it has been noted, and then by its deadline.
	awaited, noted deadlines
}

// notesPerStep takes about half a millisecond. It is more than the timers of one step, each of which can undo a note.
const notesPerStep = 2048

// Uncounted is the status of a Count while the census is behind. It is never stored.
const Uncounted Status = 237

// set gives a row the date at which it expires, which may be never.
func (c *census) set(p row, date time.Duration) {
	if date == never {
		date = 0
	}
	c.awaited.set(p, date)
	c.noted.set(p, 0)
}

func (c *census) len() int { return c.awaited.len() + c.noted.len() }

// CensusIsBehind reports whether a Count would now end with Uncounted.
func (s *Store) CensusIsBehind() bool { return s.census.awaited.anyDue(s.timers.owedUpTo) }

func (s *Store) takeCensus(limit int) {
	for ; limit > 0 && s.CensusIsBehind(); limit-- {
		p := s.census.awaited.first().row
		s.census.awaited.set(p, 0)
		s.census.noted.set(p, cmp.Or(deadlineOf(s.sessions.at(p)), never))
	}
}

// liveSessions is Len without those that have been noted. Len has left out those of them whose TTL has passed too.
func (s *Store) liveSessions() int {
	return s.Len() - s.census.noted.len() + s.census.noted.overdue(s.now)
}

func (s *Store) count(_ *Op, res *Result) Status {
	if s.CensusIsBehind() {
		return Uncounted
	}
	res.N = int64(s.liveSessions())
	return OK
}
