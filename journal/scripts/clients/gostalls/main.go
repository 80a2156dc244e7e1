//go:build ignore

// Checks the Go client. It asks the script that runs it for faults, by printing "DO code" and reading the result.
package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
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

var seeds = []string{"127.0.0.1:7000", "127.0.0.1:7015", "127.0.0.1:7018"}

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

// in returns names that are in a group. Of three groups, 0 has {b}, 1 has {c}, and 2 has {a}.
func in(c *client.Client, group int, prefix string, n int) (names []string) {
	for i := 0; len(names) < n; i++ {
		if name := fmt.Sprint(prefix, i); c.GroupOf(name) == group {
			names = append(names, name)
		}
	}
	return names
}

func crowded() {
	c, s := dial(client.Options{})
	fill(s, "k", "o", 30)
	do("v.kill(*five('g0'))")
	time.Sleep(1500 * time.Millisecond)
	b, size := s.Batch(), 2000
	if control {
		size = 300
	}
	for i := range size {
		b.Create(fmt.Sprintf("{%d}pdu", i), "o", i, client.Alias(fmt.Sprintf("{%d}ip", i)))
	}
	var healthy, failed int
	var example error
	for _, w := range b.Send(within(10)) {
		if c.GroupOf(w.Key) != 0 {
			healthy++
			if w.Err != nil {
				failed, example = failed+1, w.Err
			}
		}
	}
	check("76", "writes to healthy groups that failed", failed == 0, failed, "of", healthy, example)
}

func hidden() {
	_, other := dial(client.Options{})
	c, s := dial(client.Options{})
	names := in(c, 2, "ip:", 2)
	stamp := must(other.Create(bg, "{a}k", "o", 1, client.Alias(names[0])))
	do("step('backup')")
	must(s.Update(bg, "{a}k", stamp.Fence, 2))
	do("step('restore')")
	p := s.Pipeline()
	switch {
	case control:
		p.Get(bg, 0, "{a}k")
	case slices.Contains(os.Args, "--create"):
		p.Create(bg, 0, "{a}new", "o", 1, client.Alias(names[1]))
	default:
		p.Lookup(bg, 0, names[0])
	}
	p.Flush()
	<-p.Ready()
	got, err := s.Get(bg, "{a}k")
	var waiting error
	for o := range p.Outcomes() {
		waiting = o.Err
	}
	check("69", "the first result after writing 2", errors.Is(err, client.ErrLost), got.Value, err, "in the pipeline:", waiting)
}

func pastLoss() {
	_, s := dial(client.Options{})
	do("step('backup')")
	keys := fill(s, "{a}k", "first", 200)
	do("step('restore')")
	b := s.Batch()
	for i, key := range keys {
		if control {
			b.Create(key, "second", 1)
		} else {
			b.Create(key, "second", 1, client.Alias(fmt.Sprint("ip:", i)))
		}
	}
	var again, lost int
	for _, w := range b.Send(within(20)) {
		if w.Err == nil {
			again++
		} else if errors.Is(w.Err, client.ErrLost) {
			lost++
		}
	}
	check("69", "keys created a second time before any ErrLost was returned", again == 0, again, "ErrLost:", lost)
}

// longest times Gets of some keys, until the result is called.
func longest(s *client.Store[int], keys []string) func() time.Duration {
	ctx, stop := context.WithCancel(bg)
	worst := make([]time.Duration, len(keys))
	var all sync.WaitGroup
	for i, key := range keys {
		all.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
				began := time.Now()
				_, _ = s.Get(bg, key)
				worst[i] = max(worst[i], time.Since(began))
			}
		})
	}
	return func() time.Duration {
		stop()
		all.Wait()
		return slices.Max(worst).Round(time.Millisecond)
	}
}

func stalls() {
	c, s := dial(client.Options{})
	_, other := dial(client.Options{})
	keys := fill(s, "k", "o", 30)
	switch {
	case control:
		_, third := dial(client.Options{})
		fill(third, "pdu:", "o", 50000)
	case slices.Contains(os.Args, "--fence"):
		must(c.FenceOwner(bg, "gone", client.Fencing{}))
	default:
		fill(s, "pdu:", "o", 50000)
	}
	for step := range strings.SplitSeq(cmp.Or(os.Getenv("STEPS"), "restart,restart"), ",") {
		ours, theirs := longest(s, keys), longest(other, keys)
		do("step('%s')", step)
		a, b := ours(), theirs()
		check("79", "the longest Get in step "+step, a < b+2*time.Second, a, "and in another client", b)
	}
}

// neverBack makes 200 Gets a second, each with a deadline.
func neverBack() {
	c, s := dial(client.Options{})
	_, other := dial(client.Options{})
	deadline := must(time.ParseDuration(cmp.Or(os.Getenv("DEADLINE"), "1s")))
	writer := s
	if control {
		writer = other
	}
	fill(writer, "pdu:", "o", 20000)
	key := in(c, 2, "pdu:", 1)[0]
	var served, failed atomic.Int64
	go func() {
		for range time.Tick(5 * time.Millisecond) {
			go func() {
				if _, err := s.Get(within(deadline.Seconds()), key); err == nil {
					served.Add(1)
				} else {
					failed.Add(1)
				}
			}()
		}
	}()
	time.Sleep(2 * time.Second)
	do("v.kill(*five('g2')[:3]), mend()")
	_, fresh := dial(client.Options{})
	must(fresh.Get(bg, key))
	began, before := time.Now(), served.Load()
	for served.Load() < before+100 && time.Since(began) < 2*time.Minute {
		time.Sleep(100 * time.Millisecond)
	}
	took := time.Since(began).Round(time.Second)
	check("11", "Gets served since the group came back", took < 5*time.Second, served.Load()-before, "in", took, "failed:", failed.Load())
}

// resized makes 4,000 Gets a second, each with a deadline of a second.
func resized() {
	_, s := dial(client.Options{})
	_, writer := dial(client.Options{})
	if !control {
		writer = s
	}
	keys := fill(writer, "pdu:", "o", 30000)
	var served, failed atomic.Int64
	go func() {
		for range time.Tick(10 * time.Millisecond) {
			for range 40 {
				go func() {
					if _, err := s.Get(within(1), keys[rand.N(len(keys))]); err == nil {
						served.Add(1)
					} else {
						failed.Add(1)
					}
				}()
			}
		}
	}()
	time.Sleep(2 * time.Second)
	do("resize(v, 2)")
	var failures []int64
	for range 6 {
		time.Sleep(10 * time.Second)
		failures = append(failures, failed.Swap(0))
	}
	check("104", "failed Gets in each 10 s after a shrink", slices.Max(failures) == 0, failures, "served:", served.Load())
}

func takesLostAlias() {
	_, s := dial(client.Options{})
	lossy := 1
	if control {
		lossy = 2
	}
	do("step('copy%d')", lossy)
	must(s.Create(bg, "{a}first", "o", 1, client.Alias("{b}ip")))
	if !control {
		do("step('move')")
	}
	do("step('recover%d')", lossy)
	do("until(lambda: Cluster()('ALIAS.GET', '{b}ip') is None, 60, 'the sweeper')")
	_, err := s.Create(within(30), "{b}second", "o", 2, client.Alias("{b}ip"))
	check("69", "a second Create with the alias", errors.Is(err, client.ErrLost), err)
}

func needlessRefusal() {
	var stores []*client.Store[int]
	do("step('copy2')")
	for i := range 20 {
		_, s := dial(client.Options{})
		must(s.Create(bg, fmt.Sprint("{a}", i), "o", 1))
		stores = append(stores, s)
	}
	do("step('recover2')")
	if !control {
		do("step('move')")
	}
	var refused int
	var example error
	for i, s := range stores {
		if _, err := s.Create(within(30), fmt.Sprint("{b}", i), "o", 1, client.Alias(fmt.Sprint("{b}ip", i))); errors.Is(err, client.ErrUnavailable) {
			refused, example = refused+1, err
		}
	}
	check("11", "of 20 clients, those that got ErrUnavailable from a healthy fleet", refused == 0, refused, example)
}

func main() {
	map[string]func(){"crowded": crowded, "stalls": stalls, "neverBack": neverBack, "resized": resized, "takesLostAlias": takesLostAlias, "needlessRefusal": needlessRefusal, "hidden": hidden, "pastLoss": pastLoss}[os.Args[1]]()
}
