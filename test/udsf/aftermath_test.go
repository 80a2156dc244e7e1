//go:build full

package udsf

import (
	"context"
	"crypto/rand"
	"fmt"
	"math"
	"path/filepath"
	"testing"

	"example.com/muster/client"
	"example.com/muster/internal/config/udsfnames"
	"example.com/muster/internal/lab/openbug"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
	"example.com/muster/internal/serve/udsf/record"
)

// The backup has a record with a unique value and no alias, as cuts at different instants can leave it.
func TestAfterARestoreARecordWithNoAliasKeepsItsUniqueValue(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{})
	f.Boot()
	open := func() *client.Store[[]byte] {
		return client.Bytes(rigtest.Dial(t, client.Options{Addrs: f.Config.Voters[0]}))
	}
	under := func(schema string) message { return mixed(`{"schemaId":"` + schema + `","tags":{"ip":["a"]}}`) }
	g, sessions, backup := stage(t, f, client.Options{}), open(), filepath.Join(f.EmptyDir(), "backup")
	for _, id := range []string{"stripped", "sound"} {
		g.must(201, "PUT meta-schemas/"+id, document(`{"schemaId":%q,"metaTags":[{"tagName":"ip","keyType":"UNIQUE_KEY"}]}`, id))
		g.must(201, "PUT records/"+id, under(id))
	}
	stripped, err := sessions.Get(t.Context(), g.key("records/stripped"))
	must(t, err)
	_, err = sessions.Patch(t.Context(), stripped.Key, 0, client.Unalias(stripped.Aliases[0]))
	must(t, err)
	must(t, g.stop())
	f.MustRun("backup", "--to", backup)
	f.MustRun("restore", "--from", backup, "--confirm", rig.PlanIn(f.MustRun("restore", "--from", backup)))

	g, sessions = stage(t, f, client.Options{}), open()
	for id, contested := range map[string]string{"stripped": "true", "sound": ""} {
		etag := g.get("meta-schemas/" + id).etag()
		await(t, "the schema is checked", func() bool {
			g.must(409, "PUT records/new", under(id))
			schema, err := sessions.Get(t.Context(), g.key("meta-schemas/"+id))
			must(t, err)
			if schema.Tags[udsfnames.UncheckedTag] != "" {
				return false
			}
			is(t, schema.Tags[udsfnames.ContestedTag], contested)
			return true
		})
		g.must(409, "PUT records/new", under(id))
		is(t, g.get("meta-schemas/"+id).etag(), etag)
	}
}

// The test leaves the schema and the record as they are between a lossy recover and its repair. The record has
// come back with its value, whose alias was freed in another group, and nothing has marked the schema yet.
func TestOpenBugAUniqueValueThatComesBackIsFreeUntilTheRepair(t *testing.T) {
	g, sessions := calmStage(t), behind(t)
	const meta = `{"schemaId":"ue","tags":{"ip":["a"]}}`
	g.must(201, "PUT meta-schemas/ue", document(`{"schemaId":"ue","metaTags":[{"tagName":"ip","keyType":"UNIQUE_KEY"}]}`))
	g.must(201, "PUT records/returned", mixed(meta))
	g.must(409, "PUT records/new", mixed(meta))
	returned, err := sessions.Get(t.Context(), g.key("records/returned"))
	must(t, err)
	_, err = sessions.Patch(t.Context(), returned.Key, 0, client.Unalias(returned.Aliases[0]))
	must(t, err)
	second, err := g.try(t.Context(), "PUT records/new", mixed(meta))
	must(t, err)
	openbug.Shows(t, second.status == 201, "a second record with one unique value gets %d", second.status)
}

// editSettings does to them what a rollback of their group would.
func (g *staged) editSettings(edit func(map[string]any)) {
	all := client.JSON[map[string]any](rigtest.Dial(g.t, client.Options{Addrs: calmFleet().Config.Voters[0]}))
	stored, err := all.Get(g.t.Context(), g.key("settings"))
	must(g.t, err)
	edit(stored.Value)
	_, _, err = all.Put(g.t.Context(), stored.Key, stored.Value)
	must(g.t, err)
}

func TestASubscriptionThatOutlivesTheOpeningOfItsFeedHearsOfADeletion(t *testing.T) {
	g, c := calmStage(t), newCallback(t)
	g.must(201, "PUT records/1", mixed("{}", "v=kept"))
	g.must(201, "PUT subs-to-notify/1", subscriber(c, g.naming("1")))
	must(t, g.stop())
	sessions := behind(t)
	stored, err := sessions.Get(t.Context(), g.key("subs-to-notify/1"))
	must(t, err)
	subscription, err := record.Decode(stored.Value)
	must(t, err)
	subscription.Block("since").Data = fmt.Appendf(nil, `{%q:%d}`, g.key("records/1"), math.MaxInt64) // a version that was lost
	stored.Value, err = subscription.Encode()
	must(t, err)
	_, _, err = sessions.Put(t.Context(), stored.Key, stored.Value, client.LookupTag(g.key("watches"), g.key("records/1")))
	must(t, err)
	g.editSettings(func(v map[string]any) { v["state"] = "closed" })

	g = stage(t, calmFleet(), client.Options{})
	g.must(201, "PUT subs-to-notify/2", subscriber(newCallback(t), g.naming("1"))) // so the feed is surely open
	g.must(204, "DELETE records/1", nothing)
	is(t, changes(c.await(1)[:1]), "map[1:[DELETED:kept]]")
}

func TestAForgottenFeedIsUnsubscribed(t *testing.T) {
	for name, goneBackTo := range map[string]string{"closed": "", "earlier": "earlier"} {
		t.Run(name, func(t *testing.T) {
			g, feed := calmStage(t), ""
			g.must(201, "PUT subs-to-notify/1", subscriber(newCallback(t), ""))
			must(t, g.stop())
			g.loseAll(behind(t), "subs-to-notify/")
			g.editSettings(func(v map[string]any) {
				feed, v["state"] = g.key("changes/"+v["feed"].(string)), "closed"
				if goneBackTo != "" {
					v["feed"] = goneBackTo
				}
			})
			raw := stage(t, calmFleet(), client.Options{}).fleet.Raw()
			for _, anchor := range raw.Anchors() {
				await(t, "the consumer is gone", func() bool {
					version, _ := raw.ReadGroup(t.Context(), [][]byte{[]byte("EVENTS.VERSION"), []byte(anchor), []byte(feed)})
					return string(version) == "$-1\r\n"
				})
			}
		})
	}
}

// wakeWithOldPage returns the first notice of a subscription that is made while a gateway is held up with a page. Another handles that page.
func wakeWithOldPage(t *testing.T, f *rig.Fleet, beforeWaking func(*staged)) string {
	paused, c := stage(t, f, client.Options{}), newCallback(t)
	paused.must(201, "PUT records/other", mixed("{}"))
	paused.must(201, "PUT subs-to-notify/keeper", subscriber(newCallback(t), paused.naming("other")))
	holding, hold := context.WithCancel(t.Context())
	awake, wake := context.WithCancel(t.Context())
	defer wake()
	paused.watch(func(_ context.Context, c client.Command) func(client.Result) {
		if c.Name == "LOOKUP.KEYS" {
			hold()
			<-awake.Done()
		}
		return nil
	})
	paused.must(201, "PUT records/1", mixed("{}", "v=old"))
	<-holding.Done()

	other := stage(t, f, client.Options{})
	other.must(201, "PUT subs-to-notify/late", subscriber(c, ""))
	must(t, other.stop())
	beforeWaking(paused)
	wake()
	paused.must(204, "PUT records/1", mixed("{}", "v=new"))
	return fmt.Sprint(changes(c.await(1)[:1]))
}

func TestAGatewayThatWakesWithAnOldPageTellsNoLaterSubscription(t *testing.T) {
	t.Parallel()
	freeConsumersAfter(t)
	is(t, wakeWithOldPage(t, calmFleet(), func(*staged) {}), "map[1:[UPDATED:new]]")
}

func TestOpenBugAGatewayThatWakesAfterAnOverflowSendsItsOldPage(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{})
	f.Boot()
	first := wakeWithOldPage(t, f, func(g *staged) {
		for range 80 { // 40 MiB, of which no notice can be made
			value := make([]byte, 512<<10)
			_, _ = rand.Read(value[8:])
			_, _, err := client.Bytes(g.fleet).Put(t.Context(), g.key("records/ballast"), value)
			must(t, err)
		}
	})
	openbug.MayShow(t, first == "map[1:[CREATED:old]]", "a subscription hears of a change from before it was made: %s", first)
}
