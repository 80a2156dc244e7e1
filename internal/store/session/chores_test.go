package session

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"testing"
	"time"
)

// backlog returns a store whose sessions all expire, or fire a timer, one second from now.
func backlog(level, sessions, size int, timer bool) *Store {
	s := New()
	s.RaiseLevel(level)
	do(s, Op{Kind: Subscribe, Key: []byte("billing")})
	for i := range sessions {
		op := Op{Kind: Create, Key: key(i), Owner: []byte("smf-1"), Value: make([]byte, size), TTL: time.Second}
		if timer {
			op.TTL, op.Labels = 0, Labels(nil).Append(Schedule{Due: time.Second}.Label([]byte("t")))
		}
		do(s, op)
	}
	s.Advance(time.Second - 1)
	return s
}

func TestAnEntryCopiesFewBytesOfExpiredSessions(t *testing.T) {
	s := backlog(NewestLevel, 2000, 16<<10, false)
	for n := 0; s.deadlines.anyDue(time.Second); n++ {
		before := s.feed.bytes
		s.Advance(s.Now() + 10*time.Millisecond)
		for i := range 200 { // each of which pays for expiries
			do(s, Op{Kind: Set, Key: key(-1 - i), TTL: time.Hour})
		}
		if copied := s.feed.bytes - before; copied > 3<<19 {
			t.Fatalf("entry %d copied %d KiB", n, copied>>10)
		}
	}
}

func TestMoreEntriesBringNoMoreChores(t *testing.T) {
	const sessions, after = 5000, 20 * time.Millisecond
	for _, timer := range []bool{false, true} {
		var done []int
		for _, round := range []time.Duration{time.Millisecond, 10 * time.Millisecond} {
			s := backlog(NewestLevel, sessions, 1000, timer)
			for range after / round {
				s.Advance(s.Now() + round)
			}
			done = append(done, sessions-s.deadlines.len()-s.timers.len())
		}
		if done[1] < 100 || done[1] > sessions/2 || done[0] > done[1]*11/10 {
			t.Errorf("with timers %v, rounds of 1 ms did %d and rounds of 10 ms did %d", timer, done[0], done[1])
		}
	}
}

func TestAChoreThatIsLateTakesALargerShare(t *testing.T) {
	perEntry := func(late time.Duration) int {
		s := backlog(NewestLevel, 2000, 1000, false)
		s.Advance(s.Now() + late)
		before := s.sessions.len()
		s.Advance(s.Now() + time.Millisecond)
		return before - s.sessions.len()
	}
	if prompt, late := perEntry(0), perEntry(time.Minute); late < 8*prompt || late > 400 {
		t.Errorf("an entry expires %d sessions at first, and %d a minute later", prompt, late)
	}
}

func TestWritesPayForTheExpiriesOfTheirOwnSize(t *testing.T) {
	const perEntry = 2000
	for _, size := range []int{1, 4000} {
		s := backlog(NewestLevel, 0, 0, false)
		for i := range 4 * perEntry {
			if i%perEntry == 0 {
				s.Advance(s.Now() + time.Second)
			}
			create(s, i, size, time.Second)
		}
		if held := s.sessions.len(); held != perEntry {
			t.Errorf("it holds %d sessions of %d bytes, of which %d are alive", held, size, s.Len())
		}
	}
}

// doChores has a store expire, fire, hand over and move many sessions at once. It calls between after each entry.
func doChores(level int, between func(s *Store) *Store) {
	s := backlog(level, 3000, 300, true)
	for i := range 6000 {
		create(s, 3000+i, []int{10, 10, 500, 3000}[i%4], []time.Duration{1, time.Hour}[i/3%2])
	}
	var cursor uint64
	for entry := range 12 {
		s.Advance(s.Now() + 3*time.Millisecond)
		for i := range 5 {
			do(s, Op{Kind: Set, Key: key(-5*entry - i - 1), TTL: time.Hour})
		}
		if entry < 3 {
			heir := Labels(nil).Append(Label{Kind: Tag, Name: []byte("smf-2")})
			cursor = do(s, Op{Kind: FenceOwner, Key: []byte("smf-1"), Labels: heir, Cursor: cursor}).Version
		} else if entry == 3 {
			do(s, *MoveOp(Freeze, lowerHalf()))
		}
		s = between(s)
	}
}

func digestOfChores(level int, between func(*Store) *Store) string {
	hash := sha256.New()
	doChores(level, func(s *Store) *Store {
		hash.Write(snapshot(s))
		return between(s)
	})
	return fmt.Sprintf("%x", hash.Sum(nil)[:8])
}

// The digest is from release edbca18c, whose voters may share a group with this build's.
func TestChoresOfLevelSixGoAsTheyDid(t *testing.T) {
	if got := digestOfChores(6, func(s *Store) *Store { return s }); got != "576aa8e25d0e9c67" {
		t.Errorf("the states after each entry have the digest %s", got)
	}
}

func TestAVoterThatRestartsAmidChoresStaysIdentical(t *testing.T) {
	var steady [][]byte
	doChores(NewestLevel, func(s *Store) *Store {
		steady = append(steady, snapshot(s))
		return s
	})
	doChores(NewestLevel, func(s *Store) *Store {
		if !bytes.Equal(snapshot(s), steady[0]) {
			t.Fatalf("the stores differ, %d entries before the end", len(steady))
		}
		steady = steady[1:]
		return reload(t, s)
	})
}

func TestNoEntryDoesMuchOfAnyChore(t *testing.T) {
	var last [Chores]int64
	doChores(NewestLevel, func(s *Store) *Store {
		for chore, effort := range s.Effort() {
			most := int64(mostAllowance)
			if Chore(chore) == Moving {
				most = moveWork + 64<<10
			}
			if effort-last[chore] > most {
				t.Errorf("an entry did %d of %v", effort-last[chore], Chore(chore))
			}
		}
		last = s.Effort()
		return s
	})
	for _, chore := range []Chore{Expiring, FiringTimers, Moving, TakingOver} {
		if last[chore] < mostAllowance {
			t.Errorf("all entries together did only %d of %v", last[chore], chore)
		}
	}
}
