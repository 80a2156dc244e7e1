package main

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"example.com/muster/client"
)

// Standing sessions are never created or deleted, so every listing must have them all. Half keep changing their values and tags,
// within the filters. The rest are written once, so that only snapshots carry them through the faults.
const (
	standingPrefix = "s:k:"
	standing       = 5000
)

var standingFences [standing]any

func standingKey(i int) string { return fmt.Sprint(standingPrefix, i) }

// A Listing is one whole listing, search or count of sessions that were all there throughout.
type Listing struct {
	How      string
	Promises []int
	From, To float64
	// Seen has how often each came. A count has only Count, which must be their number.
	Seen  []uint8
	Count int64
	// Counted marks a count, and Once a listing that promises no repeats.
	Counted, Once bool
	Strangers     []string
}

func (v *verdict) judgeListings() {
	for _, l := range v.Listings {
		var missing, twice int64
		for _, n := range l.Seen {
			missing, twice = missing+oneIf(n == 0), twice+oneIf(n > 1 && l.Once)
		}
		right := missing+twice == 0 && len(l.Strangers) == 0
		if l.Counted {
			right = l.Count == int64(len(l.Seen))
		}
		v.rule(l.Promises, right, "%s, from %.3fs to %.3fs: of %d, %d were missing and %d came twice, with %d strangers, or it counted %d",
			l.How, l.From, l.To, len(l.Seen), missing, twice, len(l.Strangers), l.Count)
	}
}

// record takes in keys, descriptions or counts. Each key is to be the prefix and a number.
func (l Listing) record(prefix string, want int, found []any) {
	l.To, l.Seen = now(), make([]uint8, want)
	for _, x := range found {
		key := cmp.Or(text(x), text(item(x, 0)))
		if n, isCount := x.(int64); isCount {
			l.Counted, l.Count = true, l.Count+n
		} else if i, err := strconv.Atoi(strings.TrimPrefix(key, prefix)); err == nil && i < want {
			l.Seen[i]++
		} else {
			l.Strangers = append(l.Strangers, key)
		}
	}
	if loss := losing.Load(); loss != nil && loss.Groups != nil { // a restore keeps every standing session
		for i := range l.Seen {
			if l.Counted {
				return
			} else if mayHaveLost(standingKey(i), -1) {
				l.Seen[i] = 1
			}
		}
	}
	add(&rec.Listings, l)
}

// spread runs do for each of so many items, on several callers.
func spread(n int, do func(c *caller, i int)) {
	var next atomic.Int64
	inEach(make([]int, 64), func(int) {
		c := newCaller("app")
		defer c.close()
		for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
			do(c, i)
		}
	})
}

func plantStandingSessions() {
	ctx, cancel := patiently()
	defer cancel()
	batch := anyStore().Batch()
	for i := range standing {
		batch.Create(standingKey(i), "standing", []byte("value"), client.Tag("c", "yes"), client.Tag("n", "500"), client.Tag("side", "l"))
	}
	for i, written := range batch.Send(ctx) {
		must(written.Err)
		standingFences[i] = written.Fence
	}
}

// churn also writes sessions that no filter selects, and that expire.
func churn(c *caller) {
	i, other := 1+2*rand.N(standing/2), fmt.Sprint("s:t:", rand.N(500))
	c.insist(2, standingKey(i), "SESSION.UPDATE", standingKey(i), fmt.Sprint(standingFences[i]), noise[:rand.N(400)], "TAG", "n", fmt.Sprint(100+rand.N(800)), "TAG", "side", pick("l", "r"))
	c.insist(2, other, "SESSION.PUT", other, "x", "TAG", "c", "no", "TAG", "n", fmt.Sprint(900+rand.N(99)), "TTL", fmt.Sprint(1+rand.N(20000)))
}

// inEveryGroup follows the reference: it ends once it has finished every anchor of one reply, and returns those. It returns nil after an error.
func inEveryGroup(c *caller, visit func(anchor string) (last any)) []string {
	finished := map[string]bool{}
	for range 100 {
		all := anchors(c)
		for _, anchor := range all {
			if finished[anchor] {
				continue
			}
			r := visit(anchor)
			expect(p(46, 252), word(r) == "" || !decided(r) || word(r) == "STALE" && rec.Moving || lossHasBegun(), "a command with an anchor got %v", r)
			if finished[anchor] = word(r) == ""; word(r) != "" && word(r) != "STALE" {
				return nil
			}
		}
		if len(all) > 0 && !slices.ContainsFunc(all, func(anchor string) bool { return !finished[anchor] }) {
			return all
		}
		sleep(0.1)
	}
	return nil
}

// followCursor pages slowly, so that failovers meet its cursor.
func followCursor(words []string, call func(words ...string) any) (found []any, last any) {
	words, at := slices.Clone(words), 2-oneIf(words[0] == "SCAN")
	for {
		r := call(words...)
		if word(r) != "" {
			return nil, r
		}
		if n, isCount := item(r, 1).(int64); isCount {
			found = append(found, n)
		}
		if found, words[at] = append(found, items(item(r, 1))...), fmt.Sprint(item(r, 0)); words[at] == "0" {
			return found, r
		}
		sleep(pick(0.01, 0.1))
	}
}

func anyFilter() string {
	return pick("WHERE EQ c yes", "WHERE AND 2 GE n 100 LT n 900", "WHERE OR 2 EQ side l EQ side r", "WHERE NOT NE c yes", "OWNER standing")
}

func listByCommands(c *caller) {
	words := strings.Fields(pick("SESSION.LIST . 0 TAG c yes COUNT 400", "SESSION.LIST . 0 OWNER standing COUNT 400", "SESSION.SCAN . 0 MATCH s:k:* COUNT 400",
		"SESSION.FIND . 0 PREFIX s: COUNT 400 "+anyFilter(), "SESSION.COUNT . 0 PREFIX s: "+anyFilter()))
	l, byAnchor := Listing{How: fmt.Sprint(words), Promises: p(56, 137, 252, 254, 255), From: now(), Once: true}, map[string][]any{}
	all := inEveryGroup(c, func(anchor string) (last any) {
		words[1] = anchor
		byAnchor[anchor], last = followCursor(words, func(words ...string) any { return c.insist(patience, anchor, words...) })
		return last
	})
	var found []any
	for _, anchor := range all {
		found = append(found, byAnchor[anchor]...)
	}
	if all != nil {
		l.record(standingPrefix, standing, found)
	}
}

func listByGoClient() {
	ctx, cancel := patiently()
	defer cancel()
	c, l := pick(goClients[:]...), Listing{How: pick("List", "Find", "Count"), Promises: p(72, 280), From: now()}
	filter := client.Filter{Prefix: "s:", Where: pick(client.Equal("c", "yes"), client.And(client.AtLeast("n", "100"), client.Less("n", "900")))}
	var infos []client.Info
	var found []any
	var err error
	switch l.Once = l.How == "Find" || !rec.Moving; l.How {
	case "List":
		for info, failed := range c.List(ctx, filter) {
			infos, err = append(infos, info), errors.Join(err, failed)
		}
	case "Find":
		infos, err = c.Find(ctx, filter, 0)
	default:
		var n int64
		n, err = c.Count(ctx, filter)
		found = []any{n}
	}
	for _, info := range infos {
		found = append(found, info.Key)
	}
	if err == nil {
		l.record(standingPrefix, standing, found)
	}
}

// listByProxy takes its turn of the proxy's listings. It keeps a cursor through errors, and from one connection and one proxy to the next.
func listByProxy(forms ...string) (step func()) {
	c, turn := &program{database: 2}, 0
	return func() {
		turn++
		words := strings.Fields(strings.Replace(forms[turn%len(forms)], "FILTER", anyFilter(), 1))
		l := Listing{How: fmt.Sprint(words, " through the proxy"), Promises: p(84, 290), From: now(), Once: words[0] == "KEYS"}
		call := func(words ...string) (r any) {
			await(patience, func() bool { r = c.exchange(patience, words)[0]; return word(r) == "" || stopping.Load() })
			return r
		}
		var found []any
		var last any
		switch words[0] {
		case "KEYS":
			last = call(words...)
			found = items(last)
		case "DBSIZE":
			last = call(words...)
			found = []any{last}
		default:
			found, last = followCursor(words, call)
		}
		if word(last) == "" {
			l.record("", standing, found)
		}
	}
}

// listBetweenWrites pipelines a listing between the writes that create some keys, and the one that deletes them.
func listBetweenWrites(c *program) {
	const keys = 8
	prefix, l := fmt.Sprint(serials.Add(1), ":"), Listing{How: "KEYS amid a pipeline", Promises: p(83, 84), From: now(), Once: true}
	commands, remove := increments(prefix, keys), []string{"DEL"}
	for _, words := range commands {
		remove = append(remove, words[1])
	}
	replies := c.exchange(patience, append(commands, []string{"KEYS", prefix + "*"}, remove)...)
	if word(replies[keys]) != "" {
		return
	}
	found := items(replies[keys])
	for i, r := range replies[:keys] {
		if r != int64(1) { // it was not applied, so it comes twice if it is listed
			found = append(found, remove[i+1])
		}
	}
	l.record(prefix, keys, found)
}

// listAndFenceSlowly is a user with prefixes whose slow listings, and whose fences, may fail only for lack of time, or in an overload.
func listAndFenceSlowly() (step func()) {
	const sessions = 90
	tap := &shedTap{}
	c, err := dialTapped(client.Options{}, tap)
	must(err)
	name, turn := fmt.Sprint("a:tenant", serials.Add(1), ":"), 0
	ctx, cancel := patiently()
	defer cancel()
	batch := client.Bytes(c).Batch()
	for i := range sessions {
		batch.Create(fmt.Sprint(name, i), name+"0", nil)
	}
	for _, written := range batch.Send(ctx) {
		must(written.Err)
	}
	return func() {
		ctx, cancel := patiently()
		defer cancel()
		l, gap := Listing{How: "a slow List", Promises: p(72, 280), From: now()}, pick(0, 0.02, 0.05)
		var found []any
		var err error
		asked := now()
		for info, failed := range c.List(ctx, client.Filter{Owner: fmt.Sprint(name, turn)}) {
			if found, err = append(found, info.Key), failed; err != nil {
				break
			}
			sleep(gap)
			asked = now()
		}
		if expect(p(72, 280), err == nil || mayGiveUp(ctx, err, asked, tap), "a slow listing failed after a wait of %.1f s: %v", now()-asked, err); err == nil {
			l.record(name, sessions, found)
		}
		for range 10 {
			for done := false; !done && !stopping.Load(); sleep(0.02) {
				ctx, cancel := patiently()
				from := now()
				_, err := c.FenceOwner(ctx, fmt.Sprint(name, turn), client.Fencing{Heirs: []string{fmt.Sprint(name, turn+1)}, TTL: 20 * time.Second})
				expect(p(144, 281), err == nil || mayGiveUp(ctx, err, from, tap), "FenceOwner failed after %.1f s, with time left: %v", now()-from, err)
				done = err == nil
				cancel()
			}
			turn++
		}
	}
}
