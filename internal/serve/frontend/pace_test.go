package frontend

import (
	"bytes"
	"testing"
	"time"
)

// clocked is a backend whose time the test moves.
type clocked struct {
	*backend
	now time.Duration
}

func (c *clocked) Now() time.Duration { return c.now }

func TestOnlyAClientThatSendsMostCommandsSetsThePace(t *testing.T) {
	s, b := newService(1, Config{BatchInterval: func() time.Duration { return 5 * time.Millisecond }})
	clock := &clocked{backend: b}
	s.cfg.Backend = clock
	main, other := dial(s), dial(s)
	get := func(w *wire, times int) (gathered bool) {
		w.send(bytes.Repeat(frame("GET", "k"), times))
		gathered = b.waiting[0].Gathered
		w.serve(b)
		w.read()
		return gathered
	}
	for _, step := range []struct {
		main, other int
		in          time.Duration
		paces       bool
	}{
		{100, 10, time.Second, true},
		{100, 150, time.Second, false},
		{100, 10, time.Millisecond, false}, // it fills rounds
		{100, 90, time.Second, true},
	} {
		get(main, step.main)
		get(other, step.other)
		clock.now += step.in
		main.send(frame("CLIENT", "PACE"))
		if reply := string(main.read()); reply != map[bool]string{true: ":5000\r\n", false: ":0\r\n"}[step.paces] {
			t.Errorf("%+v: the answer is %q", step, reply)
		}
		if get(main, 1) != step.paces || get(other, 1) {
			t.Errorf("%+v: the wrong requests begin rounds", step)
		}
	}
}
