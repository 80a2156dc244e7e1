package admin

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/bubble"
	"example.com/muster/internal/lab/require"
)

type transport func(*http.Request) error

func (t transport) RoundTrip(r *http.Request) (*http.Response, error) { return nil, t(r) }

func clientOf(t *testing.T, groups int, ask transport) *Client {
	f, err := fleet.Init(t.TempDir(), fleet.Options{Groups: groups})
	require.NoError(t, err)
	c := NewClient(f)
	c.Caller.Plain = ask
	return c
}

func TestAVoterIsNotChargedForTheTimeInWhichTheCommandWasBehind(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, asked := &stopwatch{alarms: map[*alarm]bool{}}, make(chan bool)
		c := clientOf(t, 1, func(r *http.Request) error {
			close(asked)
			<-r.Context().Done()
			return r.Context().Err()
		})
		ended := make(chan error, 1)
		go func() {
			_, err := c.askStatus(context.WithValue(t.Context(), stopwatchKey{}, w), c.Config.Addr(0, 0), 0)
			ended <- err
		}()
		<-asked
		for range 100 {
			time.Sleep(time.Second)
			w.advance(time.Second)
		}
		if len(ended) > 0 {
			t.Fatalf("[starved] the voter has been given up: %v", <-ended)
		}
		for range LookTimeout / tick {
			w.advance(tick)
		}
		if err := <-ended; !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("a silent voter gives %v", err)
		}
	})
}

func TestALookBeginsNoMoreGroupsWhileTheCommandIsBehind(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		asked := map[string]bool{}
		w, answer := &stopwatch{alarms: map[*alarm]bool{}}, make(chan bool)
		c := clientOf(t, 3*lookAtOnce, func(r *http.Request) error {
			mu.Lock()
			asked[r.URL.Host] = true
			mu.Unlock()
			<-answer
			return syscall.ECONNREFUSED
		})
		var look sync.WaitGroup
		look.Go(func() { c.Look(context.WithValue(t.Context(), stopwatchKey{}, w), c.EveryGroup()...) })
		for rounds := range 2 {
			time.Sleep(time.Minute)
			mu.Lock()
			if len(asked) != (rounds+1)*lookAtOnce*fleet.Slots {
				t.Errorf("after %d ticks, %d voters have been asked", rounds, len(asked))
			}
			mu.Unlock()
			w.advance(tick)
		}
		close(answer)
		look.Wait()
	})
}

func TestALookAsksTheHeirsIfNoHomeAnswers(t *testing.T) {
	var mu sync.Mutex
	var asked []string
	c := clientOf(t, 1, func(r *http.Request) error {
		mu.Lock()
		defer mu.Unlock()
		asked = append(asked, r.URL.Host)
		return syscall.ECONNREFUSED
	})
	c.Config.Heirs = map[string][]string{"g0": {"", "127.0.0.2:7000"}}
	c.Look(t.Context(), 0)
	mu.Lock()
	defer mu.Unlock()
	if !slices.Contains(asked, "127.0.0.2:7002") {
		t.Errorf("it has asked only %v", asked)
	}
}
