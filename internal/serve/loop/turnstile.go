package loop

import (
	"slices"
	"sync"
)

// A turnstile lets the handshakes of one listener compute one at a time, since many at once would leave the loop no thread.
//
// One that has begun goes before any that has not, and of those the newest goes first. In a crowd the oldest
// caller is always about to give up, so in order of arrival every handshake would be wasted. See journal/crowds.md.
type turnstile struct {
	mu           sync.Mutex
	taken        bool
	begun, fresh []waiter // oldest first; empty unless taken
}

type waiter struct {
	socket   *Socket
	admitted chan bool
}

// enter waits for the turn. It fails only if nothing has been computed for s, and its caller has hung up.
func (t *turnstile) enter(s *Socket) bool {
	t.mu.Lock()
	if !t.taken {
		t.taken = true
		t.mu.Unlock()
		return true
	}
	w := waiter{s, make(chan bool, 1)}
	if s.wastedHandshake {
		t.begun = append(t.begun, w)
	} else {
		t.fresh = append(t.fresh, w)
	}
	t.mu.Unlock()
	return <-w.admitted
}

func (t *turnstile) leave() {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch newest := len(t.fresh) - 1; {
	case len(t.begun) > 0:
		t.begun[0].admitted <- true
		t.begun = slices.Delete(t.begun, 0, 1)
	case newest >= 0:
		t.fresh[newest].admitted <- true
		t.fresh = slices.Delete(t.fresh, newest, newest+1)
	default:
		t.taken = false
	}
}

// dismissAbandoned ends the wait of each handshake that has not begun, and whose caller has hung up.
// The oldest give up first, so it looks no further once it has passed some that are still there.
func (t *turnstile) dismissAbandoned() (some bool) {
	toPass := 64
	t.mu.Lock()
	defer t.mu.Unlock()
	t.fresh = slices.DeleteFunc(t.fresh, func(w waiter) bool {
		gone := toPass > 0 && w.socket.hungUp()
		if gone {
			w.admitted <- false
			some = true
		} else {
			toPass--
		}
		return gone
	})
	return some
}
