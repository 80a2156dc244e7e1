package sim

import (
	"testing"
	"time"

	"example.com/muster/internal/protocol/message"
)

// The three that are left found an era, which can elect nobody until the third has a snapshot. That takes 20 s.
func TestAZoneThatReturnsDoesNotWaitForALaggardsFounding(t *testing.T) {
	scenario(t, func(w *World) {
		w.AddWitnesses(2)
		five, size, rewrite := filled(w)
		five[2].Kill()
		w.Run(w.Timing.Retention + second)
		rewrite(128)
		var freeAt time.Duration
		var link *Trap
		link = w.Catch(func(p Packet) bool {
			chunk, isChunk := p.Body.(*message.Chunk)
			if !isChunk || p.To.Slot != 2 {
				return false
			}
			link.Caught, freeAt = nil, max(freeAt, w.now)+ms+time.Duration(len(chunk.Data))*20*second/time.Duration(size)
			w.After(freeAt-w.now, p.deliver)
			return true
		})
		inZone := func(p *Process) bool { return p == five[3] || p == five[4] }
		cut := w.Catch(func(p Packet) bool { return inZone(p.From) != inZone(p.To) })
		founded := w.Count("roll call: era founded")
		restart(&five[2])
		w.Await("an era is founded", func() bool { return w.Count("roll call: era founded") > founded })
		w.Throughout(3*second, "it has no leader", func() bool { return w.Leader() == nil })
		cut.Lift()
		w.Require("there is a leader", w.Within(10*second, someoneLeads(w)))
		seated(w, five...)
	})
}
