package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/lab/bench"
	"example.com/muster/internal/lab/bench/oracle"
)

type featuresCmd struct {
	Sessions  int `default:"50000" help:"In the whole fleet."`
	ValueSize int `default:"1024"`
	Callers   int `default:"256" help:"Calls that are made side by side."`
}

// A tour uses each feature in turn on the same sessions, as fast as it can, and checks every answer.
type tour struct {
	*featuresCmd
	*lab
	client *client.Client
	store  *client.Store[[]byte]
	fences []int64
}

func (c *featuresCmd) Run(l *lab) (err error) {
	if c.Sessions < 100 || c.ValueSize < oracle.MinValueSize || c.Callers < 1 {
		return fmt.Errorf("give at least 100 sessions, of %d bytes, and one caller", oracle.MinValueSize)
	}
	t := &tour{featuresCmd: c, lab: l, client: l.dial(), fences: make([]int64, c.Sessions)}
	defer t.client.Close()
	t.store = client.Bytes(t.client)
	l.Must(t.client.Ping(l.Ctx))
	fmt.Printf("%-22s %8s %9s %7s %7s %8s %8s\n", "", "items", "a second", "p50 ms", "p99 ms", "voter µs", "own µs")
	t.writes()
	t.searches()
	t.events()
	t.owners()
	t.redis(l.clientOptions())
	return nil
}

// time makes so many calls side by side, each of which handles so many items, and prints a row. CPU is for each item.
func (t *tour) time(name string, calls, itemsEach int, call func(i int) error) {
	votersCPU := func() (sum time.Duration) {
		for _, u := range (metered{lab: t.lab}).Usage(t.Ctx, nil) {
			sum += u.CPU
		}
		return sum
	}
	took := make([]time.Duration, calls)
	var next atomic.Int64
	var callers sync.WaitGroup
	voters, own, began := votersCPU(), bench.CPUTime(), time.Now()
	for range min(t.Callers, max(calls/20, 1)) {
		callers.Go(func() {
			for i := int(next.Add(1)) - 1; i < calls; i = int(next.Add(1)) - 1 {
				began := time.Now()
				if err := call(i); err != nil {
					t.Fatalf("%s, call %d: %v", name, i, err)
				}
				took[i] = time.Since(began)
			}
		})
	}
	callers.Wait()
	length, items := time.Since(began), float64(calls*itemsEach)
	own, voters = bench.CPUTime()-own, votersCPU()-voters
	slices.Sort(took)
	fmt.Printf("%-22s %8.0f %9.0f %7.1f %7.1f %8.1f %8.1f\n", name, items, items/length.Seconds(),
		1e3*took[calls/2].Seconds(), 1e3*took[calls*99/100].Seconds(), 1e6*voters.Seconds()/items, 1e6*own.Seconds()/items)
}

func same[T comparable](got, want T, err error) error {
	if err == nil && got != want {
		return fmt.Errorf("got %v, and not %v", got, want)
	}
	return err
}

func tourKey(i int) string { return "pdu:" + strconv.Itoa(i) }

func digits(i int) string { return fmt.Sprintf("%09d", i) }

func (t *tour) value(i int, stamp uint64) []byte {
	return oracle.AppendValue(nil, uint64(i), stamp, t.ValueSize)
}

// popular draws a session, so that a tenth of them get nearly half the calls.
func (t *tour) popular() int {
	x := rand.Float64()
	return int(x * x * x * float64(t.Sessions))
}

func (t *tour) writes() {
	t.time("create, with a lookup", t.Sessions, 1, func(i int) error {
		stamp, err := t.store.Create(t.Ctx, tourKey(i), "smf-"+strconv.Itoa(i%2), t.value(i, 1), client.LookupTag("supi", digits(i)),
			client.Tag("cell", digits(i/10)), client.Tag("slice", strconv.Itoa(i%4)))
		t.fences[i] = stamp.Fence
		return err
	})
	t.time("update", t.Sessions, 1, func(i int) error {
		value := t.value(i, 2)
		clear(value[:8])
		_, err := t.store.Update(t.Ctx, tourKey(i), t.fences[i], value)
		return err
	})
	t.time("patch", t.Sessions, 1, func(i int) error {
		_, err := t.store.Patch(t.Ctx, tourKey(i), t.fences[i], client.Splice(0, 8, t.value(i, 2)[:8]))
		return err
	})
	t.time("get", t.Sessions, 1, func(i int) error {
		s, err := t.store.Get(t.Ctx, tourKey(i))
		return same(bytes.Equal(s.Value, t.value(i, 2)), true, err)
	})
	t.time("get 100", t.Sessions/100, 100, func(int) (err error) {
		numbers, keys := make([]int, 100), make([]string, 100)
		for n := range keys {
			numbers[n] = t.popular()
			keys[n] = tourKey(numbers[n])
		}
		for n, s := range t.store.GetMany(t.Ctx, keys...) {
			err = errors.Join(err, same(bytes.Equal(s.Value, t.value(numbers[n], 2)), true, s.Err))
		}
		return err
	})
}

func (t *tour) searches() {
	// find expects every step-th session from first, and so many of them.
	find := func(where client.Condition, limit, first, step, count int) error {
		found, err := t.store.Find(t.Ctx, client.Filter{Where: where}, limit)
		keys := map[string]bool{}
		for _, s := range found {
			i, _ := strconv.Atoi(s.Tags["supi"])
			wanted := i >= first && (i-first)%step == 0 && (i-first)/step < count
			err = errors.Join(err, same(wanted && s.Key == tourKey(i) && oracle.Intact(s.Value, uint64(i)), true, nil))
			keys[s.Key] = true
		}
		return same(len(keys), cmp.Or(limit, count), err)
	}
	some, quarter := min(t.Sessions, 5000), (t.Sessions+3)/4
	t.time("find 1 by a lookup", some, 1, func(int) error {
		i := t.popular()
		return find(client.ByLookupOnly("supi", digits(i)), 0, i, 1, 1)
	})
	t.time("find 10 by a tag", some, 1, func(int) error {
		cell := t.popular() / 11
		return find(client.Equal("cell", digits(cell)), 0, 10*cell, 1, 10)
	})
	t.time("find 30 in a range", some/10, 1, func(int) error {
		cell := t.popular() / 20
		return find(client.And(client.AtLeast("cell", digits(cell)), client.Less("cell", digits(cell+3))), 0, 10*cell, 1, 30)
	})
	t.time("find any 10 of many", some/10, 1, func(int) error { return find(client.Equal("slice", "0"), 10, 0, 4, quarter) })
	t.time("find a quarter", 3, quarter, func(int) error { return find(client.Equal("slice", "0"), 0, 0, 4, quarter) })
	t.time("count a quarter", 3, quarter, func(int) error {
		count, err := t.client.Count(t.Ctx, client.Filter{Where: client.Equal("slice", "0")})
		return same(int(count), quarter, err)
	})
	t.time("list all", 3, t.Sessions, func(int) error {
		keys := map[string]bool{}
		for info, err := range t.client.List(t.Ctx, client.Filter{}) {
			if err != nil {
				return err
			}
			keys[info.Key] = true
		}
		return same(len(keys), t.Sessions, nil)
	})
}

func (t *tour) events() {
	t.Must(t.client.SubscribeEvents(t.Ctx, "tour", client.Selection{Kinds: []client.EventKind{client.TimerFired}, NoValues: true}))
	t.time("set a timer", t.Sessions, 1, func(i int) error {
		_, err := t.store.Patch(t.Ctx, tourKey(i), t.fences[i], client.SetTimer(client.Timer{Name: "t3512", After: time.Millisecond}))
		return err
	})
	t.time("consume its event", 1, t.Sessions, func(int) error {
		heard, errAllHeard := map[string]bool{}, errors.New("all were heard")
		err := t.store.ConsumeEvents(t.Ctx, client.EventConsumer[[]byte]{Name: "tour",
			Handle: func(_ context.Context, e client.Event[[]byte]) error {
				heard[e.Key] = true
				if len(heard) == t.Sessions {
					return errAllHeard
				}
				return same(e.Timer, "t3512", nil)
			}})
		if errors.Is(err, errAllHeard) {
			return nil
		}
		return err
	})
	t.Must(t.client.UnsubscribeEvents(t.Ctx, "tour"))
}

func (t *tour) owners() {
	t.time("FenceOwner", 1, t.Sessions/2, func(int) error {
		count, err := t.client.FenceOwner(t.Ctx, "smf-1", client.Fencing{Heirs: []string{"smf-2", "smf-3"}})
		return same(count, t.Sessions/2, err)
	})
	t.time("TakeOver", 1, (t.Sessions+1)/2, func(int) error {
		taken, err := t.store.TakeOver(t.Ctx, client.Filter{Owner: "smf-0"}, func(client.Info) string { return "smf-4" })
		return same(len(taken), (t.Sessions+1)/2, err)
	})
}
