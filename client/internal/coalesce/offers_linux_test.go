package coalesce

import (
	"io"
	"sync/atomic"
	"testing"
	"time"

	"example.com/muster/internal/store/cacheline"
)

func TestInputIsReadWhetherOrNotItsAttendantComes(t *testing.T) {
	p := start(t)
	near, far := pair(t, p)
	go io.Copy(far, far)
	wake, echoes := make(chan struct{}, 1), make(chan *Attendant, 1)
	go Serve(near, cacheline.Footprint{}, func(by *Attendant) error {
		n, err := near.Read(make([]byte, 8))
		if n > 0 {
			echoes <- by
		}
		return err
	})
	a := &Attendant{Wake: wake}
	var comes atomic.Bool
	go func() {
		for {
			select {
			case <-wake:
				if comes.Load() {
					a.Read()
				}
			case <-t.Context().Done():
				return
			}
		}
	}()
	for attended := 0; attended < 50; {
		comes.Store(!comes.Load())
		Attend(near, a, attended%2 == 0)
		near.Write([]byte("?"))
		p.Look()
		if by := <-echoes; by == a {
			attended++
		}
	}
}

func TestAnAlarmRingsWithOrWithoutAPauseAndMayBeBroughtForward(t *testing.T) {
	p, rung := start(t), make(chan struct{}, 1)
	var a, later Alarm
	p.WakeAfter(&later, time.Hour, make(chan struct{}))
	for i := range time.Duration(200) {
		p.WakeAfter(&a, time.Hour, rung)
		if i%2 == 0 {
			a.Stop()
		}
		set := clock()
		p.WakeAfter(&a, i*time.Microsecond, rung)
		<-rung
		if took := clock() - set; took < i*time.Microsecond {
			t.Fatalf("an alarm for %d µs rang after %v", i, took)
		}
	}
}
