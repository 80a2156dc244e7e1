package session

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

func TestTheSearchOfFencesAgreesWithLookingAtEach(t *testing.T) {
	rng, owner := rand.New(rand.NewPCG(1, 2)), []byte("smf")
	word := func() []byte { return fmt.Appendf(nil, "%06b", rng.IntN(64))[:rng.IntN(7)] }
	const now = 2
	for range 5000 {
		var fo fencedOwners
		for range rng.IntN(8) {
			fo.add(ownerFence{owner, word(), time.Duration(rng.IntN(4))})
		}
		key, covered, within := word(), false, false
		for f := range fo.all() {
			covered = covered || f.holds(now) && bytes.HasPrefix(key, f.prefix)
			within = within || f.holds(now) && bytes.HasPrefix(f.prefix, key)
		}
		if fo.shutOut(owner, key, now) != covered || fo.overlap(owner, key, now) != (covered || within) {
			t.Fatalf("%q is misjudged among %v", key, fo.byOwner)
		}
	}
}

// The quickest of many runs does not depend on how busy the machine is.
func TestAnOwnersThousandsOfFencesCostLittleMoreThanAFew(t *testing.T) {
	cost := func(fences int) time.Duration {
		var fo fencedOwners
		for i := range fences {
			fo.add(ownerFence{prefix: fmt.Appendf(nil, "%01000d", i)})
		}
		key, least := fmt.Appendf(nil, "%01000d", fences), time.Hour
		for range 1000 {
			began := time.Now()
			fo.overlap(nil, key, 0)
			fo.shutOut(nil, key, 0)
			least = min(least, time.Since(began))
		}
		return least
	}
	if few, many := cost(16), cost(MaxFencedOwners); many > 30*few {
		t.Errorf("a search takes %v among 16, and %v among %d", few, many, MaxFencedOwners)
	}
}

func TestAFenceCannotUseUpTheIDOfAnotherUsersWrite(t *testing.T) {
	by := func(user string, kind Kind, id string) *Op {
		return &Op{Kind: kind, Fence: AnyAnchor, Key: []byte("smf:billing"), ID: []byte(id), Keys: [][]byte{[]byte(user)}}
	}
	s := New()
	s.RaiseLevel(fenceIDsLevel - 1)
	expectStatus(t, s, by("smf:", FenceOwner, "early"), OK)
	s.RaiseLevel(fenceIDsLevel)
	expectStatus(t, s, by("amf:", UnfenceOwner, "x"), OK)
	expectStatus(t, s, by("smf:", Subscribe, "x"), OK)
	expectStatus(t, s, by("smf:", FenceOwner, "x"), OK)
	for _, id := range []string{"early", "x"} {
		if !do(s, *by("smf:", FenceOwner, id)).Repeated {
			t.Errorf("the fence with the ID %q is applied twice", id)
		}
	}
}
