package voter

import (
	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/tuning/timers"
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

// forgetRosters drops the rosters that have been heard so far, so that only later answers show an era to be running.
func (w *witnesses) forgetRosters() {
	for slot := range w.Witnesses {
		w.Witnesses[slot].Roster = nil
	}
}
