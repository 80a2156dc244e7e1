//go:build full

package client_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/lab/require"
)

func TestEventsTimersAndFencesThroughFailoversAndResizes(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]func(*testing.T, *stormy){"events": everyEventComesInOrder, "fences": aFencedOwnerKeepsNothing} {
		for storm, trouble := range map[string]func(*stormy){"failovers": (*stormy).failovers, "resizes": (*stormy).resizes} {
			t.Run(name+" through "+storm, func(t *testing.T) {
				f := newStormy(t)
				f.trouble = trouble
				test(t, f)
			})
		}
	}
}

// Two processes share the consumer's name, and crash now and then. They drop repeats by their
// serials, so an event that came out of order would be found missing.
func everyEventComesInOrder(t *testing.T, f *stormy) {
	const period, ticks = 200 * time.Millisecond, 3
	ctx, c := t.Context(), f.dial()
	store := client.JSON[time.Time](c)
	require.NoError(t, c.SubscribeEvents(ctx, "audit", client.Selection{Prefix: "pdu:"}))

	type story struct {
		serial, ticks, alarms int64
		writes                []string
	}
	var mu sync.Mutex
	told, heard := map[string][]string{}, map[string]story{}
	crash := errors.New("crash")
	handle := func(_ context.Context, e client.Event[time.Time]) error {
		mu.Lock()
		defer mu.Unlock()
		s := heard[e.Key]
		switch {
		case e.Serial <= s.serial:
			return nil
		case rand.N(1000) == 0:
			return crash
		case e.Timer == "tick":
			s.ticks += e.Times
		case e.Timer == "alarm":
			s.alarms += e.Times
		default:
			s.writes = append(s.writes, fmt.Sprint(e.Kind, e.FormerOwner, e.Version))
		}
		if due := e.Value.Add(time.Duration(max(s.ticks, s.alarms)) * period); time.Now().Before(due) {
			t.Errorf("[timer] %+v is early", e)
		}
		s.serial = e.Serial
		heard[e.Key] = s
		return nil
	}
	consuming, stop := context.WithCancel(ctx)
	var consumers sync.WaitGroup
	defer consumers.Wait()
	defer stop()
	for _, concurrent := range []bool{false, true} {
		store := client.JSON[time.Time](f.dial())
		consumers.Go(func() {
			for err := crash; consuming.Err() == nil; {
				if err != crash {
					t.Errorf("the consumer stopped: %v", err)
					return
				}
				err = store.ConsumeEvents(consuming, client.EventConsumer[time.Time]{Name: "audit", Handle: handle, Concurrent: concurrent})
			}
		})
	}

	var count atomic.Int64
	f.storm(times(4, func() error {
		key, now := fmt.Sprint("pdu:", count.Add(1)), time.Now()
		created, err1 := store.Create(ctx, key, "a", now, client.SetTimer(client.Timer{Name: "tick", After: period, Every: period, Times: ticks}))
		updated, err2 := store.Schedule(ctx, key, created.Fence, client.SetTimer(client.Timer{Name: "alarm", At: now.Add(period)}))
		handed, err3 := store.Handover(ctx, key, created.Fence, "b")
		brief, err4 := store.Create(ctx, key+"+", "a", now)
		_, err5 := store.Delete(ctx, key+"+", brief.Fence)
		again, err6 := store.Create(ctx, key+"+", "a", now, client.SetTimer(client.Timer{Name: "end", At: now.Add(period), Expire: true}))
		mu.Lock()
		defer mu.Unlock()
		told[key] = []string{fmt.Sprint("created", created.Version), fmt.Sprint("updated", updated.Version), fmt.Sprint("handovera", handed.Version)}
		told[key+"+"] = []string{fmt.Sprint("created", brief.Version), fmt.Sprint("deleted", brief.Version), fmt.Sprint("created", again.Version), fmt.Sprint("expired", again.Version)}
		return errors.Join(err1, err2, err3, err4, err5, err6)
	})...)
	f.Await("every event", func() error {
		mu.Lock()
		defer mu.Unlock()
		for key, want := range told {
			if s, timed := heard[key], len(want) == 3; !slices.Equal(s.writes, want) || timed && (s.ticks != ticks || s.alarms != 1) {
				return fmt.Errorf("[events] %s has had %v, and its consumer has heard %+v", key, want, s)
			}
		}
		return nil
	})
	t.Logf("%d sessions", len(told))
}

// Round after round, an owner goes on creating sessions while it is fenced, and its heir is the next to be.
func aFencedOwnerKeepsNothing(t *testing.T, f *stormy) {
	ctx, c := t.Context(), f.dial()
	store, keys, round := client.Bytes(c), map[string]bool{}, 0
	for i := range 200 { // several steps in each group
		key := fmt.Sprint("large:", i)
		keys[key] = true
		must(store.Create(ctx, key, "smf-0", make([]byte, 40<<10)))
	}
	f.storm(func() error {
		failed, heir := fmt.Sprint("smf-", round), fmt.Sprint("smf-", round+1)
		round++
		time.Sleep(time.Duration(round) * time.Millisecond) // so that no storm is long enough to use up the fences
		refused := make(chan error)
		go func() {
			for {
				key := fmt.Sprint("pdu:", len(keys))
				if _, err := store.Create(ctx, key, failed, nil); err != nil {
					refused <- err
					return
				}
				keys[key] = true
			}
		}()
		if _, err := c.FenceOwner(ctx, failed, client.Fencing{Heirs: []string{heir}}); err != nil {
			return err
		}
		if err := <-refused; !errors.Is(err, client.ErrFenced) {
			return err
		}
		inherited := map[string]bool{}
		for info, err := range c.List(ctx, client.Filter{Owner: heir}) {
			inherited[must(info, err).Key] = true
		}
		if len(inherited) != len(keys) {
			return fmt.Errorf("[fenced-owner] %s has inherited %d of %d sessions", heir, len(inherited), len(keys))
		}
		return nil
	})
	if fences := must(c.OwnerFences(ctx)); len(fences) != round {
		t.Errorf("%d owners were fenced, and %d are listed", round, len(fences))
	}
	for i := range 100 {
		if _, err := store.Create(ctx, fmt.Sprint("late:", i), fmt.Sprint("smf-", rand.N(round)), nil); !errors.Is(err, client.ErrFenced) {
			t.Fatalf("[fenced-owner] a late create got %v", err)
		}
	}
	require.NoError(t, c.UnfenceOwner(ctx, "smf-0", ""))
	for i := range 20 {
		must(store.Create(ctx, fmt.Sprint("late:", i), "smf-0", nil))
	}
	t.Logf("%d owners", round)
}

func TestAProcessThatReadsOneGroupFindsItWhenItIsAdded(t *testing.T) {
	f := newStormy(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	c, reader, ended := f.dial(), client.Bytes(f.dial()), make(chan error, 1)
	found := errors.New("found")
	consumer := client.EventConsumer[[]byte]{Name: "c", InGroup: func(group int) bool { return group == 2 },
		Handle: func(context.Context, client.Event[[]byte]) error { return found }}
	if err := reader.ConsumeEvents(ctx, consumer); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("without a subscription, it got %v", err)
	}
	require.NoError(t, c.SubscribeEvents(ctx, "c", client.Selection{Kinds: []client.EventKind{client.Created}, NoValues: true}))
	go func() { ended <- reader.ConsumeEvents(ctx, consumer) }()
	createMany(t, c, 30)
	if len(ended) > 0 {
		t.Fatalf("it has ended before its group exists: %v", <-ended)
	}
	f.resize(3)
	time.AfterFunc(f.Patience, cancel)
	if err := <-ended; err != found {
		t.Error(err)
	}
	require.NoError(t, c.UnsubscribeEvents(t.Context(), "c"))
}
