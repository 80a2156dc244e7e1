package client_test

import (
	"crypto/rand"
	"sync"
	"sync/atomic"
	"testing"

	"example.com/muster/client"
	"example.com/muster/internal/lab/require"
)

// One caller creates sessions that have an address, a SEID and a TEID.
func BenchmarkEstablish(b *testing.B) {
	c, ctx, name := connect(), b.Context(), rand.Text()
	defer c.Close()
	pool, seids, teids := c.Pool(name), client.IDs[uint64]("seid:"), client.IDs[uint32](name)
	require.NoError(b, pool.Create(ctx, "10.0.0.1", "10.255.255.254", 0))
	ready := pool.KeepReady(ctx, 8, rand.Text)
	create := func(t client.Taken) {
		must(client.Bytes(c).Create(ctx, t.Key, "smf", nil, t.Option(), client.Alias(seids.Alias(seids.Draw(t.Key))), client.Alias(teids.Alias(teids.Draw(t.Key)))))
	}
	for _, way := range []struct {
		name      string
		establish func()
	}{
		{"no aliases", func() { must(client.Bytes(c).Create(ctx, rand.Text(), "smf", nil)) }},
		{"any aliases", func() {
			must(client.Bytes(c).Create(ctx, rand.Text(), "smf", nil, client.Alias(rand.Text()), client.Alias(rand.Text()), client.Alias(rand.Text())))
		}},
		{"a take first", func() { create(must(pool.Take(ctx, rand.Text()))) }},
		{"a ready value", func() { create(must(ready.Take(ctx))) }},
	} {
		b.Run(way.name, func(b *testing.B) {
			for b.Loop() {
				way.establish()
			}
		})
	}
}

// Eight callers count for one session.
func BenchmarkFencedCounter(b *testing.B) {
	c, ctx, key := connect(), b.Context(), "{"+rand.Text()+"}"
	defer c.Close()
	sessions := client.JSON[int](c).As("smf")
	fence := must(sessions.Create(ctx, key, "smf", 0)).Fence
	for i, count := range []func(){
		func() {
			must(sessions.Modify(ctx, key, fence, func(s *client.Session[int]) error { s.Value++; return nil }))
		},
		func() {
			t := sessions.Transaction()
			t.Hold(key, fence)
			t.HIncrBy(key+"usage", "up", 1)
			must(t.Commit(ctx))
		},
		func() {
			must(c.Raw().Write(ctx, [][]byte{[]byte("HINCRBY"), []byte(key + "usage"), []byte("up"), []byte("1")}))
		},
	} {
		b.Run([]string{"Modify", "HIncrBy", "unfenced"}[i], func(b *testing.B) {
			var callers sync.WaitGroup
			var done atomic.Int64
			for range 8 {
				callers.Go(func() {
					for done.Add(1) <= int64(b.N) {
						count()
					}
				})
			}
			callers.Wait()
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "counts/s")
		})
	}
}
