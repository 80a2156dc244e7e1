// Checks the Go client. It asks the script that runs it for faults, by printing "DO code" and reading the result.
package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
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

// Of three groups, 0 has {b}, 1 has {c}, and 2 has {a}.
func batch() {
	_, s := dial(client.Options{})
	fill(s, "k", "o", 30)
	do("v.kill(*five('g0'))")
	time.Sleep(1500 * time.Millisecond)
	b := s.Batch()
	for i := range 20 {
		b.Create(fmt.Sprint("{a}", i), "o", i)
	}
	if control {
		b.Create("{b}x", "o", 1)
	} else {
		b.Create("{b}x", "o", 1, client.Alias("{b}name"))
	}
	results, failed := b.Send(within(5)), 0
	for _, w := range results[:20] {
		if w.Err != nil {
			failed++
		}
	}
	check("76", "writes to a healthy group that failed, of 20", failed == 0, failed, results[0].Err)
}

func hidden() {
	_, s := dial(client.Options{})
	stamp := must(s.Create(bg, "{a}k", "o", 1, client.Alias("{a}name")))
	do("step('backup')")
	must(s.Update(bg, "{a}k", stamp.Fence, 2))
	do("step('restore')")
	p := s.Pipeline()
	switch {
	case control:
		p.Get(bg, 0, "{a}k")
	case slices.Contains(os.Args, "--create"):
		p.Create(bg, 0, "{a}new", "o", 1, client.Alias("{a}other"))
	default:
		p.Lookup(bg, 0, "{a}name")
	}
	p.Flush()
	time.Sleep(3 * time.Second)
	got, err := s.Get(bg, "{a}k")
	var waiting error
	for o := range p.Outcomes() {
		waiting = o.Err
	}
	check("69", "the first result after writing 2", errors.Is(err, client.ErrLost), got.Value, err, "in the pipeline:", waiting)
}

func pastLoss() {
	_, s := dial(client.Options{})
	stamp := must(s.Create(bg, "{a}k", "o", 1))
	do("step('copy2')")
	must(s.Update(bg, "{a}k", stamp.Fence, 2))
	must(s.Create(bg, "{a}once", "first", 1))
	do("step('recover2')")
	b := s.Batch()
	if control {
		b.Create("{a}new", "o", 1)
	} else {
		b.Create("{a}new", "o", 1, client.Alias("name"))
	}
	b.Create("{a}once", "second", 1)
	results := b.Send(within(20))
	check("69", "a second Create of one key, before any ErrLost was returned", results[1].Err != nil, results[0].Err, results[1].Err)
}

func fence() {
	var told atomic.Int64
	_, maker := dial(client.Options{})
	c, s := dial(client.Options{OnLoss: func(*client.LossError) { told.Add(1) }})
	keys := fill(maker, "k", "old", 60)
	do("step('copy2')")
	s.GetMany(bg, keys...)
	if !control {
		do("v.send(signal.SIGSTOP, leader(2))")
	}
	must(c.FenceOwner(bg, "old", client.Fencing{Heirs: []string{"heir"}}))
	do("step('recover2')")
	do("step('2')")
	older, lost := 0, 0
	for _, key := range keys {
		if got, err := s.Get(bg, key); errors.Is(err, client.ErrLost) {
			lost++
		} else if got.Owner == "old" && lost == 0 {
			older++
		}
	}
	time.Sleep(time.Second)
	check("69", "sessions read with their old owner before any ErrLost", older == 0, older, "ErrLost:", lost, "OnLoss:", told.Load())
}

func main() {
	map[string]func(){"batch": batch, "hidden": hidden, "pastLoss": pastLoss, "fence": fence}[os.Args[1]]()
}
