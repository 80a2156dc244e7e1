package coalesce

import "sync"

var shared struct {
	mu     sync.Mutex
	poller *Poller
	users  int
}

// Shared returns the Poller of this process, so that one wake-up serves all its clients.
// The last release closes it. A release may be called again.
func Shared() (_ *Poller, release func(), _ error) {
	shared.mu.Lock()
	defer shared.mu.Unlock()
	if shared.users == 0 {
		p, err := New()
		if err != nil {
			return nil, nil, err
		}
		shared.poller = p
	}
	shared.users++
	return shared.poller, sync.OnceFunc(func() {
		shared.mu.Lock()
		defer shared.mu.Unlock()
		shared.users--
		if shared.users == 0 {
			shared.poller.Close()
		}
	}), nil
}
