package oracle

import (
	"bytes"
	"compress/flate"
	"errors"
	"testing"
	"time"
)

const ttl = time.Second

func newOracle(keys int) *Oracle {
	return New(Config{Keys: keys, Identity: func(key int) uint64 { return uint64(key) }, FirstStamp: 1000, TTL: ttl})
}

// script plays a store's part on key 0, which starts at version 10 with fence 10.
type script struct {
	*Oracle
	now    time.Duration
	first  Op // the create
	faults []Fault
}

func newScript() *script {
	s := &script{Oracle: newOracle(2)}
	s.answer(s.begin(Read), Absent)
	s.first = s.begin(Create)
	s.save(s.first, 10, 10)
	return s
}

func (s *script) begin(kind Kind) Op { return *s.Begin(kind, 0, s.now) }

func (s *script) finish(op Op, a Answer) {
	a.Ticket = op.Ticket
	s.Op(op.Ticket).Doubtful = a.Outcome.Doubtful()
	if v, ok := errors.AsType[*Violation](s.Finish(&a, s.now)); ok {
		s.faults = append(s.faults, v.Fault)
	}
}

func (s *script) answer(op Op, o Outcome) Op {
	s.finish(op, Answer{Outcome: o})
	return op
}

func (s *script) save(op Op, version, fence uint64) Op {
	s.finish(op, Answer{Outcome: Saved, Version: version, Fence: fence})
	return op
}

func (s *script) repeat(write Op) Op { return *s.Repeat(s.Op(write.Ticket)) }

func session(write Op, version, fence uint64) Answer {
	value := AppendValue(nil, uint64(write.Key), write.Stamp, 99)
	return Answer{Outcome: Found, Version: version, Fence: fence, Owner: write.Owner, Value: value}
}

// read begins a read, and answers it at once with what a write made.
func (s *script) read(write Op, version, fence uint64) {
	s.finish(s.begin(Read), session(write, version, fence))
}

func (s *script) readAltered(alter func(*Answer)) {
	a := session(s.first, 10, 10)
	alter(&a)
	s.finish(s.begin(Read), a)
}

func TestEachWrongAnswerIsCaught(t *testing.T) {
	for _, c := range []struct {
		name string
		want Fault
		play func(s *script)
	}{
		{"a read misses an acknowledged write", Stale, func(s *script) {
			s.save(s.begin(Update), 11, 10)
			s.read(s.first, 10, 10)
		}},
		{"a read misses what an earlier read saw", Stale, func(s *script) {
			s.read(s.begin(Update), 11, 10)
			s.read(s.first, 10, 10)
		}},
		{"a deleted session comes back", Stale, func(s *script) {
			s.save(s.begin(Delete), 11, 10)
			s.read(s.first, 10, 10)
		}},
		{"an expired session comes back", Stale, func(s *script) {
			w := s.save(s.begin(Expire), 11, 10)
			s.now += ttl
			s.answer(s.begin(Read), Absent)
			s.read(w, 11, 10)
		}},
		{"an old value bears the newest version", NeverWritten, func(s *script) {
			s.save(s.begin(Update), 11, 10)
			s.read(s.first, 11, 10)
		}},
		{"a value was never sent", NeverWritten, func(s *script) { s.read(Op{Stamp: 5000}, 11, 10) }},
		{"a bit flips in a value that has been seen", Damaged, func(s *script) {
			s.read(s.first, 10, 10)
			s.readAltered(func(a *Answer) { a.Value[98] ^= 1 })
		}},
		{"a bit flips", Damaged, func(s *script) { s.readAltered(func(a *Answer) { a.Value[98] ^= 1 }) }},
		{"a value is cut short", Damaged, func(s *script) { s.readAltered(func(a *Answer) { a.Value = a.Value[:64] }) }},
		{"a value is another key's", Damaged, func(s *script) { s.read(Op{Key: 1, Stamp: s.first.Stamp}, 10, 10) }},
		{"the owner is wrong", Misdescribed, func(s *script) { s.readAltered(func(a *Answer) { a.Owner++ }) }},
		{"the fence is wrong", Misdescribed, func(s *script) { s.readAltered(func(a *Answer) { a.Fence++ }) }},
		{"a version does not grow", Regressed, func(s *script) { s.save(s.begin(Update), 10, 10) }},
		{"two writes get one version", Regressed, func(s *script) {
			a, b := s.begin(Update), s.begin(Update)
			s.save(a, 11, 10)
			s.save(b, 11, 10)
		}},
		{"a handover keeps the fence", Regressed, func(s *script) { s.save(s.begin(Handover), 11, 10) }},
		{"an update changes the fence", Regressed, func(s *script) { s.save(s.begin(Update), 11, 11) }},
		{"a fence is reused after a delete", Regressed, func(s *script) {
			s.save(s.begin(Delete), 11, 10)
			s.save(s.begin(Create), 12, 10)
		}},
		{"the old owner writes after a handover", Unfenced, func(s *script) {
			handover, late := s.begin(Handover), s.begin(Update)
			s.save(late, 12, 10)
			s.save(handover, 11, 11)
		}},
		{"an update follows a delete", Unfenced, func(s *script) {
			remove, late := s.begin(Delete), s.begin(Update)
			s.save(remove, 11, 10)
			s.save(late, 12, 10)
		}},
		{"a repeated ID is applied again", Twice, func(s *script) {
			s.save(s.repeat(s.save(s.begin(Update), 11, 10)), 12, 10)
		}},
		{"a repeated create meets itself", Twice, func(s *script) { s.answer(s.repeat(s.first), Exists) }},
		{"a retried write is applied again unseen", Twice, func(s *script) { s.read(s.first, 11, 10) }},
		{"a write's answer differs from what a read saw", Twice, func(s *script) {
			w := s.begin(Update)
			s.read(w, 11, 10)
			s.save(w, 12, 10)
		}},
		{"a refused write was visible", Twice, func(s *script) {
			w := s.begin(Update)
			s.read(w, 11, 10)
			s.answer(w, TryAgain)
		}},
		{"a refused write becomes visible", NeverWritten, func(s *script) {
			s.read(s.answer(s.begin(Update), TryAgain), 11, 10)
		}},
		{"a retried handover fences itself", Unexplained, func(s *script) { s.answer(s.begin(Handover), Fenced) }},
		{"a create is refused on an empty key", Unexplained, func(s *script) {
			s.save(s.begin(Delete), 11, 10)
			s.answer(s.begin(Create), Exists)
		}},
		{"a session is lost", Vanished, func(s *script) { s.answer(s.begin(Read), Absent) }},
		{"a retried delete misses its own session", Vanished, func(s *script) { s.answer(s.begin(Delete), NotFound) }},
		{"a create overwrites a session", Vanished, func(s *script) { s.save(s.begin(Create), 11, 11) }},
		{"an expiry outlives its session", Vanished, func(s *script) {
			s.save(s.begin(Expire), 11, 10)
			s.now += ttl
			s.save(s.begin(Create), 12, 12)
			s.answer(s.begin(Read), Absent)
		}},
		{"a session expires early", Early, func(s *script) {
			s.save(s.begin(Expire), 11, 10)
			s.now += ttl * 99 / 100
			s.answer(s.begin(Read), Absent)
		}},
		{"a read gets a write's reply", Nonsense, func(s *script) { s.save(s.begin(Read), 11, 10) }},
		{"a reply cannot be parsed", Nonsense, func(s *script) { s.answer(s.begin(Update), Garbled) }},
	} {
		s := newScript()
		if c.play(s); len(s.faults) != 1 || s.faults[0] != c.want {
			t.Errorf("%s: got %q, want %q", c.name, s.faults, c.want)
		}
	}
}

func TestOddButRightAnswersPass(t *testing.T) {
	for name, play := range map[string]func(s *script){
		"a slow read returns an old value": func(s *script) {
			slow := s.begin(Read)
			old := s.save(s.begin(Update), 11, 10)
			for v := range uint64(1000) {
				s.save(s.begin(Update), 12+v, 10)
			}
			s.finish(slow, session(old, 11, 10))
		},
		"a write given up in doubt lands much later": func(s *script) {
			lost := s.answer(s.begin(Update), Lost)
			for v := range uint64(1000) {
				s.save(s.begin(Update), 11+v, 10)
			}
			s.read(lost, 2000, 10)
		},
		"a handover in flight fences an update": func(s *script) {
			s.begin(Handover)
			s.answer(s.begin(Update), Fenced)
		},
		"a slow read falls between a delete and a create": func(s *script) {
			slow := s.begin(Read)
			s.save(s.begin(Delete), 11, 10)
			s.save(s.begin(Create), 12, 12)
			s.answer(slow, Absent)
		},
	} {
		s := newScript()
		if play(s); len(s.faults) > 0 {
			t.Errorf("%s: %q", name, s.faults)
		}
	}
}

func TestMemoryDoesNotGrowWithTheRun(t *testing.T) {
	s := newScript()
	previous := s.begin(Update)
	for v := range uint64(100_000) {
		next := s.begin(Update)
		s.save(previous, 11+v, 10)
		previous = next
	}
	if len(s.ring) > 64 || len(s.faults) > 0 {
		t.Fatalf("%d operations kept with two in flight; faults %q", len(s.ring), s.faults)
	}
}

func TestValuesDoNotCompress(t *testing.T) {
	var values []byte
	for stamp := range uint64(200) {
		values = AppendValue(values, stamp%3, stamp, 1024)
	}
	var packed bytes.Buffer
	z, _ := flate.NewWriter(&packed, flate.BestCompression)
	z.Write(values)
	z.Close()
	if packed.Len() < len(values)*99/100 {
		t.Fatalf("%d bytes shrank to %d", len(values), packed.Len())
	}
}

func TestValuesOfEverySizeAreIntact(t *testing.T) {
	for size := MinValueSize; size < 100; size++ {
		if v := AppendValue([]byte("x"), 7, 8, size)[1:]; len(v) != size || !Intact(v, 7) || StampOf(v) != 8 {
			t.Errorf("size %d: %x", size, v)
		}
	}
}

func TestAValueThatWasExpectedIsStillJudgedByItsStamp(t *testing.T) {
	s := newScript()
	first := session(s.first, 10, 10).Value
	if s.begin(Read).Expected.Matches(first) {
		t.Error("a value was expected that had never been checked")
	}
	s.read(s.first, 10, 10)
	early := s.begin(Read)
	if !early.Expected.Matches(first) || early.Expected.Matches(first[:98]) {
		t.Error("the read does not expect exactly the last value")
	}
	late := s.begin(Read)
	s.save(s.begin(Update), 11, 10)
	s.finish(early, Answer{Outcome: Found, Version: 10, Fence: 10, AsExpected: true})
	s.finish(late, Answer{Outcome: Found, Version: 11, Fence: 10, AsExpected: true})
	if len(s.faults) != 1 || s.faults[0] != Twice {
		t.Errorf("the faults are %q", s.faults)
	}
}
