package loop

import (
	"net"
	"testing"
	"time"
)

func TestAFloodIsTurnedAwayAndNobodyElse(t *testing.T) {
	const seconds = 10
	for _, addresses := range []int{1, 10, 1000} {
		toll, flooder := newToll(256), func(i int) net.IP { return net.IPv4(10, 1, byte(i>>8), byte(i)) }
		strangers, probesLost := 0, 0
		for i := range seconds * 10_000 {
			now := time.Duration(i) * time.Second / 10_000
			if toll.pay(now, flooder(i%addresses)) != nil {
				strangers++
			}
			if i%5000 == 0 && toll.pay(now, net.IPv4(10, 0, 0, byte(i/5000))) == nil {
				probesLost++
			}
		}
		// A probe loses its purse if it hashes like a flooder, as one in a hundred does with ten of those.
		if most := 512 + allOwnBurst + seconds*150; strangers > most || addresses <= 10 && probesLost > 4 {
			t.Errorf("from %d addresses: %d strangers got in, and %d of 20 probes did not", addresses, strangers, probesLost)
		}
	}
}

func TestThoseWhoShowACredentialAreNeverTurnedAway(t *testing.T) {
	toll, from := newToll(256), net.IPv4(10, 0, 0, 1)
	for range 2 {
		for range 10_000 {
			refund := toll.pay(0, from)
			if refund == nil {
				t.Fatal("a client was turned away")
			}
			refund()
		}
		for toll.shared.take(0, sharedEvery, toll.sharedBurst) { // as a flood would
		}
	}
}
