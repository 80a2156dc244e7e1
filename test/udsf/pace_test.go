//go:build full

package udsf

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/lab/openbug"
	"example.com/muster/internal/serve/udsf/pace"
)

// The feed stays eight large writes behind, each of which fills a page. Writes wait only just after a quick page, so the test tries until one has.
func TestAWriteWaitsForAFeedOfChangesThatIsFarBehind(t *testing.T) {
	g, c := calmStage(t), newCallback(t)
	g.must(201, "PUT records/1", mixed("{}"))
	g.must(201, "PUT subs-to-notify/1", subscriber(c, ""))
	held, release := context.WithCancel(t.Context())
	defer release()
	group, reads := g.fleet.GroupOf(g.key("records/1")), make(chan struct{})
	g.watch(func(ctx context.Context, c client.Command) func(client.Result) {
		if c.Name == "LOOKUP.KEYS" {
			time.Sleep(100 * time.Millisecond) // so that the callback seems prompt beside the rounds
		} else if c.Name == "EVENTS.READ" && g.fleet.GroupOf(c.Key) == group && ctx.Value(http.ServerContextKey) == nil {
			select {
			case <-reads:
			case <-held.Done():
			}
		}
		return nil
	})
	writeInEmergency := func() {
		g.must(204, "PUT records/1", mixed("{}", "v="+strings.Repeat("x", pace.Window/6)), "3gpp-Sbi-Message-Priority", "0")
	}
	for range 8 {
		writeInEmergency()
	}
	await(t, "a write runs out of time while it waits", func() bool {
		writeInEmergency()
		reads <- struct{}{}
		got, _ := g.once(t.Context(), "PUT records/1", mixed("{}"), "If-None-Match", "*", "3gpp-Sbi-Max-Rsp-Time", "200")
		return got.status == 503 && strings.Contains(got.body, "NF_CONGESTION")
	})
	release()
	g.must(204, "PUT records/1", mixed("{}"))
}

// Each page of changes looks up the subscriptions that name no record, wherever its own records are.
func TestOpenBugTheNoticesOfEveryGroupNeedOneGroup(t *testing.T) {
	g, c := calmStage(t), newCallback(t)
	g.must(201, "PUT subs-to-notify/1", subscriber(c, ""))
	var groups []int
	needsAnother := false
	for i := 0; len(groups) < 2; i++ {
		path := fmt.Sprint("records/", i)
		group := g.fleet.GroupOf(g.key(path))
		if slices.Contains(groups, group) {
			continue
		}
		groups = append(groups, group)
		var elsewhere atomic.Bool
		g.watch(func(_ context.Context, c client.Command) func(client.Result) {
			if c.Name == "LOOKUP.KEYS" && g.fleet.GroupOf(c.Key) != group {
				elsewhere.Store(true)
			}
			return nil
		})
		g.must(201, "PUT "+path, mixed("{}"))
		c.await(len(groups))
		needsAnother = needsAnother || elsewhere.Load()
	}
	openbug.Shows(t, needsAnother, "a notice waits for a lookup in a group that does not have its record")
}
