//go:build full

package client_test

import (
	"bytes"
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/lab/rig/rigtest"
	"example.com/muster/internal/store/keyspace"
)

func wordsOf(command string) [][]byte { return bytes.Fields([]byte(command)) }

func TestARawWriteWhoseReplyIsLostIsAppliedOnce(t *testing.T) {
	key := unique(inGroup0)
	for _, c := range [][2]string{
		{"INCR " + key, ":1"}, {"INCR " + key, ":2"}, {"LPUSH " + key + " x", "-WRONGTYPE"},
		{"GETDEL " + key, "-APPLIED"}, {"DECRBY " + key + " 1", ":-1"}, {"SET " + key + " x NX", "$-1"},
	} {
		raw := (&stage{script: &script{command: "once", mishaps: []mishap{lostReply}}}).connect(t, patient).Raw()
		if reply, err := raw.Write(t.Context(), wordsOf(c[0])); !strings.HasPrefix(string(reply), c[1]) {
			t.Errorf("%s got %q, %v", c[0], reply, err)
		}
	}
}

func TestATransactionsInterimRepliesReachNoOtherCall(t *testing.T) {
	c := rigtest.Dial(t, client.Options{Addrs: []string{voterAddr()}})
	key := unique(inGroup0)
	for _, step := range [][3]string{
		{"INCR " + key, "INCR " + key, "*2\r\n:1\r\n:2\r\n"},
		{"INCR " + key, "NONESUCH " + key, "-ERR unknown command"},
		{"INCR " + key, "INCR {c}other", "-CROSSSLOT"},
	} {
		reply, err := c.Raw().Transact(t.Context(), [][][]byte{wordsOf(step[0]), wordsOf(step[1])})
		if !strings.HasPrefix(string(reply), step[2]) {
			t.Errorf("%q got %q, %v", step[:2], reply, err)
		}
		if reply, err := c.Raw().Read(t.Context(), wordsOf("GET "+key)); string(reply) != "$1\r\n2\r\n" {
			t.Errorf("after %q, GET got %q, %v", step[:2], reply, err)
		}
	}
}

func TestTheIDOfARawWriteDoesNotCountAmongItsWords(t *testing.T) {
	raw := rigtest.Dial(t, client.Options{Addrs: []string{voterAddr()}}).Raw()
	push := func(words int) [][]byte { return wordsOf("RPUSH " + unique(inGroup0) + strings.Repeat(" x", words-2)) }
	for words, want := range map[int]string{1023: ":1021", 1024: ":1022", 1025: "-ERR the command is too big"} {
		if reply, err := raw.Write(t.Context(), push(words)); !strings.HasPrefix(string(reply), want) {
			t.Errorf("a write of %d words got %q, %v", words, reply, err)
		}
	}
	if reply, err := raw.Transact(t.Context(), [][][]byte{push(1024)}); string(reply) != "*1\r\n:1022\r\n" {
		t.Errorf("a transaction got %q, %v", reply, err)
	}
}

// The proxy may hold back every call to a late group, so none would ever show that it has caught up.
func TestAGroupIsNotLateOnceItsSlowCallHasEnded(t *testing.T) {
	slow, key := newHold(), unique(inGroup0)
	raw := (&stage{script: &script{command: "once", mishaps: []mishap{slow.reply}}}).connect(t, client.Options{AttemptTimeout: time.Hour}).Raw()
	isLate := func() bool {
		_, late := raw.GroupOf(keyspace.HashSlot([]byte(key)))
		return late
	}
	go func() {
		for <-slow.reached; !isLate(); {
			time.Sleep(time.Millisecond)
		}
		close(slow.letGo)
	}()
	if _, err := raw.Write(t.Context(), wordsOf("INCR "+key)); err != nil {
		t.Fatal(err)
	}
	if isLate() {
		t.Error("a group that has answered every call is still late")
	}
}

func TestRawRefusesWhatWouldChangeTheSharedConnection(t *testing.T) {
	raw := rigtest.Dial(t, client.Options{Addrs: []string{voterAddr()}}).Raw()
	for _, command := range []string{"WATCH k", "watch k", "HELLO 3", "CLIENT PRIORITY new", "AUTH a b", "QUIT now", "EXEC", ""} {
		_, read := raw.Read(t.Context(), wordsOf(command))
		_, write := raw.Write(t.Context(), wordsOf(command))
		_, together := raw.ReadTogether(t.Context(), [][][]byte{wordsOf("GET k"), wordsOf(command)})
		for _, err := range []error{read, write, together} {
			if !errors.Is(err, client.ErrRejected) {
				t.Fatalf("%q got %v", command, err)
			}
		}
	}
	if _, err := raw.Transact(t.Context(), nil); !errors.Is(err, client.ErrRejected) {
		t.Errorf("an empty transaction got %v", err)
	}
}

func TestAWriteIsWithdrawnOnlyIfNoVoterCanHaveAppliedIt(t *testing.T) {
	for name, lost := range map[string]bool{"refused": false, "unanswered": true} {
		t.Run(name, func(t *testing.T) {
			withdrawn, withdraw := context.WithCancel(t.Context())
			defer withdraw()
			first := func(send func() error) error {
				withdraw()
				if lost {
					return lostReply(send)
				}
				return errorReply("CLUSTERDOWN")
			}
			raw := (&stage{script: &script{command: "once", mishaps: []mishap{first, says("CLUSTERDOWN")}}}).connect(t, patient).Raw()
			reply, err := raw.Write(raw.WithdrawnBy(t.Context(), withdrawn.Done()), wordsOf("INCR "+unique(inGroup0)))
			if lost && string(reply) != ":1\r\n" || !lost && !errors.Is(err, client.ErrUnavailable) {
				t.Errorf("got %q, %v", reply, err)
			}
		})
	}
}
