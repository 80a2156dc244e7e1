package session

import (
	"math"
	"slices"
	"testing"

	"example.com/muster/internal/lab/openbug"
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
	source.CloseAliases(0, 7, 0)
	do(source, *MoveOp(Freeze, m))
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

// The source has been rolled back to before an earlier recovery, which an operator's fast clock had numbered.
func TestAParcelClosesATargetThatKnowsAGreaterNumberThanItsSource(t *testing.T) {
	for known, closes := range map[uint64]bool{7: false, 9: true, greatestEra: true} {
		source, target, m := New(), New(), lowerHalf()
		source.CloseAliases(0, 7, 0)
		do(target, *RecoveriesOp([]Recovery{{Era: known, Repaired: true}}))
		do(source, *MoveOp(Freeze, m))
		deliver(t, m, &source, &target, func(s **Store) { *s = reload(t, *s) })
		if target.AliasesAreClosed() != closes {
			t.Errorf("[alias] a target that knew of the repair of recovery %d awaits %v", known, target.Unrepaired())
		}
		news := slices.Concat(source.Unrepaired(), target.Unrepaired())
		for i := range news {
			news[i].Repaired = true
		}
		for _, s := range []*Store{source, target} {
			if do(s, *RecoveriesOp(news)); s.AliasesAreClosed() {
				t.Errorf("after the repair a group awaits %v", s.Unrepaired())
			}
		}
	}
}

// A parcel may bring any era that is valid.
func TestAGroupIsClosedAndCanBeLoadedAfterNewsOfTheGreatestEra(t *testing.T) {
	s := New()
	do(s, *RecoveriesOp([]Recovery{{Era: 1<<62 - 1, Repaired: true}}))
	s.CloseAliases(0, 7, 1)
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

func TestAClosedGroupListsNoAliasAndDelaysPassingOneOn(t *testing.T) {
	s, first, heir, plain := New(), []byte("{k}first"), []byte("{k}heir"), []byte("plain")
	labels := func(l Label) Labels {
		l.Kind, l.Name = Alias, []byte("a")
		return Labels(nil).Append(l)
	}
	fence := do(s, Op{Kind: Create, Key: first, Owner: first, Labels: labels(Label{Token: 1})}).Fence
	do(s, Op{Kind: Create, Key: plain, Owner: plain})
	pass := Op{Kind: Atomic, Key: heir, ID: []byte("pass")}
	pass.AddPart(&Op{Kind: Delete, Key: first, Fence: fence})
	pass.AddPart(&Op{Kind: Create, Key: heir, Owner: heir, Labels: labels(Label{Inherited: true})})
	waiting := []Op{{Kind: Get, Key: first, Flags: ListsAliases}, {Kind: Scan, Limit: 9, Flags: ListsAliases}, pass}
	expect := func(want Status, ops ...Op) {
		t.Helper()
		for _, op := range ops {
			if got := do(s, op).Status; got != want {
				t.Errorf("[alias] an op of kind %d with flags %b got status %d, and not %d", op.Kind, op.Flags, got, want)
			}
		}
	}
	s.CloseAliases(0, 7, 0)
	expect(AliasesClosed, waiting...)
	expect(OK, Op{Kind: Get, Key: first}, Op{Kind: Get, Key: plain, Flags: ListsAliases}, Op{Kind: Scan, Limit: 9},
		Op{Kind: Scan, Limit: 9, Flags: ListsAliases | Repairs})
	do(s, *RecoveriesOp([]Recovery{{Era: 7, Repaired: true}}))
	expect(OK, waiting...) // the refusal was not remembered under the ID
}

func TestARecoveryThatBeganNoEraLosesOnlyTheEntriesUpToItsIndex(t *testing.T) {
	s := New()
	do(s, *RecoveriesOp([]Recovery{{Era: 9, ServedIn: 5, Index: 20}}))
	r := reload(t, s).LastRecovery(0)
	for entry, want := range map[[2]uint64]bool{{4, 30}: true, {5, 20}: true, {5, 21}: false, {6, 30}: true, {9, 1}: false} {
		if got := r.MayHaveLost(entry[0], entry[1]); got != want {
			t.Errorf("for entry %d of era %d it says %v", entry[1], entry[0], got)
		}
	}
}

func TestALateRepeatOfLoweringAFloorUndoesNoRealRevocation(t *testing.T) {
	s, lower := New(), FloorsOp([]Floor{{Token: 10, InPlaceOf: 1 << 60}})
	for _, step := range []struct {
		op   *Op
		want uint64
	}{{FloorsOp([]Floor{{Token: 1 << 60}}), 1 << 60}, {lower, 10}, {FloorsOp([]Floor{{Token: 12}}), 12}, {lower, 12}} {
		do(s, *step.op)
		if got := s.FloorsAbove([]Floor{{}}); !slices.Equal(got, []Floor{{Token: step.want}}) {
			t.Errorf("the floors are %v, and not %d", got, step.want)
		}
	}
}

// The token is issued and revoked after the repair has read the counter, and before it lowers the floor.
func TestAFloorIsNotLoweredPastATokenThatWasRevokedMeanwhile(t *testing.T) {
	for name, revoke := range map[string]func(Labels, uint64) *Op{
		"by a client":       func(alias Labels, _ uint64) *Op { return &Op{Kind: Revoke, Key: key(0), Labels: alias} },
		"by another repair": func(_ Labels, token uint64) *Op { return FloorsOp([]Floor{{Token: token}}) },
	} {
		s, marker := New(), Marker(math.MaxUint64)
		s.RaiseLevel(RecoveriesLevel)
		reserve := func() (Labels, uint64) {
			token := do(s, Op{Kind: Reserve, Key: []byte("a"), Value: key(0)}).Version
			return Labels(nil).Append(Label{Kind: Alias, Name: []byte("a"), Token: token}), token
		}
		add := func(alias Labels) Status {
			return do(s, Op{Kind: Create, Key: key(0), Owner: key(0), Labels: alias}).Status
		}
		do(s, *FloorsOp([]Floor{{Token: math.MaxUint64}}))
		do(s, *FloorsOp([]Floor{{Token: marker, InPlaceOf: math.MaxUint64}}))
		lower := FloorsOp([]Floor{{Token: s.Counter(), InPlaceOf: marker}})
		alias, token := reserve()
		do(s, *revoke(alias, token))
		do(s, *lower)
		if got := add(alias); got != Revoked {
			t.Fatalf("[alias] a token that was revoked %s got status %d", name, got)
		}

		do(s, *FloorsOp([]Floor{{Token: Marker(1), InPlaceOf: s.FloorsAbove([]Floor{{}})[0].Token}}))
		s = reload(t, s)
		do(s, *FloorsOp([]Floor{{Token: s.Counter(), InPlaceOf: Marker(1)}}))
		if later, _ := reserve(); add(alias) != Revoked || add(later) != OK {
			t.Errorf("after a second attempt the floors are %v, and the counter is %d", s.FloorsAbove([]Floor{{}}), s.Counter())
		}
	}
}

// An older build may be applying the same log.
func TestBelowLevel4ARevocationLeavesAGreaterFloorAsItIs(t *testing.T) {
	s := New()
	for _, token := range []uint64{Marker(1 << 40), 5} {
		do(s, Op{Kind: Revoke, Key: key(0), Labels: Labels(nil).Append(Label{Kind: Alias, Name: []byte("a"), Token: token})})
	}
	if got := s.FloorsAbove([]Floor{{}}); !slices.Equal(got, []Floor{{Token: Marker(1 << 40)}}) {
		t.Errorf("the floors are %v", got)
	}
}

// Key 1 stands for a session of an intact group, which has the alias before and after the recovery.
func TestOpenBugARecoveredGroupRefusesAnAliasThatAnIntactSessionCarries(t *testing.T) {
	s := New()
	expectStatus(t, s, &Op{Kind: Reserve, Key: key(0), Value: key(1)}, OK)
	lookUp := Op{Kind: Resolve, Key: key(0)}
	expectStatus(t, s, &lookUp, OK)
	s.CloseAliases(0, 7, 0)
	openbug.Shows(t, do(s, lookUp).Status == AliasesClosed, "the look-up waits for a repair that needs every group")
}
