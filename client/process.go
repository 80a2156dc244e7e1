package client

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"example.com/muster/client/internal/coalesce"
)

// process is what all open clients share, so that one wake-up serves them all: the poller, and the watchdog's goroutine.
var process = shared{busy: make(chan struct{}, 1)}

type shared struct {
	clients atomic.Pointer[[]*Client]
	busy    chan struct{} // some client's calls have left zero

	mu       sync.Mutex
	poller   *coalesce.Poller // nil while there is no client
	stop     context.CancelFunc
	watchdog sync.WaitGroup
}

// join adds a client, which must later leave unless there is an error.
func (s *shared) join(c *Client) (*coalesce.Poller, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.poller != nil {
		s.clients.Store(new(append(slices.Clip(*s.clients.Load()), c)))
		return s.poller, nil
	}
	poller, err := coalesce.New()
	if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	s.poller, s.stop = poller, stop
	s.clients.Store(&[]*Client{c})
	s.watchdog.Go(func() { s.watch(ctx, poller) })
	return poller, nil
}

// leave may be called again. After the last client has left, no goroutine or file remains.
func (s *shared) leave(c *Client) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.poller == nil {
		return
	}
	others := slices.DeleteFunc(slices.Clone(*s.clients.Load()), func(other *Client) bool { return other == c })
	s.clients.Store(&others)
	if len(others) == 0 {
		s.stop()
		s.watchdog.Wait()
		s.poller.Close()
		s.poller = nil
	}
}

// watch makes the watchdog's rounds, and rests while no client has calls. See watchdog.go.
func (s *shared) watch(ctx context.Context, poller *coalesce.Poller) {
	for turn := make(chan struct{}, 1); sleep(ctx, watchEvery) == nil; {
		// Let the readers that have input run first, however busy the process is.
		poller.WakeInTurn(turn)
		<-turn
		runtime.Gosched()
		busy := false
		for _, c := range *s.clients.Load() {
			busy = c.watchRound() || busy
		}
		if !busy {
			select {
			case <-s.busy:
			case <-ctx.Done():
			}
		}
	}
}
