package session

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

func tokenOf(alias string, token uint64) Label {
	return Label{Kind: Alias, Name: []byte(alias), Slot: 7, Token: token}
}

func revokeOp(alias string, token uint64) Op {
	return Op{Kind: Revoke, Key: []byte("b"), Labels: Labels{}.Append(tokenOf(alias, token))}
}

// expectTokens has what a write with each of an alias's tokens gets.
func expectTokens(t *testing.T, s *Store, alias string, want map[uint64]Status) {
	t.Helper()
	for token, status := range want {
		expectStatus(t, reload(t, s), &Op{Kind: Create, Key: []byte("b"), Labels: Labels{}.Append(tokenOf(alias, token))}, status)
	}
}

func TestARevocationSparesOtherAliasesUntilManyHaveFollowed(t *testing.T) {
	s := New()
	s.RaiseLevel(SparedTokensLevel - 1)
	do(s, revokeOp("early", 10))
	s.RaiseLevel(SparedTokensLevel)
	do(s, revokeOp("a", 20))
	do(s, revokeOp("a", 15))
	for range recentRevocations {
		do(s, revokeOp("repeated", 30))
	}
	for i := range recentRevocations - 2 {
		do(s, revokeOp(fmt.Sprint(i), 40))
	}
	expectTokens(t, s, "a", map[uint64]Status{11: Revoked, 20: Revoked, 21: OK})
	expectTokens(t, s, "other", map[uint64]Status{10: Revoked, 11: OK})

	s = reload(t, s)
	do(s, revokeOp("a", 25))
	expectTokens(t, s, "a", map[uint64]Status{25: Revoked, 26: OK})
	expectTokens(t, s, "other", map[uint64]Status{20: Revoked, 21: OK})
	do(s, revokeOp("one more", 50))
	expectTokens(t, s, "repeated", map[uint64]Status{30: Revoked, 31: OK})
	if rs := &s.revocations; rs.recent.len != recentRevocations || len(rs.latest) != recentRevocations {
		t.Errorf("%d revocations are kept, of %d aliases", rs.recent.len, len(rs.latest))
	}
}

func TestARepairOrAMoveSparesNoToken(t *testing.T) {
	s, target, m := newestStore(), newestStore(), lowerHalf()
	do(s, revokeOp("a", 20))
	do(s, *FloorsOp([]Floor{{First: 7, Last: 7, Token: 15}}))
	do(s, revokeOp("b", 30))
	expectTokens(t, s, "other", map[uint64]Status{15: Revoked, 21: OK})
	repair := revokeOp("marker", 25)
	repair.Flags = Repairs
	do(s, repair)
	expectTokens(t, s, "other", map[uint64]Status{25: Revoked, 31: OK})

	do(target, revokeOp("c", 5))
	do(s, *MoveOp(Freeze, m))
	deliver(t, m, &s, &target, func(**Store) {})
	expectTokens(t, target, "b", map[uint64]Status{30: Revoked, 31: OK})
}

func TestNoRevokedTokenIsEverSpared(t *testing.T) {
	const aliases, steps = 3 * recentRevocations, 6 * recentRevocations
	s, random := newestStore(), rand.New(rand.NewPCG(1, 2))
	revoked, floor, spared := map[string]uint64{}, uint64(0), 0
	for step := range uint64(steps) {
		alias, token := fmt.Sprint(random.IntN(aliases)), 1+step-random.Uint64N(min(step+1, 1000))
		do(s, revokeOp(alias, token))
		revoked[alias] = max(revoked[alias], token)
		if step%(steps/2) == steps/8 {
			floor = token
			do(s, *FloorsOp([]Floor{{First: 7, Last: 7, Token: floor}}))
			s = reload(t, s)
		}
		alias = fmt.Sprint(random.IntN(aliases))
		if token := max(revoked[alias], floor); !s.isRevoked(tokenOf(alias, token)) {
			t.Fatalf("[alias] at step %d, the token %d of %s is accepted", step, token, alias)
		} else if token < s.revoked[7] && !s.isRevoked(tokenOf(alias, token+1)) {
			spared++
		}
	}
	if spared < steps/10 {
		t.Errorf("only %d tokens were spared", spared)
	}
}
