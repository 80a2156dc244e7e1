package voter

import (
	"example.com/muster/internal/roster"
	"example.com/muster/internal/voter/evidence"
	"example.com/muster/internal/voter/message"
	"example.com/muster/internal/voter/timers"
)

// witnesses collects what the other slots say. [evidence.Witnesses] decides when they are believed.
type witnesses struct {
	*env
	evidence.Witnesses
	nextRequest timers.Timer
}

// request asks everyone for their roster. Whoever was not believed will speak again, so it is not repeated.
func (w *witnesses) request() {
	if w.nextRequest.Over() {
		w.nextRequest = w.clock.NextRosterRequest()
		w.tellEveryone(&message.RosterRequest{})
	}
}

func (w *witnesses) recordRoster(from roster.Process, r *roster.Roster) {
	w.Witnesses[from.Slot].Roster = r
	w.known.Learn(r.Processes()...)
}
