package frontend

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/zeebo/xxh3"

	"example.com/muster/internal/store/session"
)

// asker returns a function that sends one command to a new voter, and checks how its reply begins.
func asker(t *testing.T, cfg Config, ticketKey ...[]byte) (ask func(want string, words ...string) string, _ *backend) {
	s, b := newService(1, cfg)
	if ticketKey != nil {
		s.UseTicketKeys(ticketKey...)
	}
	w := dial(s)
	return func(want string, words ...string) string {
		t.Helper()
		w.send(frame(words...))
		w.serve(b)
		got := show(w.read())[0]
		if !strings.HasPrefix(got, want) {
			t.Errorf("[reply] %.60q: got %s, want %s...", words, got, want)
		}
		return strings.Trim(got, `"`)
	}, b
}

// unkeyedToken makes a token as early versions did.
func unkeyedToken(number uint64, alias, key string) string {
	token := binary.BigEndian.AppendUint64(nil, number)
	checksum := xxh3.HashSeed(token, xxh3.HashStringSeed(key, xxh3.HashString(alias)))
	return hex.EncodeToString(binary.BigEndian.AppendUint32(token, uint32(checksum)))
}

func TestOnlyThisFleetsTokensCanBeRevoked(t *testing.T) {
	ask, _ := asker(t, Config{}, []byte("production"))
	staging, stagingVoter := asker(t, Config{}, []byte("staging"))
	stagingVoter.store.RaiseCounter(1 << 50)
	foreign := staging(`"`, "ALIAS.RESERVE", "ip", "k")
	genuine := ask(`"`, "ALIAS.RESERVE", "ip", "k")

	for _, token := range []string{foreign, foreign[:16] + genuine[16:], unkeyedToken(1<<62, "ip", "k")} {
		ask("-ERR that is not a token", "SESSION.REVOKE", "k", "ip", token)
	}
	ask("-ERR that is not a receipt", "ALIAS.RELEASE", "ip", staging(`"`, "SESSION.REVOKE", "k", "ip", foreign))
	ask("-REVOKED", "SESSION.CREATE", "k", "smf", "v", "ALIAS", "ip", foreign)
	ask("[", "SESSION.CREATE", "k", "smf", "v", "ALIAS", "ip", genuine)
}

func TestAWriteThatIsRepeatedWithATokenFromBeforeAnUpgradeGetsItsFirstReply(t *testing.T) {
	ask, _ := asker(t, Config{}, []byte("production"))
	token := ask(`"`, "ALIAS.RESERVE", "ip", "k")
	first := ask("[", "SESSION.CREATE", "k", "smf", "v", "ALIAS", "ip", token, "ID", "x")
	ask(first, "SESSION.CREATE", "k", "smf", "v", "ALIAS", "ip", unkeyedToken(1, "ip", "k"), "ID", "x")
}

func TestATokenThatAnyoneCanComputeAddsNoAlias(t *testing.T) {
	ask, _ := asker(t, Config{}, []byte("production"))
	ask("[", "SESSION.CREATE", "first", "smf", "v", "ALIAS", "ip", ask(`"`, "ALIAS.RESERVE", "ip", "first"))
	create := []string{"SESSION.CREATE", "k", "smf", "v", "ALIAS", "ip", unkeyedToken(1<<62, "ip", "k")}
	ask("-REVOKED", create...)
	ask("-REVOKED", append(create, "ID", "x")...)
	ask("-REVOKED", append([]string{"SESSION.ATOMIC", "k", "7"}, create...)...)
	ask("+OK", "MULTI")
	ask("+QUEUED", create...)
	ask("[-REVOKED", "EXEC")
	ask("0", "SESSION.CARRIES", "k", "ip")
}

func TestATokenOfTheLastKeyWorksUntilThatIsDropped(t *testing.T) {
	before, after := []byte("before"), []byte("after")
	s, b := newService(1, Config{})
	s.UseTicketKeys(before)
	w := dial(s)
	ask := func(words ...string) string {
		w.send(frame(words...))
		w.serve(b)
		return strings.Trim(show(w.read())[0], `"`)
	}
	first, second := ask("ALIAS.RESERVE", "ip1", "k1"), ask("ALIAS.RESERVE", "ip2", "k2")
	s.UseTicketKeys(after, before)
	if got := ask("SESSION.CREATE", "k1", "smf", "v", "ALIAS", "ip1", first); !strings.HasPrefix(got, "[") {
		t.Errorf("with both keys: %s", got)
	}
	s.UseTicketKeys(after)
	if got := ask("SESSION.CREATE", "k2", "smf", "v", "ALIAS", "ip2", second); !strings.HasPrefix(got, "-REVOKED") {
		t.Errorf("with the new key alone: %s", got)
	}
}

func TestAForgedTokenAndAGoodOneOfAnotherKeyGetOneAnswerAndNoAlias(t *testing.T) {
	ahead, _ := asker(t, Config{}, []byte("new"), []byte("old"))
	behind, voter := asker(t, Config{}, []byte("old"))
	voter.store.RaiseLevel(session.UnverifiedLevel)
	for i, token := range []string{
		ahead(`"`, "ALIAS.RESERVE", "ip", "k"), behind(`"`, "ALIAS.RESERVE", "another", "k"), strings.Repeat("0", 32), strings.Repeat("deadBEEF", 4),
	} {
		create := []string{"SESSION.CREATE", "k", "smf", "v", "ALIAS", "ip", token}
		behind("-REVOKED", create...)
		behind("-REVOKED", append(create, "ID", fmt.Sprint(i))...)
		behind("-ERR that is not a token", "SESSION.REVOKE", "k", "ip", token)
		behind("-ERR that is not a receipt", "ALIAS.RELEASE", "ip", token)
	}
	behind("-ERR that is not a token", "SESSION.CREATE", "k", "smf", "v", "ALIAS", "ip", "malformed", "ID", "x")
	behind("[", "SESSION.CREATE", "k", "smf", "v", "ALIAS", "ip", strings.ToUpper(behind(`"`, "ALIAS.RESERVE", "ip", "k"))) // 939c3e24 issues capitals
}

// A tokenWriter makes each form of write that has an ID and a token.
type tokenWriter struct {
	*wire
	voter *backend
}

func (w tokenWriter) writes(tag string) [][][]string {
	create := func(key string) []string {
		token := strings.Trim(w.ask(w.voter, "ALIAS.RESERVE", "ip-"+key, key), `"`)
		return []string{"SESSION.CREATE", key, "smf", "v", "ALIAS", "ip-" + key, token}
	}
	return [][][]string{
		{append(create(tag+"plain"), "ID", tag+"1")},
		{append([]string{"ONCE", tag + "2"}, create(tag+"once")...)},
		{slices.Concat([]string{"SESSION.ATOMIC", tag, "4", "SESSION.CREATE", tag + "first", "smf", "v", "7"}, create(tag+"atomic"), []string{"ID", tag + "3"})},
		inTransaction([]string{"ONCE", tag + "4", "INCR", tag + "count"}, append(create(tag+"queued"), "ID", tag+"5"),
			[]string{"ONCE", tag + "6", "SET", tag + "dated", "v", "EXAT", "4000000000"}, []string{"ONCE", tag + "7", "SETNX", tag + "new", "v"}),
	}
}

func (w tokenWriter) lastReply(commands [][]string) (reply string) {
	for _, words := range commands {
		reply = w.ask(w.voter, words...)
	}
	return reply
}

func TestAWriteThatWasRefusedForLackOfItsTokensKeyStaysRefusedWhenThatComes(t *testing.T) {
	s, b := newService(1, Config{})
	b.store.RaiseLevel(session.UnverifiedLevel)
	w := tokenWriter{dial(s), b}
	s.UseTicketKeys([]byte("new"), []byte("old"))
	for _, commands := range w.writes("{a}") {
		s.UseTicketKeys([]byte("old"))
		first := w.lastReply(commands)
		s.UseTicketKeys([]byte("new"), []byte("old"))
		writes, atomic := max(len(commands)-2, 1), commands[0][0] == "SESSION.ATOMIC"
		if again := w.lastReply(commands); again != first || strings.Count(first, "-REVOKED") != writes || atomic != strings.HasSuffix(first, "(in write 2)") {
			t.Errorf("[reply] %q first got %s, and then %s", commands, first, again)
		}
	}
	if got := w.ask(b, "DBSIZE"); got != "0" {
		t.Errorf("%s of the refused writes were applied", got)
	}
}

func TestARepeatGetsItsFirstReplyThoughItsTokensKeyIsGone(t *testing.T) {
	for level, refusal := range map[int]string{session.UnverifiedLevel - 1: "-ERR that is not a token", session.UnverifiedLevel: "-REVOKED"} {
		s, b := newService(1, Config{})
		b.store.RaiseLevel(level)
		s.UseTicketKeys([]byte("first"))
		w := tokenWriter{dial(s), b}
		applied, unsent := w.writes("{a}"), w.writes("{b}")
		var first []string
		for _, commands := range applied {
			first = append(first, w.lastReply(commands))
		}
		keys := w.ask(b, "DBSIZE")

		s.UseTicketKeys([]byte("third"), []byte("second"))
		for i, commands := range applied {
			if got := w.lastReply(commands); got != first[i] || strings.Contains(got, "-") {
				t.Errorf("[reply] %q first got %s, and then %s", commands, first[i], got)
			}
		}
		for _, commands := range unsent {
			if got := w.lastReply(commands); !strings.Contains(got, refusal) {
				t.Errorf("%q, whose token is no longer good, got %s", commands, got)
			}
		}
		if got := w.ask(b, "DBSIZE"); got != keys || b.store.Level() != level {
			t.Errorf("the refused writes took %s keys at level %d to %s at level %d", keys, level, got, b.store.Level())
		}
	}
}
