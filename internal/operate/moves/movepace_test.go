package moves

import (
	"testing"
	"time"
)

func TestOrdersKeepTheRateAndLeaveRests(t *testing.T) {
	const total, rate = 200 << 20, 4 << 20
	p, now, rests := movePacer{rate: rate}, time.Duration(0), 0
	for range total / OrderBytes {
		next := p.next(now)
		if next-now >= restingTime {
			rests++
		} else if now > 0 && next-now < timeAt(2*rate, OrderBytes) {
			t.Fatalf("[pace] at %v, two orders are only %v apart", now, next-now)
		}
		now = next
		p.spend(now, OrderBytes)
	}
	if want := timeAt(rate, total); (now-want).Abs() > restingTime || rests != int(now/movingCycle) {
		t.Errorf("[pace] it took %v with %d rests; want about %v", now, rests, want)
	}
}

func TestAWaitForASlowGroupEarnsNoBurstOfOrders(t *testing.T) {
	p, late := movePacer{rate: leastRate}, 10*movingCycle+time.Second
	if p.spend(0, OrderBytes); p.next(late) != late {
		t.Errorf("an overdue order waits until %v", p.next(late))
	}
	if p.spend(late, OrderBytes); p.next(late) == late {
		t.Error("[pace] the next order follows at once")
	}
}

func TestOrdersThatTakeLongGrowToKeepTheRate(t *testing.T) {
	const total = 100 << 20
	for _, orderTakes := range []time.Duration{10 * time.Millisecond, 60 * time.Millisecond, 120 * time.Millisecond} {
		p, now := movePacer{rate: leastRate}, time.Duration(0)
		for moved := int64(0); moved < total; now += orderTakes {
			now = p.next(now)
			size := p.size(now)
			if size > largestOrder || size > OrderBytes && orderTakes < timeAt(2*leastRate, OrderBytes) {
				t.Fatalf("[small] an order that takes %v has %d bytes", orderTakes, size)
			}
			p.spend(now, OrderBytes)
			moved += size
		}
		if want := timeAt(leastRate, total); (now - want).Abs() > 2*restingTime {
			t.Errorf("[pace] with orders that take %v, it took %v; want about %v", orderTakes, now, want)
		}
	}
}
