package loop

import (
	"hash/maphash"
	"net"
	"sync"
	"time"
)

// A TLS handshake costs a voter most of a millisecond, and costs an attacker who
// replays its first message nothing. So each new connection takes a token from a
// token bucket, and authenticating returns the token. Clients that authenticate are
// therefore not limited. Those that never do soon empty the bucket, and are then
// reset without being read.
//
// All addresses share one bucket. A flood empties it, so each address also has a
// small bucket of its own, which lets a probe or a peer in. A third bucket bounds
// what all the small ones give out together, against a flood from many addresses.
const (
	sharedEvery = time.Second / 50
	ownEvery    = time.Second / 5
	ownBurst    = 10
	allOwnEvery = time.Second / 100
	allOwnBurst = 100
	// ownBuckets is the number of small buckets. Addresses that hash alike share one.
	ownBuckets = 1024
)

// A tokenBucket gains a token at fixed intervals, up to a limit.
type tokenBucket struct{ fullAt time.Duration }

// take removes a token, if there is one.
func (b *tokenBucket) take(now, every time.Duration, limit int) bool {
	fullAt := max(b.fullAt, now) + every
	if fullAt-now > time.Duration(limit)*every {
		return false
	}
	b.fullAt = fullAt
	return true
}

// A handshakeLimiter holds the buckets of one port.
type handshakeLimiter struct {
	sharedBurst int
	seed        maphash.Seed

	mu             sync.Mutex
	shared, allOwn tokenBucket
	own            [ownBuckets]tokenBucket
}

// newHandshakeLimiter allows a burst of twice maxPending connections before any has authenticated.
func newHandshakeLimiter(maxPending int) *handshakeLimiter {
	return &handshakeLimiter{sharedBurst: max(2*maxPending, 512), seed: maphash.MakeSeed()}
}

// admit takes a token and returns a function that gives it back, or nil if there is none.
func (l *handshakeLimiter) admit(now time.Duration, from net.IP) (refund func()) {
	if from = from.To16(); from.To4() == nil {
		from = from[:8] // one IPv6 host may hold a whole /64
	}
	own := &l.own[maphash.Bytes(l.seed, from)%ownBuckets]
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case l.shared.take(now, sharedEvery, l.sharedBurst):
		return l.locked(func() { l.shared.fullAt -= sharedEvery })
	case own.take(now, ownEvery, ownBurst) && l.allOwn.take(now, allOwnEvery, allOwnBurst):
		return l.locked(func() { own.fullAt -= ownEvery; l.allOwn.fullAt -= allOwnEvery })
	}
	return nil
}

func (l *handshakeLimiter) locked(do func()) func() {
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		do()
	}
}
