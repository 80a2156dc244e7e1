//go:build full

package test

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/muster/client"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

// Of two groups, {b} is in group 0 and {a} in group 1.

func put(t *testing.T, c *client.Client, key string, options ...client.Option) int64 {
	t.Helper()
	version, _, err := client.Bytes(c).Put(t.Context(), key, []byte("attached"), options...)
	must(t, err)
	return version
}

func expectFound(t *testing.T, c *client.Client, where client.Condition, want string) {
	t.Helper()
	found, err := c.Find(t.Context(), client.Filter{Where: where}, 0)
	var keys []string
	for _, info := range found {
		keys = append(keys, info.Key)
	}
	if err != nil || strings.Join(keys, " ") != want {
		t.Errorf("%v finds %q and %v, and not %q", where, keys, err, want)
	}
}

func TestLookupsAndTagsAreRestoredAndUnusedLookupsAreSwept(t *testing.T) {
	t.Parallel()
	s := newSite(t, rig.Options{Groups: 2})
	c := rigtest.Dial(t, client.Options{Addrs: s.Config.Voters[0]})
	var slices []string
	for i := range 100 {
		slices = append(slices, strconv.Itoa(i))
	}
	put(t, c, "{a}1", client.LookupTag("supi", "7"), client.Tags("slice", slices...))
	put(t, c, "{b}2", client.LookupTag("supi", "7"))
	folder := s.backUp()
	put(t, c, "{a}1", client.LookupTag("supi", "8"))
	s.restore(folder)

	c = rigtest.Dial(t, client.Options{Addrs: s.Config.Voters[0]})
	expectFound(t, c, client.ByLookupOnly("supi", "7"), "{a}1 {b}2")
	expectFound(t, c, client.ByLookupOnly("supi", "8"), "")
	expectFound(t, c, client.Equal("slice", "99"), "{a}1")
	put(t, c, "{a}1")
	s.Await("the unused lookup is swept", func() error {
		return rig.Says(fmt.Sprint(s.do("LOOKUP.KEYS", "7", "supi", "ONLY").Val()), "[{b}2]")
	})
}

func TestALossyRecoverRepairsLookups(t *testing.T) {
	p := newGuardedFleet(t)
	put(t, p.dial(), "{b}back", client.LookupTag("supi", "a"))
	backups := p.backUp(0)
	put(t, p.dial(), "{b}back")
	put(t, p.dial(), "{a}live", client.LookupTag("supi", "b"))
	raw := p.dial().Raw()
	p.Await("the unused lookup is swept", func() error {
		reply, _ := raw.Read(t.Context(), [][]byte{[]byte("LOOKUP.KEYS"), []byte("a"), []byte("supi"), []byte("ONLY")})
		return rig.Says(string(reply), "*0\r\n")
	})
	p.goBack(backups)
	p.recover()
	expectFound(t, p.dial(), client.ByLookupOnly("supi", "a"), "{b}back")
	expectFound(t, p.dial(), client.ByLookupOnly("supi", "b"), "{a}live")
}

func TestASearchNeedsJustItsOwnGroupsAndFailsWithoutOne(t *testing.T) {
	t.Parallel()
	s := newSite(t, rig.Options{Groups: 2})
	c := rigtest.Dial(t, client.Options{Addrs: s.Config.Voters[0]})
	const common = 70 // more than a lookup lists
	for i := range common {
		put(t, c, fmt.Sprint("ue:", i), client.IfAbsent(), client.LookupTag("amf", "b"))
	}
	put(t, c, "{b}1", client.LookupTag("supi", "b"))
	byAMF := client.Filter{Where: client.ByLookupOnly("amf", "b")}
	if n, err := c.Count(t.Context(), byAMF); n != common {
		t.Errorf("a common value counts %d sessions, with the error %v", n, err)
	}
	if found, err := c.Find(t.Context(), byAMF, 5); len(found) != 5 {
		t.Errorf("a search for 5 finds %d, with the error %v", len(found), err)
	}

	put(t, c, "{b}lookup", client.LookupTag("gpsi", "b"))
	put(t, c, "{a}plain", client.Tag("gpsi", "b"))
	expectFound(t, c, client.ByLookup("gpsi", "b"), "{a}plain {b}lookup")
	if _, err := client.Bytes(c).Remove(t.Context(), "{b}lookup"); err != nil {
		t.Fatal(err)
	}

	rig.Kill(s.voters[1]...)
	expectFound(t, c, client.And(client.NotEqual("amf", "b"), client.ByLookupOnly("supi", "b")), "{b}1")
	if n, err := c.Count(t.Context(), client.Filter{Prefix: "{b}"}); n != 1 {
		t.Errorf("a hash tag counts %d sessions, with the error %v", n, err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if found, err := c.Find(ctx, byAMF, 0); found != nil || !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("without a group, a search finds %d sessions, with the error %v", len(found), err)
	}
}

func TestPutsMakeEventsAndCanSetTimersAndADate(t *testing.T) {
	t.Parallel()
	s := newSite(t, rig.Options{})
	ctx, c := t.Context(), rigtest.Dial(t, client.Options{Addrs: s.Config.Voters[0]})
	store := client.Bytes(c)
	must(t, c.SubscribeEvents(ctx, "all", client.Selection{}))
	id := client.ID(fmt.Sprint(time.Now().UnixMilli(), "-request"))
	first := put(t, c, "ue", id, client.Digest("request"), client.LookupTag("supi", "7"))
	if again := put(t, c, "ue", id, client.Digest("request"), client.LookupTag("supi", "8")); again != first {
		t.Errorf("the repeat of version %d gives %d", first, again)
	}
	_, err := store.Patch(ctx, "ue", 0, client.Diff([]byte("attached"), []byte("detached")), client.IfVersion(first))
	must(t, err)
	_, err = store.Remove(ctx, "ue")
	must(t, err)
	put(t, c, "ue", client.SetTimer(client.Timer{Name: "t3512", After: time.Millisecond}))

	var got []string
	done := errors.New("done")
	err = store.ConsumeEvents(ctx, client.EventConsumer[[]byte]{Name: "all", Handle: func(_ context.Context, e client.Event[[]byte]) error {
		got = append(got, fmt.Sprintf("%s %s", e.Kind, e.Value))
		if e.Kind == client.TimerFired {
			put(t, c, "ue", client.ExpiresAt(time.Now().Add(50*time.Millisecond)))
		} else if e.Kind == client.Expired {
			return done
		}
		return nil
	}})
	if !errors.Is(err, done) {
		t.Fatal(err)
	}
	expectText(t, strings.Join(got, ", "), "created attached, updated detached, deleted detached, created attached", "timer attached", "expired attached")
}

func TestAStockClientSearchesThroughTheProxy(t *testing.T) {
	t.Parallel()
	s := newSite(t, rig.Options{Groups: 2})
	addr := "127.0.0.1:" + strconv.Itoa(rigtest.Ports(t, 1))
	proxy := exec.CommandContext(t.Context(), s.Binary, "proxy", "--dir", s.Config.Dir, "--listen", addr, "--db", "0=amf:")
	proxy.Stderr = t.Output()
	rigtest.Spawn(t, proxy)
	stock := redis.NewClient(&redis.Options{Addr: addr, ReadTimeout: -1})
	defer stock.Close()
	s.Await("the proxy listens", func() error { return stock.Ping(t.Context()).Err() })
	do := func(format string, args ...any) any {
		t.Helper()
		var words []any
		for word := range strings.FieldsSeq(fmt.Sprintf(format, args...)) {
			words = append(words, word)
		}
		reply, err := stock.Do(t.Context(), words...).Result()
		must(t, err)
		return reply
	}
	expect := func(got any, want string) {
		t.Helper()
		if fmt.Sprint(got) != want {
			t.Errorf("got %v, want %s", got, want)
		}
	}
	find := func(options string) (found []any) {
		for cursor, more := any("0"), true; more; more = cursor != "0" {
			page := do("SESSION.FIND - %v COUNT 1 %s", cursor, options).([]any)
			for _, description := range page[1].([]any) {
				found = append(found, description.([]any)[:2]...)
			}
			cursor = page[0]
		}
		return found
	}

	put(t, rigtest.Dial(t, client.Options{Addrs: s.Config.Voters[0]}), "smf:{a}1", client.LookupTag("supi", "7"), client.Tag("dnn", "ims"))
	do("SESSION.PUT {a}1 one TAG dnn ims TAG dnn web LOOKUP supi 7 %v", do("LOOKUP.RESERVE 7 supi {a}1"))
	do("SESSION.PUT {a}2 two TAG dnn web")
	do("SESSION.PUT {b}3 three TAG dnn ims")
	do("SESSION.PATCH {b}3 0 SPLICE 0 2 f")
	expect(find("WHERE EQ dnn ims WITHVALUES"), "[{b}3 free {a}1 one]")
	expect(find("PREFIX {a}"), "[{a}1 <nil> {a}2 <nil>]")
	expect(find("WHERE AND 2 NOT KEY {a}1 GT dnn j"), "[{a}2 <nil>]")
	expect(do("LOOKUP.KEYS 7 supi"), "[{a}1]")
	expect(do("SESSION.DESCRIBE {a}1").([]any)[6], "[dnn ims dnn web supi 7]")
	do("SESSION.REMOVE {a}2")
	expect(do("SESSION.COUNT - 0"), "[0 2]")
	expect(do("SESSION.COUNT - 0 PREFIX {a}"), "[0 1]")
	do("SESSION.PATCH {b}3 0 TAG supi 7")
	expect(do("LOOKUP.KEYS 7 supi"), "[{b}3 {a}1]")
	expect(do("LOOKUP.KEYS 7 supi PREFIX {b}"), "[{b}3]")
	expect(do("LOOKUP.KEYS 7 supi ONLY"), "[{a}1]")

	// A cluster client routes the same commands by itself.
	must(t, s.do("SESSION.PUT", "amf:{a}4", "four", "LOOKUP", "supi", "b", s.do("LOOKUP.RESERVE", "b", "supi", "amf:{a}4").Val()).Err())
	expect(s.do("LOOKUP.KEYS", "b", "supi", "ONLY").Val(), "[amf:{a}4]")
	expect(s.do("SESSION.COUNT", "amf:{a}", 0, "PREFIX", "amf:{a}").Val(), "[0 2]")
}
