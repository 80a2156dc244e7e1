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
