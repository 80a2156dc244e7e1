//go:build full

package udsf

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"example.com/muster/client"
	"example.com/muster/internal/lab/rig/rigtest"
)

// The loss of one group may take a schema and leave its users. The test takes that step itself.
func TestWhatOutlivesItsSchemaCanStillBeWritten(t *testing.T) {
	g := calm(t)
	schema := document(`{"schemaId":"ue","metaTags":[{"tagName":"ip","keyType":"UNIQUE_KEY","presence":true}]}`)
	const meta = `{"schemaId":"ue","tags":{"ip":["a"]}}`
	g.must(201, "PUT meta-schemas/ue", schema)
	g.must(201, "PUT records/1", mixed(meta))
	g.must(201, "PUT records/2", mixed("{}"))
	g.must(201, "PUT timers/1", document(`{"schemaId":"ue","metaTags":{"ip":["a"]},"expires":"2100-01-01T00:00:00Z"}`))
	sessions := client.Bytes(rigtest.Dial(t, client.Options{Addrs: calmFleet().Config.Voters[0]}))
	await(t, "the schema is gone", func() bool {
		_, _ = sessions.Remove(t.Context(), "udsf:"+g.storage+"/meta-schemas/ue")
		got, _ := g.try(t.Context(), "GET meta-schemas/ue", nothing)
		return got.status == 404
	})

	g.must(204, "PUT records/1", mixed(meta))
	g.must(201, "PUT records/1/blocks/x", content("text/plain", "1"))
	g.must(204, "PATCH records/1/meta", patch(`{"op":"add","path":"/tags/b","value":["1"]}`))
	g.must(204, "PATCH timers/1", patch(`{"op":"add","path":"/deleteAfter","value":1}`))
	for _, newcomer := range []string{"2", "3"} {
		says(t, g.must(404, "PUT records/"+newcomer, mixed(meta)), "SCHEMA_NOT_FOUND")
	}

	g.must(201, "PUT meta-schemas/ue", schema)
	says(t, g.must(403, "DELETE meta-schemas/ue", nothing), "SCHEMA_IN_USE")
	g.must(400, "PUT records/1", mixed(`{"schemaId":"ue"}`))
}

const (
	searchableIP = `{"schemaId":"ue","metaTags":[{"tagName":"ip","keyType":"SEARCH_KEY"}]}`
	uniqueIP     = `{"schemaId":"ue","metaTags":[{"tagName":"ip","keyType":"UNIQUE_KEY"}]}`
	withIP       = `{"schemaId":"ue","tags":{"ip":["a"]}}`
)

// during has another gateway make a call just before one of this gateway's commands. The channel gets its status.
func (g *staged) during(command, path, call string, body message) chan int {
	other, status := stage(g.t.(*testing.T), calmFleet(), client.Options{}), make(chan int, 1)
	g.before(command, path, func() {
		got, _ := other.try(g.t.Context(), call, body)
		status <- got.status
	})
	return status
}

func TestASchemasDeletionStopsAFirstUseInFlight(t *testing.T) {
	g := calmStage(t)
	for _, headers := range [][]string{nil, {requestInfo, "idempotency-key=1"}} {
		g.must(201, "PUT meta-schemas/ue", document(uniqueIP))
		deletion := g.during("SESSION.PUT", "records/1", "DELETE meta-schemas/ue", nothing)
		says(t, g.must(404, "PUT records/1", mixed(withIP), headers...), "SCHEMA_NOT_FOUND")
		is(t, <-deletion, "204")
		g.must(404, "GET records/1", nothing)
	}
}

func TestAFirstUseStopsASchemasDeletionInFlight(t *testing.T) {
	g := calmStage(t)
	first := g.must(201, "PUT meta-schemas/ue", document(searchableIP))
	use := g.during("SESSION.REMOVE", "meta-schemas/ue", "PUT records/1", mixed(withIP))
	g.must(403, "DELETE meta-schemas/ue", nothing)
	is(t, <-use, "201")
	is(t, g.get("meta-schemas/ue").etag(), first.etag())
}

func TestOnlyAnUnusedSchemaGainsAUniqueKey(t *testing.T) {
	g := calm(t)
	g.must(201, "PUT meta-schemas/ue", document(searchableIP))
	g.must(201, "PUT records/1", mixed(withIP))
	says(t, g.must(403, "PUT meta-schemas/ue", document(uniqueIP)), "SCHEMA_IN_USE")
	g.must(204, "DELETE records/1", nothing)
	g.must(204, "PUT meta-schemas/ue", document(uniqueIP))
	g.must(201, "PUT records/1", mixed(withIP))
	g.must(409, "PUT records/2", mixed(withIP))
	g.must(204, "PUT meta-schemas/ue", document(searchableIP))
}

func TestTakingAUniqueValueLeavesItsFormerHolderAlone(t *testing.T) {
	g, c := calm(t), newCallback(t)
	g.must(201, "PUT meta-schemas/ue", document(uniqueIP))
	g.must(201, "PUT records/1", mixed(withIP))
	former := g.must(204, "PUT records/1", mixed("{}", "v=a"))
	g.must(201, "PUT subs-to-notify/1", subscriber(c, g.naming("1")))
	g.must(201, "PUT records/2", mixed(withIP))
	is(t, g.get("records/1").etag(), former.etag())
	g.must(204, "PUT records/1", mixed("{}", "v=b"), "If-Match", former.etag())
	g.must(412, "PUT records/1", mixed("{}", "v=c"), "If-Match", former.etag())
	is(t, changes(c.await(1)), "map[1:[UPDATED:b]]")
}

func TestAKeyedWriteTakesAUniqueValueThatWasGivenUp(t *testing.T) {
	g := calm(t)
	g.must(201, "PUT meta-schemas/ue", document(uniqueIP))
	g.must(201, "PUT records/1", mixed(withIP))
	g.must(204, "PUT records/1", mixed("{}"))
	g.must(201, "PUT records/2", mixed(withIP), requestInfo, "idempotency-key=1")
	g.must(204, "DELETE records/2", nothing)
	g.must(201, "PUT records/3", mixed(withIP))
	g.must(204, "PUT records/2", mixed(withIP), requestInfo, "idempotency-key=1")
	g.must(404, "GET records/2", nothing)
	g.must(409, "PUT records/2", mixed(withIP), requestInfo, "idempotency-key=2")
}

func TestAPlainPutUnderASchemaOutlastsEveryRace(t *testing.T) {
	g := calmStage(t)
	rival := stage(t, calmFleet(), client.Options{})
	g.must(201, "PUT meta-schemas/ue", document(searchableIP))
	first := g.must(201, "PUT records/1", mixed(withIP), requestInfo, "idempotency-key=1")
	g.watch(func(_ context.Context, c client.Command) func(client.Result) {
		if c.Name == "SESSION.PUT" && c.Key == g.key("records/1") {
			_, _ = rival.try(t.Context(), "PUT records/1", mixed(withIP, "v=rival"))
		}
		return nil
	})
	second := g.must(204, "PUT records/1", mixed(withIP, "v=mine"), requestInfo, "idempotency-key=2")
	says(t, g.get("records/1"), "v=mine")

	is(t, g.must(201, "PUT records/1", mixed(withIP), requestInfo, "idempotency-key=1").etag(), first.etag())
	is(t, g.must(204, "PUT records/1", mixed(withIP, "v=mine"), requestInfo, "idempotency-key=2").etag(), second.etag())
	says(t, g.get("records/1"), "v=rival")
}

// The record loses its schema during the first attempt, and the schema is deleted during the second, which has no condition.
func TestASchemasDeletionStopsAPlainPutThatLostARace(t *testing.T) {
	g := calmStage(t)
	rival := stage(t, calmFleet(), client.Options{})
	g.must(201, "PUT meta-schemas/ue", document(searchableIP))
	g.must(201, "PUT records/1", mixed(withIP))
	g.before("SESSION.PUT", "records/1", func() {
		_, _ = rival.try(t.Context(), "DELETE records/1", nothing)
		g.before("SESSION.PUT", "records/1", func() { _, _ = rival.try(t.Context(), "DELETE meta-schemas/ue", nothing) })
	})
	says(t, g.must(404, "PUT records/1", mixed(withIP), requestInfo, "idempotency-key=1"), "SCHEMA_NOT_FOUND")
	g.must(404, "GET records/1", nothing)
}

func TestAPutsTagsNeedNoRoomBesideTheUniqueValuesThatItReplaces(t *testing.T) {
	g := calm(t)
	tagged := func(count int) message {
		var tags []string
		for i := range count {
			tags = append(tags, fmt.Sprintf(`"t%d":["x"]`, i))
		}
		return mixed(`{"tags":{` + strings.Join(tags, ",") + `}}`)
	}
	g.must(201, "PUT meta-schemas/s", document(`{"schemaId":"s","metaTags":[{"tagName":"u","keyType":"UNIQUE_KEY"}]}`))
	for _, headers := range [][]string{nil, {requestInfo, "idempotency-key=1"}} {
		g.must(201, "PUT records/1", mixed(`{"schemaId":"s","tags":{"u":["1","2","3"]}}`))
		g.must(413, "PUT records/1", tagged(33))
		g.must(204, "PUT records/1", tagged(30), headers...)
		g.must(204, "DELETE records/1", nothing)
	}
	g.must(204, "PUT records/1", tagged(30), requestInfo, "idempotency-key=1")
	g.must(404, "GET records/1", nothing)
}
