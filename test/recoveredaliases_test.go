//go:build full

package test

import (
	"bytes"
	"context"
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/muster/client"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
	"example.com/muster/internal/store/keyspace"
)

// In these tests {b} is in group 0, which goes back, and {a} in group 1, which loses nothing.

func (p *guardedFleet) createWithAlias(key, alias string) (client.Stamp, error) {
	return client.Bytes(p.dial()).Create(p.t.Context(), key, "smf", []byte("attached"), client.Alias(alias))
}

// goBack starts group 0 on backups, and waits until it has latched.
func (p *guardedFleet) goBack(backups []string) {
	p.rollBack(backups)
	p.AwaitState(rig.RecoveryRequired, p.groups[0]...)
}

func (p *guardedFleet) expectCarrier(alias, key string) {
	p.t.Helper()
	if found, err := client.Bytes(p.dial()).Lookup(p.t.Context(), alias); err != nil || found.Key != key {
		p.t.Errorf("a look-up of %s finds %q and %v, and not %s", alias, found.Key, err, key)
	}
}

func TestAfterALossyRecoverEachAliasIsOnOneSessionThatALookupFinds(t *testing.T) {
	expectRepairedAliases(t, newGuardedFleet(t))
}

func expectRepairedAliases(t *testing.T, p *guardedFleet) {
	ctx := t.Context()
	old, err := p.createWithAlias("{b}old", "{a}passed on")
	must(t, err)
	backups := p.backUp(0)
	_, err = client.Bytes(p.dial()).Delete(ctx, "{b}old", old.Fence)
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

// The repair is left undone here, since another group is down. That also stands for the time that a repair takes.
func TestAGroupRefusesCommandsOnAliasesUntilARecoverHasRepairedThem(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{Groups: 4})
	p := &guardedFleet{Fleet: f, t: t, groups: f.Boot()}
	tags := keyspace.Even(4).Tags()
	key, alias := "{"+tags[1]+"}live", "{"+tags[0]+"}address"
	_, err := p.createWithAlias(key, alias)
	must(t, err)
	rig.Pause(p.groups[3]...)
	p.loseDisks(0)
	rig.Resume(p.groups[3]...)

	sessions := client.Bytes(p.dial())
	_, err = sessions.Create(t.Context(), "{"+tags[0]+"}plain", "smf", nil)
	must(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	var calls sync.WaitGroup
	calls.Go(func() {
		if _, err := sessions.Lookup(ctx, alias); !errors.Is(err, client.ErrUnavailable) {
			t.Errorf("the look-up of a live session's alias gave %v", err)
		}
	})
	if _, err := sessions.Create(ctx, key+"2", "smf", nil, client.Alias(alias)); !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("giving its alias to a second session gave %v", err)
	}
	calls.Wait()
	p.Await("status says what to run", func() error {
		if out, _ := p.Run("status"); !strings.Contains(out, "--group 0 --aliases") {
			return errors.New(out)
		}
		return nil
	})

	p.RepairAliases(0)
	p.expectCarrier(alias, key)
}

// The alias and its session are in groups that serve. The group that is down has never had anything to do with either.
func TestARecoveredGroupRefusesAliasesWhileAnyOtherGroupIsDown(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a fleet of four groups")
	}
	t.Parallel()
	f := rigtest.New(t, rig.Options{Groups: 4})
	p := &guardedFleet{Fleet: f, t: t, groups: f.Boot()}
	tags := keyspace.Even(4).Tags()
	alias := "{" + tags[0] + "}address"
	_, err := p.createWithAlias("{"+tags[1]+"}live", alias)
	must(t, err)
	rig.Pause(p.groups[3]...)
	p.loseDisks(0)
	out, _ := p.Run("recover", "--group", "0", "--aliases")

	refused := false
	p.Await("the look-up is answered, or refused for want of a repair", func() error {
		stock := redis.NewClient(&redis.Options{Addr: p.Leader(p.groups[0]...).Addr(), MaxRetries: -1})
		defer stock.Close()
		err := stock.Do(t.Context(), "ALIAS.GET", alias).Err()
		refused = err != nil && strings.Contains(err.Error(), "await the repair")
		if refused {
			return nil
		}
		return err
	})
	rig.Resume(p.groups[3]...)
	if !refused {
		t.Errorf("[alias] group 0 answers a look-up while group 3 is down, and the repair says: %s", out)
	}
}

// bringBackACarrier has a recover bring back a session whose alias has since passed to another, and leaves the repair undone.
func bringBackACarrier(t *testing.T) (p *guardedFleet, old string) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{Groups: 4})
	p = &guardedFleet{Fleet: f, t: t, groups: f.Boot()}
	tags := keyspace.Even(4).Tags()
	old, alias := "{"+tags[0]+"}old", "{"+tags[1]+"}address"
	stamp, err := p.createWithAlias(old, alias)
	must(t, err)
	backups := p.backUp(0)
	_, err = client.Bytes(p.dial()).Delete(t.Context(), old, stamp.Fence)
	must(t, err)
	_, err = p.createWithAlias(alias+" new", alias)
	must(t, err)
	p.goBack(backups)
	rig.Pause(p.groups[1]...)
	p.recover()
	rig.Resume(p.groups[1]...)

	p.expectCarrier(alias, alias+" new")
	return p, old
}

func TestASessionThatHasComeBackIsNotDescribedUntilItsAliasesAreRepaired(t *testing.T) {
	p, old := bringBackACarrier(t)
	c := p.dial()
	must(t, c.Ping(t.Context()))
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	var calls sync.WaitGroup
	calls.Go(func() {
		_, _ = client.Bytes(c).TakeOver(ctx, client.Filter{}, func(info client.Info) string {
			if info.Key == old {
				t.Errorf("a listing has %+v", info)
			}
			return ""
		})
	})
	if back, err := client.Bytes(c).Get(ctx, old); !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("before the repair it is %+v, with error %v", back, err)
	}
	calls.Wait()
	p.RepairAliases(0)
	if back, err := client.Bytes(c).Get(t.Context(), old); err != nil || len(back.Aliases) > 0 {
		t.Errorf("after the repair it is %+v, with error %v", back, err)
	}
}

func TestATokenForAFleetsFirstAliasDoesNotOutliveItsLostReservation(t *testing.T) {
	p := newGuardedFleet(t)
	words := func(text string) [][]byte { return bytes.Fields([]byte(text)) }
	token, err := p.dial().Raw().Write(t.Context(), words("ALIAS.RESERVE {b}first {a}slow"))
	must(t, err)
	p.loseDisks(0)
	reply, err := p.dial().Raw().Write(t.Context(), words("SESSION.CREATE {a}slow smf v ALIAS {b}first "+strings.Fields(string(token))[1]))
	must(t, err)
	if !bytes.HasPrefix(reply, []byte("-REVOKED")) {
		t.Errorf("a token whose reservation was lost got %q", reply)
	}
	for _, key := range []string{"{a}later", "{b}later"} { // new tokens of each group work in each
		for _, alias := range []string{"{a}of " + key, "{b}of " + key} {
			_, err = p.createWithAlias(key+alias, alias)
			must(t, err)
		}
	}
}
