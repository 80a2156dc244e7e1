package test

import (
	"bytes"
	"errors"
	"strings"
	"testing"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/lab/openbug"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
	"example.com/muster/internal/store/keyspace"
)

// In these tests {b} is in group 0, which goes back, and {a} in group 1, which loses nothing.

func (p *markedFleet) createWithAlias(key, alias string) (client.Stamp, error) {
	return client.Bytes(p.dial()).Create(p.t.Context(), key, "smf", []byte("attached"), client.Alias(alias))
}

// goBack starts group 0 on backups, and waits until it has latched.
func (p *markedFleet) goBack(backups []string) {
	time.Sleep(markTime)
	rig.Kill(p.groups[0]...)
	p.start(0, backups...)
	p.AwaitState(rig.RecoveryRequired, p.groups[0]...)
}

func (p *markedFleet) expectCarrier(alias, key string) {
	p.t.Helper()
	if found, err := client.Bytes(p.dial()).Lookup(p.t.Context(), alias); err != nil || found.Key != key {
		p.t.Errorf("a look-up of %s finds %q and %v, and not %s", alias, found.Key, err, key)
	}
}

func TestAfterALossyRecoverEachAliasIsOnOneSessionThatALookupFinds(t *testing.T) {
	if testing.Short() {
		t.Skip("the repair's writes are slow under the race detector")
	}
	p := newMarkedFleet(t)
	ctx := t.Context()
	old, err := p.createWithAlias("{b}old", "{a}passed on")
	must(t, err)
	backups := p.backUp(0)
	_, err = p.store.Delete(ctx, "{b}old", old.Fence)
	must(t, err)
	for key, alias := range map[string]string{"{a}new": "{a}passed on", "{a}live": "{b}reserved later"} {
		_, err = p.createWithAlias(key, alias)
		must(t, err)
	}
	slow := p.dial().Raw()
	words := func(text string) [][]byte { return bytes.Fields([]byte(text)) }
	token, err := slow.Write(ctx, words("ALIAS.RESERVE {c}in-flight {a}slow")) // {c} is in group 0 too
	must(t, err)

	p.goBack(backups)
	p.recover()
	p.expectCarrier("{b}reserved later", "{a}live")
	p.expectCarrier("{a}passed on", "{a}new")
	if back, err := client.Bytes(p.dial()).Get(ctx, "{b}old"); err != nil || len(back.Aliases) > 0 || string(back.Value) != "attached" {
		t.Errorf("the session that has come back is %+v, with error %v", back, err)
	}
	reply, err := p.dial().Raw().Write(ctx, words("SESSION.CREATE {a}slow smf v ALIAS {c}in-flight "+strings.Fields(string(token))[1]))
	if !bytes.HasPrefix(reply, []byte("-REVOKED")) {
		t.Errorf("a token whose reservation was lost got %q and %v", reply, err)
	}
}

// The repair is left undone here, since a third group is down. It stands for the time that a repair takes.
func TestOpenBugALookupMissesASessionUntilARecoverHasRepairedTheAliases(t *testing.T) {
	if testing.Short() {
		t.Skip("the repair's writes are slow under the race detector")
	}
	t.Parallel()
	f := rigtest.New(t, rig.Options{Groups: 4})
	p := &markedFleet{Fleet: f, t: t, groups: f.Boot()}
	tags := keyspace.Even(4).Tags()
	key, alias := "{"+tags[1]+"}live", "{"+tags[0]+"}address"
	_, err := p.createWithAlias(key, alias)
	must(t, err)
	rig.Pause(p.groups[3]...)
	p.loseDisks(0)
	rig.Resume(p.groups[3]...)
	_, err = client.Bytes(p.dial()).Lookup(t.Context(), alias)
	openbug.Shows(t, errors.Is(err, client.ErrNotFound), "the look-up of a live session's alias gave %v", err)

	p.Await("the aliases are repaired", func() error {
		_, err := p.Run("recover", "--group", "0", "--aliases")
		return err
	})
	p.expectCarrier(alias, key)
}
