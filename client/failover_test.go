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
	"example.com/muster/client/goredis"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

// A stormy fleet is one that a test may harm. It needs TLS and a password, so
// that the client and the sweeper are tried with those too.
type stormy struct {
	*rig.Fleet
	t       *testing.T
	voters  [][]*rig.Process
	trouble func(*stormy) // what a storm brings
}

func newStormy(t *testing.T) *stormy { return newStormyWith(t, fleet.Settings{}) }

func newStormyWith(t *testing.T, settings fleet.Settings) *stormy {
	if testing.Short() {
		t.Skip("a storm takes ten seconds or more")
	}
	t.Parallel()
	settings.ClientTLS, settings.ClientPassword = "required", "required"
	f := rigtest.New(t, rig.Options{Groups: 2, Settings: settings})
	return &stormy{f, t, f.Boot(), (*stormy).failovers}
}

func (f *stormy) dial() *client.Client {
	return rigtest.Dial(f.t, client.Options{Addrs: f.Config.Voters[0], TLS: must(f.Config.DialTLS()), Password: must(f.Config.Password())})
}

// storm brings the fleet's trouble, and meanwhile calls each piece of work over and over.
func (f *stormy) storm(work ...func() error) {
	var over atomic.Bool
	var workers sync.WaitGroup
	defer workers.Wait()
	defer over.Store(true)
	for _, step := range work {
		workers.Go(func() {
			for !over.Load() {
				if err := step(); err != nil {
					f.t.Error(err)
					return
				}
			}
		})
	}
	f.trouble(f)
}

// failovers kills each group's leader, freezes the next, and then kills every voter at once.
func (f *stormy) failovers() {
	const calm = 300 * time.Millisecond
	for _, group := range f.voters {
		time.Sleep(calm)
		leader := f.Leader(group...)
		group[leader.Slot] = leader.Restart()
		f.AwaitReady(group...)

		time.Sleep(calm)
		leader = f.Leader(group...)
		leader.Pause()
		f.Leader(slices.Delete(slices.Clone(group), leader.Slot, leader.Slot+1)...)
		time.Sleep(5 * calm) // longer than a client waits for a silent voter
		leader.Resume()
		f.AwaitReady(group...)
	}
	rig.Kill(slices.Concat(f.voters...)...)
	for _, group := range f.voters {
		rig.RestartAll(group)
	}
	f.AwaitReady(slices.Concat(f.voters...)...)
	time.Sleep(calm)
}

func times(n int, work func() error) []func() error { return slices.Repeat([]func() error{work}, n) }

func TestEveryWriteCountsOnceThroughFailovers(t *testing.T) { everyWriteCountsOnce(t, newStormy(t)) }

func everyWriteCountsOnce(t *testing.T, f *stormy) {
	ctx := t.Context()
	counters := client.JSON[int64](f.dial())
	var fences [4]int64
	var added [4]atomic.Int64
	for i := range fences {
		fences[i] = must(counters.Create(ctx, fmt.Sprint(i), "smf", 0)).Fence
	}
	f.storm(times(8, func() error {
		i := rand.N(len(fences))
		added[i].Add(1)
		_, err := counters.Modify(ctx, fmt.Sprint(i), fences[i], func(s *client.Session[int64]) error { s.Value++; return nil })
		return err
	})...)
	for i := range fences {
		if got := must(counters.Get(ctx, fmt.Sprint(i))).Value; got != added[i].Load() {
			t.Errorf("counter %d is %d after %d increments", i, got, added[i].Load())
		}
	}
}

// Sessions fight over a few aliases, while a saboteur revokes and releases
// every reservation that it can, with no grace at all.
func TestAliasesStayUniqueThroughFailovers(t *testing.T) { aliasesStayUnique(t, newStormy(t)) }

func aliasesStayUnique(t *testing.T, f *stormy) { fightOverAliases(t, f, "") }

func TestAliasesThatWritesReserveStayUniqueThroughFailovers(t *testing.T) {
	fightOverAliases(t, newStormy(t), "{pool}")
}

// The aliases, and three keys in four, have the hash tag.
func fightOverAliases(t *testing.T, f *stormy, hashTag string) {
	ctx := t.Context()
	c := f.dial()
	store := client.Bytes(c)
	alias := func() string { return fmt.Sprint(hashTag, "ip:", rand.N(6)) }
	var holders sync.Map // by alias, from an acknowledged write until just before the next
	var serial, held, sabotaged atomic.Int64

	hold := func(alias, key string) error {
		if other, taken := holders.LoadOrStore(alias, key); taken {
			return fmt.Errorf("%s and %s both hold %s", key, other, alias)
		}
		defer holders.Delete(alias)
		held.Add(1)
		if s, err := store.Lookup(ctx, alias); err != nil || s.Key != key {
			return fmt.Errorf("%s holds %s, but a look-up gave %q, %v", key, alias, s.Key, err)
		}
		return nil
	}
	live := func() error {
		key, first, second := fmt.Sprint("ue:", serial.Add(1)), alias(), alias()
		if rand.N(4) > 0 {
			key = hashTag + key
		}
		stamp, err := store.Create(ctx, key, "smf-1", nil, client.Alias(first))
		if err != nil {
			return ignore(err, client.ErrAliasTaken)
		}
		if err := hold(first, key); err != nil {
			return err
		}
		next, err := store.Handover(ctx, key, stamp.Fence, "smf-2", client.Unalias(first), client.Alias(second))
		if err == nil {
			stamp, err = next, hold(second, key)
		}
		_, deleting := store.Delete(ctx, key, stamp.Fence)
		return errors.Join(ignore(err, client.ErrAliasTaken), deleting)
	}
	look := func() error {
		alias := alias()
		s, err := store.Lookup(ctx, alias)
		if err == nil && !slices.Contains(s.Aliases, alias) {
			return fmt.Errorf("a look-up of %s gave %+v", alias, s)
		}
		return ignore(err, client.ErrNotFound)
	}
	stock := goredis.New(c)
	defer stock.Close()
	sabotage := func() error {
		alias := alias()
		if r, err := stock.Do(ctx, "ALIAS.GET", alias).StringSlice(); err == nil {
			if receipt, err := stock.Do(ctx, "SESSION.REVOKE", r[0], alias, r[1]).Text(); err == nil {
				released, _ := stock.Do(ctx, "ALIAS.RELEASE", alias, receipt).Int64()
				sabotaged.Add(released)
			}
		}
		return nil
	}
	f.storm(append(times(8, live), look, sabotage, sabotage)...)
	t.Logf("%d aliases held, %d reservations sabotaged", held.Load(), sabotaged.Load())
	if held.Load() == 0 {
		t.Error("no session ever held an alias")
	}
}

func ignore(err, expected error) error {
	if errors.Is(err, expected) {
		return nil
	}
	return err
}

func TestUnusedAliasesAreSweptWithNoClientRunning(t *testing.T) {
	f, ctx := newStormy(t), t.Context()
	c := f.dial()
	store := client.Bytes(c)
	const n = 20
	stock := goredis.New(c)
	for i := range n {
		name := func(fate string) string { return fmt.Sprint(fate, i) }
		create := func(fate string, options ...client.Option) client.Stamp {
			return must(store.Create(ctx, name(fate), "smf", nil, append(options, client.Alias("alias-"+name(fate)))...))
		}
		create("kept")
		create("expired", client.TTL(time.Millisecond))
		must(store.Delete(ctx, name("deleted"), create("deleted").Fence))
		must(store.Update(ctx, name("dropped"), create("dropped").Fence, nil, client.Unalias("alias-"+name("dropped"))))
		must(stock.Do(ctx, "ALIAS.RESERVE", "alias-"+name("crashed"), name("crashed")).Result())
	}
	c.Close()
	stock.Close()
	f.storm()

	c = f.dial()
	stock = goredis.New(c)
	defer stock.Close()
	f.Await("only the aliases in use to be left", func() error {
		var left []any
		for _, anchor := range f.Config.Keyspace().Anchors() {
			page, err := stock.Do(ctx, "ALIAS.SCAN", anchor, 0, "COUNT", 1000).Slice()
			if err != nil {
				return err
			}
			left = append(left, page[1].([]any)...)
		}
		if len(left) != n {
			return fmt.Errorf("%d are left: %v", len(left), left)
		}
		return nil
	})
	for i := range n {
		if _, err := client.Bytes(c).Lookup(ctx, fmt.Sprint("alias-kept", i)); err != nil {
			t.Errorf("alias %d, which is in use: %v", i, err)
		}
	}
}

// Two survivors race to take all the sessions of an owner, round after round.
func TestTakeOverMissesNothingThroughFailovers(t *testing.T) { takeOverMissesNothing(t, newStormy(t)) }

func takeOverMissesNothing(t *testing.T, f *stormy) {
	ctx := t.Context()
	store := client.Bytes(f.dial())
	const n = 300 // a few pages in each group
	fences := map[string]int64{}
	for i := range n {
		key := fmt.Sprint("pdu:", i)
		fences[key] = must(store.Create(ctx, key, "smf-0", nil)).Fence
	}
	round := 0
	f.storm(func() error {
		failed, heir := fmt.Sprint("smf-", round), fmt.Sprint("smf-", round+1)
		round++
		var shares [2][]client.Info
		var errs [2]error
		var survivors sync.WaitGroup
		for i := range shares {
			survivors.Go(func() {
				shares[i], errs[i] = store.TakeOver(ctx, client.Filter{Owner: failed}, func(client.Info) string { return heir })
			})
		}
		survivors.Wait()
		taken := slices.Concat(shares[:]...)
		if err := errors.Join(errs[:]...); err != nil || len(taken) != n {
			return fmt.Errorf("round %d took %d of %d sessions: %v", round, len(taken), n, err)
		}
		if _, err := store.Update(ctx, taken[0].Key, fences[taken[0].Key], nil); !errors.Is(err, client.ErrFenced) {
			return fmt.Errorf("the old owner's late write got %v", err)
		}
		for _, info := range taken {
			fences[info.Key] = info.Fence
		}
		return nil
	})
}

// The consumer crashes now and then too, in the middle of a page.
func TestEveryExpiryIsDeliveredThroughFailovers(t *testing.T) {
	everyExpiryIsDelivered(t, newStormy(t))
}

func everyExpiryIsDelivered(t *testing.T, f *stormy) {
	ctx := t.Context()
	c := f.dial()
	store := client.JSON[int64](c)
	require.NoError(t, c.Subscribe(ctx, "billing"))

	var delivered sync.Map
	consuming, stop := context.WithCancel(ctx)
	var consumer sync.WaitGroup
	defer consumer.Wait()
	defer stop()
	consumer.Go(func() {
		crash := errors.New("crash")
		for err := crash; consuming.Err() == nil; {
			if err != crash {
				t.Errorf("the consumer stopped: %v", err)
				return
			}
			err = store.Consume(consuming, client.Consumer[int64]{Name: "billing",
				Expired: func(_ context.Context, s client.Session[int64]) error {
					if rand.N(300) == 0 {
						return crash
					}
					delivered.Store(s.Key, s.Value)
					return nil
				}})
		}
	})

	var created atomic.Int64
	f.storm(times(4, func() error {
		i := created.Add(1)
		stamp, err := store.Create(ctx, fmt.Sprint(i), "smf", -1)
		if err == nil {
			_, err = store.Update(ctx, fmt.Sprint(i), stamp.Fence, i, client.TTL(time.Millisecond+rand.N(time.Second)))
		}
		return err
	})...)
	f.Await("every session's last value", func() error {
		for i := range created.Load() {
			if value, _ := delivered.Load(fmt.Sprint(i + 1)); value != i+1 {
				return fmt.Errorf("session %d of %d: got %v", i+1, created.Load(), value)
			}
		}
		return nil
	})
}
