//go:build full

package client_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/store/keyspace"
)

// The client's bugs have been where two features meet. So this makes random writes (modelwrites_test.go) by every way
// of sending one, loses some of the replies, and compares each outcome and every kind of read with a map.
// To repeat one seed, give its name to -run.
func TestRandomCallsAgreeWithAPlainModel(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			m := newModel(t, seed)
			m.run(m.stage.connect(t, client.Options{}), connect, nil)
		})
	}
}

// No reply is lost here. One client is idle through all the moves, and then consumes the events.
func TestRandomCallsAgreeWithAPlainModelThroughMoves(t *testing.T) {
	f, _, dial := ownFleet(t)
	m, idle := newModel(t, 8), dial()
	groupOf := map[string]int{inGroup1: 1}
	m.run(dial(), func() *client.Client { return idle }, func() {
		hashTag := pick(m, inGroup0, inGroup1, "{c}")
		groupOf[hashTag] ^= 1
		m.history = append(m.history, "move "+hashTag)
		f.MustRun("move", "--key", hashTag, "--to", fmt.Sprint(groupOf[hashTag]))
	})
}

func newModel(t *testing.T, seed uint64) *model {
	return &model{t: t, random: rand.New(rand.NewPCG(seed, 0)), prefix: unique("model"), stage: &stage{script: &script{}}, records: records{}, counters: map[string]int{}}
}

// run makes its calls through c. Its consumers dial, since a stage cannot relay notices.
func (m *model) run(c *client.Client, dial func() *client.Client, move func()) {
	ctx := m.t.Context()
	m.client, m.store = c, client.Bytes(c)
	must(0, c.SubscribeEvents(ctx, m.prefix, client.Selection{Prefix: m.prefix, Kinds: []client.EventKind{client.Created}}))
	defer c.UnsubscribeEvents(ctx, m.prefix)
	must(0, c.Subscribe(ctx, m.prefix))
	defer c.Unsubscribe(ctx, m.prefix)
	writes := []func(){m.writeDirectly, m.writeDirectly, m.writeInPipeline, m.writeInBatch, m.writeInTransaction, m.modify, m.passOn}
	for step := range 200 {
		pick(m, writes...)()
		if m.oneIn(5) {
			pick(m, m.writeRaw, m.writeRaw, m.expire)()
		}
		if move != nil && step%25 == 12 {
			move()
		}
		m.checkSessions()
		pick(m, m.checkLookup, m.checkSearch, m.checkTimers, m.checkRaw)()
	}
	direct := dial()
	defer direct.Close()
	m.checkEvents(direct)
	m.checkExpiries(direct)
}

type model struct {
	t        *testing.T
	random   *rand.Rand
	prefix   string // of all its names
	stage    *stage
	client   *client.Client
	store    *client.Store[[]byte]
	records  records
	created  []client.Info  // the key and version of each new session
	expired  []client.Info  // and of each that has expired
	counters map[string]int // the plain keys
	history  []string
}

type records map[string]*record

type record struct {
	client.Stamp
	owner, value string
	hours        int // of its TTL, or zero
	tags         map[string][]string
	aliases      []string
	timers       []string
	bequeathed   bool // it has come from a fenced owner
}

func (rs records) clone() records {
	copies := records{}
	for key, r := range rs {
		copies[key] = new(*r)
		copies[key].tags = maps.Clone(r.tags) // its slices are never changed in place
	}
	return copies
}

func (rs records) keysWhere(holds func(*record) bool) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(rs)), func(key string) bool { return !holds(rs[key]) })
}

func (rs records) carriersOf(alias string) []string {
	return rs.keysWhere(func(r *record) bool { return slices.Contains(r.aliases, alias) })
}

func plus(set []string, more ...string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(set, more))))
}

func minus(set []string, member string) []string {
	return slices.DeleteFunc(slices.Clone(set), func(other string) bool { return other == member })
}

func pick[V any](m *model, choices ...V) V { return choices[m.random.IntN(len(choices))] }

func (m *model) oneIn(n int) bool { return m.random.IntN(n) == 0 }

func (m *model) keysIn(hashTags ...string) (keys []string) {
	for _, hashTag := range hashTags {
		keys = append(keys, m.prefix+hashTag+"1", m.prefix+hashTag+"2", m.prefix+hashTag+"3")
	}
	m.random.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
	return keys
}

func (m *model) keys() []string { return m.keysIn(inGroup0, inGroup1) }
func (m *model) alias() string  { return m.prefix + pick(m, inGroup0, inGroup1) + pick(m, "ip1", "ip2") }
func (m *model) supi() string   { return m.prefix + pick(m, inGroup0, inGroup1, "{c}") }
func (m *model) owner() string  { return m.prefix + pick(m, "smf1", "smf2") }

func (m *model) fail(format string, args ...any) {
	m.t.Helper()
	m.t.Fatalf("%s, after\n%s", fmt.Sprintf(format, args...), strings.Join(m.history[max(len(m.history)-8, 0):], "\n"))
}

func (m *model) same(what string, got, want any) {
	m.t.Helper()
	if fmt.Sprint(got) != fmt.Sprint(want) {
		m.fail("%s gave %+v, want %+v", what, got, want)
	}
}

// expect requires one of some errors, or none if there are none.
func (m *model) expect(err error, oneOf ...error) {
	m.t.Helper()
	if (err != nil || len(oneOf) > 0) && !slices.ContainsFunc(oneOf, func(want error) bool { return errors.Is(err, want) }) {
		m.fail("got the error %v, want one of %v", err, oneOf)
	}
}

func (m *model) checkSession(key string, s client.Session[[]byte], err error) {
	m.t.Helper()
	want := m.records[key]
	if want == nil {
		m.expect(err, client.ErrNotFound)
		return
	}
	m.expect(err)
	got := record{s.Stamp, s.Owner, string(s.Value), int(s.TTL.Round(time.Hour).Hours()), map[string][]string{}, nil, want.timers, want.bequeathed}
	for _, name := range plus(slices.Collect(maps.Keys(s.Tags)), slices.Collect(maps.Keys(s.MoreTags))...) {
		got.tags[name] = plus(s.TagValues(name))
	}
	got.aliases = slices.DeleteFunc(plus(s.Aliases), func(alias string) bool { return keyspace.LookupOf([]byte(alias)) != nil })
	m.same(key, got, *want)
	m.same("the key and its number of lookups", []any{s.Key, len(s.Aliases) - len(got.aliases)}, []any{key, len(want.tags["supi"])})
}

func (m *model) checkSessions() {
	keys := m.keys()
	for i, found := range m.store.GetMany(m.t.Context(), keys...) {
		m.checkSession(keys[i], found.Session, found.Err)
	}
}

func (m *model) checkLookup() {
	alias := m.alias()
	found, err := m.store.Lookup(m.t.Context(), alias)
	m.checkSession(strings.Join(m.records.carriersOf(alias), ""), found, err)
}

func (m *model) checkTimers() {
	key := m.keys()[0]
	timers, err := m.store.Timers(m.t.Context(), key)
	if m.records[key] == nil {
		m.expect(err, client.ErrNotFound)
		return
	}
	var names []string
	for _, timer := range must(timers, err) {
		names = plus(names, timer.Name)
	}
	m.same("Timers", names, m.records[key].timers)
}

func (m *model) checkRaw() {
	key, want := m.keys()[0], "$-1\r\n"
	if r := m.records[key]; r != nil {
		want = fmt.Sprintf("$%d\r\n%s\r\n", len(r.value), r.value)
	}
	m.same("GET", string(must(m.client.Raw().Read(m.t.Context(), wordsOn("GET KEY", key)))), want)
}

func (m *model) condition(depth int) (client.Condition, func(*record) bool) {
	has := func(name string, test func(string) bool) func(*record) bool {
		return func(r *record) bool { return slices.ContainsFunc(r.tags[name], test) }
	}
	supi, cell := m.supi(), pick(m, cellNames...)
	switch m.random.IntN(3 + 2*depth) {
	case 0:
		return client.ByLookupOnly("supi", supi), has("supi", func(v string) bool { return v == supi })
	case 1:
		return client.Equal("cell", cell), has("cell", func(v string) bool { return v == cell })
	case 2:
		return client.Greater("cell", cell), has("cell", func(v string) bool { return v > cell })
	}
	a, holdsA := m.condition(depth - 1)
	b, holdsB := m.condition(depth - 1)
	switch m.random.IntN(3) {
	case 0:
		return client.And(a, b), func(r *record) bool { return holdsA(r) && holdsB(r) }
	case 1:
		return client.Or(a, b), func(r *record) bool { return holdsA(r) || holdsB(r) }
	}
	return client.Not(a), func(r *record) bool { return !holdsA(r) }
}

func (m *model) checkSearch() {
	ctx := m.t.Context()
	where, holds := m.condition(m.random.IntN(3))
	filter := client.Filter{Prefix: m.prefix + pick(m, "", inGroup0), Owner: pick(m, "", "", m.owner()), Where: where}
	want := m.records.keysWhere(func(r *record) bool { return holds(r) && (filter.Owner == "" || filter.Owner == r.owner) })
	want = slices.DeleteFunc(want, func(key string) bool { return !strings.HasPrefix(key, filter.Prefix) })
	var found, listed []string
	for _, s := range must(m.store.Find(ctx, filter, 0)) {
		m.checkSession(s.Key, s, nil)
		found = append(found, s.Key)
	}
	for info, err := range m.client.List(ctx, filter) {
		listed = append(listed, must(info, err).Key)
	}
	slices.Sort(listed)
	m.same(fmt.Sprint("Find, List, Count and Find of one with ", filter),
		[]any{found, listed, must(m.client.Count(ctx, filter)), len(must(m.client.Find(ctx, filter, 1)))},
		[]any{want, want, len(want), min(len(want), 1)})
}

func (m *model) checkEvents(direct *client.Client) {
	ctx, cancel := context.WithTimeout(m.t.Context(), time.Minute)
	defer cancel()
	tick := checklist(m.created)
	m.expect(client.Bytes(direct).ConsumeEvents(ctx, client.EventConsumer[[]byte]{Name: m.prefix, Handle: func(_ context.Context, e client.Event[[]byte]) error {
		return tick(e.Info)
	}}), errAllHaveCome)
}

func (m *model) checkExpiries(direct *client.Client) {
	ctx, cancel := context.WithTimeout(m.t.Context(), time.Minute)
	defer cancel()
	tick := checklist(m.expired)
	m.expect(client.Bytes(direct).Consume(ctx, client.Consumer[[]byte]{Name: m.prefix, Prefix: m.prefix, Expired: func(_ context.Context, s client.Session[[]byte]) error {
		return tick(s.Info)
	}}), errAllHaveCome)
}

var errAllHaveCome = errors.New("all have come")

// checklist returns a function that takes events, and fails at a strange one or after the last.
func checklist(all []client.Info) func(client.Info) error {
	due := slices.Clone(all)
	return func(e client.Info) error {
		isIt := func(info client.Info) bool { return info.Key == e.Key && info.Version == e.Version }
		if !slices.ContainsFunc(all, isIt) {
			return fmt.Errorf("no call made %+v", e)
		} else if due = slices.DeleteFunc(due, isIt); len(due) == 0 {
			return errAllHaveCome
		}
		return nil
	}
}
