//go:build full

package client_test

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/writeid"
)

func freshKeys(n int) (keys []string) {
	prefix := rand.Text()
	for i := range n {
		keys = append(keys, fmt.Sprint(prefix, i))
	}
	return keys
}

func TestEachOfManySessionsHasItsOwnResult(t *testing.T) {
	c, ctx, k := connect(), t.Context(), freshKeys(9)
	defer c.Close()
	store := client.JSON[any](c)
	old := must(store.Create(ctx, k[0], "smf", "old", client.Alias("taken:"+k[0])))
	freed := must(store.Create(ctx, k[8], "smf", nil, client.Alias("freed:"+k[0])))
	must(store.Delete(ctx, k[8], freed.Fence))

	batch := store.Batch()
	batch.Update(k[0], old.Fence+1, "new")
	batch.Create(k[1], "smf", "plain", client.ID(writeid.New()))
	batch.Create(k[2], "smf", "aliased", client.Alias("a:"+k[0]), client.Alias("b:"+k[0]))
	batch.Create(k[3], "smf", nil, client.Alias("taken:"+k[0]))
	batch.Create(k[4], "smf", "heir", client.Alias("freed:"+k[0]))
	batch.Create(k[5], "smf", func() {})
	batch.Delete(k[6], 1)
	batch.Create(k[7], "smf", nil, client.Alias("c:"+k[0]), client.ID("id"))
	written := batch.Send(ctx)
	for i, want := range []error{
		client.ErrFenced, nil, nil, client.ErrAliasTaken, nil, written[5].Err, client.ErrNotFound, client.ErrRejected,
	} {
		if w := written[i]; w.Key != k[i] || !errors.Is(w.Err, want) || written[5].Err == nil {
			t.Errorf("write %d gives %+v, and not %v", i, w, want)
		}
	}
	for i, found := range store.GetMany(ctx, k[:8]...) {
		want := map[int]any{0: "old", 1: "plain", 2: "aliased", 4: "heir"}[i]
		if found.Value != want || errors.Is(found.Err, client.ErrNotFound) != (want == nil) ||
			i > 0 && found.Stamp != written[i].Stamp {
			t.Errorf("session %d is %+v, after %+v", i, found, written[i])
		}
	}
	got := must(store.Lookup(ctx, "b:"+k[0]))
	if got.Key != k[2] || len(batch.Send(ctx)) > 0 || len(store.GetMany(ctx)) > 0 {
		t.Errorf("the alias leads to %+v, or nothing has results", got)
	}
}

// createAll returns the first error.
func createAll(ctx context.Context, store *client.Store[[]byte], keys []string) (written []client.Written, err error) {
	batch := store.Batch()
	for _, key := range keys {
		batch.Create(key, "smf", nil)
	}
	written = batch.Send(ctx)
	if i := slices.IndexFunc(written, func(w client.Written) bool { return w.Err != nil }); i >= 0 {
		err = written[i].Err
	}
	return written, err
}

type spiedConn struct {
	net.Conn
	spy func([]byte)
}

func (c spiedConn) Write(p []byte) (int, error) {
	c.spy(p)
	return c.Conn.Write(p)
}

func TestABatchTakesOneWriteAndOneGoroutineForEachGroup(t *testing.T) {
	var writes, goroutines atomic.Int64
	options := patient
	options.Addrs = []string{voterAddr()}
	options.Dialer = func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, addr)
		return spiedConn{conn, func(p []byte) {
			if bytes.Contains(p, []byte("SESSION.CREATE")) {
				writes.Add(1)
				goroutines.Store(int64(runtime.NumGoroutine()))
			}
		}}, err
	}
	c := rigtest.Dial(t, options)
	before := int64(runtime.NumGoroutine())
	must(createAll(t.Context(), client.Bytes(c), freshKeys(1000)))
	if repeats := int64(c.Stats().Retries); writes.Load() > 2+repeats || goroutines.Load() > before+100 {
		t.Errorf("two groups took %d writes with %d repeats, and %d more goroutines",
			writes.Load(), repeats, goroutines.Load()-before)
	}
}

func TestABatchOfMoreThanMaxCallsIsSentInParts(t *testing.T) {
	c := rigtest.Dial(t, client.Options{Addrs: []string{voterAddr()}, MaxCalls: 64})
	must(createAll(t.Context(), client.Bytes(c), freshKeys(200)))
}

func TestABatchWhoseRepliesAreLostIsMadeOnce(t *testing.T) {
	passes := func(send func() error) error { return send() }
	mishaps := slices.Repeat(append(slices.Repeat([]mishap{passes}, 7), lostReply, says("TRYAGAIN")), 3)
	must(createAll(t.Context(), scripted(t, &script{command: "session.create", mishaps: mishaps}), freshKeys(40)))

	ctx, cancel := context.WithCancel(t.Context())
	giveUp := func(send func() error) error { send(); cancel(); return io.EOF }
	store := scripted(t, &script{command: "session.create", mishaps: []mishap{giveUp}, endless: true})
	written, _ := createAll(ctx, store, freshKeys(1))
	if !errors.Is(written[0].Err, client.ErrUnknown) {
		t.Errorf("a write that was given up in flight gives %v", written[0].Err)
	}
}

func TestEachWriteOfABatchCountsOnceThroughFailovers(t *testing.T) { batchesCountOnce(t, newStormy(t)) }

// A write that was applied twice, or not at all, would make its own condition or the next fail.
func batchesCountOnce(t *testing.T, f *stormy) {
	ctx, c, keys := t.Context(), f.dial(), freshKeys(100)
	store := client.Bytes(c)
	last := must(createAll(ctx, store, keys))
	f.storm(func() error {
		batch := store.Batch()
		for i, found := range store.GetMany(ctx, keys...) {
			if found.Err != nil || found.Stamp != last[i].Stamp || last[i].Err != nil {
				return fmt.Errorf("%+v is read after %+v", found, last[i])
			}
			batch.Update(found.Key, found.Fence, nil, client.IfVersion(found.Version))
		}
		last = batch.Send(ctx)
		return nil
	})
	if calls := c.Stats().Calls; calls != 0 {
		t.Errorf("%d calls are still counted", calls)
	}
}

func TestAGroupThatIsDownFailsOnlyItsPartOfABatch(t *testing.T) {
	f := newStormy(t)
	c, keys := f.dial(), freshKeys(50)
	rig.Kill(f.voters[0]...)
	ctx, cancel := context.WithCancel(t.Context())
	var batch sync.WaitGroup
	batch.Go(func() {
		written, _ := createAll(ctx, client.Bytes(c), keys)
		for _, w := range written {
			if down := c.GroupOf(w.Key) == 0; down != errors.Is(w.Err, client.ErrUnavailable) || !down && w.Err != nil {
				t.Errorf("in group %d: %+v", c.GroupOf(w.Key), w)
			}
		}
	})
	defer batch.Wait()
	defer cancel()
	live := slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return c.GroupOf(key) == 0 })
	f.Await("the other group has its writes", func() (err error) {
		for _, found := range client.Bytes(c).GetMany(ctx, live...) {
			err = errors.Join(err, found.Err)
		}
		return err
	})
}

func TestAnAliasInAGroupThatIsDownHoldsUpNoOtherWriteOfItsBatch(t *testing.T) {
	f, groups, dial := ownFleet(t)
	c := dial()
	must(client.Bytes(c).Create(t.Context(), inGroup1+"earlier", "smf", nil))
	rig.Kill(groups[1]...)
	c.Silence(inGroup1)
	batch := client.Bytes(c).Batch()
	live := []string{inGroup0}
	for i := range 2000 { // more than may go alone at once
		key := fmt.Sprint(inGroup1, i)
		if i%10 == 9 {
			key = fmt.Sprint(inGroup0, i)
			live = append(live, key)
		}
		batch.Create(key, "smf", nil, client.Alias(key+"alias"))
	}
	batch.Create(inGroup0, "smf", nil)
	ctx, cancel := context.WithCancel(t.Context())
	var sending sync.WaitGroup
	sending.Go(func() { batch.Send(ctx) })
	defer sending.Wait()
	defer cancel()
	f.Await("the other group has its writes", func() (err error) {
		for _, found := range client.Bytes(c).GetMany(ctx, live...) {
			err = cmp.Or(err, found.Err)
		}
		return err
	})
}

func TestAClientThatMakesNoCallsHearsOfANewPlacement(t *testing.T) {
	f := newStormy(t)
	c := f.dial()
	ctx, cancel := context.WithTimeout(t.Context(), f.Patience)
	defer cancel()
	for p := range c.Placements(ctx) {
		if p.GroupOf(inGroup0) == 1 && c.GroupOf(inGroup0) == 1 && slices.Equal(p.Groups(), []int{0, 1}) {
			return
		}
		hashSlot := fmt.Sprint(keyspace.HashSlot([]byte(inGroup0)))
		f.MustRun("move", "--hash-slots", hashSlot+"-"+hashSlot, "--to", "1")
	}
	t.Error("it did not")
}

func BenchmarkWritingAThousandSessions(b *testing.B) {
	c := connect()
	defer c.Close()
	store, keys := client.Bytes(c), freshKeys(1000)
	created := must(createAll(b.Context(), store, keys))
	b.Run("a goroutine each", func(b *testing.B) {
		for b.Loop() {
			var all sync.WaitGroup
			for _, w := range created {
				all.Go(func() { must(store.Touch(b.Context(), w.Key, w.Fence, time.Hour)) })
			}
			all.Wait()
		}
	})
	b.Run("a batch", func(b *testing.B) {
		for b.Loop() {
			batch := store.Batch()
			for _, w := range created {
				batch.Touch(w.Key, w.Fence, time.Hour)
			}
			for _, w := range batch.Send(b.Context()) {
				must(w, w.Err)
			}
		}
	})
}

func TestAnUndatedIDIsRejectedByEveryKindOfWrite(t *testing.T) {
	c, ctx, key, id := connect(), t.Context(), freshKeys(1)[0], client.ID("undated")
	defer c.Close()
	store := client.Bytes(c)
	batch, transaction, pipeline := store.Batch(), store.Transaction(), store.Pipeline()
	batch.Create(key, "smf", nil, id)
	transaction.Create(key, "smf", nil)
	pipeline.Create(ctx, 0, key, "smf", nil, id)
	_, creating := store.Create(ctx, key, "smf", nil, id)
	_, _, putting := store.Put(ctx, key, nil, id)
	_, committing := transaction.Commit(ctx, id)
	errs := []error{creating, putting, committing, batch.Send(ctx)[0].Err}
	for pipeline.Flush(); pipeline.Pending() > 0; {
		<-pipeline.Ready()
		for outcome := range pipeline.Outcomes() {
			errs = append(errs, outcome.Err)
		}
	}
	for i, err := range errs {
		if !errors.Is(err, client.ErrRejected) {
			t.Errorf("write %d gives %v", i, err)
		}
	}
}

func TestAWriteThatHasReservedAheadGetsItsMapFromItsOwnGroup(t *testing.T) {
	for _, batched := range []bool{false, true} {
		key, alias := unique(inGroup0), unique(inGroup1)
		reserved := must(rigtest.Dial(t, client.Options{Addrs: []string{voterAddr()}}).Reserve(t.Context(), key, alias))
		ctx, giveUp := context.WithCancel(t.Context())
		defer giveUp()
		var sent atomic.Bool // its outcome is not judged, since a slow run's reservation may have been swept
		s := &stage{script: &script{command: "session.create", mishaps: []mishap{func(send func() error) error { sent.Store(true); return send() }}}}
		sessions := client.Bytes(rigtest.Dial(t, client.Options{
			Addrs: calmFleet().Config.Voters[0],
			Dialer: func(ctx context.Context, network, addr string) (net.Conn, error) {
				if slices.Contains(calmFleet().Config.Voters[1], addr) {
					giveUp()
					return nil, net.ErrClosed
				}
				return s.dial(ctx, network, addr)
			},
		}))
		var err error
		if batch := sessions.Batch(); batched {
			batch.Create(key, "smf", nil, reserved)
			err = batch.Send(ctx)[0].Err
		} else {
			_, err = sessions.Create(ctx, key, "smf", nil, reserved)
		}
		if !sent.Load() {
			t.Errorf("in a batch: %t; got %v", batched, err)
		}
	}
}

func TestALoneBatchWithAliasesDoesNotOverloadItsClient(t *testing.T) {
	// Refused writes keep the lane busy, and leave nothing for which a slow run would probe the group.
	s := &stage{script: &script{command: "session.delete", mishaps: []mishap{says("ERR no")}, endless: true}}
	batch := client.Bytes(s.connect(t, client.Options{MaxCalls: 1})).Batch()
	batch.Create(unique(inGroup0), "smf", nil, client.Alias(unique(inGroup0)))
	for range 20 {
		batch.Delete(unique(inGroup0), 1)
	}
	for i, w := range batch.Send(t.Context()) {
		if errors.Is(w.Err, client.ErrOverloaded) || i == 0 && w.Err != nil {
			t.Fatalf("got %+v", w)
		}
	}
}
