//go:build full

package udsf

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/lab/rig/rigtest"
	"example.com/muster/internal/serve/udsf/outbox"
	"example.com/muster/internal/store/binfmt"
)

// A loneOutbox has one lane, no retries, and subscribers that are named by their URIs.
type loneOutbox struct {
	outbox.Outbox
	lost, settled atomic.Int64
}

func newOutbox(t *testing.T, options client.Options, post func() error) *loneOutbox {
	t.Parallel()
	options.Addrs = calmFleet().Config.Voters[0]
	o := new(loneOutbox)
	o.Outbox = outbox.Outbox{
		Fleet: rigtest.Dial(t, options), Prefix: t.Name() + "/", Lanes: func() int64 { return 1 },
		Post:       func(context.Context, string, http.Header, []byte) error { return post() },
		CallbackOf: func(_ context.Context, n outbox.Notice) (string, error) { return n.Subscriber, nil },
		Lost:       func(l outbox.Loss) { o.lost.Add(l.Count) },
		Count:      func(string) { o.settled.Add(1) },
		Warn:       func(string, ...any) {},
	}
	return o
}

func noticeTo(host, serial, size int) outbox.Notice {
	uri := fmt.Sprintf("http://host%d.test/", host)
	return outbox.Notice{Subject: "r", Subscriber: uri, URI: uri, Serial: int64(serial), Message: func() (http.Header, []byte) { return http.Header{}, make([]byte, size) }}
}

// A page that does any work in a lane patches its tick.
func TestAFullLaneIsNotListedForEachPage(t *testing.T) {
	var listings atomic.Int64
	o := newOutbox(t, client.Options{Hook: func(_ context.Context, c client.Command) func(client.Result) {
		if c.Name == "SESSION.PATCH" {
			listings.Add(1)
		}
		return nil
	}}, func() error { return errors.New("down") })
	must(t, o.Send(t.Context(), []outbox.Notice{noticeTo(0, 1, 900_000), noticeTo(0, 2, 900_000), noticeTo(0, 3, 900_000)}))
	began := time.Now()
	for i := range 50 {
		must(t, o.Send(t.Context(), []outbox.Notice{noticeTo(0, 4+i, 1)}))
	}
	if took := time.Since(began); listings.Load() > 2+int64(took/time.Second) {
		t.Errorf("the lane was listed %d times in %v", listings.Load(), took)
	}
	must(t, o.Send(t.Context(), []outbox.Notice{noticeTo(1, 1, 1)}))
	is(t, []int64{o.lost.Load(), o.settled.Load()}, "[50 4]")
}

// One chain has more parked notices than a search returns.
func TestOnlyTheChainsWithNothingParkedArePosted(t *testing.T) {
	var up atomic.Bool
	var posts atomic.Int64
	o := newOutbox(t, client.Options{}, func() error {
		if !up.Load() {
			return errors.New("down")
		}
		posts.Add(1)
		return nil
	})
	var first, next []outbox.Notice
	for i := range 30 {
		first = append(first, noticeTo(i%3, i+1, 1))
	}
	for host := range 4 {
		next = append(next, noticeTo(host, 100, 1))
	}
	must(t, o.Send(t.Context(), first))
	up.Store(true)
	must(t, o.Send(t.Context(), next))
	if posts.Load() > 1 {
		t.Errorf("%d notices overtook parked ones", posts.Load()-1)
	}
}

// Parking takes a page some rounds, however few its events are.
func TestPagesGrowThoughEachTakesSomeRounds(t *testing.T) {
	t.Parallel()
	fleet := rigtest.Dial(t, client.Options{Addrs: calmFleet().Config.Voters[0]})
	sessions, prefix := client.Bytes(fleet), "{"+t.Name()+"}"
	must(t, fleet.SubscribeEvents(t.Context(), t.Name(), client.Selection{Prefix: prefix}))
	batch, left := sessions.Batch(), 1000
	for i := range left {
		batch.Create(fmt.Sprint(prefix, i), "amf", nil)
	}
	for _, written := range batch.Send(t.Context()) {
		if written.Err != nil { // it was shed
			left--
		}
	}
	grown := errors.New("a page has grown")
	err := sessions.ConsumeEvents(t.Context(), client.EventConsumer[[]byte]{Name: t.Name(), HandlePage: func(_ context.Context, page []client.Event[[]byte]) error {
		time.Sleep(60 * time.Millisecond)
		left -= len(page)
		if len(page) > 100 {
			return grown
		} else if left <= 0 {
			return errors.New("no page had over 100 events")
		}
		return nil
	}})
	is(t, err, grown.Error())
	must(t, fleet.UnsubscribeEvents(t.Context(), t.Name()))
}

func TestManyHostsDoNotFailAPageByOverloadingTheClient(t *testing.T) {
	o := newOutbox(t, client.Options{MaxCalls: 256}, func() error { return nil })
	var notices []outbox.Notice
	for host := range 2000 {
		notices = append(notices, noticeTo(host, 1, 1))
	}
	must(t, o.Send(t.Context(), notices))
	is(t, []int64{o.lost.Load(), o.settled.Load()}, "[0 2000]")
}

func TestAChainStopsWhenItsSubscriptionEnds(t *testing.T) {
	var posts atomic.Int64
	o := newOutbox(t, client.Options{}, func() error {
		posts.Add(1)
		time.Sleep(100 * time.Millisecond) // for which a DELETE holds its reply
		return nil
	})
	o.CallbackOf = func(_ context.Context, n outbox.Notice) (string, error) {
		if posts.Load() > 0 {
			return "", nil
		}
		return n.URI, nil
	}
	must(t, o.Send(t.Context(), []outbox.Notice{noticeTo(0, 1, 1), noticeTo(0, 2, 1), noticeTo(0, 3, 1)}))
	if posts.Load() > 1 {
		t.Errorf("%d notices followed the end", posts.Load()-1)
	}
}

func TestADeadCallbackDoesNotHoldUpATimersNextOne(t *testing.T) {
	g, dead, heir := calm(t), newCallback(t), newCallback(t)
	dead.status.Store(503)
	g.soon("PUT timers/1", func(at string) message { return document(`{"expires":%q,"callbackReference":%q}`, at, dead.uri) })
	g.awaitParked(behind(t), 1)
	g.soon("PUT timers/1", func(at string) message { return document(`{"expires":%q,"callbackReference":%q}`, at, heir.uri) })
	heir.await(1)
}

// The manual's rule for repeats must keep all of these, though one event makes three of them.
func TestSerialsRiseForEachResourceAndSubscriptionOrCallback(t *testing.T) {
	g, c := calm(t), newCallback(t)
	g.must(201, "PUT subs-to-notify/1", subscriber(c, ""))
	g.must(201, "PUT subs-to-notify/2", subscriber(c, ""))
	g.soon("PUT records/1", func(at string) message { return mixed(fmt.Sprintf(`{"ttl":%q,"callbackReference":%q}`, at, c.uri)) })
	highest := map[string]int64{}
	for _, n := range c.await(5) {
		var descriptor struct{ SubscriptionID string }
		serial, err := strconv.ParseInt(n.Get("Muster-Serial"), 10, 64)
		must(t, err, json.Unmarshal([]byte(n.parts()[0].body), &descriptor))
		if serial <= highest[descriptor.SubscriptionID] {
			t.Errorf("the rule drops %s", n)
		}
		highest[descriptor.SubscriptionID] = serial
	}
	is(t, len(highest), "3")
}

func TestATimersNoticeWaitsForOneThatAnEarlierReleaseParked(t *testing.T) {
	o, posted := newOutbox(t, client.Options{}, nil), make(chan string, 1000)
	o.Prefix += fmt.Sprint(time.Now().UnixNano())
	o.Post = func(_ context.Context, _ string, header http.Header, _ []byte) error {
		posted <- header.Get("Muster-Serial")
		return nil
	}
	next := noticeTo(0, 2, 1)
	next.Subscriber = ""
	digest := func(text string) string { return fmt.Sprintf("%.12x", sha256.Sum256([]byte(text))) }
	lane, chain := o.Prefix+"{0}/", digest(next.Subject+" ")
	_, _, err := client.Bytes(o.Fleet).Put(t.Context(), fmt.Sprintf("%sn/%s/%019d", lane, chain, 1),
		binfmt.AppendBytes(nil, fmt.Appendf(nil, `{"serial":1,"uri":%q}`, next.URI)),
		client.Tag("chain", chain), client.Tag("host", digest("host0.test")), client.Tag("size", "2048"))
	must(t, err, o.Send(t.Context(), []outbox.Notice{next}))
	is(t, len(posted), "0")
	await(t, "both are posted", func() bool {
		tick := client.Event[[]byte]{Kind: client.TimerFired}
		tick.Key = lane + "tick"
		o.Handle(t.Context(), tick)
		o.Wait()
		left, err := o.Fleet.Count(t.Context(), client.Filter{Prefix: lane + "n/"})
		return err == nil && left == 0
	})
	var serials []string
	for len(posted) > 0 {
		serials = append(serials, <-posted)
	}
	is(t, slices.Compact(serials), "[1 2]")
}

func TestOneChainMayUseAllOfItsHostsRoomAndNoMore(t *testing.T) {
	o := newOutbox(t, client.Options{}, func() error { return errors.New("down") })
	o.Prefix, o.Lanes = o.Prefix+fmt.Sprint(time.Now().UnixNano()), func() int64 { return 2 }
	defer func() {
		parked, err := o.Fleet.Find(t.Context(), client.Filter{Prefix: o.Prefix}, 0)
		must(t, err)
		for _, info := range parked {
			_, err := client.Bytes(o.Fleet).Remove(t.Context(), info.Key)
			must(t, err)
		}
	}()
	for i := range 5 {
		must(t, o.Send(t.Context(), []outbox.Notice{noticeTo(0, i+1, 900_000)}))
	}
	is(t, []int64{o.lost.Load(), o.settled.Load()}, "[0 5]")
	for i := range 20 { // in both lanes
		n := noticeTo(i%2, 1, 1)
		n.Subject = fmt.Sprint(i)
		must(t, o.Send(t.Context(), []outbox.Notice{n}))
	}
	is(t, []int64{o.lost.Load(), o.settled.Load()}, "[10 15]")
}

// A page has one short search, for its own chains. Any other lists the whole lane.
func TestALaneThatHasRoomIsNotListedForEachPage(t *testing.T) {
	var searches atomic.Int64
	o := newOutbox(t, client.Options{Hook: func(_ context.Context, c client.Command) func(client.Result) {
		if c.Name == "SESSION.FIND" {
			searches.Add(1)
		}
		return nil
	}}, func() error { return errors.New("down") })
	const pages = 40
	began := time.Now()
	for i := range pages { // each comes twice
		must(t, o.Send(t.Context(), []outbox.Notice{noticeTo(0, 1+i/2, 1)}))
	}
	if took := time.Since(began); searches.Load() < pages || searches.Load() > pages+2+int64(took/time.Second) {
		t.Errorf("%d pages made %d searches in %v", pages, searches.Load(), took)
	}
	is(t, []int64{o.lost.Load(), o.settled.Load()}, "[0 20]")
}

// The feed waits while a page is parked, so this is what a failing callback costs the sound ones.
func TestALongChainIsParkedInAFewRounds(t *testing.T) {
	const notices = 600
	var calls atomic.Int64
	o := newOutbox(t, client.Options{Hook: func(context.Context, client.Command) func(client.Result) {
		calls.Add(1)
		return nil
	}}, func() error { return errors.New("down") })
	var page []outbox.Notice
	for i := range notices {
		page = append(page, noticeTo(0, 1+i, 100))
	}
	must(t, o.Send(t.Context(), page[:100]))
	must(t, o.Send(t.Context(), page[50:])) // some events come again
	if calls.Load() > notices/10 {
		t.Errorf("[rounds] %d notices took %d calls", notices, calls.Load())
	}
	parked, err := o.Fleet.Count(t.Context(), client.Filter{Prefix: o.Prefix + "{0}/n/"})
	must(t, err)
	is(t, []int64{parked, o.settled.Load(), o.lost.Load()}, "[600 600 0]")
}
