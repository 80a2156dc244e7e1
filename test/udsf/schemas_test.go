//go:build full

package udsf

import (
	"testing"

	"example.com/muster/client"
	"example.com/muster/internal/lab/rig/rigtest"
)

// A DELETE that has found no use of a schema may remove it after a first use. The test takes that last step itself.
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
