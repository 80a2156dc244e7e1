package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"example.com/muster/client"
)

// The pools are small, so that each value passes through many sessions, and a take often finds none.
const (
	poolSize       = 40
	poolQuarantine = 5 // seconds
)

// A Lease is one session's time with a pool's value.
type Lease struct {
	Alias, Key string
	// Taken and Created are after the answers to the take and to the create.
	Taken, Created float64
	// Seen is before the last read that found the alias on the session, and Ended before the first attempt to delete it.
	Seen, Ended float64
}

// A taker gets a value for a key in one of three ways. It returns the value, and a function that creates the session, or nil.
type taker func(pool, key string) (value string, create func() bool)

func takeByCommands(c *caller) taker {
	return func(pool, key string) (string, func() bool) {
		words := []string{"POOL.TAKE", pool, key, "ID", newID()}
		r := c.insist(resend/2, pool, words...)
		if len(items(r)) != 3 {
			return "", nil
		}
		if again := c.insist(1, pool, words...); word(again) == "" {
			expect(p(40), fmt.Sprint(again) == fmt.Sprint(r) || lossHasBegun(), "%v got %v and then %v", words, r, again)
		}
		return text(item(r, 0)), func() bool {
			return word(c.insist(resend, key, "SESSION.CREATE", key, "owner", "value", "ALIAS", text(item(r, 1)), text(item(r, 2)), "ID", newID())) == ""
		}
	}
}

func takeThroughProxy(c *program) taker {
	return func(pool, key string) (string, func() bool) {
		key = strings.TrimPrefix(key, "a:")
		r := item(c.exchange(resend, []string{"POOL.TAKE", strings.TrimPrefix(pool, "a:"), key}), 0)
		if len(items(r)) != 3 {
			return "", nil
		}
		return text(item(r, 0)), func() bool {
			return len(items(item(c.exchange(resend, []string{"SESSION.CREATE", key, "owner", "value", "ALIAS", text(item(r, 1)), text(item(r, 2))}), 0))) == 2
		}
	}
}

func takeThroughGo(c *client.Client) taker {
	return func(pool, key string) (string, func() bool) {
		ctx, cancel := patiently()
		defer cancel()
		taken, err := c.Pool(pool).TakeAhead(ctx, key)()
		if err != nil {
			return "", nil
		}
		return taken.Value, func() bool {
			ctx, cancel := patiently()
			defer cancel()
			_, err := client.Bytes(c).Create(ctx, key, "owner", []byte("value"), taken.Option())
			return err == nil
		}
	}
}

// usePools starts takers on a pool in each group. The function that it returns, once the load has stopped, ends all their sessions and awaits the values.
func usePools() (awaitValues func()) {
	var pools, keys []string
	for g := range w.groups {
		pool := bulkKeyIn(g, "pool")
		pools = append(pools, pool)
		r := newCaller("app").insist(patience, pool, "POOL.CREATE", pool, "1", fmt.Sprint(poolSize), "QUARANTINE", fmt.Sprint(poolQuarantine*1000))
		expect(p(420), r == "OK", "POOL.CREATE got %v", r)
		for _, take := range []taker{takeByCommands(newCaller("app")), takeThroughProxy(&program{}), takeThroughGo(dial(client.Options{}))} {
			every(0.3, holdValues(pool, take, &keys))
		}
	}
	return func() {
		spread(len(keys), func(c *caller, i int) { endSession(c, keys[i]) })
		c := newCaller("app")
		var r any
		allFree := await(60+poolQuarantine, func() bool {
			return !slices.ContainsFunc(pools, func(pool string) bool {
				r = c.insist(1, pool, "POOL.INFO", pool)
				return number(item(r, 1)) != poolSize
			})
		})
		expect(p(422), allFree, "a minute after its last session had ended, POOL.INFO got %v", r)
	}
}

func endSession(c *caller, key string) {
	if found := c.insist(patience, key, "SESSION.GET", key); len(items(found)) > 0 {
		c.insist(resend, key, "SESSION.DELETE", key, fmt.Sprint(item(found, 3)), "ID", newID())
	}
}

// holdValues drops some values unused, as a taker that crashes would, and uses others so late that the sweeper is just revoking them.
func holdValues(pool string, take taker, keys *[]string) (step func()) {
	type waiting struct {
		Lease
		create func() bool
		due    float64
	}
	c := newCaller("app")
	var taken []waiting
	var held []int // in rec.Leases
	edit := func(i int, change func(*Lease)) Lease {
		recMu.Lock()
		defer recMu.Unlock()
		change(&rec.Leases[i])
		return rec.Leases[i]
	}
	return func() {
		key := bulkKeyIn(rand.N(w.groups), "lease")
		if value, create := take(pool, key); create != nil && chance(0.9) {
			expect(p(420), atoi(value) >= 1 && atoi(value) <= poolSize, "%s gave %q", pool, value)
			add(keys, key)
			lease := Lease{Alias: pool + "@pool:" + value, Key: key, Taken: now(), Ended: math.MaxFloat32}
			taken = append(taken, waiting{lease, create, now() + pick(0, 0, 0, 8+12*rand.Float64())})
		}
		taken = slices.DeleteFunc(taken, func(t waiting) bool {
			due := t.due <= now()
			if due && t.create() {
				t.Created = now()
				recMu.Lock()
				defer recMu.Unlock()
				held, rec.Leases = append(held, len(rec.Leases)), append(rec.Leases, t.Lease)
			}
			return due
		})
		if len(held) == 0 {
			return
		}
		i, sent := rand.N(len(held)), now()
		lease := edit(held[i], func(*Lease) {})
		if r := c.insist(1, lease.Key, "SESSION.DESCRIBE", lease.Key, "ALIAS", lease.Alias); word(r) == "" {
			expect(p(420), r != nil || lossHasBegun(), "the session of %+v does not carry its value", lease)
			if r != nil {
				edit(held[i], func(l *Lease) { l.Seen = sent })
			}
		}
		if i >= 3 { // the first ones stay to the end
			edit(held[i], func(l *Lease) { l.Ended = now() })
			endSession(c, lease.Key)
			held = slices.Delete(held, i, i+1)
		}
	}
}

// certainTimes returns those in which a session had its value. One that a loss may have taken counts again once it has been seen.
func (v *verdict) certainTimes(l Lease) (times [][2]float64) {
	for _, loss := range v.Losses {
		if l.Taken < loss.To {
			return those([][2]float64{{l.Created, min(l.Ended, loss.From)}, {max(l.Created, loss.To), l.Seen}}, func(t [2]float64) bool { return t[0] < t[1] })
		}
	}
	return [][2]float64{{l.Created, l.Ended}}
}

func (v *verdict) judgeLeases() {
	byAlias := map[string][]Lease{}
	for _, l := range v.Leases {
		for _, other := range byAlias[l.Alias] {
			for _, one := range v.certainTimes(l) {
				for _, two := range v.certainTimes(other) {
					v.rule(p(420), one[1] < two[0] || two[1] < one[0], "two sessions had one value: %+v and %+v", other, l)
				}
			}
			if len(v.Losses) == 0 { // other was created first
				v.rule(p(421), l.Created >= other.Ended+poolQuarantine, "%+v came within the quarantine after %+v", l, other)
			}
		}
		byAlias[l.Alias] = append(byAlias[l.Alias], l)
	}
}

// countUsage adds to three counters under a session's fence, and under the one before it.
func countUsage(group int, c *caller) (step func()) {
	var key string
	var stale, fence, count int64
	return func() {
		if fence == 0 {
			key, stale, count = bulkKeyIn(group, "usage"), 0, 0
			fence = number(item(c.insist(resend, key, "SESSION.CREATE", key, "owner", "", "ID", newID()), 1))
			return
		}
		if chance(0.1) {
			stale, fence = fence, number(item(c.insist(resend, key, "SESSION.HANDOVER", key, fmt.Sprint(fence), "owner", "ID", newID()), 1))
			return
		}
		given := pick(fence, fence, stale)
		words := append(atomicOf([]string{"INCRBY", key + "n", "1"}, []string{"HINCRBY", key + "h", "up", "2"},
			[]string{"HINCRBY", key + "h", "down", "3"}, []string{"SESSION.PATCH", key, fmt.Sprint(given)}), "ID", newID())
		if given == fence {
			count++
		}
		until := now() + resend
		for range 2 { // the second is a repeat
			r := c.insist(until-now(), key, words...)
			if !decided(r) || word(r) == "TOOLATE" {
				fence = 0
				return
			}
			sums := [3]int64{number(item(r, 0)), number(item(r, 1)), number(item(r, 2))}
			expect(p(423), given == fence && sums == [3]int64{count, 2 * count, 3 * count} || given != fence && word(r) == "FENCED", "after %d counts, %v got %v", count, words, r)
		}
	}
}

func pools(seconds float64) {
	var awaitValues func()
	amidMoves(func() {
		lightLoad(0.2)
		awaitValues = usePools()
		for g := range w.groups {
			every(0.05, countUsage(g, newCaller("app")))
		}
	}, faultsAmidMoves(), seconds/2, p(4, 11, 34))
	awaitValues()
}

// changeLease edits the first lease that has followed another of its value.
func changeLease(change func(l *Lease, before Lease)) func(*Record) bool {
	return func(r *Record) bool {
		r.Leases = slices.Clone(r.Leases)
		for i, l := range r.Leases {
			if j := slices.IndexFunc(r.Leases[:i], func(x Lease) bool { return x.Alias == l.Alias }); j >= 0 {
				change(&r.Leases[i], r.Leases[j])
				return true
			}
		}
		return false
	}
}

var poolForgeries = []forgery{
	{"two sessions have one value", 420, changeLease(func(l *Lease, before Lease) { l.Created = (before.Created + before.Ended) / 2 })},
	{"a value is given again in its quarantine", 421, changeLease(func(l *Lease, before Lease) { l.Created = before.Ended + 1 })},
}
