//go:build full

package client_test

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"example.com/muster/client"
)

func wordsOn(command, key string) [][]byte {
	return wordsOf(strings.ReplaceAll(command, "KEY", key))
}

func TestAWriteThatDoesNotSuitItsKeyIsNotLeftInDoubt(t *testing.T) {
	large := strings.Repeat("x", 600<<10)
	for _, c := range [][2]string{
		{"SET KEY word", "INCR KEY"},
		{"HSET KEY f word", "HINCRBY KEY f 1"},
		{"RPUSH KEY a", "LSET KEY 5 b"},
		{"SET KEY v", "SESSION.PATCH KEY 0 SPLICE 9 1 w"},
		{"RPUSH KEY " + large, "LPUSH KEY " + large},
	} {
		key := unique(inGroup0)
		write := wordsOn(c[1], key)
		raw := (&stage{script: &script{command: "once", with: string(write[0]), mishaps: []mishap{lostReply}}}).connect(t, patient).Raw()
		must(raw.Write(t.Context(), wordsOn(c[0], key)))
		if reply, err := raw.Write(t.Context(), write); !bytes.HasPrefix(reply, []byte("-ERR")) {
			t.Errorf("the repeat of %s got %q, %v", write[0], reply, err)
		}
		must(raw.Write(t.Context(), wordsOn("DEL KEY", key)))
	}
}

func TestARawPutStaysInDoubtAfterNeeds(t *testing.T) {
	raw := (&stage{script: &script{command: "once", mishaps: []mishap{lostReply, says("NEEDS x")}, endless: true}}).connect(t, patient).Raw()
	if reply, err := raw.Write(t.Context(), wordsOn("SESSION.PUT KEY v", unique(inGroup0))); !errors.Is(err, client.ErrUnknown) {
		t.Errorf("got %q, %v", reply, err)
	}
}

func TestALookupIsNotTakenForAnAliasWithNoName(t *testing.T) {
	sessions, alias, supi := scripted(t, &script{}), unique(inGroup0), client.LookupTag("supi", unique(inGroup1))
	both := sessions.Transaction()
	both.Create(unique(inGroup0), "smf", nil, supi, client.Alias(alias))
	both.Create(unique(inGroup0), "smf", nil, supi)
	if _, err := both.Commit(t.Context()); err != nil {
		t.Fatal(err)
	}
	if _, err := sessions.Create(t.Context(), unique(inGroup0), "smf", nil, supi, client.Alias(alias)); !errors.Is(err, client.ErrAliasTaken) {
		t.Errorf("a write with a lookup and a taken alias got %v", err)
	}
}

func TestASearchByLookupThatFindsASessionReportsTheLossOfAnother(t *testing.T) {
	c, supi := (&stage{script: &script{}}).connect(t, client.Options{}), unique(inGroup0)
	must(client.Bytes(c).Create(t.Context(), unique(inGroup0), "smf", nil, client.LookupTag("supi", supi)))
	c.FindLoss(inGroup1)
	if found, err := c.Find(t.Context(), client.Filter{Where: client.ByLookupOnly("supi", supi)}, 0); !errors.Is(err, client.ErrLost) {
		t.Errorf("got %v, %v", found, err)
	}
}
