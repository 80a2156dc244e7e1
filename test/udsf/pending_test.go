//go:build full

package udsf

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"

	"example.com/muster/client"
)

// holdEventsUntilAwaited keeps the feeds from reading events until a request has come back to see whether they have, or release is called.
func (g *staged) holdEventsUntilAwaited() (release func()) {
	held, release := context.WithCancel(g.t.Context())
	var looks atomic.Int64
	g.watch(func(ctx context.Context, c client.Command) func(client.Result) {
		if c.Name == "EVENTS.READ" && ctx.Value(http.ServerContextKey) == nil {
			<-held.Done()
		} else if c.Name == "EVENTS.READ" && looks.Add(1) > int64(3*len(g.fleet.Raw().Anchors())) {
			release()
		}
		return nil
	})
	return release
}

func TestAChangeThatWasConfirmedUnderAFilterIsHeardAfterThatIsNarrowed(t *testing.T) {
	g, c := calmStage(t), newCallback(t)
	g.must(201, "PUT records/kept", mixed("{}", "v=a"))
	g.must(201, "PUT subs-to-notify/1", subscriber(c, ""))
	release := g.holdEventsUntilAwaited()
	g.must(201, "PUT records/left", mixed("{}", "v=b"))
	g.must(200, "PUT subs-to-notify/1", subscriber(c, g.naming("kept")))
	release()
	g.must(204, "PUT records/kept", mixed("{}", "v=c"))
	is(t, changes(c.await(1)[:1]), "map[left:[CREATED:b]]")
}

func TestANewSubscriptionHearsOfNoEarlierChange(t *testing.T) {
	g, standing, c := calmStage(t), newCallback(t), newCallback(t)
	g.must(201, "PUT subs-to-notify/standing", subscriber(standing, ""))
	release := g.holdEventsUntilAwaited()
	g.must(201, "PUT records/1", mixed("{}", "v=a"))
	g.must(201, "PUT subs-to-notify/new", subscriber(c, ""))
	release()
	g.must(204, "PUT records/1", mixed("{}", "v=b"))
	is(t, changes(c.await(1)[:1]), "map[1:[UPDATED:b]]")
}
