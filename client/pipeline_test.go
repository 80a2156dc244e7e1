//go:build full

package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig/rigtest"
)

// outcomesOf waits for all of a pipeline's calls, and returns their outcomes by tag.
func outcomesOf[T any](t *testing.T, p *client.Pipeline[T]) map[uint64]client.Outcome[T] {
	t.Helper()
	all := map[uint64]client.Outcome[T]{}
	for p.Flush(); p.Pending() > 0; {
		<-p.Ready()
		for o := range p.Outcomes() {
			if _, seen := all[o.Tag]; seen {
				t.Fatalf("call %d has ended twice", o.Tag)
			}
			all[o.Tag] = o
			if len(all)%3 == 0 {
				break // which must lose none
			}
		}
	}
	return all
}

func TestAPipelineMakesEveryKindOfCall(t *testing.T) {
	var commands atomic.Int64
	c := rigtest.Dial(t, client.Options{Addrs: []string{voterAddr()}, Hook: func(context.Context, client.Command) func(client.Result) {
		commands.Add(1)
		return func(client.Result) { commands.Add(-1) }
	}})
	p, ctx, key, alias := client.Bytes(c).Pipeline(), t.Context(), unique("pdu"), unique("ip")
	var fence int64
	holds := func(owner, value string) {
		t.Helper()
		written := outcomesOf(t, p)[0]
		require.NoError(t, written.Err)
		fence = written.Fence
		p.Get(ctx, 1, key)
		p.Lookup(ctx, 2, alias)
		for _, o := range outcomesOf(t, p) {
			if o.Err != nil || o.Stamp != written.Stamp || o.Owner != owner || string(o.Value) != value {
				t.Fatalf("after %+v, a read gave %+v", written, o)
			}
		}
	}
	p.Create(ctx, 0, key, "a", []byte("1"), client.Alias(alias))
	holds("a", "1")
	p.Update(ctx, 0, key, fence, []byte("2"))
	holds("a", "2")
	p.Patch(ctx, 0, key, fence, client.Append([]byte("3")))
	holds("a", "23")
	p.Handover(ctx, 0, key, fence, "b")
	holds("b", "23")
	p.HandoverWith(ctx, 0, key, fence, "c", []byte("4"))
	holds("c", "4")
	p.Touch(ctx, 0, key, fence, time.Hour)
	holds("c", "4")

	p.Update(ctx, 0, key, fence-1, nil)
	p.Create(ctx, 1, key, "d", nil)
	p.Get(ctx, 2, key+"-absent")
	p.Touch(ctx, 3, key, fence, 0)
	failures := outcomesOf(t, p)
	for tag, want := range []error{client.ErrFenced, client.ErrExists, client.ErrNotFound, client.ErrRejected} {
		if err := failures[uint64(tag)].Err; !errors.Is(err, want) {
			t.Errorf("call %d gave %v, want %v", tag, err, want)
		}
	}

	c.FindLoss(key)
	p.Delete(ctx, 0, key, fence)
	if err := outcomesOf(t, p)[0].Err; !errors.Is(err, client.ErrLost) {
		t.Errorf("after a loss, a call gave %v", err)
	}
	p.Delete(ctx, 0, key, fence)
	require.NoError(t, outcomesOf(t, p)[0].Err)
	calmFleet().Await("every command has ended", func() error {
		if commands.Load() != 0 || c.Stats().Calls != 0 {
			return fmt.Errorf("the hook has %d, and the client %d", commands.Load(), c.Stats().Calls)
		}
		return nil
	})
}

func TestAPipelinedWriteIsUnknownOnlyIfItMayHaveBeenApplied(t *testing.T) {
	kinds := []error{client.ErrUnknown, client.ErrUnavailable, client.ErrFull, client.ErrExists}
	for name, c := range map[string]struct {
		script
		want error
	}{
		"lost replies":           {script{mishaps: []mishap{lostReply, lostReply}}, nil},
		"shed":                   {script{mishaps: []mishap{says("TRYAGAIN overloaded")}}, nil},
		"always down":            {script{mishaps: []mishap{says("CLUSTERDOWN x")}, endless: true}, client.ErrUnavailable},
		"lost, then always down": {script{mishaps: []mishap{lostReply, says("CLUSTERDOWN x")}, endless: true}, client.ErrUnknown},
		"full":                   {script{mishaps: []mishap{says("OOM x")}}, client.ErrFull},
		"lost, then full":        {script{mishaps: []mishap{lostReply, says("OOM x")}}, client.ErrUnknown},
	} {
		t.Run(name, func(t *testing.T) {
			c.command = "session.create"
			caller, ctx := (&stage{script: &c.script}).connect(t, patient), t.Context()
			if c.endless {
				ctx = endingBetweenAttempts(t, caller, 4)
			}
			p := client.Bytes(caller).Pipeline()
			p.Create(ctx, 0, unique("pdu"), "piper", nil)
			err := outcomesOf(t, p)[0].Err
			for _, kind := range kinds {
				if errors.Is(err, kind) != (kind == c.want) || c.want == nil && err != nil {
					t.Fatalf("got %v, want %v", err, c.want)
				}
			}
		})
	}
}

func TestAPipelinedCallInFlightEndsWithItsContextOrItsClient(t *testing.T) {
	for _, want := range []error{context.Canceled, client.ErrClosed} {
		held := newHold()
		defer close(held.letGo)
		c := (&stage{script: &script{command: "session.create", mishaps: []mishap{held.command}, endless: true}}).connect(t, patient)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		p := client.Bytes(c).Pipeline()
		p.Create(ctx, 0, unique("pdu"), "piper", nil) // and is not flushed
		<-held.reached
		if want == client.ErrClosed {
			c.Close()
		} else {
			cancel()
		}
		p.Create(ctx, 1, unique("pdu"), "piper", nil)
		all := outcomesOf(t, p)
		if err := all[0].Err; !errors.Is(err, want) || !errors.Is(err, client.ErrUnknown) {
			t.Errorf("the write in flight gave %v", err)
		}
		if err := all[1].Err; !errors.Is(err, want) || errors.Is(err, client.ErrUnknown) {
			t.Errorf("the later write gave %v", err)
		}
	}
}

// Contexts end at every stage of a call, and the largest values fill the socket.
func TestPipelinedWritesSayTrulyWhetherTheyWereApplied(t *testing.T) {
	const count = 2000
	store := client.Bytes(rigtest.Dial(t, client.Options{Addrs: []string{voterAddr()}}))
	p, prefix := store.Pipeline(), unique("pdu")
	key := func(tag uint64) string { return fmt.Sprint(prefix, "-", tag) }
	value := func(tag uint64) []byte {
		if tag < 12 {
			return bytes.Repeat([]byte{byte(tag)}, 500_000)
		}
		return []byte(key(tag))
	}
	for tag := range uint64(count) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Duration(tag)*10*time.Microsecond+time.Duration(tag%2)*time.Hour)
		defer cancel()
		p.Create(ctx, tag, key(tag), "piper", value(tag), client.TTL(time.Hour))
		if tag%100 == 99 {
			p.Flush()
		}
	}
	written := outcomesOf(t, p)
	p.ReuseReplies = true
	for tag := range uint64(count) {
		p.Get(t.Context(), tag, key(tag))
	}
	for p.Flush(); p.Pending() > 0; {
		<-p.Ready()
		for read := range p.Outcomes() {
			err := written[read.Tag].Err
			applied := read.Err == nil && bytes.Equal(read.Value, value(read.Tag))
			if applied != (err == nil) && !errors.Is(err, client.ErrUnknown) || read.Tag%2 == 1 && err != nil {
				t.Fatalf("write %d gave %v, and its read %d bytes and %v", read.Tag, err, len(read.Value), read.Err)
			}
		}
	}
}

// With no hook, the steps of these calls are taken by whichever goroutine reads a reply.
func TestPipelinedCallsWithAliasesHaveTheOutcomesOfOrdinaryOnes(t *testing.T) {
	ctx, revoked := t.Context(), says("REVOKED the reservation is gone")
	for name, s := range map[string]*script{
		"calm":                   {},
		"a lost reservation":     {command: "alias.reserve", mishaps: []mishap{lostReply}},
		"a revoked write":        {command: "session.create", mishaps: []mishap{revoked, revoked}},
		"a lost write":           {command: "session.create", mishaps: []mishap{lostReply}},
		"a lost look-up":         {command: "session.describe", mishaps: []mishap{lostReply}},
		"a guess with no answer": {command: "alias.get", with: "guessed", mishaps: []mishap{says("ERR not now")}, endless: true},
	} {
		t.Run(name, func(t *testing.T) {
			p, other := client.Bytes((&stage{script: s}).connect(t, patient)).Pipeline(), scripted(t, &script{})
			p.ReuseReplies = true
			key, ip, guessed, moved, taken := unique("pdu"), unique(inGroup0), unique("guessed"), unique(inGroup1), unique("taken")
			holder, heir := unique("holder"), unique("heir")
			must(other.Create(ctx, holder, "a", nil, client.Alias(taken)))
			p.Create(ctx, 0, key, "a", nil, client.Alias(ip), client.Alias(guessed), client.Alias(moved))
			p.Create(ctx, 1, unique("rival"), "a", nil, client.Alias(unique("free")), client.Alias(taken))
			created := outcomesOf(t, p)
			require.NoError(t, created[0].Err)
			if err, ok := errors.AsType[*client.AliasError](created[1].Err); !ok || err.Key != holder {
				t.Errorf("a write whose alias is taken gave %v", created[1].Err)
			}

			must(other.Update(ctx, key, created[0].Fence, nil, client.Unalias(moved)))
			must(other.Create(ctx, heir, "b", nil, client.Alias(moved)))
			for tag, alias := range []string{ip, guessed, moved, taken, unique("absent")} {
				p.Lookup(ctx, uint64(tag), alias)
			}
			found := outcomesOf(t, p)
			for tag, want := range []string{key, key, heir, holder, ""} {
				if o := found[uint64(tag)]; o.Key != want || errors.Is(o.Err, client.ErrNotFound) != (want == "") {
					t.Errorf("look-up %d found %q, %v; want %q", tag, o.Key, o.Err, want)
				}
			}
		})
	}
}

// Each pipeline reads the replies to the others' calls too, and some loops stop early.
func TestPipelinesThatShareAClientEachGetTheirOwnValues(t *testing.T) {
	store, ctx := client.Bytes(rigtest.Dial(t, client.Options{Addrs: []string{voterAddr()}})), t.Context()
	keys := make([]string, 50)
	value := func(i uint64) []byte { return bytes.Repeat([]byte(keys[i]), 20+int(i)*4) }
	for i := range keys {
		keys[i] = unique("pdu")
		must(store.Create(ctx, keys[i], "a", value(uint64(i)), client.TTL(time.Hour)))
	}
	var all sync.WaitGroup
	for _, window := range []int{1, 7, 30, 400} {
		all.Go(func() {
			p := store.Pipeline()
			p.ReuseReplies = true
			for begun := 0; begun < 30*window || p.Pending() > 0; {
				for ; begun < 30*window && p.Pending() < window; begun++ {
					i := rand.N(len(keys))
					p.Get(ctx, uint64(i), keys[i])
				}
				p.Flush()
				<-p.Ready()
				for o := range p.Outcomes() {
					if o.Err != nil || !bytes.Equal(o.Value, value(o.Tag)) {
						t.Errorf("a read of %s gave %.40q, %v", keys[o.Tag], o.Value, o.Err)
					}
					if rand.N(100) == 0 {
						break
					}
				}
			}
		})
	}
	all.Wait()
}
