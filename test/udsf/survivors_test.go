//go:build full

package udsf

import (
	"context"
	"fmt"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"example.com/muster/client"
	"example.com/muster/internal/config/udsfnames"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
	"example.com/muster/internal/operate/aliases"
	"example.com/muster/internal/serve/udsf/record"
)

func TestASchemaThatIsStoredAgainFindsItsUniqueValuesHeld(t *testing.T) {
	g, sessions := calmStage(t), behind(t)
	schema := document(`{"schemaId":"ue","metaTags":[{"tagName":"ip","keyType":"UNIQUE_KEY"}]}`)
	const meta = `{"schemaId":"ue","tags":{"ip":["a"]}}`
	lose := func() {
		_, err := sessions.Remove(t.Context(), g.key("meta-schemas/ue"))
		must(t, err)
	}
	g.must(201, "PUT meta-schemas/ue", schema)
	g.must(201, "PUT records/1", mixed(meta))
	lose()
	g.must(201, "PUT records/1/blocks/x", content("text/plain", "1"))
	g.must(201, "PUT meta-schemas/ue", schema)
	g.must(409, "PUT records/2", mixed(meta))

	lose()
	g.must(204, "PUT records/1", mixed(`{"schemaId":"ue","tags":{"ip":["b"]}}`))
	says(t, g.must(403, "PUT meta-schemas/ue", schema), "SCHEMA_IN_USE")
	g.must(204, "DELETE records/1", nothing)
	g.must(201, "PUT meta-schemas/ue", schema)
}

// A record's unique value changes while its lost schema is being stored again.
func TestASurvivorRacesItsNewSchema(t *testing.T) {
	schema := document(`{"schemaId":"ue","metaTags":[{"tagName":"ip","keyType":"UNIQUE_KEY"}]}`)
	withIP := func(ip string) message { return mixed(`{"schemaId":"ue","tags":{"ip":["` + ip + `"]}}`) }
	for _, heldUp := range []string{"records/1", "meta-schemas/ue"} {
		t.Run(path.Dir(heldUp), func(t *testing.T) {
			g, sessions := calmStage(t), behind(t)
			g.must(201, "PUT meta-schemas/ue", schema)
			g.must(201, "PUT records/1", withIP("a"))
			_, err := sessions.Remove(t.Context(), g.key("meta-schemas/ue"))
			must(t, err)
			first := func() { _, _ = g.try(t.Context(), "PUT records/1", withIP("b")) }
			second := func() { g.must(201, "PUT meta-schemas/ue", schema) }
			if heldUp != "records/1" {
				first, second = second, first
			}
			g.before("SESSION.PUT", heldUp, second)
			first()
			if strings.Contains(g.get("records/1/meta").body, `"b"`) {
				g.must(409, "PUT records/2", withIP("b"))
			}
		})
	}
}

// The test takes the alias as the repair does.
func TestARecordThatARepairHasStrippedKeepsItsUniqueValue(t *testing.T) {
	g, sessions := calmStage(t), behind(t)
	const meta = `{"schemaId":"ue","tags":{"ip":["a"]}}`
	schema := document(`{"schemaId":"ue","metaTags":[{"tagName":"ip","keyType":"UNIQUE_KEY"}]}`)
	g.must(201, "PUT meta-schemas/ue", schema)
	g.must(201, "PUT records/1", mixed(meta))
	first, err := sessions.Get(t.Context(), g.key("records/1"))
	must(t, err)
	must(t, aliases.MarkContested(t.Context(), rigtest.Dial(t, client.Options{Addrs: calmFleet().Config.Voters[0]}), first.Info, first.Aliases[0]))
	_, err = sessions.Patch(t.Context(), first.Key, 0, client.Unalias(first.Aliases[0]))
	must(t, err)
	g.must(409, "PUT records/2", mixed(meta))
	g.must(204, "PUT meta-schemas/ue", schema)
	g.must(409, "PUT records/2", mixed(meta))
	g.must(201, "PUT records/3", mixed(`{"schemaId":"ue","tags":{"ip":["b"]}}`))
	g.must(204, "PUT records/1", mixed(meta))
	g.must(204, "DELETE records/1", nothing)
	g.must(201, "PUT records/2", mixed(meta))
}

// markedSchema stores the schema ue as a repair leaves it, and returns what makes a record that has it.
func markedSchema(g *staged) (withIP func(string) message) {
	g.must(201, "PUT meta-schemas/ue", document(`{"schemaId":"ue","metaTags":[{"tagName":"ip","keyType":"UNIQUE_KEY"}]}`))
	_, err := client.Bytes(g.fleet).Patch(g.t.Context(), g.key("meta-schemas/ue"), 0, client.Tag(udsfnames.ContestedTag, "true"))
	must(g.t, err)
	return func(ip string) message { return mixed(`{"schemaId":"ue","tags":{"ip":["` + ip + `"]}}`) }
}

func TestUnderAMarkedSchemaARecordDoesNotTakeItsValueFromItself(t *testing.T) {
	g, other := calmStage(t), stage(t, calmFleet(), client.Options{})
	withIP := markedSchema(g)
	var once sync.Once
	g.watch(func(_ context.Context, c client.Command) func(client.Result) {
		if c.Name == "SESSION.FIND" {
			once.Do(func() { other.must(201, "PUT records/1", withIP("a")) })
		}
		return nil
	})
	g.must(204, "PUT records/1", withIP("a"))
}

func TestUnderAMarkedSchemaARepeatSucceedsAfterItsValueHasPassedOn(t *testing.T) {
	g := calmStage(t)
	withIP := markedSchema(g)
	g.must(201, "PUT records/1", withIP("a"), requestInfo, "idempotency-key=first")
	g.must(204, "PUT records/1", withIP("b"))
	g.must(201, "PUT records/2", withIP("a"))
	g.must(204, "PUT records/1", withIP("a"), requestInfo, "idempotency-key=first")
	g.must(409, "PUT records/1", withIP("a"), requestInfo, "idempotency-key=another")
	says(t, g.get("records/1/meta"), `"b"`)
}

// After a restore, the subscription is put back with a later version than its record has, as a rollback of the record's group leaves it.
func TestASubscriptionThatOutlivesItsRecordsVersionHearsOfTheDeletion(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{})
	f.Boot()
	g, all, named, backup := stage(t, f, client.Options{}), newCallback(t), newCallback(t), filepath.Join(f.EmptyDir(), "backup")
	open := func() *client.Store[[]byte] {
		return client.Bytes(rigtest.Dial(t, client.Options{Addrs: f.Config.Voters[0]}))
	}
	g.must(201, "PUT subs-to-notify/all", subscriber(all, ""))
	g.must(201, "PUT records/1", mixed("{}", "v=kept"))
	f.MustRun("backup", "--to", backup)
	g.must(201, "PUT subs-to-notify/named", subscriber(named, g.naming("1")))
	stored, err := open().Get(t.Context(), g.key("subs-to-notify/named"))
	must(t, err)

	f.MustRun("restore", "--from", backup, "--confirm", rig.PlanIn(f.MustRun("restore", "--from", backup)))
	sessions := open()
	later, _, err := sessions.Put(t.Context(), g.key("traces/later"), nil)
	must(t, err)
	subscription, err := record.Decode(stored.Value)
	must(t, err)
	subscription.Block("since").Data = fmt.Appendf(nil, `{%q:%d}`, g.key("records/1"), later)
	stored.Value, err = subscription.Encode()
	must(t, err)
	_, _, err = sessions.Put(t.Context(), stored.Key, stored.Value, client.LookupTag(g.key("watches"), g.key("records/1")))
	must(t, err)
	await(t, "the record is deleted", func() bool {
		got, _ := g.try(t.Context(), "DELETE records/1", nothing)
		return got.status == 204 || got.status == 404
	})
	g.must(201, "PUT records/1", mixed("{}", "v=new"))
	await(t, "the new record is heard of", func() bool { return slices.Contains(changes(named.heard())["1"], "CREATED:new") })
	says(t, changes(named.heard()), "DELETED:kept")
}

// For a user with prefixes, a search looks at every session of every group.
func TestARecordsSubscribersAreLookedUpAndNotSearchedFor(t *testing.T) {
	g, c := calmStage(t), newCallback(t)
	g.must(201, "PUT subs-to-notify/1", subscriber(c, ""))
	g.before("LOOKUP.KEYS", "records/1", func() {})
	g.must(201, "PUT records/1", mixed("{}", "v=a"))
	c.await(1)
}

func TestASubscriptionThatChangesBetweenTheLookupsIsFound(t *testing.T) {
	g, c := calmStage(t), newCallback(t)
	g.must(201, "PUT records/1", mixed("{}", "v=a"))
	g.must(201, "PUT subs-to-notify/1", subscriber(c, g.naming("1")))
	g.before("LOOKUP.KEYS", "records/1", func() { g.must(200, "PUT subs-to-notify/1", subscriber(c, "")) })
	g.must(204, "PUT records/1", mixed("{}", "v=b"))
	is(t, changes(c.await(1)[:1]), "map[1:[UPDATED:b]]")
}
