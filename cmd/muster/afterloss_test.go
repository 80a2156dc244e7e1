//go:build full

package main_test

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
	"example.com/muster/internal/store/keyspace"
)

// These tests are about what a recover that loses writes leaves behind.

// nameIn returns a key or an alias that a group owns.
func nameIn(m keyspace.Map, group int) string {
	for i := 0; ; i++ {
		if name := fmt.Sprint("name-", i); m.OwnerOfKey([]byte(name)) == group && keyspace.HashSlot([]byte(name)) > 4095 {
			return name
		}
	}
}

func TestARepairBeforeAMoveRevokesTokensInOneWriteAGroup(t *testing.T) {
	f := newMovingFleet(t, rig.Options{Groups: 2})
	c := rigtest.Dial(t, client.Options{Addrs: f.Config.Voters[1]})
	key, alias := nameIn(keyspace.Even(2), 1), nameIn(keyspace.Even(2), 0)
	words := func(text string) [][]byte { return bytes.Fields([]byte(text)) }
	token, err := c.Raw().Write(t.Context(), words("ALIAS.RESERVE "+alias+" "+key))
	must(t, err)
	f.latch(0, 5)
	f.recover(0)
	f.RepairAliases(0)

	// No session carries an alias, so a repair that went token by token would have revoked none.
	c = rigtest.Dial(t, client.Options{Addrs: f.Config.Voters[1]}) // the first may be told that its reservation was lost
	reply, err := c.Raw().Write(t.Context(), words("SESSION.CREATE "+key+" smf v ALIAS "+alias+" "+strings.Fields(string(token))[1]))
	must(t, err)
	wantText(t, string(reply), "-REVOKED")
	f.MustRun("move", "--hash-slots", "4096-8191", "--to", "1")
	ctx, cancel := context.WithTimeout(t.Context(), f.Patience)
	defer cancel()
	_, err = client.Bytes(rigtest.Dial(t, client.Options{Addrs: f.Config.Voters[1]})).Create(ctx, key, "smf", nil, client.Alias(alias))
	must(t, err)
}

func TestARepairCoversTheHashSlotsThatAClosedGroupGivesAway(t *testing.T) {
	f := newMovingFleet(t, rig.Options{Groups: 2})
	key, alias := nameIn(keyspace.Even(2), 1), nameIn(keyspace.Even(2), 0)
	_, err := client.Bytes(rigtest.Dial(t, client.Options{Addrs: f.Config.Voters[1]})).Create(t.Context(), key, "smf", nil, client.Alias(alias))
	must(t, err)
	rig.Kill(f.voters[1]...)
	f.latch(0, 5)
	f.recover(0)
	f.freeze(keyspace.Even(2), keyspace.Range{First: 4096, Last: 8191})
	rig.RestartAll(f.voters[1])
	f.awaitAll()
	f.RepairAliases(0)
	if found, err := client.Bytes(rigtest.Dial(t, client.Options{Addrs: f.Config.Voters[1]})).Lookup(t.Context(), alias); err != nil || found.Key != key {
		t.Errorf("a look-up finds %q and %v", found.Key, err)
	}
}

func TestARepairUndoesTheRevocationOfAMadeUpToken(t *testing.T) {
	f := newMovingFleet(t, rig.Options{Groups: 2})
	key, alias := nameIn(keyspace.Even(2), 1), nameIn(keyspace.Even(2), 0)
	c := rigtest.Dial(t, client.Options{Addrs: f.Config.Voters[0]})
	write := func(words ...string) string {
		reply, err := c.Raw().Write(t.Context(), bytes.Fields([]byte(strings.Join(words, " "))))
		must(t, err)
		return string(reply)
	}
	reserve := func() string { return strings.Fields(write("ALIAS.RESERVE", alias, key))[1] }
	create := func(token string) string { return write("SESSION.CREATE", key, "smf v ALIAS", alias, token) }
	wantText(t, write("SESSION.REVOKE", key, alias, forgeToken(t, f.Config, 1<<62, alias, key)), "$32")
	earlier := reserve()
	wantText(t, create(earlier), "-REVOKED")

	f.Await("the repair", func() error {
		_, err := f.Run("recover", "--group", "0", "--aliases")
		return err
	})
	wantText(t, create(earlier), "-REVOKED") // it may have been revoked in earnest meanwhile
	ctx, cancel := context.WithTimeout(t.Context(), f.Patience)
	defer cancel()
	_, err := client.Bytes(c).Create(ctx, key, "smf", nil, client.Alias(alias))
	must(t, err)
}

// forgeToken makes a token as a thief of hints.key could.
func forgeToken(t *testing.T, f *fleet.Config, number uint64, alias, key string) string {
	secret, err := hex.DecodeString(strings.TrimSpace(string(require.File(t, f.Dir, "credentials", "hints.key"))))
	must(t, err)
	sign := func(secret, message []byte) []byte {
		mac := hmac.New(sha256.New, secret)
		mac.Write(message)
		return mac.Sum(nil)
	}
	ticket := binary.BigEndian.AppendUint64(nil, number)
	subject := binary.BigEndian.AppendUint32([]byte{'T'}, uint32(len(alias)))
	mac := sign(sign(secret, []byte("muster alias tickets")), slices.Concat(ticket, subject, []byte(alias+key)))
	return hex.EncodeToString(append(ticket, mac[:8]...))
}

// The forged token stands for a real one from a log that is lost, and that was founded under a clock which was an hour fast.
func TestARepairDoesNotUndoTheRevocationOfATokenThatALostLogMayHaveIssued(t *testing.T) {
	f := newMovingFleet(t, rig.Options{Groups: 2})
	key, alias := nameIn(keyspace.Even(2), 1), nameIn(keyspace.Even(2), 0)
	c := rigtest.Dial(t, client.Options{Addrs: f.Config.Voters[0]})
	write := func(words ...string) string {
		reply, err := c.Raw().Write(t.Context(), bytes.Fields([]byte(strings.Join(words, " "))))
		must(t, err)
		return string(reply)
	}
	stale := forgeToken(t, f.Config, uint64(time.Now().Add(time.Hour).UnixMicro()), alias, key)
	wantText(t, write("SESSION.REVOKE", key, alias, stale), "$32")
	carrier, err := client.Bytes(c).Create(t.Context(), "{"+alias+"}carrier", "smf", nil, client.Alias(alias))
	must(t, err)

	f.Await("the repair", func() error {
		_, err := f.Run("recover", "--group", "0", "--aliases")
		return err
	})
	wantText(t, write("SESSION.CREATE", key, "smf v ALIAS", alias, stale), "-REVOKED")
	_, err = client.Bytes(c).Delete(t.Context(), "{"+alias+"}carrier", carrier.Fence)
	must(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), f.Patience)
	defer cancel()
	_, err = client.Bytes(c).Create(ctx, key, "smf", nil, client.Alias(alias))
	must(t, err)
}

func TestARepairThatFindsNoGroupClosedAlsoRevokesTokensInOneWriteAGroup(t *testing.T) {
	f := newMovingFleet(t, rig.Options{Groups: 2})
	c := rigtest.Dial(t, client.Options{Addrs: f.Config.Voters[1]})
	key, alias := nameIn(keyspace.Even(2), 1), nameIn(keyspace.Even(2), 0)
	token, err := c.Raw().Write(t.Context(), bytes.Fields([]byte("ALIAS.RESERVE "+alias+" "+key)))
	must(t, err)
	f.Await("the repair", func() error {
		_, err := f.Run("recover", "--group", "0", "--aliases")
		return err
	})

	// No session carries an alias, so a repair that went token by token would have revoked none.
	reply, err := c.Raw().Write(t.Context(), bytes.Fields([]byte("SESSION.CREATE "+key+" smf v ALIAS "+alias+" "+strings.Fields(string(token))[1])))
	must(t, err)
	wantText(t, string(reply), "-REVOKED")
}
