//go:build full

package udsf

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"example.com/muster/client"
)

func (g *gateway) naming(id string) string {
	return fmt.Sprintf(`,"subFilter":{"monitoredResourceUris":[%q]}`, g.uri("records/"+id))
}

// awaitParked returns the notices in the outbox, once there are so many.
func (g *gateway) awaitParked(sessions *client.Store[[]byte], count int) (parked []client.Session[[]byte]) {
	g.t.Helper()
	await(g.t, fmt.Sprint(count, " notices are parked"), func() bool {
		var err error
		parked, err = sessions.Find(g.t.Context(), client.Filter{Prefix: g.key("outbox/"), Where: client.AtLeast("chain", "")}, 0)
		return err == nil && len(parked) == count
	})
	return parked
}

// holdEvents keeps the gateway's feeds from reading events until it is released. A request that opens a feed may still look for an old gap.
func (g *staged) holdEvents() (release func()) {
	held, release := context.WithCancel(g.t.Context())
	g.watch(func(ctx context.Context, c client.Command) func(client.Result) {
		if c.Name == "EVENTS.READ" && ctx.Value(http.ServerContextKey) == nil {
			<-held.Done()
		}
		return nil
	})
	return release
}

func TestNarrowingASubscriptionKeepsTheNoticesOnTheirWay(t *testing.T) {
	g, c := calmStage(t), newCallback(t)
	release := g.holdEvents()
	g.must(201, "PUT subs-to-notify/1", subscriber(c, ""))
	g.must(201, "PUT records/1", mixed("{}", "v=a"))
	g.must(200, "PUT subs-to-notify/1", subscriber(c, g.naming("1")))
	g.must(204, "PUT records/1", mixed("{}", "v=b"))
	release()
	is(t, changes(c.await(1)[:1]), "map[1:[CREATED:a]]")
}

func TestANewSubscriptionGetsNoNoticeOfAnEndedOneWithItsID(t *testing.T) {
	g, down, next, sessions := calm(t), newCallback(t), newCallback(t), behind(t)
	down.status.Store(503)
	g.must(201, "PUT records/x", mixed("{}"))
	g.must(201, "PUT records/y", mixed("{}"))
	g.must(201, "PUT subs-to-notify/1", subscriber(down, g.naming("x")))
	g.must(204, "PUT records/x", mixed("{}", "v=secret"))
	g.awaitParked(sessions, 1)
	other := stage(t, calmFleet(), client.Options{})
	g.kill()
	release := other.holdEvents()
	other.must(204, "DELETE subs-to-notify/1?nfId="+amf, nothing)
	other.must(201, "PUT subs-to-notify/1", subscriber(next, g.naming("y")))
	release()
	g.awaitParked(sessions, 0)
	is(t, next.heard(), "[]")
}

func TestASubscriptionHearsThoughItsGatewayDiesOnceItIsStored(t *testing.T) {
	g, c := calmStage(t), newCallback(t)
	g.watch(func(_ context.Context, command client.Command) func(client.Result) {
		return func(r client.Result) {
			if command.Name == "SESSION.PUT" && command.Key == g.key("subs-to-notify/1") && r.Err == nil {
				g.watch(func(context.Context, client.Command) func(client.Result) {
					g.fleet.Close()
					return nil
				})
			}
		}
	})
	g.must(504, "PUT subs-to-notify/1", subscriber(c, ""))
	next := newGateway(t, calmFleet())
	next.get("subs-to-notify/1")
	next.must(201, "PUT records/1", mixed("{}", "v=a"))
	next.must(200, "PUT subs-to-notify/1", subscriber(c, ""))
	next.must(204, "PUT records/1", mixed("{}", "v=b"))
	is(t, changes(c.await(1)[:1]), "map[1:[CREATED:a]]")
}

func TestATimerWhoseTagsGrowWhenStoredIsHeard(t *testing.T) {
	g, c := calm(t), newCallback(t)
	var values []string
	for i := range 30 {
		values = append(values, fmt.Sprintf(`"%d%s"`, i, strings.Repeat("<", 990)))
	}
	g.soon("PUT timers/1", func(at string) message {
		return document(`{"expires":%q,"callbackReference":%q,"metaTags":{"xml":[%s]}}`, at, c.uri, strings.Join(values, ","))
	})
	says(t, c.await(1)[0], `"timerId":"1"`)
}

func TestAnEventThatCannotBeReadIsCounted(t *testing.T) {
	g := calm(t)
	g.must(201, "PUT subs-to-notify/1", subscriber(newCallback(t), ""))
	_, _, err := behind(t).Put(t.Context(), g.key("records/1"), []byte("no record"))
	must(t, err)
	await(t, "the loss is reported", func() bool { return g.lost("unreadable") > 0 })
}

// The test makes a timer overdue by the gateway's clock, as it is while the store is behind with its timers.
func TestATimerHasNotExpiredUntilItHasFired(t *testing.T) {
	g := calm(t)
	g.must(201, "PUT timers/1", document(`{"expires":"2100-01-01T00:00:00Z","deleteAfter":60}`))
	_, err := behind(t).Patch(t.Context(), g.key("timers/1"), 0, client.Tag("last", "0000000000001"))
	must(t, err)
	g.must(204, "GET timers?expired-filter=null", nothing)
	g.must(204, "DELETE timers?expired-filter=null", nothing)
	g.get("timers/1")
}
