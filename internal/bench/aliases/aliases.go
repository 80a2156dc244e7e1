// Package aliases times the Go client's calls that use aliases, and checks their answers.
package aliases

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/muster/client"
)

// Times holds how long each kind of call has taken.
type Times struct {
	mu     sync.Mutex
	kinds  []string
	byKind map[string][]time.Duration
}

// Run begins so many sessions a second, open-loop, and leaves them in the fleet. The
// two clients must differ, or the reader would know the keys that it looks up.
func Run(ctx context.Context, writer, reader *client.Client, rate float64, length time.Duration) (*Times, error) {
	t, run := &Times{byKind: map[string][]time.Duration{}}, rand.Uint32()
	all, ctx := errgroup.WithContext(ctx)
	for n, next, end := 0, time.Now(), time.Now().Add(length); next.Before(end) && ctx.Err() == nil; n++ {
		all.Go(func() error { return t.useAliases(ctx, writer, reader, fmt.Sprintf("%x:%d", run, n)) })
		next = next.Add(time.Duration(rand.ExpFloat64() / rate * float64(time.Second)))
		time.Sleep(time.Until(next))
	}
	return t, all.Wait()
}

// useAliases makes two sessions, and looks one of them up twice.
func (t *Times) useAliases(ctx context.Context, writer, reader *client.Client, name string) (err error) {
	timed := func(kind string, call func() error) {
		if err == nil {
			time.Sleep(rand.N(20 * time.Millisecond)) // or each call would come just after a round
			began := time.Now()
			err = call()
			t.add(kind, time.Since(began))
		}
	}
	create := func(key string, options ...client.Option) func() error {
		return func() error {
			_, err := client.Bytes(writer).Create(ctx, key, "owner", make([]byte, 1024), options...)
			return err
		}
	}
	key, other := "aliased:"+name, "reserved:"+name
	lookUp := func() error {
		found, err := client.Bytes(reader).Lookup(ctx, "ip:"+key)
		if err == nil && found.Key != key {
			err = fmt.Errorf("the alias of %s led to %s", key, found.Key)
		}
		return err
	}
	timed("create with three aliases", create(key, client.Alias("ip:"+key), client.Alias("teid:"+key), client.Alias("guti:"+key)))
	timed("first look-up", lookUp)
	timed("second look-up", lookUp)
	if err != nil {
		return err
	}
	reserved, err := writer.Reserve(ctx, other, "ip:"+other, "teid:"+other, "guti:"+other)
	timed("create with three reserved ahead", create(other, reserved))
	return err
}

func (t *Times) add(kind string, took time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.byKind[kind] == nil {
		t.kinds = append(t.kinds, kind)
	}
	t.byKind[kind] = append(t.byKind[kind], took)
}

// Print writes a line for each kind of call.
func (t *Times) Print(w io.Writer) {
	for _, kind := range t.kinds {
		took := t.byKind[kind]
		slices.Sort(took)
		fmt.Fprintf(w, "%s: p50 %.1f ms, p99 %.1f\n", kind, took[len(took)/2].Seconds()*1000, took[len(took)*99/100].Seconds()*1000)
	}
}
