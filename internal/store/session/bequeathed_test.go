package session

import "testing"

// bequeathedStore has one session, which has left the fenced owner "old" for "heir".
func bequeathedStore(t *testing.T, level int, byHandover bool) *Store {
	s, old, heir, key := New(), []byte("old"), []byte("heir"), []byte("b")
	s.RaiseLevel(level)
	fence := do(s, Op{Kind: Create, Key: key, Owner: old, Labels: Labels{}.Append(Label{Name: []byte("dnn"), Value: []byte("ims")})}).Fence
	if byHandover {
		expectStatus(t, s, &Op{Kind: FenceOwner, Key: old}, OK)
		expectStatus(t, s, &Op{Kind: Handover, Key: key, Fence: fence, Owner: heir}, OK)
	} else {
		expectStatus(t, s, &Op{Kind: FenceOwner, Key: old, Labels: Labels{}.Append(Label{Name: heir})}, OK)
	}
	return s
}

func expectOnlyNamedWrites(t *testing.T, s *Store) {
	t.Helper()
	now := do(s, Op{Kind: Get, Key: []byte("b")})
	key, owner := []byte("b"), []byte(string(now.Owner))
	for _, kind := range []Kind{Update, Patch, Touch, Delete} {
		write, together := Op{Kind: kind, Key: key, Fence: now.Fence}, Op{Kind: Atomic, Key: key}
		together.AddPart(&write)
		expectStatus(t, s, &write, Fenced)
		expectStatus(t, s, &together, Fenced)
	}
	expectStatus(t, s, &Op{Kind: Handover, Key: key, Fence: now.Fence, Owner: []byte("old")}, Fenced)
	expectStatus(t, s, &Op{Kind: Update, Flags: Repairs, Key: key, Fence: now.Fence}, OK)
	expectStatus(t, s, &Op{Kind: Update, Key: key, Fence: now.Fence, IfOwner: owner, Labels: Labels{}.Append(Label{Kind: Untag, Name: []byte("dnn")})}, OK)
	expectStatus(t, s, &Op{Kind: Update, Key: key, Fence: now.Fence}, Fenced)
}

func TestASessionFromAFencedOwnerTakesOnlyNamedWrites(t *testing.T) {
	for _, byHandover := range []bool{false, true} {
		s, key := bequeathedStore(t, BequeathedLevel, byHandover), []byte("b")
		expectOnlyNamedWrites(t, s)
		taken := do(s, Op{Kind: Handover, Key: key, Fence: do(s, Op{Kind: Get, Key: key}).Fence, Owner: []byte("third")})
		expectOnlyNamedWrites(t, reload(t, s))
		expectStatus(t, s, &Op{Kind: Delete, Key: key, Fence: taken.Fence, IfOwner: []byte("third")}, OK)
		expectStatus(t, s, &Op{Kind: Delete, Key: key, Fence: do(s, Op{Kind: Create, Key: key, Owner: []byte("third")}).Fence}, OK)

		s = bequeathedStore(t, BequeathedLevel-1, byHandover)
		expectStatus(t, s, &Op{Kind: Update, Key: key, Fence: do(s, Op{Kind: Get, Key: key}).Fence}, OK)
	}
}

func TestASessionFromAFencedOwnerStaysSoInAMoveOrARestore(t *testing.T) {
	source, target, m := bequeathedStore(t, BequeathedLevel, false), New(), lowerHalf()
	backup := exported(source)
	if level := LoadOp(restoreID, floor, backup[0]).Level(); level != BequeathedLevel {
		t.Errorf("the backup needs level %d", level)
	}
	expectOnlyNamedWrites(t, restored(t, bequeathedStore(t, BequeathedLevel, false), backup...))

	do(source, *MoveOp(Freeze, m))
	pieces, name := source.Shipment(m, nil).Pieces()
	if level := StageOp(m, name, 0, len(pieces), pieces).Level(); level != BequeathedLevel {
		t.Errorf("the parcel needs level %d", level)
	}
	target.RaiseLevel(BequeathedLevel)
	deliver(t, m, &source, &target, func(s **Store) { *s = reload(t, *s) })
	expectOnlyNamedWrites(t, target)
}
