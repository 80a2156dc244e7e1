package loop

import (
	"net"
	"testing"
	"time"
)

func TestAFloodIsTurnedAwayAndNobodyElse(t *testing.T) {
	const seconds = 10
	for _, addresses := range []int{1, 10, 1000} {
		limiter, flooder := newHandshakeLimiter(256), func(i int) net.IP { return net.IPv4(10, 1, byte(i>>8), byte(i)) }
		admitted, probesLost := 0, 0
		for i := range seconds * 10_000 {
			now := time.Duration(i) * time.Second / 10_000
			if limiter.admit(now, flooder(i%addresses)) != nil {
				admitted++
			}
			if i%5000 == 0 && limiter.admit(now, net.IPv4(10, 0, 0, byte(i/5000))) == nil {
				probesLost++
			}
		}
		// A probe loses its bucket if it hashes like a flooder, as one in a hundred does with ten of those.
		if most := 512 + allOwnBurst + seconds*150; admitted > most || addresses <= 10 && probesLost > 4 {
			t.Errorf("from %d addresses: %d of the flood got in, and %d of 20 probes did not", addresses, admitted, probesLost)
		}
	}
}

func TestThoseWhoShowACredentialAreNeverTurnedAway(t *testing.T) {
	limiter, from := newHandshakeLimiter(256), net.IPv4(10, 0, 0, 1)
	for range 2 {
		for range 10_000 {
			refund := limiter.admit(0, from)
			if refund == nil {
				t.Fatal("a client was turned away")
			}
			refund()
		}
		for limiter.shared.take(0, sharedEvery, limiter.sharedBurst) { // as a flood would
		}
	}
}
