package voter

import (
	"slices"

	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/tuning/pace"
)

// Prefer changes who should lead, and which witnesses are near enough to be sent notes first. It only decides when.
func (v *Voter) Prefer(leaders roster.Preference, nearWitnesses []int) {
	v.cfg.Preference, v.cfg.NearWitnesses = leaders, nearWitnesses
	v.preferred = leaders.Order
	v.takeShape(v.clock.Shape)
}

// takeShape fits the timers, and the order of leaders, to a shape. While a witness is widened, its roster and its settings differ in that.
func (e *env) takeShape(shape roster.Shape) {
	order := slices.DeleteFunc(slices.Clone(e.preferred), func(slot int) bool { return !shape.Has(slot) })
	for slot := range shape.Slots() {
		if !slices.Contains(order, slot) {
			order = append(order, slot)
		}
	}
	e.clock.Shape, e.cfg.Preference.Order = shape, order
}

// SetLoad tells it how busy its process and its machine are. It only decides when.
func (v *Voter) SetLoad(load pace.Load) { v.clock.Load = load }

// AllowRounds raises the limit on rounds in flight, for a quorum that is far away. It never lowers it.
func (v *Voter) AllowRounds(rounds int) {
	limits := &v.cfg.Limits
	limits.Rounds, limits.Unapplied = max(limits.Rounds, rounds), max(limits.Unapplied, uint64(2*rounds))
}
