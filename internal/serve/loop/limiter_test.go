package loop

import (
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/muster/internal/lab/bubble"
)

// A port is a limiter, and connections to it, on a fake clock.
type port struct {
	limiter *handshakeLimiter
	accept  sync.Mutex
	conns   sync.WaitGroup
}

func withPort(t *testing.T, maxPending int, test func(*port)) {
	bubble.Test(t, func(*testing.T) {
		p := &port{limiter: newHandshakeLimiter(maxPending)}
		test(p)
		p.conns.Wait()
	})
}

func wasteHandshake(t *ticket)    { t.expire(true) }
func giveWrongPassword(t *ticket) { t.expire(false) }

func logIn(t *ticket) {
	time.Sleep(5 * time.Millisecond)
	t.expire(false)
	t.trust()
}

// connect reports whether the connection was let in.
func (p *port) connect(from net.IP, behave func(*ticket)) bool {
	p.accept.Lock()
	t := p.limiter.admit(from)
	p.accept.Unlock()
	if t == nil || !t.await() {
		return false
	}
	behave(t)
	return true
}

func (p *port) start(from net.IP, behave func(*ticket), admitted *atomic.Int32) {
	p.conns.Go(func() {
		if p.connect(from, behave) {
			admitted.Add(1)
		}
	})
}

func flooder(i int) net.IP { return net.IPv4(10, 1, byte(i>>8), byte(i)) }

func TestAFloodIsTurnedAwayAndNobodyElse(t *testing.T) {
	const seconds = 10
	for _, addresses := range []int{1, 10, 1000} {
		var admitted, probes atomic.Int32
		withPort(t, 256, func(p *port) {
			for i := range seconds * 10_000 {
				p.start(flooder(i%addresses), wasteHandshake, &admitted)
				if i%5000 == 0 {
					p.start(net.IPv4(10, 0, 0, byte(i/5000)), wasteHandshake, &probes)
				}
				time.Sleep(time.Second / 10_000)
			}
		})
		if most := int32(512 + 100 + seconds*150); admitted.Load() > most || addresses <= 10 && probes.Load() < 20 {
			t.Errorf("from %d addresses: %d of the flood got in, and %d of 20 probes",
				addresses, admitted.Load(), probes.Load())
		}
	}
}

func TestNoOtherAddressIsTakenForAFlooders(t *testing.T) {
	withPort(t, 256, func(p *port) {
		l := p.limiter
		for range cap(l.shared) + sparePerAddress {
			p.connect(flooder(0), func(*ticket) {})
		}
		for i := 1; i < 1<<16; i++ {
			if !p.connect(flooder(i), (*ticket).trust) {
				t.Errorf("%v was turned away", flooder(i))
			}
		}
		if p.connect(flooder(0), (*ticket).trust) || len(l.sources) > mostSources {
			t.Errorf("the flooder has been forgotten, or too many are remembered: %d", len(l.sources))
		}
	})
}

func TestThoseWhoShowACredentialAreNeverTurnedAway(t *testing.T) {
	withPort(t, 256, func(p *port) {
		for range 2 {
			began := time.Now()
			for range 10_000 {
				if !p.connect(net.IPv4(10, 0, 0, 1), (*ticket).trust) || time.Since(began) > 0 {
					t.Error("a client was turned away, or had to wait")
					return
				}
			}
			for p.connect(flooder(0), wasteHandshake) {
			}
		}
	})
}

// Each of these redials at once, for ever, with a password that has been removed.
func TestWrongPasswordsLockNobodyOut(t *testing.T) {
	const redialling, honest = 200, 400
	for _, addresses := range []int{1, 40, redialling} {
		var fresh, sameAddress atomic.Int32
		withPort(t, 1024, func(p *port) {
			until := time.Now().Add(20 * time.Second)
			for i := range redialling {
				p.conns.Go(func() {
					for time.Now().Before(until) {
						p.connect(flooder(i%addresses), giveWrongPassword)
						time.Sleep(time.Millisecond)
					}
				})
			}
			time.Sleep(10 * time.Second)
			for i := range 50 {
				p.start(flooder(i%addresses), logIn, &sameAddress)
				time.Sleep(100 * time.Millisecond)
			}
			for i := range honest {
				p.start(net.IPv4(10, 0, 0, byte(i%4)), logIn, &fresh)
			}
		})
		if fresh.Load() != honest || sameAddress.Load() != 50 {
			t.Errorf("beside %d addresses: %d of a crowd of %d got in, and %d of 50 from those addresses",
				addresses, fresh.Load(), honest, sameAddress.Load())
		}
	}
}

func TestACrowdFromOneAddressGetsInThoughAbandonedHandshakesHaveEmptiedThePool(t *testing.T) {
	var admitted atomic.Int32
	withPort(t, 1024, func(p *port) {
		for range cap(p.limiter.shared) {
			p.connect(flooder(0), wasteHandshake)
		}
		for range 500 {
			p.start(flooder(0), logIn, &admitted)
		}
	})
	if admitted.Load() != 500 {
		t.Errorf("%d of 500 got in", admitted.Load())
	}
}

func TestACrowdThatWastesEveryOtherHandshakeNeverRunsOutOfTokens(t *testing.T) {
	withPort(t, 256, func(p *port) {
		began := time.Now()
		for i := range 5000 {
			if !p.connect(flooder(0), wasteHandshake) || !p.connect(flooder(0), (*ticket).trust) || time.Since(began) > 0 {
				t.Errorf("client %d was turned away, or had to wait", i)
				return
			}
		}
	})
}

func TestLoggingInAgainFreesNoMoreTokens(t *testing.T) {
	withPort(t, 256, func(p *port) {
		for range 100 {
			p.connect(flooder(0), wasteHandshake)
		}
		p.connect(flooder(0), func(t *ticket) { t.trust(); t.trust(); t.trust() })
		synctest.Wait()
		if out := len(p.limiter.shared); out != 99 {
			t.Errorf("%d tokens are out", out)
		}
	})
}
