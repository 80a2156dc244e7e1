package session

import (
	"slices"
	"testing"
)

func TestAClosedGroupAnswersNothingAboutAliasesAndMovesTakeThatAlong(t *testing.T) {
	alias := func(token uint64) Labels {
		return Labels(nil).Append(Label{Kind: Alias, Name: []byte("a"), Token: token})
	}
	expect := func(s *Store, closed bool) {
		t.Helper()
		k := key(0)
		for i := 1; !s.moves.serves(k); i++ {
			k = key(i)
		}
		for _, op := range []Op{
			{Kind: Resolve, Key: k}, {Kind: Reserve, Key: k, Value: k},
			{Kind: Get, Key: k, Labels: alias(0)}, {Kind: Revoke, Key: k, Labels: alias(1)},
		} {
			if got := do(s, op).Status; (got == AliasesClosed) != closed {
				t.Errorf("an op of kind %d got status %d, in a group that is closed: %v", op.Kind, got, closed)
			}
			op.Flags = Repairs
			if do(s, op).Status == AliasesClosed {
				t.Errorf("the repair's op of kind %d was refused", op.Kind)
			}
		}
		if got := do(s, Op{Kind: Create, Key: k, Owner: k, Labels: alias(2)}).Status; (got == Revoked) != closed {
			t.Errorf("a write that adds an alias got status %d, in a group that is closed: %v", got, closed)
		}
	}
	source, target, m := New(), New(), lowerHalf()
	source.CloseAliases(0, 7)
	do(source, *MoveOp(Freeze, m))
	pieces, name := source.Shipment(m, nil).Pieces()
	if level := StageOp(m, name, 0, len(pieces), pieces).Level(); level != RecoveriesLevel {
		t.Errorf("its parcel needs level %d", level)
	}
	deliver(t, m, &source, &target, func(s **Store) { *s = reload(t, *s) })
	for _, s := range []*Store{source, target} {
		do(s, *RecoveriesOp([]Recovery{{Group: 0, Era: 6, Repaired: true}, {Group: 1, Era: 9, Repaired: true}}))
		expect(s, true) // those repairs were of other recoveries
		if !slices.Equal(s.Unrepaired(), []Recovery{{Group: 0, Era: 7}}) {
			t.Errorf("it awaits %v", s.Unrepaired())
		}
		do(s, *RecoveriesOp([]Recovery{{Group: 0, Era: 7, Repaired: true}, {Group: 0, Era: 7}}))
		expect(reload(t, s), false)
	}
}

// A parcel may bring any era that is valid.
func TestAGroupIsClosedAndCanBeLoadedAfterNewsOfTheGreatestEra(t *testing.T) {
	s := New()
	do(s, *RecoveriesOp([]Recovery{{Era: 1<<62 - 1, Repaired: true}}))
	s.CloseAliases(0, 7)
	s = reload(t, s)
	news := s.Unrepaired()
	if len(news) != 1 {
		t.Fatalf("it awaits %v", news)
	}
	news[0].Repaired = true
	if do(s, *RecoveriesOp(news)); s.AliasesAreClosed() {
		t.Error("the repair has not opened it")
	}
}
