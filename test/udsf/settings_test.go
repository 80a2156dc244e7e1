//go:build full

package udsf

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"example.com/muster/client"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
	nudsf "example.com/muster/internal/serve/udsf"
)

// loseSettings does to them what the loss of their group would.
func (g *gateway) loseSettings(sessions *client.Store[[]byte]) {
	_, err := sessions.Remove(g.t.Context(), g.key("settings"))
	must(g.t, err)
}

func (g *gateway) loseAll(sessions *client.Store[[]byte], path string) {
	all, err := sessions.Find(g.t.Context(), client.Filter{Prefix: g.key(path)}, 0)
	must(g.t, err)
	for _, session := range all {
		_, err := sessions.Remove(g.t.Context(), session.Key)
		must(g.t, err)
	}
}

func TestLookupTagsOutlastTheGroupOfTheSettings(t *testing.T) {
	first, sessions := calm(t, "--lookup-tags", "imsi"), behind(t)
	first.must(201, "PUT records/1", mixed(`{"tags":{"imsi":["7"],"supi":["7"]}}`))
	first.kill()
	first.loseSettings(sessions)
	g := stage(t, calmFleet(), client.Options{})
	for _, tag := range []string{"imsi", "supi"} {
		is(t, g.get("records"+where(compare(tag, "EQ", "7"))).found(), "[1]")
	}

	must(t, g.stop())
	g.loseAll(sessions, "settings")
	_, err := nudsf.New(t.Context(), nudsf.Config{Fleet: g.fleet, Storages: []string{g.storage}})
	says(t, err, "give the --lookup-tags")
}

func TestTheFeedOfChangesOutlastsTheGroupOfTheSettings(t *testing.T) {
	first, c := calmStage(t), newCallback(t)
	first.must(201, "PUT records/1", mixed("{}", "v=a"))
	first.must(201, "PUT subs-to-notify/1", subscriber(c, ""))
	must(t, first.stop())
	sessions := behind(t)
	first.loseSettings(sessions)
	_, err := sessions.Remove(t.Context(), first.key("records/1"))
	must(t, err)

	g := newGateway(t, calmFleet())
	g.must(200, "PUT subs-to-notify/1", subscriber(c, ""))
	g.must(201, "PUT records/1", mixed("{}", "v=b"))
	is(t, changes(c.await(1)[:1]), "map[1:[DELETED:a]]")
}

// The gateway has made the storage anew when an earlier one is restored. Its regular reading of the settings is held up.
func TestNoWriteGoesByTheSettingsFromBeforeARestore(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{})
	f.Boot()
	backup := filepath.Join(f.EmptyDir(), "backup")
	first := newGateway(t, f, "--lookup-tags", "imsi")
	first.kill()
	f.MustRun("backup", "--to", backup)
	sessions := client.Bytes(rigtest.Dial(t, client.Options{Addrs: f.Config.Voters[0]}))
	first.loseAll(sessions, "settings")

	g := stage(t, f, client.Options{})
	restored, release := context.WithCancel(t.Context())
	begun, begin := context.WithCancel(t.Context())
	g.watch(func(ctx context.Context, c client.Command) func(client.Result) {
		if _, isRequest := ctx.Deadline(); !isRequest && c.Key == g.key("settings") {
			<-ctx.Done()
		} else if c.Key == g.key("records/early") {
			begin()
			<-restored.Done()
		}
		return nil
	})
	record, early := mixed(`{"tags":{"imsi":["7"]}}`), make(chan message, 1)
	plan := rig.PlanIn(f.MustRun("restore", "--from", backup))
	go func() {
		got, _ := g.try(t.Context(), "PUT records/early", record)
		early <- got
	}()
	<-begun.Done()
	f.MustRun("restore", "--from", backup, "--confirm", plan)
	await(t, "another call has taken the report of the loss", func() bool {
		_, err := g.fleet.Count(t.Context(), client.Filter{})
		return err == nil
	})
	release()
	is(t, (<-early).status, "503")
	g.must(503, "PUT records/late", record)
	g.must(503, "GET records"+where(compare("imsi", "EQ", "7")), nothing)
}

func TestAGatewayAdoptsTheLanesOfRestoredSettings(t *testing.T) {
	g, c, sessions := calm(t), newCallback(t), behind(t)
	c.status.Store(503)
	stored, err := sessions.Get(t.Context(), g.key("settings"))
	must(t, err)
	_, _, err = sessions.Put(t.Context(), stored.Key, []byte(strings.Replace(string(stored.Value), `"lanes":8`, `"lanes":1`, 1)))
	must(t, err)
	g.must(201, "PUT subs-to-notify/1", subscriber(c, ""))
	for i := range 10 {
		g.must(201, fmt.Sprint("PUT records/", i), mixed("{}"))
	}
	for _, parked := range g.awaitParked(sessions, 10) {
		says(t, parked.Key, "outbox/{0}/")
	}
}

func TestAKeyedWriteIsRefusedIfTheFleetWouldForgetItsKey(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{Settings: fleet.Settings{IDWindowSeconds: 119}})
	f.Boot()
	g := newGateway(t, f)
	says(t, g.must(500, "PUT records/1", mixed("{}"), requestInfo, "idempotency-key=1"), "id_window_seconds")
	g.must(404, "GET records/1", nothing, requestInfo, "idempotency-key=2")
	g.must(201, "PUT records/1", mixed("{}"))
}

func TestARepeatedBulkDeleteSparesLaterWritesThoughAGroupIsLost(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{Groups: 2})
	voters := f.Boot()
	g := stage(t, f, client.Options{})
	victim, id := g.fleet.GroupOf(g.key("records/")), 0
	for g.fleet.GroupOf(g.key(fmt.Sprint("records/", id))) == victim {
		id++
	}
	purge := "DELETE records" + where(compare("state", "EQ", "idle"))
	g.must(204, purge, nothing, requestInfo, "idempotency-key=1")
	g.must(201, fmt.Sprint("PUT records/", id), mixed(`{"tags":{"state":["idle"]}}`))

	rig.Kill(voters[victim]...)
	f.WipeDisks(voters[victim]...)
	rig.RestartAll(voters[victim])
	f.Await("a plan is confirmed", func() error { return f.Recover(victim) })
	var repeat message
	await(t, "the repeat is answered", func() bool {
		repeat, _ = g.try(t.Context(), purge, nothing, requestInfo, "idempotency-key=1")
		return repeat.status != 503
	})
	is(t, repeat.status, "403")
}

func TestAWriteIsHeardAfterTheSettingsHaveGoneBack(t *testing.T) {
	writeAfterAGroupHasLostTheFeed(t, 0)
}

func TestAWriteIsHeardAfterItsGroupHasLostTheFeed(t *testing.T) { writeAfterAGroupHasLostTheFeed(t, 1) }

// Without a write of its own, it would never learn that a group has lost the feed.
func TestEveryGatewayWritesInEachGroupOnceAFeedOpens(t *testing.T) {
	g := calmStage(t)
	bystander := stage(t, calmFleet(), client.Options{})
	var wrote [2]atomic.Bool
	bystander.watch(func(_ context.Context, c client.Command) func(client.Result) {
		if c.Name == "SESSION.PUT" {
			wrote[g.fleet.GroupOf(c.Key)].Store(true)
		}
		return nil
	})
	g.must(201, "PUT subs-to-notify/1", subscriber(newCallback(t), ""))
	await(t, "it has written in both", func() bool { return wrote[0].Load() && wrote[1].Load() })
}

// One group goes back to before the first subscription, which the other keeps. The gateway's
// own rounds are held up, so only what it does ahead of a write can have it heard.
func writeAfterAGroupHasLostTheFeed(t *testing.T, distanceFromSettings int) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{Groups: 2})
	voters := f.Boot()
	g, c := stage(t, f, client.Options{}), newCallback(t)
	victim := (g.fleet.GroupOf(g.key("settings")) + distanceFromSettings) % 2
	in := func(group int, path string) string {
		for g.fleet.GroupOf(g.key(path)) != group {
			path += "1"
		}
		return path
	}
	rig.Pause(voters[victim]...)
	var disks []string
	for _, v := range voters[victim] {
		disks = append(disks, f.Copy(v.Data))
	}
	rig.Resume(voters[victim]...)
	g.must(201, "PUT "+in(1-victim, "subs-to-notify/1"), subscriber(c, ""))

	held, release := context.WithCancel(t.Context())
	g.watch(func(ctx context.Context, c client.Command) func(client.Result) {
		if _, isRequest := ctx.Deadline(); !isRequest && c.Key == g.key("settings") {
			<-held.Done()
		}
		return nil
	})
	rig.Kill(voters[victim]...)
	for i, v := range voters[victim] {
		f.Restore(v.Data, disks[i])
	}
	rig.RestartAll(voters[victim])
	f.Await("a plan is confirmed", func() error { return f.Recover(victim) })
	await(t, "a write is saved", func() bool {
		got, _ := g.try(t.Context(), "PUT "+in(victim, "records/1"), mixed("{}"))
		return got.status/100 == 2
	})
	release()
	c.await(1)
	if g.lost("missed") == 0 {
		t.Error("the loss of the feed was not reported")
	}
}
