package sim

import (
	"testing"
	"time"

	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/session"
)

func TestAClientsBatchesSetThePaceUntilTheyStop(t *testing.T) {
	scenario(t, func(w *World) {
		w.Timing.Pace = 200 * ms
		a, _, _, _, _ := w.Form()
		submit := func(gathered bool) *connection {
			c := &connection{process: a, then: func(Reply) {}}
			request := &voter.Request{Client: c, Gathered: gathered}
			request.Add(&session.Op{Kind: session.Set, Key: []byte("key")})
			a.input(func(now time.Duration) { a.voter.Submit(now, request) })
			return c
		}
		answered := func(c *connection, within time.Duration) bool { return w.Within(within, func() bool { return c.done }) }
		for range 2 {
			w.Require("a batch does not wait", answered(submit(true), w.Timing.Pace/2))
		}
		other := submit(false)
		w.Require("another client's request waits", !answered(other, w.Timing.Pace/2))
		w.Require("it goes with the next batch", answered(submit(true), w.Timing.Pace/2) && other.done)
		w.Require("or alone, if none comes", answered(submit(false), 3*w.Timing.Pace))
		w.StartLoad(400 * ms)
	})
}
