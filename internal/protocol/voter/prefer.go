package voter

import "example.com/muster/internal/protocol/roster"

// Prefer changes who should lead, and which witnesses are near enough to be sent notes first. It only decides when.
func (v *Voter) Prefer(leaders roster.Preference, nearWitnesses []int) {
	v.cfg.Preference, v.cfg.NearWitnesses = leaders, nearWitnesses
}
