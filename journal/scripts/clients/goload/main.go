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
	"runtime/pprof"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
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
	stop          atomic.Bool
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

func loop(n int, f func(name string)) {
	for w := range n {
		all.Go(func() {
			for i := 0; !stop.Load(); i++ {
				f(fmt.Sprintf("%d-%d.", w, i))
				time.Sleep(20 * time.Millisecond)
			}
		})
	}
}

func main() {
	c, s := dial(client.Options{Hook: trace, OnLoss: func(l *client.LossError) { note("70 no loss", false, l) }})
	c2, s2 := dial(client.Options{})
	fill(s, "fixed", "o", 1500)
	must(0, c.Subscribe(bg, "x"))
	must(0, c.SubscribeEvents(bg, "e", client.Selection{Prefix: "e"}))
	var owed, seen sync.Map
	var top, last = map[string]int64{}, map[string]int{}
	var emu sync.Mutex
	for _, st := range []*client.Store[int]{s, s2} {
		missed := func(_ context.Context, g int, n int64) error { note("140 missed", false, g, n); return nil }
		go func() {
			for {
				note("73 Consume goes on", false, st.Consume(bg, client.Consumer[int]{Name: "x", Missed: missed, Expired: func(_ context.Context, x client.Session[int]) error {
					seen.Store("x "+x.Key, 1)
					return nil
				}}))
				time.Sleep(time.Second)
			}
		}()
		go func() {
			for {
				note("281 ConsumeEvents goes on", false, st.ConsumeEvents(bg, client.EventConsumer[int]{Name: "e", Concurrent: st == s, Missed: missed, Handle: func(_ context.Context, e client.Event[int]) error {
					emu.Lock()
					defer emu.Unlock()
					if e.Serial > top[e.Key] {
						top[e.Key] = e.Serial
						seen.Store(fmt.Sprint(e.Kind, " ", e.Key, " ", e.Value), 1)
						if e.Kind == client.Created || e.Kind == client.Updated {
							note("139 order", e.Value == last[e.Key]+1, e, last[e.Key])
							last[e.Key] = e.Value
						}
					}
					return nil
				}}))
				time.Sleep(time.Second)
			}
		}()
	}
	owe := func(kind client.EventKind, key string, v int) { owed.Store(fmt.Sprint(kind, " ", key, " ", v), 1) }
	loop(10, func(n string) {
		b, p := s.Batch(), s.Pipeline()
		key := func(i int) string { return fmt.Sprint("eb", n, i) }
		for i := range 12 {
			b.Create(key(i), "o", 1, client.Alias("a"+key(i)), client.LookupTag("l", n))
		}
		for i, w := range watched(b) {
			if !note("76 batch", w.Err == nil, w) {
				return
			}
			owe(client.Created, w.Key, 1)
			p.Update(bg, uint64(i), w.Key, w.Fence, 2, client.IfVersion(w.Version))
			p.Lookup(bg, uint64(100+i), "a"+w.Key)
		}
		for p.Flush(); p.Pending() > 0; {
			<-p.Ready()
			for o := range p.Outcomes() {
				if k := key(int(o.Tag % 100)); note("163 pipeline", o.Err == nil && (o.Tag < 100 || o.Key == k), o) && o.Tag < 100 {
					b.Update(k, o.Fence, 3, client.IfVersion(o.Version), client.TTL(time.Duration(100+rand.N(1500))*time.Millisecond), client.SetTimer(client.Timer{Name: "t", After: 50 * time.Millisecond}))
				}
			}
		}
		found, err := c2.Find(bg, client.Filter{Where: client.ByLookup("l", n)}, 0)
		note("138 lookups", len(found) == 12, len(found), err)
		for _, w := range b.Send(bg) {
			if note("76 batch", w.Err == nil, w) {
				owe(client.Updated, w.Key, 3)
				owe(client.TimerFired, w.Key, 3)
				owe(client.Expired, w.Key, 3)
				owed.Store("x "+w.Key, 1)
			}
		}
	})
	loop(6, func(n string) {
		for i := 1; i < 30; i++ {
			v, created, err := s.Put(bg, "ep"+n, i, client.LookupTag("m", fmt.Sprint(i)))
			if !note("136 put", err == nil && created, created, err) {
				return
			}
			w, err := s2.Remove(bg, "ep"+n, client.ID(fmt.Sprint(time.Now().UnixMilli(), "-", i)))
			if !note("136 remove", err == nil && w > v, err) {
				return
			}
			owe(client.Deleted, "ep"+n, i)
		}
	})
	var holders [3]atomic.Int32
	loop(6, func(n string) {
		i := rand.N(3)
		alias, key := fmt.Sprint("ip", i), "{"+n+"}"
		st, err := s.Create(bg, key, "o", 1, client.Alias(alias))
		if errors.Is(err, client.ErrAliasTaken) || !note("52 take", err == nil, err) {
			return
		}
		note("52 one carrier", holders[i].Add(1) == 1)
		t := s.Transaction()
		t.Delete(key, st.Fence)
		t.Create(key+"2", "o", 1, client.Alias(alias))
		stamps, err := t.Commit(bg)
		got, err2 := s2.Lookup(bg, alias)
		holders[i].Add(-1)
		if note("54,74 heir", err == nil && got.Key == key+"2", err, err2, got.Key) || err == nil {
			_, err = s.Delete(bg, key+"2", stamps[1].Fence)
			note("66 delete", err == nil, err)
		}
	})
	var freed sync.Map
	loop(3, func(n string) {
		create := func(tag string) []client.Written {
			b := s2.Batch()
			for i := range 20 {
				b.Create(fmt.Sprint("f", n, tag, i), n, 1, client.TTL(100*time.Second))
			}
			return b.Send(bg)
		}
		made := create("a")
		if rand.N(3) == 0 {
			taken, err := s.TakeOver(bg, client.Filter{Owner: n}, func(client.Info) string { return "h" })
			note("71 take-over", len(taken) == 20 && err == nil, len(taken), err)
			return
		}
		_, err := c.FenceOwner(bg, n, client.Fencing{Heirs: []string{"h"}})
		if !note("281 fence", err == nil, err) {
			return
		}
		for _, w := range create("b") {
			note("143 fenced", errors.Is(w.Err, client.ErrFenced), w)
		}
		var keys []string
		for _, w := range made {
			keys = append(keys, w.Key)
		}
		for _, f := range s.GetMany(bg, keys...) {
			note("144 heirs", f.Owner == "h", f)
		}
		if err := c.UnfenceOwner(bg, n, ""); note("270 unfence", err == nil, err) {
			freed.Store(n, 1)
			for _, w := range create("c") {
				note("270 unfenced", w.Err == nil, w)
			}
		}
	})
	loop(2, func(n string) {
		first := c.SubscribeEvents(bg, n, client.Selection{Prefix: "e"})
		err := c.SubscribeEvents(bg, n, client.Selection{Prefix: "s" + n})
		note("281 subscribe", first == nil && err == nil, first, err)
		b := s.Batch()
		for i := range 20 {
			b.Create(fmt.Sprint("s", n, i), "o", 1, client.TTL(time.Second))
		}
		b.Send(bg)
		got, enough := map[string]bool{}, errors.New("enough")
		err = s2.ConsumeEvents(within(60), client.EventConsumer[int]{Name: n, Handle: func(_ context.Context, e client.Event[int]) error {
			if e.Kind == client.Created && e.Key[0] == 's' {
				got[e.Key] = true
			}
			if len(got) == 20 {
				return enough
			}
			return nil
		}})
		note("281 a new consumer", err == enough, len(got), err)
		err = c.UnsubscribeEvents(bg, n)
		note("80 unsubscribe", err == nil, err)
		freed.Store(n, 1)
	})
	loop(1, func(string) {
		n, err := c.Count(bg, client.Filter{Prefix: "fixed", Where: client.Equal("t", "x")})
		note("280 count", n == 1500, n, err)
		keys := map[string]bool{}
		for info, e := range c.List(bg, client.Filter{Prefix: "fixed"}) {
			keys[info.Key], err = true, e
		}
		note("72 list", len(keys) == 1500 && err == nil, len(keys), err)
		time.Sleep(time.Second)
	})
	do("storm()")
	stop.Store(true)
	all.Wait()
	time.Sleep(8 * time.Second)
	for k := range owed.Range {
		_, ok := seen.Load(k)
		note("73,140 delivered "+strings.Fields(k.(string))[0], ok, k)
	}
	fences, err := c.OwnerFences(bg)
	note("270 no fence is left", len(fences) == 0 && err == nil, fences, err)
	for n := range freed.Range {
		for _, a := range c.Raw().Anchors() {
			r, err := c.Raw().ReadGroup(bg, [][]byte{[]byte("EVENTS.VERSION"), []byte(a), []byte(n.(string))})
			note("80 no consumer is left", err == nil && r[0] != ':', n, a, string(r), err)
		}
	}
	for what, n := range counts {
		promise, text, _ := strings.Cut(what, " ")
		check(promise, text, wrong[what] == nil, len(wrong[what]), "of", n, wrong[what][:min(3, len(wrong[what]))])
	}
}

type traceKey struct{}

type steps struct {
	sync.Mutex
	lines []string
}

func trace(ctx context.Context, c client.Command) func(client.Result) {
	t, ok := ctx.Value(traceKey{}).(*steps)
	if !ok {
		return func(client.Result) {}
	}
	t.Lock()
	defer t.Unlock()
	i := len(t.lines)
	t.lines = append(t.lines, fmt.Sprint(time.Now().Format("04:05.000 "), c))
	return func(r client.Result) {
		t.Lock()
		defer t.Unlock()
		t.lines[i] += fmt.Sprint(" -> ", r)
	}
}

// watched sends a batch, and prints its commands and all stacks if it stalls.
func watched(b *client.Batch[int]) []client.Written {
	t := new(steps)
	defer time.AfterFunc(25*time.Second, func() {
		t.Lock()
		defer t.Unlock()
		fmt.Fprintln(os.Stderr, "STALLED\n"+strings.Join(t.lines, "\n"))
		_ = pprof.Lookup("goroutine").WriteTo(os.Stderr, 1)
	}).Stop()
	return b.Send(context.WithValue(bg, traceKey{}, t))
}
