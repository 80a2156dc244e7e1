//go:build full

package udsf

import (
	"net/url"
	"testing"
)

// A member whose name differs from the standard's only in case is an unknown one.
func TestTheNamesOfMembersMatchExactly(t *testing.T) {
	g := calm(t)
	const meta = `{"TTL":"2001-01-01T00:00:00Z","SchemaId":"none","tags":{"a":["1"]},"Tags":{"b":["1"]}}`
	g.must(201, "PUT records/1", mixed(meta))
	is(t, g.get("records/1/meta"), meta)
	is(t, g.get("records"+where(compare("a", "EQ", "1"))).found(), "[1]")
	g.must(204, "GET records"+where(compare("b", "EQ", "1")), nothing)
	g.must(204, "GET records"+where(`{"op":"EQ","tag":"a","value":"2","Value":"1"}`), nothing)
	g.must(400, "GET records?tag-count-filter="+url.QueryEscape(`{"COUNTTYPE":"TOTAL_COUNT"}`), nothing)
	says(t, g.must(400, "PUT timers/1", document(`{"Expires":"2100-01-01T00:00:00Z"}`)), "MANDATORY_IE_MISSING")
	says(t, g.must(400, "PUT records/1", mixed(`{"tags":1}`)), "a JSON number is out of place at /tags")
}
