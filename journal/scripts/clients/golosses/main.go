//go:build ignore

// Checks the Go client. It asks the script that runs it for faults, by printing "DO code" and reading the result.
package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/muster/client"
)

var input, bg, control = bufio.NewReader(os.Stdin), context.Background(), slices.Contains(os.Args, "--control")

func do(format string, args ...any) string {
	fmt.Printf("DO "+format+"\n", args...)
	line, _ := input.ReadString('\n')
	return strings.TrimSpace(line)
}

func check(promise, what string, right bool, seen ...any) {
	fmt.Printf("CHECK\t%s\t%s\t%v\t%q\n", promise, what, right, fmt.Sprintln(seen...))
}

func within(seconds float64) context.Context {
	ctx, cancel := context.WithTimeout(bg, time.Duration(seconds*1e9))
	context.AfterFunc(ctx, cancel)
	return ctx
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

var seeds = []string{"127.0.0.1:7000", "127.0.0.1:7003", "127.0.0.1:7015"}

func dial(o client.Options) (*client.Client, *client.Store[int]) {
	o.Addrs = seeds
	c := must(client.Dial(bg, o))
	return c, client.JSON[int](c)
}

func fill(s *client.Store[int], prefix, owner string, n int) (keys []string) {
	b := s.Batch()
	for i := range n {
		keys = append(keys, fmt.Sprint(prefix, i))
		b.Create(keys[i], owner, i, client.Tag("t", "x"))
	}
	for _, w := range b.Send(bg) {
		must(0, w.Err)
	}
	return keys
}

var (
	mu            sync.Mutex
	counts, wrong = map[string]int{}, map[string][]string{}
	all           sync.WaitGroup
)

func note(what string, right bool, seen ...any) bool {
	mu.Lock()
	defer mu.Unlock()
	counts[what]++
	if !right {
		wrong[what] = append(wrong[what], time.Now().Format("04:05.0 ")+fmt.Sprintln(seen...))
	}
	return right
}

// A user has three keys, and knows their values unless a loss has covered them.
type user struct {
	name           string
	c              *client.Client
	s, reader      *client.Store[int]
	known          map[string]int
	owed, expiring map[string]bool
	history        []string
}

func (u *user) again(err error) bool {
	loss, ok := errors.AsType[*client.LossError](err)
	if ok {
		u.history = append(u.history, fmt.Sprint("lost", loss.Group))
		for key := range u.known {
			if loss.Covers(key) {
				delete(u.known, key)
			}
		}
	}
	return ok
}

func (u *user) write(round int) {
	key := fmt.Sprint(u.name, rand.N(3))
	for {
		_, _, err := u.s.Put(within(40), key, round, client.Alias("a"+key), client.LookupTag("l", "v"+key))
		if err == nil && u.reader != nil {
			u.known[key], u.owed[fmt.Sprint(key, "=", round)] = round, true
			brief := fmt.Sprint("x", key, ".", round)
			_, _, err = u.s.Put(within(40), brief, round, client.TTL(50*time.Millisecond))
			if err == nil {
				u.expiring[brief] = true
			}
		}
		if u.again(err) {
			continue
		}
		delete(u.known, key)
		if note("66 write", err == nil, round, err) {
			u.known[key], u.history = round, append(u.history, fmt.Sprint(round, "w", key, "@", u.c.GroupOf(key)))
		}
		return
	}
}

func (u *user) read(round int) {
	for key := range u.known {
		for kind := rand.N(5); ; {
			var got client.Session[int]
			var found []client.Session[int]
			var err error
			switch ctx := within(40); kind {
			case 0:
				got, err = u.s.Get(ctx, key)
			case 1:
				got, err = u.s.Lookup(ctx, "a"+key)
			case 2:
				found, err = u.s.Find(ctx, client.Filter{Where: client.ByLookup("l", "v"+key)}, 0)
			case 3:
				found, err = u.s.Find(ctx, client.Filter{Prefix: key}, 0)
			case 4:
				f := u.s.GetMany(ctx, key)[0]
				got, err = f.Session, f.Err
			}
			if len(found) > 0 {
				got = found[0]
			}
			if u.again(err) {
				continue
			}
			if want, ok := u.known[key]; note("11 read", err == nil || errors.Is(err, client.ErrNotFound), round, kind, err) && ok {
				note("69 no older state", got.Value == want, "round", round, "kind", kind, key, got.Value, want, u.history)
			}
			break
		}
	}
}

func (u *user) drain(round int) {
	told := false
	missed := func(context.Context, int, int64) error { told = true; return nil }
	var err error
	for try := 0; try < 5 && (try == 0 || len(u.owed) > 0 && !told); try++ {
		err = u.reader.ConsumeEvents(within(1), client.EventConsumer[int]{Name: u.name, Missed: missed, Handle: func(_ context.Context, e client.Event[int]) error {
			delete(u.owed, fmt.Sprint(e.Key, "=", e.Value))
			return nil
		}})
		if errors.Is(err, client.ErrNotFound) {
			for u.again(u.c.SubscribeEvents(bg, u.name, client.Selection{Prefix: u.name})) {
			}
		}
	}
	note("140 events or missed", told || len(u.owed) == 0, round, u.owed, err, u.history)
	told = false
	for try := 0; try < 5 && (try == 0 || len(u.expiring) > 0 && !told); try++ {
		err = u.reader.Consume(within(1), client.Consumer[int]{Name: u.name, Missed: missed, Expired: func(_ context.Context, e client.Session[int]) error {
			delete(u.expiring, e.Key)
			return nil
		}})
	}
	note("73 expiries or missed", told || len(u.expiring) == 0, round, u.expiring, err, u.history)
	clear(u.owed)
	clear(u.expiring)
	u.history = append(u.history, fmt.Sprint(round, "d"))
}

func main() {
	var users []*user
	for i := range 50 {
		c, s := dial(client.Options{})
		users = append(users, &user{name: fmt.Sprint("u", i, "."), c: c, s: s, known: map[string]int{}, owed: map[string]bool{}, expiring: map[string]bool{}})
	}
	for round := 1; do("turn(%d)", round) != "end"; round++ {
		for _, u := range users {
			all.Go(func() {
				if u.reader == nil && rand.N(15) == 0 {
					c, s := dial(client.Options{})
					must(0, errors.Join(c.SubscribeEvents(bg, u.name, client.Selection{Prefix: u.name}), c.Subscribe(bg, u.name)))
					c.Close()
					_, s = dial(client.Options{})
					u.reader, u.history = s, append(u.history, fmt.Sprint(round, "s"))
				}
				if rand.N(5) == 0 {
					u.read(round)
				}
				if u.reader != nil && rand.N(5) == 0 {
					u.drain(round)
				}
				if rand.N(4) == 0 {
					u.write(round)
				}
			})
		}
		all.Wait()
	}
	for what, n := range counts {
		promise, text, _ := strings.Cut(what, " ")
		check(promise, text, wrong[what] == nil, len(wrong[what]), "of", n)
		fmt.Fprint(os.Stderr, what, "\n", strings.Join(wrong[what], ""))
	}
}
