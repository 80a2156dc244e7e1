package session

import "testing"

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
