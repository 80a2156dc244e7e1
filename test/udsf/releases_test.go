//go:build full

package udsf

import (
	"testing"

	"example.com/muster/internal/lab/rig/rigtest"
)

// Its voters refuse it whenever it connects, so the same stops one that is already running.
func TestAGatewayThatWouldShowOtherETagsIsRefused(t *testing.T) {
	g := calm(t)
	old := gatewayOf(t, rigtest.Release(t, "85a9e87a"), calmFleet())
	old.args[1], old.args[2] = "--addr", calmFleet().Config.Voters[0][0]
	old.spawn()
	await(t, "it serves or ends", func() bool { return old.metrics() != "" || old.hasFailed() })
	says(t, old.logged(), "too old for this fleet")
	g.must(201, "PUT records/r", mixed("{}"))
}

func TestAGatewayOfTheLastReleaseWorksBesideThisOne(t *testing.T) {
	g := calm(t)
	last := gatewayOf(t, rigtest.LastRelease(t), calmFleet())
	last.args[1], last.args[2] = "--addr", calmFleet().Config.Voters[0][0] // it cannot read a new fleet's folder
	last.start()
	unique := mixed(`{"schemaId":"ue","tags":{"ip":["1"],"supi":["7"]}}`)
	g.must(201, "PUT meta-schemas/ue", document(uniqueIP))
	g.must(201, "PUT records/r", unique)
	etag := last.must(204, "PUT records/r", mixed("{}")).etag()
	g.must(201, "PUT records/heir", unique)
	for _, each := range []*gateway{g, last} {
		is(t, each.get("records/r").etag(), etag)
		is(t, each.get("records"+where(compare("supi", "EQ", "7"))).found(), "[heir]")
	}
}
