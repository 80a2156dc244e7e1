//go:build ignore

// Checks the Go client. It asks the script that runs it for faults, by printing "DO code" and reading the result.
package main

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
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

func reservedAhead() {
	c, s := dial(client.Options{})
	option := must(c.Reserve(bg, "{a}k", "{b}ip"))
	if !control {
		do("v.kill(*five('g0'))")
	}
	_, err := s.Create(within(5), "{a}k", "o", 1, option)
	check("76", "a create whose alias was reserved ahead", err == nil, err)
}

func fewCalls() {
	for _, most := range []int{4, 8, 16, 64} {
		_, s := dial(client.Options{MaxCalls: most})
		failed := 0
		var example error
		for round := range 3 {
			time.Sleep(1100 * time.Millisecond)
			b := s.Batch()
			for i := range 100 {
				b.Create(fmt.Sprint(most, "k", round, "-", i), "o", i, client.Alias(fmt.Sprint(most, "ip", round, "-", i)))
			}
			for _, w := range b.Send(within(20)) {
				if w.Err != nil {
					failed, example = failed+1, w.Err
				}
			}
		}
		check("-", fmt.Sprint("lone batches with MaxCalls ", most), failed == 0, failed, example)
	}
}

func stuckMove() {
	_, s := dial(client.Options{})
	fill(s, "k", "o", 3000)
	try := func(when string) {
		for n := range 2 {
			time.Sleep(1200 * time.Millisecond)
			began := time.Now()
			_, err := s.Create(within(5), fmt.Sprint("{a}", when, n), "o", 1, client.Alias(fmt.Sprint("{a}ip", when, n)))
			check("76", when, err == nil && time.Since(began) < 500*time.Millisecond, time.Since(began), err)
		}
	}
	raw, _ := dial(client.Options{})
	for i := range 200 {
		must(client.Bytes(raw).Create(bg, fmt.Sprint("{b}big", i), "o", make([]byte, 100000)))
	}
	do("spawn([MUSTER, 'move', '--key', '{b}', '--to', 1], 'move.log')")
	check("-", "frozen", true, do("[c := Conn(address(leader(0))), until(lambda c=c: word(c('EXISTS', '{b}')), 20, every=0.001), v.send(signal.SIGSTOP, *five('g1'))]"))
	try("target paused")
	do("v.send(signal.SIGSTOP, *five('g0'))")
	try("both paused")
	do("v.kill(*five('g0'), *five('g1'))")
	try("both dead")
	do("[v.kill(*five('g2')), v.start(*five('g2')), leader(2)]")
	try("own group restarted")
}

func fences() {
	c, s := dial(client.Options{})
	keys := fill(s, "k", "o0", 6000)
	for n := range 14 {
		do("(t := threading.Thread(target=%s)).start()", []string{
			fmt.Sprintf("lambda n=leader(%d): [time.sleep(.01), v.send(signal.SIGSTOP, n), time.sleep(2), v.send(signal.SIGCONT, n)]", n%3),
			fmt.Sprintf("lambda n=leader(%d): [time.sleep(.01), v.kill(n), muster('move', '--hash-slots', '4000-7000', '--to', %d), mend()]", n%3, (n+1)%3),
		}[n%2])
		old, heir := fmt.Sprint("o", n), fmt.Sprint("o", n+1)
		count, err := c.FenceOwner(within(30), old, client.Fencing{Heirs: []string{heir}})
		left := 0
		for _, f := range s.GetMany(bg, keys...) {
			if f.Err != nil || f.Owner != heir {
				left++
			}
		}
		lifted := c.UnfenceOwner(within(30), old, "")
		do("t.join()")
		held := must(c.OwnerFences(bg))
		check("-", "a fence amid a fault", err == nil && lifted == nil && left == 0 && count <= len(keys) && len(held) == 0, count, left, err, lifted, held)
	}
}

func main() {
	map[string]func(){"fences": fences, "reservedAhead": reservedAhead, "fewCalls": fewCalls, "stuckMove": stuckMove}[os.Args[1]]()
}
