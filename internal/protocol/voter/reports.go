package voter

import (
	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/tuning/timers"
)

// reports collects what the other slots say. [evidence.Reports] decides when they are believed.
type reports struct {
	*env
	evidence.Reports
	nextRequest timers.Timer
}

// request asks everyone for their roster. Whoever was not believed will speak again, so it is not repeated.
func (rs *reports) request() { rs.ask(&message.RosterRequest{}) }

func (rs *reports) ask(question *message.RosterRequest) {
	if rs.nextRequest.Over() {
		rs.nextRequest = rs.clock.NextRosterRequest()
		rs.tellEveryone(question)
	}
}

func (rs *reports) recordRoster(from roster.Process, r *roster.Roster) {
	rs.Reports[from.Slot].Roster = r
	rs.known.Learn(r.Processes()...)
}

// withoutPast leaves out what the receiver of a RosterReply has no use for.
func withoutPast(r roster.Roster) roster.Roster {
	r.History, r.Former, r.Earlier = nil, nil, nil
	return r
}

// forgetRosters drops the rosters that have been heard so far, so that only later answers show an era to be running.
func (rs *reports) forgetRosters() {
	for slot := range rs.Reports {
		rs.Reports[slot].Roster = nil
	}
}
