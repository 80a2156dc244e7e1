//go:build full

package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/lab/rig/rigtest"
	"example.com/muster/internal/store/writeid"
)

// In the calm fleet, keys tagged {b} are in group 0 and those tagged {a} in group 1.

// More calls than a connection takes at once, some far larger than a socket's buffers.
func TestConcurrentCallsEachGetTheirOwnReply(t *testing.T) {
	ctx := t.Context()
	c := rigtest.Dial(t, client.Options{Addrs: []string{voterAddr()}, MaxCalls: 1 << 20})
	store := client.Bytes(c)
	var all sync.WaitGroup
	for i := range 10_000 {
		all.Go(func() {
			key := fmt.Sprint("own:", i)
			value := []byte(key)
			if i%1000 == 0 {
				value = bytes.Repeat(value, 1<<20/len(value))
			}
			stamp, err := store.Create(ctx, key, "smf", value)
			s, reading := store.Get(ctx, key)
			_, deleting := store.Delete(ctx, key, stamp.Fence)
			if err = errors.Join(err, reading, deleting); err != nil || s.Key != key || s.Stamp != stamp || !bytes.Equal(s.Value, value) {
				t.Errorf("%s was created as %v and read as %v: %v", key, stamp, s.Info, err)
			}
		})
	}
	all.Wait()
}

func TestCallsShareOneConnectionToAGroup(t *testing.T) {
	var mu sync.Mutex
	dials, most := map[string]int{}, 0
	c := must(client.Dial(t.Context(), client.Options{
		Addrs: []string{voterAddr()}, AttemptTimeout: time.Hour,
		Dialer: func(ctx context.Context, network, addr string) (net.Conn, error) {
			mu.Lock()
			dials[addr]++
			most = max(most, dials[addr])
			mu.Unlock()
			return new(net.Dialer).DialContext(ctx, network, addr)
		},
	}))
	var all sync.WaitGroup
	for i := range 1000 {
		all.Go(func() { client.Bytes(c).Get(t.Context(), fmt.Sprint("none:", i)) })
	}
	all.Wait()
	c.Close()
	// Besides a leader's, there is Dial's own connection, and on a slow machine some to ask who leads.
	if most > 10 {
		t.Errorf("1,000 calls made these connections: %v", dials)
	}
}

func TestACallThatIsGivenUpInFlightIsUnknownAndMisleadsNoOther(t *testing.T) {
	h := newHold()
	s := &stage{script: &script{command: "session.create", mishaps: []mishap{h.reply}, endless: true}}
	store := client.Bytes(s.connect(t, patient))
	ctx, cancel := context.WithCancel(t.Context())
	go func() { <-h.reached; cancel() }()
	id := client.ID(writeid.New())
	if _, err := store.Create(ctx, "given up", "smf", []byte("v"), id); !errors.Is(err, client.ErrUnknown) || !errors.Is(err, context.Canceled) {
		t.Fatalf("got %v", err)
	}
	close(h.letGo)
	session := must(store.Get(t.Context(), "given up"))
	if again, err := store.Create(t.Context(), "given up", "smf", []byte("v"), id); err != nil || again != session.Stamp {
		t.Errorf("with the same ID it got %v, %v; the session has %v", again, err, session.Stamp)
	}
}

func TestACallThatIsGivenUpInTheQueueIsNeverSent(t *testing.T) {
	h := newHold()
	s := &stage{script: &script{command: "client", mishaps: []mishap{h.command}, endless: true}} // the greeting
	store := client.Bytes(s.connect(t, patient))
	ctx, cancel := context.WithCancel(t.Context())
	go func() { <-h.reached; cancel() }()
	if _, err := store.Create(ctx, "queued", "smf", nil); !errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrUnknown) {
		t.Fatalf("got %v", err)
	}
	close(h.letGo)
	if _, err := store.Get(t.Context(), "queued"); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("reading it gave %v", err)
	}
}

func TestAGroupThatIsStuckFailsFastAndLeavesRoomForOthers(t *testing.T) {
	const maxCalls, calls = 20, 50
	h := newHold()
	s := &stage{script: &script{command: "session.create", with: "{b}", mishaps: []mishap{h.command}, endless: true}}
	c := s.connect(t, client.Options{MaxCalls: maxCalls, AttemptTimeout: time.Hour})
	store, ctx := client.Bytes(c), t.Context()
	prefix := unique("{b}stuck")
	results, refused := make(chan error, calls), make([]atomic.Bool, calls)
	for i := range calls {
		go func() {
			_, err := store.Create(ctx, fmt.Sprint(prefix, i), "smf", nil)
			refused[i].Store(err != nil)
			results <- err
		}()
		if i >= maxCalls/2 {
			if err := <-results; !errors.Is(err, client.ErrOverloaded) || !errors.Is(err, client.ErrUnavailable) {
				t.Fatalf("got %v", err)
			}
		}
	}
	<-h.reached
	if _, err := store.Create(ctx, unique("{a}not stuck"), "smf", nil); err != nil {
		t.Errorf("the other group gave %v", err)
	}
	close(h.letGo)
	for range maxCalls / 2 {
		if err := <-results; err != nil {
			t.Error(err)
		}
	}
	for i := range calls {
		if _, err := store.Get(ctx, fmt.Sprint(prefix, i)); errors.Is(err, client.ErrNotFound) != refused[i].Load() {
			t.Errorf("create %d was refused: %t, and a read gives %v", i, refused[i].Load(), err)
		}
	}
	if got := c.Stats().Overloads; got != calls-maxCalls/2 {
		t.Errorf("counted %d overloads", got)
	}
}

func TestAFreshConnectionGetsRoundAStalledOne(t *testing.T) {
	stall := func(send func() error) error { send(); <-t.Context().Done(); return nil }
	store := scripted(t, &script{command: "session.create", mishaps: []mishap{stall}})
	if _, err := store.Create(t.Context(), t.Name(), "smf", nil); err != nil {
		t.Error(err)
	}
}

func TestCloseFailsCallsInProgress(t *testing.T) {
	h := newHold()
	defer close(h.letGo)
	c := (&stage{script: &script{command: "session.create", mishaps: []mishap{h.command}, endless: true}}).connect(t, client.Options{})
	go func() { <-h.reached; c.Close() }()
	_, err := client.Bytes(c).Create(t.Context(), t.Name(), "smf", nil)
	if !errors.Is(err, client.ErrUnknown) || !errors.Is(err, client.ErrClosed) {
		t.Errorf("the call in flight got %v", err)
	}
	if _, err := client.Bytes(c).Create(t.Context(), t.Name(), "smf", nil); err != client.ErrClosed {
		t.Errorf("a later call got %v", err)
	}
}
