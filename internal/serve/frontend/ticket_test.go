package frontend

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zeebo/xxh3"

	"example.com/muster/internal/lab/openbug"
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
	ask("-ERR that is not a token", "SESSION.CREATE", "k", "smf", "v", "ALIAS", "ip", foreign)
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
	if got := ask("SESSION.CREATE", "k2", "smf", "v", "ALIAS", "ip2", second); !strings.HasPrefix(got, "-ERR") {
		t.Errorf("with the new key alone: %s", got)
	}
}

func TestAGoodTokenOfAKeyThatAGroupLacksGetsTRYAGAIN(t *testing.T) {
	ahead, first := asker(t, Config{}, []byte("new"), []byte("old"))
	behind, second := asker(t, Config{}, []byte("old"))
	first.store.RaiseCounter(0x6a << 44) // like real counters, they have a letter
	second.store.RaiseCounter(0x6a << 44)
	farAhead, _ := asker(t, Config{}, []byte("newer"), []byte("new"))
	for i := range 1000 {
		alias := fmt.Sprint("ip", i)
		token := ahead(`"`, "ALIAS.RESERVE", alias, "k")
		behind("-TRYAGAIN", "SESSION.CREATE", "k", "smf", "v", "ALIAS", alias, token)
		behind("-TRYAGAIN", "SESSION.REVOKE", "k", alias, token)
		behind("-TRYAGAIN", "ALIAS.RELEASE", alias, ahead(`"`, "SESSION.REVOKE", "k", alias, token))
		farAhead("-TRYAGAIN", "SESSION.CREATE", "k", "smf", "v", "ALIAS", alias, behind(`"`, "ALIAS.RESERVE", alias, "k"))
	}
	token := ahead(`"`, "ALIAS.RESERVE", "ip", "k")
	ahead("-ERR that is not a token", "SESSION.CREATE", "k", "smf", "v", "ALIAS", "another", token)
	ahead("[", "SESSION.CREATE", "k", "smf", "v", "ALIAS", "ip", strings.ToLower(token)) // as an older build issues it
}

func TestInAFleetThatHasKeptItsKeyATokenForAnotherAliasAlwaysGetsERR(t *testing.T) {
	ask, voter := asker(t, Config{}, []byte("production"))
	voter.store.RaiseCounter(0x6a << 44) // like a real counter, it has a letter
	for i := range 1000 {
		ask("-ERR that is not a token", "SESSION.CREATE", "k", "smf", "v", "ALIAS", "ip", ask(`"`, "ALIAS.RESERVE", fmt.Sprint("ip", i), "k"))
	}
}

func TestAForgedTokenGetsERREvenIfItsChecksumFits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ask, _ := asker(t, Config{}, []byte("production"))
		ask("-ERR that is not a token", "SESSION.CREATE", "k", "smf", "v", "ALIAS", "ip", strings.Repeat("0", 32))

		forger, _ := asker(t, Config{}, []byte("a guess"), []byte("another"))
		forged := forger(`"`, "ALIAS.RESERVE", "ip", "k")
		ask("-", "SESSION.CREATE", "k", "smf", "v", "ALIAS", "ip", forged)
		time.Sleep(10 * time.Second)
		ask("-ERR that is not a token", "SESSION.CREATE", "k", "smf", "v", "ALIAS", "ip", forged)
	})
}

func TestAGoodTokenGetsTRYAGAINForAsLongAsItsKeyIsHeardAndLacked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ahead, _ := asker(t, Config{}, []byte("new"), []byte("old"))
		behind, _ := asker(t, Config{HearsAnotherKey: func() bool { return true }}, []byte("old"))
		token := ahead(`"`, "ALIAS.RESERVE", "ip", "k")
		receipt := ahead(`"`, "SESSION.REVOKE", "k", "ip", token)
		var ofOlderBuild string
		for second := range 600 {
			behind("-TRYAGAIN", "SESSION.CREATE", "k", "smf", "v", "ALIAS", "ip", token)
			if second%10 == 0 { // one without capitals is doubted for only that long
				ofOlderBuild = strings.ToLower(ahead(`"`, "ALIAS.RESERVE", "ip", "k"))
			}
			behind("-TRYAGAIN", "SESSION.CREATE", "k", "smf", "v", "ALIAS", "ip", ofOlderBuild)
			behind("-TRYAGAIN", "ALIAS.RELEASE", "ip", receipt)
			time.Sleep(time.Second)
		}
		behind("-ERR that is not a token for", "SESSION.CREATE", "k", "smf", "v", "ALIAS", "another", token)
	})
}

// These are the steps of TestAForgedTokenGetsERREvenIfItsChecksumFits, for all that the voter can see.
func TestAVoterThatHearsNoOtherKeySaysThatItCannotTellAGoodTokenFromAForgery(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ahead, _ := asker(t, Config{}, []byte("new"), []byte("old"))
		behind, _ := asker(t, Config{}, []byte("old"))
		token := ahead(`"`, "ALIAS.RESERVE", "ip", "k")
		behind("-TRYAGAIN", "SESSION.CREATE", "k", "smf", "v", "ALIAS", "ip", token)
		time.Sleep(10 * time.Second)
		behind("-TRYAGAIN", "SESSION.CREATE", "k", "smf", "v", "ALIAS", "ip", ahead(`"`, "ALIAS.RESERVE", "ip", "k"))
		behind("-ERR that is not a token that this voter can verify. It cannot tell", "SESSION.CREATE", "k", "smf", "v", "ALIAS", "ip", token)
	})
}

// Anyone can send a datagram that looks like a hint under another key.
func TestAMadeUpTokenGetsERREvenWhileAnotherKeyIsHeard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ask, voter := asker(t, Config{HearsAnotherKey: func() bool { return true }}, []byte("production"))
		voter.store.RaiseCounter(0x6a << 44) // like a real counter, it has a letter
		tokens := []string{strings.Repeat("0", 32), strings.Repeat("deadbeef", 4)}
		for i := range 1000 {
			tokens = append(tokens, ask(`"`, "ALIAS.RESERVE", fmt.Sprint("ip", i), "k")) // for other aliases
		}
		for _, want := range []string{"-", "-ERR that is not a token"} {
			for _, token := range tokens {
				ask(want, "SESSION.CREATE", "k", "smf", "v", "ALIAS", "ip", token)
			}
			time.Sleep(10 * time.Second)
		}
	})
}

func TestOpenBugAGroupThatLacksAKeyCannotTellAGoodTokenFromAForgery(t *testing.T) {
	// repeated returns the reply to a token that has been repeated for ten seconds.
	repeated := func(hearsAnotherKey bool, issuersKey string, spell func(string) string) (got string) {
		synctest.Test(t, func(t *testing.T) {
			issuer, _ := asker(t, Config{}, []byte(issuersKey), []byte("old"))
			behind, _ := asker(t, Config{HearsAnotherKey: func() bool { return hearsAnotherKey }}, []byte("old"))
			create := []string{"SESSION.CREATE", "k", "smf", "v", "ALIAS", "ip", spell(issuer(`"`, "ALIAS.RESERVE", "ip", "k"))}
			behind("-TRYAGAIN", create...)
			time.Sleep(10 * time.Second)
			got = behind("-", create...)
		})
		return got
	}
	got := repeated(false, "new", strings.Clone)
	openbug.Shows(t, strings.HasPrefix(got, "-ERR"), "if the new key is not heard, a good write gets an error that clients do not retry: %s", got)
	got = repeated(true, "new", strings.ToLower)
	openbug.Shows(t, strings.HasPrefix(got, "-ERR"), "so does one with an older build's token, even if the new key is heard: %s", got)
	got = repeated(true, "a guess", strings.Clone)
	openbug.Shows(t, strings.HasPrefix(got, "-TRYAGAIN"), "while another key is heard, a forgery that computes the checksum gets no ERR: %s", got)
}

func TestARepeatGetsItsFirstReplyThoughItsTokensKeyIsGone(t *testing.T) {
	s, b := newService(1, Config{})
	s.UseTicketKeys([]byte("first"))
	w := dial(s)
	create := func(key string) []string {
		token := strings.Trim(w.ask(b, "ALIAS.RESERVE", "ip-"+key, key), `"`)
		return []string{"SESSION.CREATE", key, "smf", "v", "ALIAS", "ip-" + key, token}
	}
	writes := func(tag string) [][][]string {
		return [][][]string{
			{append(create(tag+"plain"), "ID", tag+"1")},
			{append([]string{"ONCE", tag + "2"}, create(tag+"once")...)},
			{slices.Concat([]string{"SESSION.ATOMIC", tag, "7"}, create(tag+"atomic"), []string{"ID", tag + "3"})},
			inTransaction([]string{"ONCE", tag + "4", "INCR", tag + "count"}, append(create(tag+"queued"), "ID", tag+"5")),
		}
	}
	lastReply := func(commands [][]string) (reply string) {
		for _, words := range commands {
			reply = w.ask(b, words...)
		}
		return reply
	}
	applied, unsent := writes("{a}"), writes("{b}")
	var first []string
	for _, commands := range applied {
		first = append(first, lastReply(commands))
	}

	s.UseTicketKeys([]byte("third"), []byte("second"))
	for i, commands := range applied {
		if got := lastReply(commands); got != first[i] || strings.Contains(got, "-") {
			t.Errorf("%q first got %s, and then %s", commands, first[i], got)
		}
	}
	for _, commands := range unsent {
		if got := lastReply(commands); !strings.Contains(got, "token") {
			t.Errorf("%q, whose token is no longer good, got %s", commands, got)
		}
	}
	if got := w.ask(b, "EXISTS", "{b}plain", "{b}once", "{b}atomic", "{b}queued", "{b}count"); got != "0" {
		t.Errorf("%s of the refused writes were applied", got)
	}
}
