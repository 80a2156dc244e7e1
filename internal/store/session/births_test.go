package session

import (
	"fmt"
	"slices"
	"testing"
)

func TestAStampChangesIfItsKeyHasComeAndGone(t *testing.T) {
	k := []byte("b")
	stamp := func(s *Store) int64 { return do(s, Op{Kind: ReadStamp, Key: k}).N }
	for name, then := range map[string]func(source, target *Store) *Store{
		"at one voter": func(source, _ *Store) *Store { return source },
		"at another":   func(source, _ *Store) *Store { return reload(t, source) },
		"after a move": func(source, target *Store) *Store {
			do(source, *MoveOp(Freeze, lowerHalf()))
			deliver(t, lowerHalf(), &source, &target, func(**Store) {})
			return target
		},
	} {
		source, target := New(), New()
		before := stamp(source)
		stamp(target)
		do(source, Op{Kind: Set, Key: []byte("another")})
		if stamp(source) != before {
			t.Errorf("%s: another key has changed the stamp", name)
		}
		do(source, Op{Kind: Set, Key: k})
		do(source, Op{Kind: Remove, Keys: [][]byte{k}})
		if stamp(then(source, target)) == before {
			t.Errorf("%s: the stamp is still %d", name, before)
		}
	}
}

func TestOtherKeysLeaveAStampAlone(t *testing.T) {
	s := New()
	stamps := func() (all []int64) {
		for i := range 1000 {
			all = append(all, do(s, Op{Kind: ReadStamp, Key: fmt.Append(nil, "never", i)}).N)
		}
		return all
	}
	before := stamps()
	for i := range 1000 {
		do(s, Op{Kind: Set, Key: fmt.Append(nil, "other", i)})
	}
	if !slices.Equal(stamps(), before) {
		t.Error("a key that was never created has a new stamp")
	}
}

func TestAnOldStampLastsWhileItIsReadAndHidesNoCreation(t *testing.T) {
	s, others := New(), 0
	stamp := func(key string) int64 { return do(s, Op{Kind: ReadStamp, Key: []byte(key)}).N }
	age := func() {
		for range stampsPerAge {
			others++
			stamp(fmt.Sprint(others))
		}
	}
	kept, created, forgotten := stamp("kept"), stamp("created"), stamp("forgotten")
	age()
	do(s, Op{Kind: Set, Key: []byte("created")})
	if stamp("kept") != kept || stamp("created") == created {
		t.Error("a stamp is wrong after one age")
	}
	age()
	do(s, Op{Kind: Set, Key: []byte("forgotten")})
	if stamp("kept") != kept || stamp("forgotten") == forgotten {
		t.Error("a stamp is wrong after two ages")
	}
}
