package frontend

import (
	"strconv"
	"strings"
	"testing"

	"example.com/muster/internal/config/users"
	"example.com/muster/internal/store/session"
)

// sweptVoter leads group 0 of two, and takes a group's number for its proof. It returns a
// writer and a voter's login, and a token with a made-up number for the alias c of the key b. Both are group 0's.
func sweptVoter(t *testing.T) (writer, sweeper anchoredVoter, forged string) {
	table := users.NewTable(users.List{}, users.BuiltIn("voter", users.Connect|users.CheckAliases, users.HashOf("voter")))
	s, b := newService(2, Config{GroupOfProof: strconv.Atoi, Users: func() *users.Table { return table }})
	writer, sweeper = anchoredVoter{t, b, dial(s)}, anchoredVoter{t, b, dial(s)}
	sweeper.expect("+OK", strings.Fields("AUTH voter voter"))
	forge, other := asker(t, Config{})
	other.store.RaiseCounter(1 << 60)
	return writer, sweeper, forge(`"`, "ALIAS.RESERVE", "c", "b")
}

// addAlias returns the reply to a write with a fresh token.
func (v anchoredVoter) addAlias() string {
	token := strings.Trim(v.expect(`"`, strings.Fields("ALIAS.RESERVE c b")), `"`)
	return v.expect("", strings.Fields("SESSION.CREATE b smf v ALIAS c "+token))
}

func TestASweeperListsOnlyTheValuesOfItsOwnGroupsPools(t *testing.T) {
	writer, sweeper, _ := sweptVoter(t)
	writer.backend.store.RaiseLevel(session.PoolsLevel)
	writer.expect("[", strings.Fields("SESSION.CREATE b smf v ALIAS b{b}@pool:1 RESERVE"))
	sweeper.expect("-NOPERM", []string{"POOL.CARRIED", "0", ""})
	sweeper.expect("+OK", strings.Fields("CLIENT SWEEPER 1"))
	sweeper.expect("-NOPERM", []string{"POOL.CARRIED", "0", ""})
	sweeper.expect(`["" ""]`, []string{"POOL.CARRIED", "1", ""})
	sweeper.expect("+OK", strings.Fields("CLIENT SWEEPER 0"))
	if page := sweeper.expect("[", []string{"POOL.CARRIED", "0", "bad"}); !strings.Contains(page, "b{b}") {
		t.Errorf("its own group's are %s", page)
	}
}

func TestASweeperRevokesOnlyTheTokensOfTheGroupThatItProves(t *testing.T) {
	writer, sweeper, forged := sweptVoter(t)
	revoke := []string{"SESSION.REVOKE", "b", "c", forged}
	sweeper.expect("-NOPERM", revoke)
	sweeper.expect("-NOPERM", strings.Fields("CLIENT SWEEPER unsigned"))
	sweeper.expect("+OK", strings.Fields("CLIENT SWEEPER 1"))
	sweeper.expect("-NOPERM", revoke)
	if got := writer.addAlias(); !strings.HasPrefix(got, "[") {
		t.Errorf("a fresh token got %s", got)
	}
	sweeper.expect("+OK", strings.Fields("CLIENT SWEEPER 0"))
	sweeper.expect("-EXISTS", revoke)
}

func TestASweeperLearnsWhichOfAPageOfAliasesAreCarried(t *testing.T) {
	writer, sweeper, _ := sweptVoter(t)
	writer.addAlias()
	var page session.Claims
	for _, claim := range []string{"bd", "bc", "ac"} {
		page = page.Append([]byte(claim[:1]), []byte(claim[1:]))
	}
	sweeper.expect(strconv.Quote("\x00\x01\x00"), []string{"ALIAS.CHECK", string(page)})
	sweeper.expect(strconv.Quote("\x00\x01"), []string{"ALIAS.CHECK", string(page[:len(page)-1])})
	sweeper.expect("-ERR", []string{"ALIAS.CHECK", strings.Repeat("x", session.MaxClaims+1)})
}
