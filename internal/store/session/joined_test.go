package session

import (
	"bytes"
	"testing"
	"time"

	"example.com/muster/internal/store/keyspace"
)

// A source goes back to before a move, and sends its hash slots again with others. The target has
// written to them since, and goes on doing so while it unpacks. Any entry may be followed by a snapshot.
func TestAJoinedParcelChangesNothingInTheHashSlotsThatHaveArrived(t *testing.T) {
	const sessions = 16_000
	joined, first := lowerHalf(), lowerHalf()
	first.HashSlots[0].Last /= 2
	create := func(i int) Op {
		return Op{Kind: Create, Key: key(i), Owner: []byte("smf"), Value: make([]byte, 1000), TTL: time.Hour, ID: key(i)}
	}
	hasArrived := func(key []byte) bool { return first.Has(keyspace.HashSlot(key)) }
	run := func(between func(**Store)) *Store {
		source, target := New(), New()
		for i := range sessions {
			do(source, create(i))
			do(source, Op{Kind: Reserve, Key: key(-1 - i), Value: key(i)})
		}
		old := reload(t, source)
		do(source, *MoveOp(Freeze, first))
		deliver(t, first, &source, &target, func(**Store) {})
		target.Advance(target.Now() + 10*time.Minute) // it forgets the IDs
		reservations := target.Reservations()
		for i := range sessions {
			if found := do(target, Op{Kind: Get, Key: key(i)}); hasArrived(key(i)) && i%2 == 0 {
				do(target, Op{Kind: Delete, Key: key(i), Fence: found.Fence})
			} else if hasArrived(key(i)) {
				do(target, Op{Kind: Update, Key: key(i), Fence: found.Fence, Value: []byte("later")})
			}
		}
		old.CloseAliases(0, 5, 1)
		do(old, *MoveOp(Freeze, joined))
		if stage := do(target, *MoveOp(Arrival, joined)).Stage; stage != keyspace.Conflicting {
			t.Fatalf("below level 4, the target says %q, and an older build would not", stage)
		}
		target.RaiseLevel(joinedMovesLevel)
		writes, counter := 0, []byte("{aa}counter")
		deliver(t, joined, &old, &target, func(s **Store) {
			if between(s); s == &target {
				writes++
				if res := do(target, Op{Kind: Set, Key: counter, Value: key(writes)}); res.Status != OK {
					t.Fatalf("a write during the install got status %d", res.Status)
				}
			}
		})

		for i := range sessions {
			found, hashSlot := do(target, Op{Kind: Get, Key: key(i)}), keyspace.HashSlot(key(i))
			if name := key(-1 - i); joined.Has(keyspace.HashSlot(name)) && !hasArrived(name) {
				reservations++
			}
			switch {
			case !joined.Has(hashSlot):
			case !first.Has(hashSlot):
				if again := do(target, create(i)); found.Status != OK || again.Status != OK || again.Version != found.Version {
					t.Fatalf("session %d has status %d, and the repeat of its create gets %d", i, found.Status, again.Status)
				}
			case i%2 == 0 && found.Status != NotFound, i%2 == 1 && string(found.Value) != "later":
				t.Fatalf("session %d has gone back", i)
			case i%2 == 1 && do(target, create(i)).Status != Exists:
				t.Fatalf("the forgotten ID of session %d has come back", i)
			}
		}
		if target.Reservations() != reservations || !target.AliasesAreClosed() {
			t.Errorf("the target has %d reservations of %d, or is open to aliases", target.Reservations(), reservations)
		}
		return target
	}
	if !bytes.Equal(snapshot(run(func(**Store) {})), snapshot(run(func(s **Store) { *s = reload(t, *s) }))) {
		t.Error("a store that was loaded from snapshots has ended in another state")
	}
}
