//go:build full

package udsf

import (
	"fmt"
	"net/url"
	"strings"
	"sync"
	"testing"
)

func TestSearchesCountsAndBulkDeletes(t *testing.T) {
	g := calm(t)
	for id, tags := range map[string]string{
		"a": `"supi":["1"],"dnn":["ims","web"],"seen":["2026"]`,
		"b": `"supi":["1"],"dnn":["web"],"seen":["2027"]`,
		"c": `"supi":["2"],"seen":["2028"]`,
	} {
		g.must(201, "PUT records/"+id, mixed(`{"tags":{`+tags+`}}`, "x="+strings.Repeat(id, 1000)))
	}
	g.must(201, "PUT records/d", mixed("{}"))
	g.must(201, "PUT timers/t", document(`{"expires":"2100-01-01T00:00:00Z","metaTags":{"supi":["1"],"dnn":["web"]}}`))
	for filter, want := range map[string]string{
		compare("supi", "EQ", "1"):     "[a b]",
		compare("supi", "GT", "1"):     "[c]",
		compare("dnn", "EQ", "web"):    "[a b]",
		compare("dnn", "NEQ", "ims"):   "[b c d]",
		compare("seen", "GTE", "2027"): "[b c]",
		compare("seen", "LT", "2027"):  "[a]",
		compare("seen", "LTE", "2027"): "[a b]",
		compare("", "GTE", ""):         "[a b c d]",

		combine("AND", compare("supi", "EQ", "1"), combine("NOT", compare("dnn", "EQ", "ims"))): "[b]",
		combine("OR", compare("supi", "EQ", "2"), compare("dnn", "EQ", "ims")):                  "[a c]",
		combine("NOT", compare("supi", "EQ", "1")):                                              "[c d]",
		combine("NOT", `{"recordIdList":["a","c"]}`):                                            "[b d]",
		`{"recordIdList":["d","nobody","a","d"]}`:                                               "[a d]",
	} {
		is(t, fmt.Sprint(filter, g.get("records"+where(filter)).found()), filter+want)
	}
	g.must(204, "GET records"+where(compare("supi", "EQ", "")), nothing)
	is(t, g.get("records?count-indicator=true&supported-features=F05"), `{"count":4,"supportedFeatures":"5"}`)
	limited := g.get("records?limit-range=2")
	says(t, limited, `"count":4`)
	is(t, len(limited.found()), "2")

	bySupi := "records" + where(compare("supi", "EQ", "1"))
	for query, want := range map[string]string{
		"ONLY_META":                          "descriptor a/meta b/meta ",
		"META_AND_BLOCKS":                    "descriptor a/meta a/x b/meta b/x ",
		"META_AND_BLOCKS&max-payload-size=2": "descriptor a/meta a/x ",
	} {
		ids := ""
		for _, part := range g.get(bySupi + "&retrieve-records=" + query).parts() {
			ids += part.Get("Content-Id") + " "
		}
		is(t, ids, want)
	}
	counts := `{"n":{"tag":"supi","countType":"UNIQUE_COUNT"},"v":{"tag":"dnn","countType":"AGGREGATE_COUNT","filter":` + compare("supi", "EQ", "1") + `}}`
	is(t, g.must(200, "GET records?tag-count-filter="+url.QueryEscape(counts), nothing, "Lax", "as in the file's example"),
		`{"count":4,"tagCountResult":{"n":{"tag":"supi","count":2},"v":{"tag":"dnn","count":3,"valueCount":[{"value":"ims","count":1},{"value":"web","count":2}]}}}`)
	says(t, g.get("records?tag=dnn&countType=TOTAL_COUNT"), `{"tag":"dnn","count":3}`)

	is(t, g.must(200, "DELETE "+bySupi, nothing), `{"recordIdList":["a","b"]}`)
	g.must(204, "DELETE "+bySupi, nothing)
	is(t, g.get("records").found(), "[c d]")
	g.get("timers/t")
}

func TestASearchOfManyRecordsIsWhole(t *testing.T) {
	g := calm(t)
	const many = 300 // more than a lookup lists, and than a search first asks for
	var writers sync.WaitGroup
	for w := range 10 {
		writers.Go(func() {
			for i := w; i < many; i += 10 {
				if got, err := g.try(t.Context(), fmt.Sprint("PUT records/", i), mixed(`{"tags":{"guti":["common"]}}`)); got.status != 201 {
					t.Error(got, err)
				}
			}
		})
	}
	writers.Wait()
	common := "records" + where(compare("guti", "EQ", "common"))
	is(t, len(g.get(common).found()), fmt.Sprint(many))
	is(t, len(g.get(common+"&retrieve-records=ONLY_META").parts()), fmt.Sprint(many+1))
	is(t, strings.Count(g.must(200, "DELETE "+common, nothing).body, ",")+1, fmt.Sprint(many))
	g.must(204, "GET records", nothing)
}

func TestAStorageKeepsItsLookupTags(t *testing.T) {
	g := calm(t, "--lookup-tags", "ip")
	out, _ := calmFleet().Run("udsf", "--listen", "127.0.0.1:0", "--storage", g.storage, "--lookup-tags", "none")
	says(t, out, `created with the lookup tags ["ip"]`)
	newGateway(t, calmFleet()).must(201, "PUT records/1", mixed(`{"tags":{"ip":["7"]}}`))
	is(t, g.get("records"+where(compare("ip", "EQ", "7"))).found(), "[1]")
}
