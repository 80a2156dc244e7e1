package voter

import (
	"time"

	"example.com/muster/internal/roster"
	"example.com/muster/internal/voter/evidence"
)

// peerReports collects what the other slots say. [evidence.Reports] decides when they are believed.
type peerReports struct {
	*env
	evidence.Reports
	nextRequest time.Duration
}

// request asks everyone for their roster. Whoever was not believed will speak again, so it is not repeated.
func (p *peerReports) request() {
	if p.now >= p.nextRequest {
		p.nextRequest = p.now + p.timing.Heartbeat/2
		p.tellEveryone(&RosterRequest{})
	}
}

func (p *peerReports) recordRoster(from roster.Process, r *roster.Roster) {
	p.Reports[from.Slot].Roster = r
	p.known.Learn(r.Processes()...)
}

func (p *peerReports) recordPromise(from roster.Process, term uint64) {
	p.Reports[from.Slot].Promised = term
}
