package sim

import (
	"testing"
	"time"

	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/session"
)

func TestAnUrgentRequestDoesNotWaitForThePace(t *testing.T) {
	scenario(t, func(w *World) {
		w.Timing.Pace = 200 * ms
		a, _, _, _, _ := w.Form()
		write := func(urgent bool) (took time.Duration) {
			began, c := w.now, &connection{process: a, then: func(Reply) {}}
			request := &voter.Request{Client: c, Urgent: urgent}
			request.Add(&session.Op{Kind: session.Set, Key: []byte("key")})
			a.input(func(now time.Duration) { a.voter.Submit(now, request) })
			w.Await("it is answered", func() bool { return c.done })
			return w.now - began
		}
		write(false)
		w.Require("an ordinary request waits", write(false) > w.Timing.Pace/2)
		w.Require("an urgent one waits far less", write(true) < w.Timing.Pace/2)
		w.Require("but it cannot have rounds follow at once", write(true)+write(true) > w.Timing.Pace/4)
		w.StartLoad(400 * ms)
	})
}
