package loop

import (
	"maps"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// A TLS handshake costs a voter most of a millisecond, and costs an attacker who replays its first
// message nothing. So each new connection needs a token, and how the connection turns out decides
// when that comes back:
//
//   - At once, if it authenticates. Such clients are therefore not limited.
//   - At once, if it hangs up before its TLS handshake has cost us anything.
//   - Only after many seconds, if it made us compute a handshake that it did not finish. But each
//     connection that authenticates frees one such token, so an honest crowd that wastes some is not locked out.
//   - Otherwise, as after a wrong password, at a steady pace that takes a fraction of a core.
//
// All addresses share one pool of tokens. A flood empties it, so there is also a spare pool, of which
// one address may hold only a few. That lets a probe or a peer in. A connection that finds
// no token waits for one, and addresses take turns. It is reset only if it waits too long.
const (
	// sharedEvery is the rate at which unfinished handshakes can use the shared pool.
	sharedEvery = time.Second / 50

	spareTokens, sparePerAddress, spareHeld = 400, 16, 4 * time.Second

	// pacedPerSecond tokens come back from other failures, each no sooner than loginTime.
	pacedPerSecond = 500
	loginTime      = 100 * time.Millisecond

	tokenPatience = 2 * time.Second
	// At mostSources, addresses that neither wait nor hold a spare token are forgotten. Far fewer can do either.
	mostSources = 4096
)

// A pool is a semaphore: it has an element for each token that is out.
type pool chan struct{}

// A handshakeLimiter holds the tokens of one port.
type handshakeLimiter struct {
	shared, spare pool
	pace          *rate.Limiter
	held          chan *time.Timer // for the latest unfinished handshakes; each returns a token when it fires
	maxWaiting    int32
	waiting       atomic.Int32

	sources map[string]*source // only the accepting goroutine uses it
}

// A source is the address from which connections come.
type source struct {
	spare   pool // a part of the limiter's
	waiting atomic.Int32
	// first is held by the one of its connections that is waiting at the pools. So addresses take turns there.
	first pool
	// passed takes a token from a connection that has authenticated to that one. So
	// a crowd of honest clients keeps the tokens that it has, however many floods are waiting.
	passed chan token
}

// A token is from the shared pool, or else from the spare one.
type token struct{ spare bool }

// newHandshakeLimiter allows a burst of twice maxPending connections before any has authenticated.
func newHandshakeLimiter(maxPending int) *handshakeLimiter {
	return &handshakeLimiter{
		shared: make(pool, max(2*maxPending, 512)), spare: make(pool, spareTokens),
		pace: rate.NewLimiter(pacedPerSecond, 1), maxWaiting: int32(maxPending),
		held: make(chan *time.Timer, max(2*maxPending, 512)), sources: map[string]*source{},
	}
}

// A ticket is one connection's claim to a token.
type ticket struct {
	limiter  *handshakeLimiter
	source   *source
	waits    bool // it has no token yet
	token    token
	returned sync.Once
	trusted  sync.Once
}

// admit returns nil if there is no token, and no room to wait for one. An address
// may have as many connections waiting as there are places still free.
func (l *handshakeLimiter) admit(from net.IP) *ticket {
	t := &ticket{limiter: l, source: l.sourceOf(from)}
	select {
	case l.shared <- struct{}{}:
		return t
	default:
	}
	if t.source.waiting.Load() >= l.maxWaiting-l.waiting.Load() {
		return nil
	}
	t.waits = true
	t.countWaiting(1)
	return t
}

func (l *handshakeLimiter) sourceOf(ip net.IP) *source {
	ip = ip.To16()
	if ip.To4() == nil {
		ip = ip[:8] // one IPv6 host may hold a whole /64
	}
	from := l.sources[string(ip)]
	if from == nil {
		if len(l.sources) >= mostSources {
			maps.DeleteFunc(l.sources, func(_ string, s *source) bool { return s.waiting.Load() == 0 && len(s.spare) == 0 })
		}
		from = &source{spare: make(pool, sparePerAddress), first: make(pool, 1), passed: make(chan token)}
		l.sources[string(ip)] = from
	}
	return from
}

func (t *ticket) countWaiting(n int32) {
	t.source.waiting.Add(n)
	t.limiter.waiting.Add(n)
}

// await reports whether the ticket has a token, or gets one in time.
func (t *ticket) await() bool {
	if !t.waits {
		return true
	}
	defer t.countWaiting(-1)
	l, from, tooLate := t.limiter, t.source, time.After(tokenPatience)
	select {
	case from.first <- struct{}{}:
		defer func() { <-from.first }()
	case <-tooLate:
		return false
	}
	// A spare token is taken in two steps: from the address's part, and then from the pool.
	// Sending to a nil pool blocks, so only one of the two is tried at a time.
	part, spare := from.spare, pool(nil)
	defer func() {
		if spare != nil {
			<-from.spare
		}
	}()
	for {
		select {
		case part <- struct{}{}:
			part, spare = nil, l.spare
		case spare <- struct{}{}:
			t.token.spare, spare = true, nil
			return true
		case l.shared <- struct{}{}:
			return true
		case t.token = <-from.passed:
			return true
		case <-tooLate:
			return false
		}
	}
}

// trust returns the token at once, and one of an unfinished handshake.
func (t *ticket) trust() {
	t.giveBack()
	t.trusted.Do(t.limiter.forgiveOne)
}

// giveBack returns the token at once.
func (t *ticket) giveBack() {
	t.returned.Do(func() {
		select {
		case t.source.passed <- t.token:
		default:
			t.release()
		}
	})
}

// hold calls release after so long, or when forgiveOne chooses it.
func (l *handshakeLimiter) hold(d time.Duration, release func()) {
	for timer := time.AfterFunc(d, release); ; {
		select {
		case l.held <- timer:
			return
		default:
			l.oldestHeld()
		}
	}
}

func (l *handshakeLimiter) forgiveOne() {
	for timer := l.oldestHeld(); timer != nil; timer = l.oldestHeld() {
		if timer.Stop() {
			timer.Reset(0)
			return
		}
	}
}

// oldestHeld removes a timer from held, if there is any.
func (l *handshakeLimiter) oldestHeld() *time.Timer {
	select {
	case timer := <-l.held:
		return timer
	default:
		return nil
	}
}

// expire arranges for the token to come back even if the connection is never trusted.
func (t *ticket) expire(wastedHandshake bool) {
	release, l := func() { t.returned.Do(t.release) }, t.limiter
	switch {
	case wastedHandshake && t.token.spare:
		l.hold(spareHeld, release)
	case wastedHandshake:
		l.hold(time.Duration(cap(l.shared))*sharedEvery, release)
	default:
		time.AfterFunc(loginTime, func() {
			t.returned.Do(func() { time.AfterFunc(l.pace.Reserve().Delay(), t.release) })
		})
	}
}

func (t *ticket) release() {
	if t.token.spare {
		<-t.source.spare
		<-t.limiter.spare
	} else {
		<-t.limiter.shared
	}
}
