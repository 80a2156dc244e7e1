package voter

import (
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/tuning/pace"
)

// Prefer changes who should lead, and which witnesses are near enough to be sent notes first. It only decides when.
func (v *Voter) Prefer(leaders roster.Preference, nearWitnesses []int) {
	v.cfg.Preference, v.cfg.NearWitnesses = leaders, nearWitnesses
}

// SetLoad tells it how busy its process and its machine are. It only decides when.
func (v *Voter) SetLoad(load pace.Load) { v.clock.Load = load }

// AllowRounds raises the limit on rounds in flight, for a quorum that is far away. It never lowers it.
func (v *Voter) AllowRounds(rounds int) {
	limits := &v.cfg.Limits
	limits.Rounds, limits.Unapplied = max(limits.Rounds, rounds), max(limits.Unapplied, uint64(2*rounds))
}
