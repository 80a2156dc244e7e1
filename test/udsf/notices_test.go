//go:build full

package udsf

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"path"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

const amf = "6f1b2c3d-0000-4000-8000-000000000001"

func subscriber(c *callback, more string) message {
	return document(`{"clientId":{"nfId":%q},"callbackReference":%q%s}`, amf, c.uri, more)
}

// change returns the record, the operation and the last part of a notice of a change.
func (m message) change() (id, operation, data string) {
	var descriptor struct{ RecordRef, OperationType string }
	parts := m.parts()
	_ = json.Unmarshal([]byte(parts[0].body), &descriptor)
	return path.Base(descriptor.RecordRef), descriptor.OperationType, parts[len(parts)-1].body
}

func changes(notices []message) map[string][]string {
	byRecord := map[string][]string{}
	for _, n := range notices {
		id, operation, data := n.change()
		byRecord[id] = append(byRecord[id], operation+":"+data)
	}
	return byRecord
}

func notBefore(t *testing.T, notice message, due time.Time) {
	t.Helper()
	if notice.at.Before(due) {
		t.Errorf("%s came %v early", notice, due.Sub(notice.at))
	}
}

func TestARecordExpires(t *testing.T) {
	g, c := calm(t), newCallback(t)
	due := g.soon("PUT records/1", func(at string) message {
		return mixed(fmt.Sprintf(`{"ttl":%q,"callbackReference":%q}`, at, c.uri), "a=last")
	})
	notice := c.await(1)[0]
	notBefore(t, notice, due)
	says(t, notice, "a=last")
	is(t, notice.Get("Content-Location"), g.uri("records/1"))
	g.must(404, "GET records/1", nothing)
}

func TestTimers(t *testing.T) {
	g, once, often := calm(t), newCallback(t), newCallback(t)
	distant := document(`{"expires":"2100-01-01T00:00:00Z","metaTags":{"supi":["1"]},"callbackReference":%q}`, once.uri)
	g.must(201, "PUT timers/once", distant)
	g.must(204, "PUT timers/once", distant)
	is(t, g.get("timers/once"), distant.body)
	g.must(204, "GET timers?expired-filter=null", nothing)
	says(t, g.must(200, "PATCH timers/once", patch(`{"op":"remove","path":"/expires"}`)), "needs expires")
	due := g.soon("PATCH timers/once", func(at string) message { return patch(`{"op":"replace","path":"/expires","value":"` + at + `"}`) })
	notBefore(t, once.await(1)[0], due)
	says(t, once.heard()[0], `"timerId":"once"`)
	says(t, g.must(404, "GET timers/once", nothing), "TIMER_NOT_FOUND")

	g.must(201, "PUT timers/distant", distant)
	g.soon("PUT timers/kept", func(at string) message {
		return document(`{"expires":%q,"periodicRepetition":1,"repetitionCount":1,"deleteAfter":3600,"metaTags":{"supi":["1"]}}`, at)
	})
	due = g.soon("PUT timers/often", func(at string) message {
		return document(`{"expires":%q,"periodicRepetition":1,"callbackReference":%q}`, at, often.uri)
	})
	notBefore(t, often.await(2)[1], due.Add(time.Second))
	g.must(204, "PATCH timers/often", patch(`{"op":"add","path":"/metaTags","value":{"runs":["on"]}}`))
	await(t, "the patched timer fires", func() bool { return strings.Contains(fmt.Sprint(often.heard()), "runs") })
	g.must(204, "DELETE timers/often", nothing)
	g.must(404, "DELETE timers/often", nothing)

	bySupi := "timers" + where(compare("supi", "EQ", "1"))
	is(t, g.get(bySupi), `{"timerIds":["distant","kept"]}`)
	await(t, "a timer has expired", func() bool {
		got, _ := g.try(t.Context(), "GET "+bySupi+"&expired-filter=null", nothing)
		return got.body == `{"timerIds":["kept"]}`
	})
	is(t, g.must(200, "DELETE timers?expired-filter=null", nothing), `{"timerIds":["kept"]}`)
	is(t, g.must(200, "DELETE "+bySupi, nothing), `{"timerIds":["distant"]}`)
	is(t, len(once.heard()), "1")
}

func TestSubscriptions(t *testing.T) {
	g, all, named, deletes := calm(t), newCallback(t), newCallback(t), newCallback(t)
	first := g.must(201, "PUT subs-to-notify/all", subscriber(all, ""))
	is(t, g.must(200, "PUT subs-to-notify/all", subscriber(all, ""), "If-Match", first.etag()), first.body)
	g.must(412, "PUT subs-to-notify/all", subscriber(all, ""), "If-Match", first.etag())
	says(t, g.must(403, "PUT subs-to-notify/all", document(`{"clientId":{"nfSetId":"x"},"callbackReference":%q}`, all.uri)), "SUBSCRIPTION_EXISTS")
	is(t, g.get("subs-to-notify/all"), first.body)
	is(t, g.get("subs-to-notify"), "["+first.body+"]")

	one := subscriber(named, fmt.Sprintf(`,"subFilter":{"monitoredResourceUris":[%q]}`, g.uri("records/1")))
	is(t, g.must(409, "PUT subs-to-notify/named", one), fmt.Sprintf("[%q]", g.uri("records/1")))
	g.must(201, "PUT records/1", mixed("{}", "v=a"))
	g.must(201, "PUT subs-to-notify/named", one)
	g.must(201, "PUT subs-to-notify/deletes", subscriber(all, `,"subFilter":{"operations":["DELETED"]}`))
	g.must(204, "PATCH subs-to-notify/deletes", patch(`{"op":"replace","path":"/callbackReference","value":"`+deletes.uri+`"}`))
	g.must(201, "PUT records/2", mixed("{}", "v=b"))
	g.must(204, "PUT records/1/blocks/v", content("text/plain", "c"))
	g.must(204, "DELETE records/1", nothing)
	is(t, changes(all.await(4)), "map[1:[CREATED:a UPDATED:c DELETED:c] 2:[CREATED:b]]")
	is(t, changes(named.await(2)), "map[1:[UPDATED:c DELETED:c]]")
	is(t, changes(deletes.await(1)), "map[1:[DELETED:c]]")
	says(t, named.heard()[0], `"subscriptionId":"named"`)

	g.must(400, "DELETE subs-to-notify/all", nothing)
	g.must(403, "DELETE subs-to-notify/all?nfSetId=x", nothing)
	g.must(412, "DELETE subs-to-notify/all?get-previous=true&nfId="+amf, nothing, "If-Match", first.etag())
	is(t, g.must(200, "DELETE subs-to-notify/all?get-previous=true&nfId="+amf, nothing), "["+first.body+"]")
	g.must(204, "DELETE subs-to-notify/named?client-id="+url.QueryEscape(`{"nfId":"`+amf+`"}`), nothing, "Lax", "JSON in the query")
	g.must(204, "DELETE records/2", nothing)
	deletes.await(2)
	is(t, len(all.heard()), "4")
}

func TestASubscriptionExpires(t *testing.T) {
	g, ended, warned := calm(t), newCallback(t), newCallback(t)
	due := g.soon("PUT subs-to-notify/1", func(at string) message {
		return subscriber(ended, fmt.Sprintf(`,"expiry":%q,"expiryCallbackReference":%q`, at, ended.uri))
	})
	warning := time.Now().Add(time.Second)
	g.must(201, "PUT subs-to-notify/2", subscriber(warned, fmt.Sprintf(`,"expiry":%q,"expiryNotification":3600,"expiryCallbackReference":%q`,
		warning.Add(time.Hour).Format(time.RFC3339Nano), warned.uri)))
	notBefore(t, ended.await(1)[0], due)
	notBefore(t, warned.await(1)[0], warning)
	g.must(404, "GET subs-to-notify/1", nothing)
	is(t, warned.heard()[0], `{"expiredSubscriptions":[`+g.get("subs-to-notify/2").body+`]}`)
}

// The gateway's look-up of a change's subscribers is held up until the subscription has expired.
func TestAChangeJustBeforeASubscriptionExpiresIsNotified(t *testing.T) {
	g, c, ended, proceed := calmStage(t), newCallback(t), newCallback(t), make(chan struct{})
	g.watch(func(ctx context.Context, command client.Command) func(client.Result) {
		if command.Name == "LOOKUP.KEYS" {
			select {
			case <-proceed:
			case <-ctx.Done():
			}
		}
		return nil
	})
	g.must(201, "PUT records/1", mixed("{}", "v=first"))
	var id string
	for lead, inTime := time.Second, false; !inTime; lead *= 2 {
		due, made := time.Now().Add(lead), fmt.Sprint(lead.Milliseconds())
		id, c, ended = "subs-to-notify/"+made, newCallback(t), newCallback(t)
		_, _ = g.try(t.Context(), "PUT "+id, subscriber(c, g.naming("1")+fmt.Sprintf(`,"expiry":%q,"expiryCallbackReference":%q`, due.Format(time.RFC3339Nano), ended.uri)))
		g.must(204, "PUT records/1", mixed("{}", "v=before"))
		inTime = time.Now().Before(due)
	}
	await(t, "it has expired", func() bool { got, _ := g.try(t.Context(), "GET "+id, nothing); return got.status == 404 })
	is(t, g.get("subs-to-notify"), "[]")
	time.Sleep(time.Millisecond) // to which a change's time is rounded
	g.must(204, "PUT records/1", mixed("{}", "v=after"))
	close(proceed)
	ended.await(1)
	is(t, changes(c.heard()), "map[1:[UPDATED:before]]")
	g.must(201, "PUT "+id, subscriber(c, ""))
}

// expiring stores a subscription to record 1 that expires soon, and runs a step, until that has ended in time.
// If it is to tell of its expiry, it returns a callback that hears of no earlier attempt's.
func expiring(g *staged, c *callback, tells bool, step func(id string)) (_ string, ended *callback) {
	for lead := time.Second; ; lead *= 2 {
		id, due, more := fmt.Sprint("subs-to-notify/", lead.Milliseconds()), time.Now().Add(lead), ""
		if tells {
			ended = newCallback(g.t)
			more = fmt.Sprintf(`,"expiryCallbackReference":%q`, ended.uri)
		}
		got, _ := g.try(g.t.Context(), "PUT "+id, subscriber(c, g.naming("1")+more+fmt.Sprintf(`,"expiry":%q`, due.Format(time.RFC3339Nano))))
		if got.status == 201 {
			if step(id); time.Now().Before(due) {
				return id, ended
			}
		}
	}
}

// holdEnds keeps the gateway from letting any subscription expire, and then passes each command to a function.
func holdEnds(g *staged, also func(client.Command)) {
	g.watch(func(ctx context.Context, c client.Command) func(client.Result) {
		if c.Name == "SESSION.PUT" && strings.HasPrefix(c.Key, g.key("traces/ended/")) {
			<-ctx.Done()
		}
		also(c)
		return nil
	})
}

func TestARenewalDoesNotBringBackASubscriptionThatWasReadAsGone(t *testing.T) {
	g, c := calmStage(t), newCallback(t)
	g.must(201, "PUT records/1", mixed("{}", "v=first"))
	var held atomic.Pointer[chan struct{}]
	proceed, renewed := make(chan struct{}), make(chan int, 16)
	holdEnds(g, func(c client.Command) {
		if c.Name == "SESSION.PUT" && strings.HasPrefix(c.Key, g.key("subs-to-notify/")) {
			if arrived := held.Swap(nil); arrived != nil {
				close(*arrived)
				<-proceed
			}
		}
	})
	id, _ := expiring(g, c, false, func(id string) {
		arrived := make(chan struct{})
		held.Store(&arrived)
		go func() {
			renewal := patch(fmt.Sprintf(`{"op":"replace","path":"/expiry","value":%q}`, time.Now().Add(time.Hour).Format(time.RFC3339)))
			got, _ := g.try(t.Context(), "PATCH "+id, renewal)
			renewed <- got.status
		}()
		select {
		case <-arrived:
		case <-renewed: // it came too late
			held.Store(nil)
		}
	})
	await(t, "it has expired", func() bool { got, _ := g.try(t.Context(), "GET "+id, nothing); return got.status == 404 })
	g.watch(func(context.Context, client.Command) func(client.Result) { return nil })
	close(proceed)
	is(t, <-renewed, "404")
	g.must(404, "GET "+id, nothing)
}

func TestAParkedNoticeOutlivesItsSubscriptionsExpiry(t *testing.T) {
	g, c := calmStage(t), newCallback(t)
	c.status.Store(503)
	g.must(201, "PUT records/1", mixed("{}", "v=first"))
	id, ended := expiring(g, c, true, func(string) { g.must(204, "PUT records/1", mixed("{}", "v=before")) })
	ended.await(1)
	g.must(201, "PUT "+id, subscriber(newCallback(t), g.naming("1")))
	c.status.Store(204)
	_, _, data := c.await(1)[0].change()
	is(t, data, "before")
}

func TestEndedSubscriptionsTakeNoPlaceInALimitedList(t *testing.T) {
	g, c := calmStage(t), newCallback(t)
	holdEnds(g, func(client.Command) {})
	g.must(201, "PUT records/1", mixed("{}", "v=first"))
	id, _ := expiring(g, c, false, func(string) {})
	for _, live := range []string{"a", "b"} {
		g.must(201, "PUT subs-to-notify/"+live, subscriber(c, g.naming("1")))
	}
	await(t, "it has expired", func() bool { got, _ := g.try(t.Context(), "GET "+id, nothing); return got.status == 404 })
	for limit := 1; limit <= 2; limit++ {
		is(t, strings.Count(g.get(fmt.Sprint("subs-to-notify?limit-range=", limit)).body, "callbackReference"), fmt.Sprint(limit))
	}
}

func TestASubscriptionExpiresInAFullStore(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{Settings: fleet.Settings{MaxStoreMiB: 8}})
	f.Boot()
	g, sessions := stage(t, f, client.Options{}), client.Bytes(rigtest.Dial(t, client.Options{Addrs: f.Config.Voters[0]}))
	filled := make(chan struct{})
	g.watch(func(ctx context.Context, c client.Command) func(client.Result) {
		if c.Name == "SESSION.PUT" && strings.HasPrefix(c.Key, g.key("traces/ended/")) {
			select {
			case <-filled:
			case <-ctx.Done():
			}
		}
		return nil
	})
	g.must(201, "PUT records/1", mixed("{}", "v=first"))
	_, ended := expiring(g, newCallback(t), true, func(string) {})
	await(t, "the store is full", func() bool {
		value := make([]byte, 512<<10)
		_, _ = rand.Read(value)
		_, _, err := sessions.Put(t.Context(), rand.Text(), value)
		return errors.Is(err, client.ErrFull)
	})
	close(filled)
	ended.await(1)
}

func TestAFailingCallbackDelaysNoOtherAndKeepsItsOrder(t *testing.T) {
	g, healthy, failing, hanging, refusing := calm(t), newCallback(t), newCallback(t), newCallback(t), newCallback(t)
	failing.status.Store(503)
	hanging.status.Store(0)
	refusing.status.Store(404)
	for i, c := range []*callback{healthy, failing, hanging, refusing} {
		g.must(201, fmt.Sprint("PUT subs-to-notify/", i), subscriber(c, ""))
	}
	g.must(201, "PUT records/1", mixed("{}", "v=0"))
	for i := 1; i < 6; i++ {
		healthy.await(i)
		if i == 4 {
			failing.status.Store(204)
			hanging.status.Store(204)
		}
		g.must(204, "PUT records/1", mixed("{}", fmt.Sprint("v=", i)))
	}
	for _, c := range []*callback{healthy, failing, hanging} {
		is(t, changes(c.await(6)), "map[1:[CREATED:0 UPDATED:1 UPDATED:2 UPDATED:3 UPDATED:4 UPDATED:5]]")
	}
	await(t, "the refusals are reported", func() bool { return g.lost("refused") >= 6 })
}

func TestNoticesThatFindNoRoomAreReported(t *testing.T) {
	g, c := calm(t), newCallback(t)
	c.status.Store(503)
	g.must(201, "PUT subs-to-notify/1", subscriber(c, ""))
	large := mixed("{}", "v="+strings.Repeat("x", 999_000))
	g.must(201, "PUT records/1", large)
	const writes = 21 // a host may use 16 MiB
	for range writes - 1 {
		g.must(204, "PUT records/1", large)
	}
	await(t, "the outbox is full", func() bool { return g.lost("full") > 0 })

	// With no gateway to read them, the group has to drop events too.
	g.kill()
	sessions := client.Bytes(rigtest.Dial(t, client.Options{Addrs: calmFleet().Config.Voters[0]}))
	const unread = 40
	for range unread {
		_, err := sessions.Patch(t.Context(), "udsf:"+g.storage+"/records/1", 0, client.TTL(client.Forever))
		must(t, err)
	}
	c.status.Store(204)
	g.start()
	await(t, "the store's loss is reported", func() bool { return g.lost("missed") > 0 })
	await(t, "each notice is delivered or reported", func() bool { return c.serials()+g.lost(`\w+`) >= writes+unread })
	if strings.Contains(g.metrics(), `muster_udsf_notices_lost_total{reason="missed"} 0`) {
		t.Error("the metrics do not show the loss")
	}
}

// serials counts the distinct notices, if all are about one record.
func (c *callback) serials() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	seen := map[string]bool{}
	for _, n := range c.notices {
		seen[n.Get("Muster-Serial")] = true
	}
	return len(seen)
}

func TestTheFeedOfChangesLastsOnlyWhileItIsNeeded(t *testing.T) {
	g, c := calm(t), newCallback(t)
	fleet := rigtest.Dial(t, client.Options{Addrs: calmFleet().Config.Voters[0]})
	g.must(201, "PUT subs-to-notify/1", subscriber(c, ""))
	settings, err := client.JSON[struct{ Feed string }](fleet).Get(t.Context(), "udsf:"+g.storage+"/settings")
	must(t, err)
	exists := func() bool {
		words := [][]byte{[]byte("EVENTS.VERSION"), []byte(fleet.Raw().Anchors()[0]), []byte("udsf:" + g.storage + "/changes/" + settings.Value.Feed)}
		reply, err := fleet.Raw().ReadGroup(t.Context(), words)
		must(t, err)
		return reply[0] == ':'
	}
	is(t, exists(), "true")
	g.must(204, "DELETE subs-to-notify/1?nfId="+amf, nothing)
	await(t, "the consumer is removed", func() bool { return !exists() })
	g.must(201, "PUT records/unheard", mixed("{}", "v=a"))
	g.must(201, "PUT subs-to-notify/1", subscriber(c, ""))
	g.must(201, "PUT records/1", mixed("{}", "v=b"))
	is(t, changes(c.await(1)), "map[1:[CREATED:b]]")
	is(t, g.lost(`\w+`), "0")
}
