package voter

import (
	"time"

	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/session"
)

// vainCalls tracks the last release's automatic roll calls, which this one never joins. Each holds the old voters
// for longer than the last, and `muster migrate` can work only in between. So after the first of an outage, their
// surveys are told that this process is busy, and they call no more. See journal/bugs/old-voters-call-the-roll-in-vain.md.
type vainCalls struct {
	heard   bool
	heardAt time.Duration
	old     [roster.Slots]roster.BootKey // each slot's latest claimant below the witnesses' level
}

func (c *vainCalls) noteClaim(from roster.Process, claim *message.Claim) {
	if claim.Level < session.WitnessLevel {
		c.old[from.Slot] = from.Boot
	}
}

func (v *Voter) noteVainCall(p *message.Prepare) {
	if p.Order == nil && !p.Witnessed && v.needsRecords() {
		v.vain.heard, v.vain.heardAt = true, v.clock.Now
	}
}

// wouldCallInVain reports whether to put off a process's survey. A voter that offers the old level
// itself puts off nobody: two such would take each other for old, and neither could make a plan.
func (v *Voter) wouldCallInVain(p roster.Process) bool {
	return v.vain.heard && !v.outage.LeaderSince(v.vain.heardAt) &&
		v.cfg.Level >= session.WitnessLevel && v.vain.old[p.Slot] == p.Boot
}
