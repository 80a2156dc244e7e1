//go:build ignore

// Checks the Go client. It asks the script that runs it for faults, by printing "DO code" and reading the result.
package main

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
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

type blocked struct{}

func (blocked) Write([]byte) (int, error) { select {} }

func basics() {
	began := time.Now()
	_, err := client.Dial(bg, client.Options{Addrs: []string{"127.0.0.1:5999"}})
	check("274", "nothing listens", err != nil && time.Since(began) < time.Second, time.Since(began))
	var before, after atomic.Int64
	c, s := dial(client.Options{Logger: slog.New(slog.NewTextHandler(blocked{}, nil)), Hook: func(context.Context, client.Command) func(client.Result) {
		before.Add(1)
		return func(client.Result) { after.Add(1) }
	}})
	keys := fill(s, "k", "o", 100)
	s.GetMany(bg, keys...)
	s.Put(bg, "b", 1)
	c.Raw().Read(bg, [][]byte{[]byte("GET"), []byte("b")})
	p, buffer := client.Bytes(c).Pipeline(), make([]byte, 6)
	for i := range 300 {
		copy(buffer, fmt.Sprintf("%06d", i))
		p.Create(bg, uint64(i), fmt.Sprint("p", i), "o", buffer)
	}
	tags := map[uint64]int{}
	for p.Pending() > 0 {
		<-p.Ready()
		for o := range p.Outcomes() {
			tags[o.Tag] += 1 + len(fmt.Sprint(o.Err)) - 5
		}
	}
	check("283", "hook", before.Load() == 502 && after.Load() == 502, before.Load(), after.Load())
	right := true
	for i := range 300 {
		right = right && tags[uint64(i)] == 1 && string(must(client.Bytes(c).Get(bg, fmt.Sprint("p", i))).Value) == fmt.Sprintf("%06d", i)
	}
	check("164,285", "no flush, reused buffer", right)
	_, err = s.Create(bg, "late", "o", 1, client.ID(fmt.Sprint(time.Now().Add(-time.Hour).UnixMilli(), "-x")))
	check("271", "an old ID (either is allowed)", err == nil || errors.Is(err, client.ErrTooLate), err)
	do("v.kill(*five('g0'))")
	check("274", "ping", c.Ping(within(2)) != nil)
	_, small := dial(client.Options{MaxCalls: 100})
	var over atomic.Int64
	var all sync.WaitGroup
	for range 300 {
		all.Go(func() {
			if _, err := small.Get(within(2), "b"); errors.Is(err, client.ErrOverloaded) {
				over.Add(1)
			}
		})
	}
	time.Sleep(time.Second / 2)
	_, _, err = small.Put(within(1), "a", 1)
	check("277,79", "MaxCalls", over.Load() >= 200 && err == nil, over.Load(), err)
	all.Wait()
	do("mend()")
	check("283", "a blocked logger", c.Ping(within(8)) == nil)
	port := do("port_of(leader(0))")
	do("sh('iptables -A OUTPUT -p tcp --dport %s -m owner --gid-owner 4242 -j DROP', check=True)", port)
	failed, detours := 0, 0
	for began := time.Now(); time.Since(began) < 25*time.Second; time.Sleep(10 * time.Millisecond) {
		if _, _, err := s.Put(within(5), "b", 1); err != nil {
			failed++
		}
		detours = max(detours, c.Stats().Detours)
	}
	check("278", "detour", failed == 0 && detours > 0, failed, detours)
	do("sh('iptables -F OUTPUT')")
	moved := make(chan time.Time, 1)
	go func() {
		idle, _ := dial(client.Options{})
		for p := range idle.Placements(within(20)) {
			if p.GroupOf("b") == 1 {
				break
			}
		}
		moved <- time.Now()
	}()
	time.Sleep(time.Second)
	do("muster('move', '--key', 'b', '--to', 1, check=True)")
	began = time.Now()
	took := (<-moved).Sub(began)
	check("282", "placement", took < 3*time.Second, took)
	do("muster('move', '--key', 'b', '--to', 0, check=True)")
	must(0, c.Subscribe(bg, "e"))
	name := do("leader(0)")
	do("v.send(signal.SIGSTOP, '%s')", name)
	c.Unsubscribe(within(0.1), "e")
	must(0, c.Subscribe(bg, "e"))
	do("v.send(signal.SIGCONT, '%s')", name)
	time.Sleep(time.Second)
	client.Bytes(c).Create(bg, "{b}bad", "o", []byte("x"), client.TTL(10*time.Millisecond))
	s.Create(bg, "{b}good", "o", 1, client.TTL(50*time.Millisecond))
	time.Sleep(time.Second)
	var good, bad int
	err = s.Consume(within(2), client.Consumer[int]{Name: "e", Expired: func(context.Context, client.Session[int]) error { good++; return nil },
		Undecodable: func(context.Context, client.Session[[]byte], error) error { bad++; return nil }})
	check("80,284", "consume", good == 1 && bad == 1, good, bad, err)
	client.Bytes(c).Create(bg, "{b}bad", "o", []byte("x"), client.TTL(10*time.Millisecond))
	err = s.Consume(within(2), client.Consumer[int]{Name: "e", Expired: func(context.Context, client.Session[int]) error { return nil }})
	check("284", "with no Undecodable, as go-client.md says", errors.Is(err, client.ErrUndecodable), err)
}

// load runs take-overs, pipelines, batches and Modify through faults and moves.
func load() {
	var stop atomic.Bool
	var all sync.WaitGroup
	c, s := dial(client.Options{})
	keys := fill(s, "t", "r0", 1500)
	all.Go(func() {
		rounds, wrong := 0, []string{}
		_, other := dial(client.Options{})
		for owners := []string{"r0"}; !stop.Load(); rounds++ {
			var mu sync.Mutex
			var survivors sync.WaitGroup
			got, next := map[string][]client.Info{}, []string{}
			for i, store := range []*client.Store[int]{s, other} {
				heir := fmt.Sprint("r", rounds+1, "-", i)
				next = append(next, heir)
				for _, owner := range owners {
					survivors.Go(func() {
						taken, err := store.TakeOver(bg, client.Filter{Prefix: "t", Owner: owner}, func(client.Info) string { return heir })
						mu.Lock()
						defer mu.Unlock()
						if err != nil {
							wrong = append(wrong, err.Error())
						}
						for _, info := range taken {
							got[info.Key] = append(got[info.Key], info)
						}
					})
				}
			}
			survivors.Wait()
			for i, f := range s.GetMany(bg, keys...) {
				if g := got[keys[i]]; f.Err != nil || len(g) != 1 || g[0].Stamp != f.Stamp || g[0].Owner != f.Owner || f.Value != i {
					wrong = append(wrong, fmt.Sprint(g, f))
				}
			}
			n, err := c.Count(bg, client.Filter{Prefix: "t"})
			found, err2 := c.Find(bg, client.Filter{Prefix: "t", Where: client.Equal("t", "x")}, 0)
			if n != 1500 || len(found) != 1500 {
				wrong = append(wrong, fmt.Sprint("count ", n, err, len(found), err2))
			}
			owners = next
		}
		check("71,280,70", "take-overs", len(wrong) == 0, rounds, len(wrong), wrong[:min(len(wrong), 3)])
	})
	for _, kind := range []string{"pipeline", "batch"} {
		keys := fill(s, kind, "o", 100)
		all.Go(func() {
			raw := client.Bytes(c)
			first, p, wrong, n := raw.GetMany(bg, keys...), raw.Pipeline(), []string{}, 0
			for ; !stop.Load(); n++ {
				b, seen := raw.Batch(), map[uint64]bool{}
				for i, f := range first {
					options := []client.Option{client.Append([]byte("x"))}
					if i%5 == 0 {
						options = append(options, client.Alias(fmt.Sprint(f.Key, "-", n%3)), client.Unalias(fmt.Sprint(f.Key, "-", (n+2)%3)))
					}
					if kind == "batch" {
						b.Patch(f.Key, f.Fence, options...)
					} else {
						p.Patch(bg, uint64(n*100+i), f.Key, f.Fence, options...)
					}
				}
				for _, w := range b.Send(bg) {
					if w.Err != nil {
						wrong = append(wrong, w.Err.Error())
					}
				}
				for kind == "pipeline" && len(seen) < 100 {
					<-p.Ready()
					for o := range p.Outcomes() {
						if o.Err != nil || seen[o.Tag] || int(o.Tag/100) != n {
							wrong = append(wrong, fmt.Sprint(o.Tag, o.Err))
						}
						seen[o.Tag] = true
					}
				}
				if f, err := raw.Lookup(bg, fmt.Sprint(keys[5], "-", n%3)); f.Key != keys[5] {
					wrong = append(wrong, fmt.Sprint("lookup ", err))
				}
			}
			for i, f := range raw.GetMany(bg, keys...) {
				if len(f.Value) != len(first[i].Value)+n {
					wrong = append(wrong, fmt.Sprint(f.Key, len(f.Value)))
				}
			}
			check("163,164,76", kind, len(wrong) == 0, n, len(wrong), wrong[:min(len(wrong), 3)])
		})
	}
	stamp := must(s.Create(bg, "counter", "o", 0))
	var successes atomic.Int64
	for range 3 {
		all.Go(func() {
			for !stop.Load() {
				if _, err := s.Modify(bg, "counter", stamp.Fence, func(s *client.Session[int]) error { s.Value++; return nil }); err == nil {
					successes.Add(1)
				}
			}
		})
	}
	do("faults()")
	stop.Store(true)
	all.Wait()
	check("75", "modify", must(s.Get(bg, "counter")).Value == int(successes.Load()), successes.Load())
}

// loss has one goroutine, which must see ErrLost before the older value.
func loss() {
	var told atomic.Int64
	_, s := dial(client.Options{OnLoss: func(*client.LossError) { told.Add(1) }})
	lister, other := dial(client.Options{})
	fill(other, "l", "o", 100)
	s.Put(bg, "a", 1)
	do("muster('backup', '--to', 'backup', check=True)")
	id := client.ID(fmt.Sprint(time.Now().UnixMilli(), "-x"))
	s.Put(bg, "a", 2, id)
	lister, _ = dial(client.Options{})
	var failure error
	restored := false
	for _, failure = range lister.List(bg, client.Filter{Prefix: "l"}) {
		if !restored {
			do("confirmed('restore', '--from', 'backup')")
		}
		restored = true
	}
	check("127", "a List across a restore", failure != nil, failure)
	p := s.Pipeline()
	if !control {
		p.Get(bg, 1, "a")
		p.Flush()
		<-p.Ready()
	}
	got, err := s.Get(bg, "a")
	check("69", "the first result after a restore", errors.Is(err, client.ErrLost), got.Value, err, "OnLoss:", told.Load())
	_, _, err = s.Put(bg, "a", 2, id)
	check("271", "a lost ID", errors.Is(err, client.ErrTooLate) || errors.Is(err, client.ErrUnknown), err)
}

// takeover needs ten groups, of which eight go down, or seven with --control.
func takeover() {
	c, s := dial(client.Options{})
	healthy, down := 0, map[bool]int{false: 8, true: 7}[control]
	for _, key := range fill(s, "t", "old", 500) {
		if c.GroupOf(key) >= down {
			healthy++
		}
	}
	do("v.kill(*[n for g in range(%d) for n in five(f'g{g}')])", down)
	for range 2 {
		taken, _ := s.TakeOver(within(10), client.Filter{Owner: "old"}, func(client.Info) string { return "new" })
		healthy -= len(taken)
	}
	check("79", "sessions that two take-overs left in healthy groups", healthy == 0, healthy)
}

// bound makes calls with no deadline while a group is down.
func bound() {
	c, s := dial(client.Options{})
	keys := fill(s, "t", "old", 5000)
	stamp := must(s.Create(bg, "b", "o", 1))
	do("v.kill(*five('g0'), *five('g1'))")
	ctx := within(200)
	var all sync.WaitGroup
	for name, call := range map[string]func() error{
		"Create":  func() error { _, err := s.Create(ctx, "a", "o", 1, client.Alias("b"), client.Alias("c")); return err },
		"Put":     func() error { _, _, err := s.Put(ctx, "{a}2", 1, client.LookupTag("n", "b")); return err },
		"GetMany": func() error { return s.GetMany(ctx, keys...)[0].Err },
		"Lookup":  func() error { _, err := s.Lookup(ctx, "b"); return err },
		"Count":   func() error { _, err := c.Count(ctx, client.Filter{}); return err },
		"Ping":    func() error { return c.Ping(ctx) },
		"Fence":   func() error { _, err := c.FenceOwner(ctx, "x", client.Fencing{}); return err },
		"TakeOver": func() error {
			_, err := s.TakeOver(ctx, client.Filter{Owner: "old"}, func(client.Info) string { return "n" })
			return err
		},
		"Modify": func() error {
			_, err := s.Modify(ctx, "b", stamp.Fence, func(*client.Session[int]) error { return nil })
			return err
		},
	} {
		all.Go(func() {
			began := time.Now()
			err := call()
			check("273", name, time.Since(began) < 101*time.Second, time.Since(began), err)
		})
	}
	all.Wait()
}

func secure() {
	trust := func(file string) *tls.Config {
		pool := x509.NewCertPool()
		pool.AppendCertsFromPEM(must(os.ReadFile(file)))
		return &tls.Config{RootCAs: pool}
	}
	do("muster('init', '--dir', 'other', '--groups', 1, check=True)")
	var password atomic.Value
	password.Store(do("muster('user', 'add', 'smf', '--role', 'write', check=True)[1].split()[-1]"))
	o := client.Options{Addrs: seeds, TLS: trust("other/credentials/ca.pem"), Credentials: func(context.Context) (string, string, error) { return "smf", password.Load().(string), nil }}
	_, err := client.Dial(bg, o)
	check("276", "another authority", err != nil, err)
	o.TLS = trust("fleet/credentials/ca.pem")
	began := time.Now()
	_, err = client.Dial(bg, client.Options{Addrs: seeds, TLS: o.TLS, Username: "smf", Password: "wrong"})
	check("274", "a wrong password", errors.Is(err, client.ErrRejected) && time.Since(began) < 2*time.Second, time.Since(began))
	_, s := dial(o)
	puts := func() (err error) {
		for _, key := range []string{"a", "b", "c"} {
			_, _, failure := s.Put(within(8), key, 1)
			err = errors.Join(err, failure)
		}
		return err
	}
	must(0, puts())
	const begin, end = "muster('user', 'rotate', 'smf', 'begin', check=True)[1].split()[-1]", "muster('user', 'rotate', 'smf', 'finish', check=True)"
	password.Store(do(begin))
	do(end)
	check("78", "rotated in time", puts() == nil)
	next := do(begin)
	do(end)
	err = puts()
	check("78,92", "the old password", errors.Is(err, client.ErrRejected), err)
	for range 100 {
		puts()
		time.Sleep(50 * time.Millisecond)
	}
	password.Store(next)
	began, err = time.Now(), puts()
	first := err
	for ; err != nil && time.Since(began) < 40*time.Second; time.Sleep(10 * time.Millisecond) {
		err = puts()
	}
	check("78", "a new password at once", first == nil, time.Since(began), first)
	do("move_voters()")
	check("276,36", "voters that have moved", puts() == nil)
}

func words(all ...string) (w [][]byte) {
	for _, word := range all {
		w = append(w, []byte(word))
	}
	return w
}

// losses gives each kind of write and each kind of read a client. The steps in os.Args[2] lose the write.
func losses() {
	type party struct {
		c     *client.Client
		s     *client.Store[int]
		key   string
		fence int64
	}
	labels := func(p party) []client.Option {
		return []client.Option{client.Alias("al" + p.key[1:len(p.key)-1]), client.LookupTag("n", p.key[1:])}
	}
	e := func(_ any, err error) error { return err }
	outcome := func(p *client.Pipeline[int]) (err error) {
		<-p.Ready()
		for o := range p.Outcomes() {
			err = o.Err
		}
		return err
	}
	writes := map[string]func(party) error{
		"update": func(p party) error { return e(p.s.Update(bg, p.key, p.fence, 2, labels(p)...)) },
		"delete": func(p party) error { return e(p.s.Delete(bg, p.key, p.fence)) },
		"touch":  func(p party) error { return e(p.s.Touch(bg, p.key, p.fence, time.Hour)) },
		"batch": func(p party) error {
			b := p.s.Batch()
			b.Update(p.key, p.fence, 2, labels(p)...)
			return b.Send(bg)[0].Err
		},
		"commit": func(p party) error {
			t := p.s.Transaction()
			t.Update(p.key, p.fence, 2, labels(p)...)
			return e(t.Commit(bg))
		},
		"piped": func(p party) error { l := p.s.Pipeline(); l.Update(bg, 1, p.key, p.fence, 2); return outcome(l) },
		"fence": func(p party) error { return e(p.c.FenceOwner(bg, p.key, client.Fencing{Heirs: []string{"heir"}})) },
		"raw": func(p party) error {
			return e(p.c.Raw().Transact(bg, [][][]byte{words("SESSION.UPDATE", p.key, fmt.Sprint(p.fence), "2")}))
		},
	}
	reads := map[string]func(party) error{
		"get":     func(p party) error { return e(p.s.Get(bg, p.key)) },
		"many":    func(p party) error { return p.s.GetMany(bg, p.key)[0].Err },
		"piped":   func(p party) error { l := p.s.Pipeline(); l.Get(bg, 1, p.key); return outcome(l) },
		"find":    func(p party) error { return e(p.c.Find(bg, client.Filter{Where: client.KeyIs(p.key)}, 0)) },
		"findone": func(p party) error { return e(p.c.Find(bg, client.Filter{Where: client.KeyIs(p.key)}, 1)) },
		"tag":     func(p party) error { return e(p.c.Find(bg, client.Filter{Prefix: p.key}, 0)) },
		"count":   func(p party) error { return e(p.c.Count(bg, client.Filter{})) },
		"lookup":  func(p party) error { return e(p.s.Lookup(bg, "al"+p.key[1:len(p.key)-1])) },
		"plookup": func(p party) error {
			l := p.s.Pipeline()
			l.Lookup(bg, 1, "al"+p.key[1:len(p.key)-1])
			return outcome(l)
		},
		"bylookup": func(p party) error { return e(p.c.Find(bg, client.Filter{Where: client.ByLookup("n", p.key[1:])}, 0)) },
		"countby":  func(p party) error { return e(p.c.Count(bg, client.Filter{Where: client.ByLookup("n", p.key[1:])})) },
		"create":   func(p party) error { return e(p.s.Create(bg, p.key, "o", 1)) },
	}
	parties := map[[3]string]party{}
	_, maker := dial(client.Options{})
	for w := range writes {
		for r := range reads {
			c, s := dial(client.Options{})
			key := "{" + do("key_in(14000, 16383, '%s-%s')", w, r) + "}"
			parties[[3]string{w, r}] = party{c, s, key, must(maker.Create(bg, key, key, 1)).Fence}
		}
	}
	for step := range strings.SplitSeq(os.Args[2], ",") {
		if step != "write" {
			do("step('%s')", step)
			continue
		}
		for kind, p := range parties {
			must(0, writes[kind[0]](p))
		}
	}
	var wrong []string
	for kind, p := range parties {
		if err := reads[kind[1]](p); errors.Is(err, client.ErrLost) == control {
			wrong = append(wrong, fmt.Sprintf("%s/%s:%.30v", kind[0], kind[1], err))
		}
	}
	slices.Sort(wrong)
	check("69,70,279", os.Args[2], wrong == nil, len(wrong), "of", len(parties), wrong)
}

func sockets() {
	_, s := dial(client.Options{})
	keys, most := fill(s, "k", "o", 100), 0
	for began := time.Now(); time.Since(began) < 15*time.Second; time.Sleep(5 * time.Millisecond) {
		s.GetMany(bg, keys...)
		n := 0
		for _, f := range must(os.ReadDir("/proc/self/fd")) {
			if link, _ := os.Readlink("/proc/self/fd/" + f.Name()); strings.HasPrefix(link, "socket") {
				n++
			}
		}
		most = max(most, n)
	}
	check("275", "sockets for three groups", most <= 15, most)
}

// fence hands sessions over with FenceOwner, or with TakeOver under --control. A group then loses that.
func fence() {
	var told atomic.Int64
	_, maker := dial(client.Options{})
	c, s := dial(client.Options{OnLoss: func(*client.LossError) { told.Add(1) }})
	keys := fill(maker, "k", "old", 60)
	for step := range strings.SplitSeq(os.Getenv("STEPS"), ",") {
		if step != "write" {
			do("step('%s')", step)
		} else if control {
			must(s.TakeOver(bg, client.Filter{Owner: "old"}, func(client.Info) string { return "heir" }))
		} else {
			must(c.FenceOwner(bg, "old", client.Fencing{Heirs: []string{"heir"}}))
		}
	}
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

func repeatedFence() {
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
	map[string]func(){"basics": basics, "load": load, "loss": loss, "takeover": takeover, "bound": bound, "secure": secure, "losses": losses, "sockets": sockets, "fence": fence,
		"batch": batch, "hidden": hidden, "pastLoss": pastLoss, "repeatedFence": repeatedFence}[os.Args[1]]()
}
