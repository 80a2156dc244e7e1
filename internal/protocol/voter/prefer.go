package voter

import (
	"time"

	"example.com/muster/internal/protocol/roster"
)

// Prefer changes who should lead, and which witnesses are near enough to be sent notes first. It only decides when.
func (v *Voter) Prefer(leaders roster.Preference, nearWitnesses []int) {
	v.cfg.Preference, v.cfg.NearWitnesses = leaders, nearWitnesses
}

// SetPace changes the time between rounds, and their phase. It only decides when.
func (v *Voter) SetPace(pace, phase time.Duration) { v.clock.SetPace(pace, phase) }

// AllowRounds raises the limit on rounds in flight, for a quorum that is far away. It never lowers it.
func (v *Voter) AllowRounds(rounds int) {
	limits := &v.cfg.Limits
	limits.Rounds, limits.Unapplied = max(limits.Rounds, rounds), max(limits.Unapplied, uint64(2*rounds))
}
