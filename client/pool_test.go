package client_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/store/keyspace"
)

func TestDrawnIDsHaveTheirKeysHashSlot(t *testing.T) {
	seids, teids, seen := client.IDs[uint64]("seid:"), client.IDs[uint32]("{"), map[uint64]bool{}
	for hashSlot := range keyspace.HashSlots {
		key := string(keyspace.TagOf(hashSlot))
		seid := seids.Draw(key)
		for _, alias := range []string{seids.Alias(seid), teids.Alias(teids.Draw(key))} {
			if keyspace.HashSlot([]byte(alias)) != hashSlot || seen[seid] {
				t.Fatalf("%s is drawn for hash slot %d", alias, hashSlot)
			}
		}
		seen[seid] = true
	}
	if alias := teids.Alias(0xab); alias != "{000000ab" || client.IDs[uint32]("{tag}").Draw("key") == 0 {
		t.Errorf("an alias is written as %s", alias)
	}
}

func TestConcurrentTakersEmptyAPool(t *testing.T) {
	t.Parallel()
	const size = 100
	c, ctx, name := connect(), t.Context(), rand.Text()
	defer c.Close()
	pool, sessions := c.Pool(name), client.Bytes(c)
	if _, err := pool.Take(ctx, name); !errors.Is(err, client.ErrNotFound) {
		t.Fatalf("a missing pool gives %v", err)
	}
	require.NoError(t, pool.Create(ctx, "1", strconv.Itoa(size), time.Hour))
	if err := pool.Create(ctx, "1", "2", time.Hour); !errors.Is(err, client.ErrExists) {
		t.Fatalf("another range gives %v", err)
	}
	var takers sync.WaitGroup
	for i := range size {
		takers.Go(func() {
			value := must(pool.TakeAhead(ctx, fmt.Sprint(name, i))())
			must(sessions.Create(ctx, value.Key, "smf", []byte(value.Value), value.Option()))
		})
	}
	takers.Wait()
	var last client.Session[[]byte]
	for i := range size {
		value := strconv.Itoa(i + 1)
		last = must(sessions.Lookup(ctx, pool.Alias(value)))
		if string(last.Value) != value {
			t.Fatalf("%s leads to %+v", value, last)
		}
	}
	if _, err := pool.Take(ctx, name); !errors.Is(err, client.ErrPoolEmpty) {
		t.Fatalf("one more gives %v", err)
	}
	must(sessions.Delete(ctx, last.Key, last.Fence))
	if _, err := sessions.Create(ctx, last.Key+"b", "smf", nil, client.Alias(last.Aliases[0])); !errors.Is(err, client.ErrAliasTaken) {
		t.Fatalf("asking for a value in quarantine gives %v", err)
	}
	if got, free, err := pool.Info(ctx); got != size || free != 0 || err != nil {
		t.Fatalf("the pool has %d free of %d: %v", free, got, err)
	}
}

func TestReadyValuesAreReplaced(t *testing.T) {
	t.Parallel()
	c, ctx, name := connect(), t.Context(), rand.Text()
	defer c.Close()
	pool := c.Pool(name)
	require.NoError(t, pool.Create(ctx, "10.0.0.1", "10.0.0.100", 0))
	var keys atomic.Int64
	ready := pool.KeepReady(ctx, 4, func() string { return fmt.Sprint(name, keys.Add(1)) })
	for used := range int64(10) {
		calmFleet().Await("four values are ready", func() error {
			if _, free, err := pool.Info(ctx); err != nil || free > 100-4-used {
				return fmt.Errorf("%d are free: %v", free, err)
			}
			return nil
		})
		value := must(ready.Take(ctx))
		must(client.Bytes(c).Create(ctx, value.Key, "smf", nil, value.Option()))
	}
}

func TestOnlyTheOwnerCounts(t *testing.T) {
	t.Parallel()
	c, ctx, key := connect(), t.Context(), "{"+rand.Text()+"}"
	defer c.Close()
	count := func(owner string, fence int64) ([3]int64, error) {
		tx := client.Bytes(c).As(owner).Transaction()
		reports := tx.IncrBy(key+"reports", 1)
		tx.Hold(key, fence)
		up, down := tx.HIncrBy(key+"usage", "up", 10), tx.HIncrBy(key+"usage", "down", 100)
		_, err := tx.Commit(ctx)
		return [3]int64{*reports, *up, *down}, err
	}
	old := must(client.Bytes(c).Create(ctx, key, "old", nil))
	must(count("old", old.Fence))
	heir := must(client.Bytes(c).Handover(ctx, key, old.Fence, "heir"))
	for _, fence := range []int64{old.Fence, heir.Fence} {
		if _, err := count("old", fence); !errors.Is(err, client.ErrFenced) {
			t.Fatalf("the old owner gets %v", err)
		}
	}
	if sums := must(count("heir", heir.Fence)); sums != [3]int64{2, 20, 200} {
		t.Fatalf("the sums are %d", sums)
	}
}
