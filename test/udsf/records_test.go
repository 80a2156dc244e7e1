//go:build full

package udsf

import (
	"fmt"
	"net/url"
	"strings"
	"sync"
	"testing"
)

const longAgo, farAhead = "Mon, 01 Jan 2001 00:00:00 GMT", "Fri, 01 Jan 2100 00:00:00 GMT"

func TestRecordsAndTheirConditions(t *testing.T) {
	g := calm(t)
	const meta = `{"tags":{"supi":["imsi-1"],"empty":[""]},"vendor":7}`
	path := "records/" + url.PathEscape("{ue}/1 é")
	says(t, g.must(404, "GET "+path, nothing), "RECORD_NOT_FOUND")
	g.must(412, "PUT "+path, mixed(meta), "If-Match", "*")
	first := g.must(201, "PUT "+path, mixed(meta, "a=1\r\n\x00", "b="), "If-None-Match", "*")
	is(t, first.Get("Location"), g.uri(path))
	is(t, first, "meta="+meta+" a=1\r\n\x00 b=")
	is(t, g.get(path), first.String())
	is(t, g.get(path).etag(), first.etag())
	g.must(304, "GET "+path, nothing, "If-None-Match", `"x", W/`+first.etag())
	g.must(304, "GET "+path, nothing, "If-None-Match", first.etag(), "If-Modified-Since", longAgo)
	g.must(200, "GET "+path, nothing, "If-Modified-Since", "Sun, 04 Aug 2019 08:49:37 GMT")
	g.must(200, "GET "+path, nothing, "If-None-Match", `"x"`, "If-Modified-Since", farAhead)

	for _, condition := range [][]string{{"If-None-Match", "*"}, {"If-None-Match", first.etag()}, {"If-Match", "W/" + first.etag()}, {"If-Match", `"0"`}} {
		g.must(412, "PUT "+path, mixed("{}"), condition...)
		is(t, g.must(412, "PUT "+path+"?get-previous=true", mixed("{}"), condition...), first.String())
	}
	second := g.must(204, "PUT "+path, mixed("{}", "a=2"), "If-Match", first.etag())
	g.must(412, "PUT "+path, mixed("{}"), "If-Match", first.etag())
	third := g.must(200, "PUT "+path+"?get-previous=true", mixed("{}", "a=3"), "If-Match", first.etag()+", "+second.etag())
	is(t, third, "meta={} a=2")
	g.must(412, "DELETE "+path, nothing, "If-Match", second.etag())
	is(t, g.must(200, "DELETE "+path+"?get-previous=true", nothing, "If-Match", third.etag()), "meta={} a=3")
	g.must(404, "DELETE "+path, nothing)
	g.must(201, "PUT "+path, mixed(`{"ttl":"9999-12-31T23:59:59Z"}`))
	g.must(412, "DELETE "+path, nothing, "If-Match", third.etag())
	g.must(204, "DELETE "+path, nothing)
	says(t, g.metrics(), `muster_udsf_requests_total{operation="CreateOrModifyRecord",status="201"} 2`)
}

func TestMetasAndBlocksHaveTheirOwnETags(t *testing.T) {
	g := calm(t)
	says(t, g.must(404, "PUT records/1/blocks/a", content("text/plain", "1")), "RECORD_NOT_FOUND")
	g.must(201, "PUT records/1", mixed(`{"tags":{"supi":["1"]}}`))
	g.must(204, "GET records/1/blocks", nothing)
	meta := g.get("records/1/meta")
	a := g.must(201, "PUT records/1/blocks/a", content("image/png", "1"), "If-None-Match", "*")
	whole := g.get("records/1")
	g.must(201, "PUT records/1/blocks/b", content("text/plain", "2"))
	is(t, g.get("records/1/blocks"), "a=1 b=2")
	is(t, g.get("records/1/blocks/a").Get("Content-Type"), "image/png")
	g.must(304, "GET records/1/blocks/a", nothing, "If-None-Match", a.etag())
	g.must(304, "GET records/1/meta", nothing, "If-None-Match", meta.etag())
	g.must(412, "PUT records/1/blocks/a", content("text/plain", "3"), "If-Match", whole.etag())
	is(t, g.must(200, "PUT records/1/blocks/a?get-previous=true", content("text/plain", "3"), "If-Match", a.etag()), "1")
	g.must(204, "PUT records/1/blocks/a", content("text/plain", "4"), "If-Match", g.get("records/1").etag())
	is(t, g.must(412, "DELETE records/1/blocks/a?get-previous=true", nothing, "If-Match", a.etag()), "4")
	is(t, g.must(200, "DELETE records/1/blocks/a?get-previous=true", nothing), "4")
	g.must(204, "DELETE records/1/blocks/b", nothing)
	says(t, g.must(404, "GET records/1/blocks/a", nothing), "BLOCK_NOT_FOUND")
	says(t, g.must(404, "DELETE records/1/blocks/a", nothing), "BLOCK_NOT_FOUND")
	is(t, g.get("records"+where(compare("supi", "EQ", "1"))).found(), "[1]")

	const add = `{"op":"add","path":"/tags/dnn","value":["ims"]}`
	partly := g.must(200, "PATCH records/1/meta", patch(`{"op":"remove","path":"/ttl"}`, add, `{"op":"add","path":"/tags/x","value":5}`), "If-Match", meta.etag())
	says(t, partly, `"/ttl"`, `"/tags/x"`)
	is(t, g.get("records/1/meta"), `{"tags":{"supi":["1"],"dnn":["ims"]}}`)
	g.must(412, "PATCH records/1/meta", patch(add), "If-Match", meta.etag())
	guarded := patch(`{"op":"test","path":"/tags/dnn/0","value":"web"}`, `{"op":"remove","path":"/tags/dnn"}`)
	is(t, g.must(200, "PATCH records/1/meta", guarded).etag(), partly.etag())
	g.must(204, "PATCH records/1/meta", patch(`{"op":"remove","path":"/tags/dnn"}`, `{"op":"remove","path":"/tags/supi"}`))
	is(t, g.get("records/1/meta"), `{}`)
	g.must(204, "GET records"+where(compare("supi", "EQ", "1")), nothing)
}

func TestARecordIsPatchedWhollyOrNotAtAll(t *testing.T) {
	g := calm(t)
	first := g.must(201, "PUT records/1", mixed("{}", "a=1", "b=2", "c=3"))
	kept := g.get("records/1/blocks/c")
	items := `[{"op":"add","path":"/meta/tags","value":{"supi":["7"]}},{"op":"copy","from":"/blocks/a","path":"/blocks/d"},` +
		`{"op":"replace","path":"/blocks/a","value":"new"},{"op":"remove","path":"/blocks/b"}]`
	says(t, g.must(422, "PATCH records/1", mixed(items)), "/blocks/a", "no attached part")
	g.must(422, "PATCH records/1", mixed(`[{"op":"add","path":"/tags","value":{}}]`))
	g.must(204, "PATCH records/1", mixed(items, "new=4"), "If-Match", first.etag())
	g.must(412, "PATCH records/1", mixed(items, "new=4"), "If-Match", first.etag())
	is(t, g.get("records/1"), `meta={"tags":{"supi":["7"]}} a=4 c=3 d=1`)
	is(t, g.get("records/1/blocks/c").etag(), kept.etag())
	is(t, g.get("records"+where(compare("supi", "EQ", "7"))).found(), "[1]")
}

func TestConcurrentWritesToBlocksAreAllKept(t *testing.T) {
	gateways := []*gateway{calm(t), newGateway(t, calmFleet())}
	gateways[0].must(201, "PUT records/1", mixed("{}"))
	var writers sync.WaitGroup
	for i := range 20 {
		writers.Go(func() {
			if got, err := gateways[i%2].try(t.Context(), fmt.Sprint("PUT records/1/blocks/", i), content("text/plain", "x")); got.status != 201 {
				t.Error(got, err)
			}
		})
	}
	writers.Wait()
	is(t, len(gateways[1].get("records/1/blocks").parts()), "20")
}

func TestARepeatWithAnIdempotencyKeyHasNoEffect(t *testing.T) {
	g, other := calm(t), newGateway(t, calmFleet())
	key := func(i int) []string {
		return []string{"3gpp-Sbi-Request-Info", fmt.Sprint("retrans=true; idempotency-key=", i)}
	}
	for i, step := range []struct {
		call         string
		body         message
		first, again int
	}{
		{"PUT records/1", mixed(`{"tags":{"supi":["1"]}}`), 201, 201},
		{"PATCH records/1/meta", patch(`{"op":"add","path":"/tags/supi/-","value":"2"}`), 204, 204},
		{"PUT records/1/blocks/a", content("text/plain", "1"), 201, 204},
		{"PATCH records/1", mixed(`[{"op":"move","from":"/blocks/a","path":"/blocks/b"}]`), 204, 204},
		{"DELETE records/1/blocks/b", nothing, 204, 204},
		{"DELETE records/1/blocks/b", nothing, 404, 404},
		{"PUT records/1?get-previous=true", mixed("{}"), 200, 204},
		{"DELETE records/1?get-previous=true", nothing, 200, 204},
	} {
		g.must(step.first, step.call, step.body, key(i)...)
		before, _ := g.try(t.Context(), "GET records/1", nothing)
		other.must(step.again, step.call, step.body, key(i)...)
		is(t, g.must(before.status, "GET records/1", nothing).etag(), before.etag())
	}
	says(t, g.must(400, "PUT records/1?get-previous=true", mixed("{}", "a=other"), key(6)...), "different request")
	g.must(404, "GET records/1", nothing)
}

func TestBadInputGetsAProblemAndChangesNothing(t *testing.T) {
	g := calm(t)
	first := g.must(201, "PUT records/1", mixed("{}", "a="+strings.Repeat("x", 999_000)))
	tags := func(names, values, length int, name string) string {
		var all []string
		for n := range names {
			var list []string
			for v := range values {
				list = append(list, fmt.Sprintf(`"%0*d"`, length, v))
			}
			all = append(all, fmt.Sprintf(`"%s":[%s]`, name+strings.Repeat("x", n), strings.Join(list, ",")))
		}
		return `{"tags":{` + strings.Join(all, ",") + "}}"
	}
	deep := compare("a", "EQ", "b")
	for range 200 {
		deep = combine("NOT", deep)
	}
	whole := mixed("{}", "a=1")
	for _, bad := range []struct {
		status int
		call   string
		body   message
	}{
		{415, "PUT records/1", document("{}")},
		{400, "PUT records/1", content("multipart/mixed", whole.body)},
		{400, "PUT records/1", content("multipart/mixed; boundary=b", whole.body[:70])},
		{400, "PUT records/1", mixed("{")},
		{400, "PUT records/1", mixed("null")},
		{400, "PUT records/1", mixed(`{"tags":{"a":"b"}}`)},
		{400, "PUT records/1", mixed(`{"tags":{"a":[]}}`)},
		{400, "PUT records/1", mixed(`{"ttl":"tomorrow"}`)},
		{400, "PUT records/1", mixed(`{"callbackReference":"mailto:a"}`)},
		{400, "PUT records/1", mixed("{}", "a=1", "a=2")},
		{400, "PUT records/1", mixed("{}", "=1")},
		{403, "PUT records/1", mixed(`{"ttl":"2001-01-01T00:00:00Z"}`)},
		{404, "PUT records/1", mixed(`{"schemaId":"none"}`)},
		{413, "PUT records/1", mixed(tags(31, 1, 1, "t"))},
		{413, "PUT records/1", mixed(tags(1, 101, 1, "t"))},
		{413, "PUT records/1", mixed(tags(1, 100, 1, "supi"))},
		{413, "PUT records/1", mixed(tags(1, 100, 1000, "t"))},
		{413, "PUT records/1", mixed("{}", "a="+strings.Repeat("x", 1<<20))},
		{413, "PUT records/1", mixed("{}", "a="+strings.Repeat("x", 3<<20))},
		{413, "PUT records/1/blocks/b", content("text/plain", strings.Repeat("x", 2000))},
		{400, "PUT records/1/blocks/a%0D%0Ab", content("text/plain", "")},
		{400, "PUT records/" + strings.Repeat("x", 257), whole},
		{400, "PUT records/1?get-previous=perhaps", whole},
		{400, "PATCH records/1/meta", patch()},
		{400, "PATCH records/1/meta", patch(`{"op":"twist","path":"/a"}`)},
		{415, "PATCH records/1/meta", content("text/plain", "[]")},
		{400, "DELETE records", nothing},
		{400, "DELETE records?filter=", nothing},
		{400, "DELETE records" + where("{}"), nothing},
		{400, "DELETE records" + where(combine("AND")), nothing},
		{400, "DELETE records" + where(compare("a", "LIKE", "b")), nothing},
		{400, "DELETE records" + where(deep), nothing},
		{400, "GET records?limit-range=-1", nothing},
		{400, "GET records?supported-features=xyz", nothing},
		{400, "DELETE timers", nothing},
		{400, "PUT timers/1", document("{}")},
		{403, "PUT timers/1", document(`{"expires":"2001-01-01T00:00:00Z"}`)},
		{400, "PUT subs-to-notify/1", document("{}")},
		{400, "PUT meta-schemas/1", document(`{"schemaId":"2","metaTags":[]}`)},
		{405, "POST records/1", whole},
		{404, "GET /nudsf-dr/v1/lab/other/records/1", nothing},
		{404, "GET /nudsf-dr/v1/other/other/records/1", nothing},
		{404, "GET /nudsf-dr/v2", nothing},
	} {
		got := g.must(bad.status, bad.call, bad.body)
		is(t, got.Get("Content-Type"), "application/problem+json")
		says(t, got, fmt.Sprintf(`"status":%d`, bad.status))
	}
	is(t, g.get("records/1").etag(), first.etag())
	g.must(204, "PUT records/1", mixed(tags(30, 3, 20, "t")))
	g.must(201, "PUT records/"+strings.Repeat("%7B", 256), mixed(tags(1, 100, 20, "t")))
}

func TestSchemas(t *testing.T) {
	g := calm(t)
	schema := document(`{"schemaId":"ue","metaTags":[{"tagName":"ip","keyType":"UNIQUE_KEY","presence":true}]}`)
	with := func(ip string) message { return mixed(`{"schemaId":"ue","tags":{"ip":["` + ip + `"]}}`) }
	says(t, g.must(404, "GET meta-schemas/ue", nothing), "SCHEMA_NOT_FOUND")
	first := g.must(201, "PUT meta-schemas/ue", schema)
	g.must(204, "PUT meta-schemas/ue", schema, "If-Match", first.etag())
	is(t, g.must(412, "PUT meta-schemas/ue?get-previous=true", schema, "If-Match", first.etag()), schema.body)
	is(t, g.get("meta-schemas/ue"), schema.body)

	says(t, g.must(400, "PUT records/1", mixed(`{"schemaId":"ue"}`)), "MANDATORY_IE_MISSING")
	g.must(201, "PUT records/1", with("a"))
	g.must(201, "PUT records/1/blocks/x", content("text/plain", ""))
	g.must(409, "PUT records/2", with("a"))
	g.must(204, "PUT records/1", with("b"))
	g.must(201, "PUT records/2", with("a"))
	g.must(204, "PUT records/1", mixed(`{"tags":{"ip":["b"]}}`)) // which leaves the schema
	g.must(204, "PUT records/2", with("b"))
	g.must(409, "PUT records/1", with("b"))
	is(t, g.get("records"+where(`{"cond":"AND","schemaId":"ue","units":[`+compare("ip", "EQ", "b")+`]}`)).found(), "[2]")

	says(t, g.must(403, "DELETE meta-schemas/ue", nothing), "SCHEMA_IN_USE")
	g.must(204, "DELETE records/2", nothing)
	g.must(201, "PUT records/3", with("b"))
	g.must(204, "DELETE records/3", nothing)
	is(t, g.must(200, "DELETE meta-schemas/ue?get-previous=true", nothing), schema.body)
}

func TestAWriteObeysIfUnmodifiedSince(t *testing.T) {
	g := calm(t)
	const since = "If-Unmodified-Since"
	g.must(201, "PUT records/1", mixed(`{}`, "a=kept"), since, longAgo)
	g.must(412, "PUT records/1", mixed(`{}`), since, longAgo)
	g.must(412, "DELETE records/1/blocks/a", nothing, since, longAgo)
	g.must(412, "DELETE records/1", nothing, since, longAgo)
	read := g.get("records/1")
	is(t, read, "meta={} a=kept")
	written := g.must(204, "PUT records/1", mixed(`{}`), since, longAgo, "If-Match", read.etag())
	g.must(204, "DELETE records/1", nothing, since, longAgo, "If-Match", written.etag())
}

// The reader's date is no earlier than the second write's, as when they share a second, or that write was held up.
func TestNoDateHidesALaterWrite(t *testing.T) {
	g := calm(t)
	g.must(201, "PUT records/1", mixed(`{}`, "a=1"))
	g.must(204, "PUT records/1", mixed(`{"n":2}`, "a=2"))
	for _, path := range []string{"records/1", "records/1/meta", "records/1/blocks/a"} {
		is(t, g.must(200, "GET "+path, nothing, "If-Modified-Since", farAhead).Get("Last-Modified"), "")
	}
	g.must(412, "PUT records/1", mixed(`{}`), "If-Unmodified-Since", farAhead)
	g.must(412, "DELETE records/1", nothing, "If-Unmodified-Since", farAhead)
}

func TestAnIDThatNoURICanCarryIsRefused(t *testing.T) {
	g := calm(t)
	g.must(400, "PUT records/%2E%2E", mixed(`{}`))
	g.must(400, "PUT records/%2E", mixed(`{}`))
	g.must(400, "PUT records/1", mixed(`{}`, "..=data"))
	g.must(204, "GET records", nothing)
}
