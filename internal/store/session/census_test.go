package session

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestASessionPastItsDateIsNotCounted(t *testing.T) {
	const ended = 20000
	s := storePastADate(t, ended)
	for _, s := range []*Store{reload(t, s), s} {
		expectStatus(t, s, &Op{Kind: Count}, Uncounted)
		for range ended / notesPerStep {
			do(s, *DateOp(2 * time.Hour))
			s.Advance(s.now)
		}
		for _, step := range []time.Duration{0, 2 * time.Hour} { // after which their TTLs have passed too
			s.Advance(s.now + step)
			if res := do(s, Op{Kind: Count}); res.Status != OK || res.N != int64(bit(step == 0)) || s.sessions.len() < 1000 {
				t.Errorf("%d are counted, of %d that are stored, with status %d", res.N, s.sessions.len(), res.Status)
			}
		}
	}
}

func TestACountAgreesWithReadingEachKey(t *testing.T) {
	const keys = 8000
	s, random, date, compared := newestStore(), rand.New(rand.NewPCG(1, 2)), time.Hour, 0
	for range 100 {
		for range random.IntN(keys / 2) {
			op := Op{Kind: Set, Key: key(random.IntN(keys)), TTL: time.Duration(1+random.IntN(100)) * time.Millisecond}
			switch due := date + time.Duration(1+random.IntN(3))*time.Second; random.IntN(5) {
			case 0:
				op.Kind, op.TTL, op.Labels = Patch, 0, withTimer(nil, "beat", Schedule{Due: ShortestPeriod, Every: ShortestPeriod})
			case 1:
				op.Kind, op.TTL, op.Labels = Patch, Forever, withTimer(nil, "end", Schedule{Absolute: true, Expires: true, Due: due})
			case 2, 3:
				op.Cursor = uint64(due)
			}
			do(s, op)
		}
		date += time.Duration(random.IntN(2)*random.IntN(5)) * time.Second
		do(s, *DateOp(date))
		s.Advance(s.now + time.Duration(random.IntN(10))*time.Millisecond)
		found := int64(0)
		for i := range keys {
			found += int64(bit(do(s, Op{Kind: Get, Key: key(i)}).Status == OK))
		}
		if res := do(s, Op{Kind: Count}); res.Status == OK && res.N != found {
			t.Fatalf("%d are counted, and %d found", res.N, found)
		} else if res.Status == OK && s.census.noted.len() > 0 {
			compared++
		}
	}
	if compared < 10 {
		t.Errorf("only %d counts left any out", compared)
	}
}
