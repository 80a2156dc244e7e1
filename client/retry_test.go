//go:build full

package client_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/lab/require"
)

// An error other than ErrUnknown promises that no attempt was applied.
func TestWriteIsUnknownOnlyIfItMayHaveBeenApplied(t *testing.T) {
	refused := says("MOVED 0 127.0.0.1:1") // where nothing listens
	kinds := []error{client.ErrUnknown, client.ErrUnavailable, client.ErrFull, client.ErrRejected, client.ErrExists}
	for name, c := range map[string]struct {
		script
		want error
	}{
		"lost replies":             {script{mishaps: []mishap{lostReply, lostReply}}, nil},
		"UNKNOWN, then a failover": {script{mishaps: []mishap{says("UNKNOWN x"), refused, says("TRYAGAIN x")}}, nil},
		"always down":              {script{mishaps: []mishap{refused, says("CLUSTERDOWN x")}, endless: true}, client.ErrUnavailable},
		"lost, then always down":   {script{mishaps: []mishap{lostReply, says("CLUSTERDOWN x")}, endless: true}, client.ErrUnknown},
		"full":                     {script{mishaps: []mishap{says("OOM x")}}, client.ErrFull},
		"lost, then full":          {script{mishaps: []mishap{lostReply, says("OOM x")}}, client.ErrUnknown},
		"lost, then locked out":    {script{mishaps: []mishap{lostReply, says("NOAUTH x")}}, client.ErrUnknown},
		"a word from the future":   {script{mishaps: []mishap{says("NEW x")}, endless: true}, client.ErrUnknown},
	} {
		t.Run(name, func(t *testing.T) {
			c.command = "session.create"
			caller := (&stage{script: &c.script}).connect(t, patient)
			ctx := t.Context()
			if c.endless {
				ctx = endingBetweenAttempts(t, caller, 8)
			}
			_, err := client.Bytes(caller).Create(ctx, t.Name(), "smf", nil)
			for _, kind := range kinds {
				if errors.Is(err, kind) != (kind == c.want) || c.want == nil && err != nil {
					t.Fatalf("got %v, want %v", err, c.want)
				}
			}
		})
	}
}

// endingBetweenAttempts returns a context that ends once a client has made so many retries. A timeout
// could end while an attempt is in flight, and the outcome would then rightly be unknown.
func endingBetweenAttempts(t *testing.T, c *client.Client, retries uint64) context.Context {
	ctx, cancel := context.WithCancel(t.Context())
	return polled{ctx, func() {
		if c.Stats().Retries >= retries {
			cancel()
		}
	}}
}

// A polled context calls a function whenever it is asked whether it has ended, as it is before each attempt.
type polled struct {
	context.Context
	poll func()
}

func (p polled) Err() error {
	p.poll()
	return p.Context.Err()
}

func TestAWriteSlowerThanTheAttemptTimeoutGetsItsAnswer(t *testing.T) {
	t.Parallel()
	const delay = 1500 * time.Millisecond
	for name, slowDisk := range map[string]mishap{
		"applied late":  func(send func() error) error { time.Sleep(delay); return send() },
		"answered late": func(send func() error) error { defer time.Sleep(delay); return send() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			store := scripted(t, &script{command: "session.create", mishaps: []mishap{slowDisk}, endless: true})
			if _, err := store.Create(t.Context(), t.Name(), "smf", nil); err != nil {
				t.Error(err)
			}
		})
	}
}

// The slow writer: between its reservation and its write, another session
// takes the alias. The write must fail, not make a second holder.
func TestSlowWriterLosesItsAlias(t *testing.T) {
	ctx, h, rival := t.Context(), newHold(), scripted(t, &script{})
	slow := scripted(t, &script{command: "session.create", mishaps: []mishap{h.command}, endless: true})
	written := make(chan error, 1)
	go func() {
		_, err := slow.Create(ctx, "slow", "smf-1", nil, client.Alias("ip:contested"))
		written <- err
	}()
	select {
	case <-h.reached:
	case err := <-written:
		t.Fatalf("the slow writer ended before its write: %v", err)
	}
	_, err := rival.Create(ctx, "quick", "smf-2", nil, client.Alias("ip:contested"))
	if close(h.letGo); err != nil {
		t.Fatalf("the rival got %v", err)
	}
	if err := <-written; !errors.Is(err, client.ErrAliasTaken) {
		t.Errorf("the slow writer got %v", err)
	}
	if _, err := slow.Get(ctx, "slow"); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("reading its session gave %v", err)
	}
}

func TestModifyChangesEverythingInOneWrite(t *testing.T) {
	ctx, store := t.Context(), scripted(t, &script{})
	first := must(store.Create(ctx, "ue", "amf-1", []byte("a"), client.Tag("x", "1"), client.Tag("y", "1"), client.Alias("guti:1")))
	written := must(store.Modify(ctx, "ue", first.Fence, func(s *client.Session[[]byte]) error {
		s.Owner, s.Value, s.TTL, s.Aliases[0] = "amf-2", []byte("b"), time.Hour, "guti:2"
		s.Tags = map[string]string{"y": "2"}
		return nil
	}))
	s := must(store.Lookup(ctx, "guti:2"))
	if s.Stamp != written.Stamp || s.Fence <= first.Fence || s.Owner != "amf-2" || string(s.Value) != "b" ||
		s.TTL <= 0 || len(s.Tags) != 1 || s.Tags["y"] != "2" || len(s.Aliases) != 1 {
		t.Errorf("read %+v, after writing %+v", s, written)
	}
	if _, err := store.Modify(ctx, "ue", first.Fence, nil); !errors.Is(err, client.ErrFenced) {
		t.Errorf("the old owner got %v", err)
	}
}

func TestConsumerThatFellBehindIsTold(t *testing.T) {
	const n = 70 // megabytes, of which 63 are kept
	c, ctx := connect(), t.Context()
	defer c.Close()
	store := client.Bytes(c)
	require.NoError(t, c.Subscribe(ctx, "laggard"))
	defer c.Unsubscribe(ctx, "laggard")
	for i := range n {
		must(store.Create(ctx, "{big}"+strings.Repeat("i", i), "smf", make([]byte, 1<<20), client.TTL(time.Millisecond)))
	}
	calmFleet().Await("the last expiry", func() error {
		for range c.List(ctx, client.Filter{Prefix: "{big}"}) {
			return errors.New("a session is left")
		}
		return nil
	})

	accounted, done := int64(0), errors.New("done")
	consumer := client.Consumer[[]byte]{Name: "laggard", Prefix: "{big}", Expired: func(context.Context, client.Session[[]byte]) error {
		if accounted++; accounted == n {
			return done
		}
		return nil
	}}
	if err := store.Consume(ctx, consumer); !errors.Is(err, client.ErrMissed) || accounted != 0 {
		t.Fatalf("got %v after %d sessions", err, accounted)
	}
	consumer.Missed = func(_ context.Context, _ int, count int64) error { accounted += count; return nil }
	if err := store.Consume(ctx, consumer); err != done {
		t.Errorf("got %v after %d sessions", err, accounted)
	}
}
