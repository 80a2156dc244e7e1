package keyspace

import (
	"crypto/ed25519"
	"testing"
)

// Hash slot 0 went to group 1, which has lost its disks, and on to group 2, which still waits for it.
func TestAMoveIsReopenedOnlyForItsSourcesFoundingAndOnItsTargetsProof(t *testing.T) {
	operator := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	before, after := []Range{{Group: 1, Epoch: 1}}, []Range{{Group: 2, Epoch: 2}}
	for name, c := range map[string]struct {
		founded  int
		proof    *Deed
		source   []Range
		reopened bool
	}{
		"the source's founding":     {1, signDeed(before, operator), nil, true},
		"the target's own founding": {2, signDeed(before, operator), nil, false},
		"a third group's founding":  {0, signDeed(before, operator), nil, false},
		"an unsigned word":          {1, &Deed{HashSlots: before}, nil, false},
		"a source that has sent it": {1, signDeed(before, operator), after, false},
	} {
		e := Evidence{Operators: []ed25519.PublicKey{operator.Public().(ed25519.PublicKey)}, Holdings: map[int]*Holding{
			0: {}, 1: {Group: 1, Moved: c.source}, 2: {Group: 2, Moved: before, Proofs: []*Deed{c.proof}},
		}}
		l := e.Reopen(Ledger{Finished: Even(3).With(after...)}, func(group int) bool { return group == c.founded })
		if l.IsUnfinished(&Move{Source: 1, HashSlots: after}) != c.reopened || (l.Finished.Owner(0) == 1) != c.reopened {
			t.Errorf("%s: the unfinished moves are %v, and group %d is the owner", name, l.Unfinished, l.Finished.Owner(0))
		}
	}
}
