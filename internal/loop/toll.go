package loop

import (
	"hash/maphash"
	"net"
	"sync"
	"time"
)

// A handshake costs a voter most of a millisecond, and whoever replays its first
// message nothing. So each new connection pays a toll, which it gets back when
// it shows a credential. Any number of those that do may come; those that do
// not soon leave nothing to pay with, and are turned away unread.
//
// The toll comes from a purse that all addresses share. A flood empties that,
// so each address has a small one of its own too, for a probe or a peer to get
// in by. A flood from many addresses meets the limit on all of those together.
const (
	sharedEvery = time.Second / 50
	ownEvery    = time.Second / 5
	ownBurst    = 10
	allOwnEvery = time.Second / 100
	allOwnBurst = 100
	// ownPurses is how many there are. Addresses that hash alike share one.
	ownPurses = 1024
)

// A purse gains a coin at fixed intervals, up to a limit.
type purse struct{ fullAt time.Duration }

// take removes a coin, if there is one.
func (p *purse) take(now, every time.Duration, limit int) bool {
	fullAt := max(p.fullAt, now) + every
	if fullAt-now > time.Duration(limit)*every {
		return false
	}
	p.fullAt = fullAt
	return true
}

// A toll is the purses of one port.
type toll struct {
	sharedBurst int
	seed        maphash.Seed

	mu             sync.Mutex
	shared, allOwn purse
	own            [ownPurses]purse
}

// newToll lets a crowd fill the lobby twice before any of it has shown a credential.
func newToll(places int) *toll {
	return &toll{sharedBurst: max(2*places, 512), seed: maphash.MakeSeed()}
}

// pay returns the way to get the toll back, or nil if it cannot be paid.
func (t *toll) pay(now time.Duration, from net.IP) (refund func()) {
	if from = from.To16(); from.To4() == nil {
		from = from[:8] // one IPv6 host may have all the rest
	}
	own := &t.own[maphash.Bytes(t.seed, from)%ownPurses]
	t.mu.Lock()
	defer t.mu.Unlock()
	switch {
	case t.shared.take(now, sharedEvery, t.sharedBurst):
		return t.locked(func() { t.shared.fullAt -= sharedEvery })
	case own.take(now, ownEvery, ownBurst) && t.allOwn.take(now, allOwnEvery, allOwnBurst):
		return t.locked(func() { own.fullAt -= ownEvery; t.allOwn.fullAt -= allOwnEvery })
	}
	return nil
}

func (t *toll) locked(do func()) func() {
	return func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		do()
	}
}
