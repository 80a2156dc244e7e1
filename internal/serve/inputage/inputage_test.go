package inputage

import (
	"testing"
	"time"
)

// oldest has a server be busy and wait by turns for an hour, and returns the greatest age of its input.
func oldest(busy, wait time.Duration) (age time.Duration) {
	var t Tracker
	for now := time.Duration(0); now < time.Hour; {
		now += busy
		t.Wait(now, false)
		now += wait
		t.Arrived(now)
		age = max(age, now-t.Earliest())
	}
	return age
}

func TestOnlyInputThatKeepsAServerBusyGrowsOld(t *testing.T) {
	for _, c := range []struct{ busy, wait, least, most time.Duration }{
		{0, time.Minute, time.Minute, time.Minute},
		{time.Millisecond, time.Millisecond, 0, time.Second},
		{100 * time.Millisecond, 3 * time.Millisecond, 0, time.Second},
		{time.Second, time.Millisecond, 10 * time.Minute, time.Hour + time.Second},
	} {
		if age := oldest(c.busy, c.wait); age < c.least || age > c.most {
			t.Errorf("busy for %v and waiting for %v by turns, a server took its input for %v old", c.busy, c.wait, age)
		}
	}
}

// Each of the client's commands takes many packets, and it sends the next when it has the reply.
func TestTheLargeCommandsOfAClientThatAwaitsItsRepliesStayNew(t *testing.T) {
	var tracker Tracker
	for now := time.Duration(0); now < time.Hour; {
		for _, wait := range []time.Duration{5 * time.Millisecond, 40 * time.Millisecond} {
			tracker.Wait(now, wait > 5*time.Millisecond)
			now += wait
			tracker.Arrived(now)
		}
		if age := now - tracker.Earliest(); age > time.Second {
			t.Fatalf("at %v, the input counts as %v old", now, age)
		}
	}
}

func TestAReadThatFillsItsBufferDoesNotEndARunOfFullPackets(t *testing.T) {
	p := Packets{Size: 1000}
	for _, read := range []struct {
		bytes              int
		filledBuffer, full bool
	}{{3000, false, true}, {4096, true, false}, {904, false, true}, {1500, false, false}, {500, false, false}, {1000, false, true}} {
		p.Read(read.bytes, read.filledBuffer)
		if p.Full() != read.full {
			t.Errorf("after %+v, Full is %v", read, p.Full())
		}
	}
}
