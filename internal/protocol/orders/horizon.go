package orders

import (
	"time"

	"example.com/muster/internal/store/witness"
	"example.com/muster/internal/store/writeid"
)

// HorizonDate is the date by which the order's horizon was set. It is before 1970 if there is none.
func (o *Order) HorizonDate() time.Time { return o.Horizon.Last.Add(-writeid.MaxLead).Time() }

// Ceilings cover what the order takes for lost by that date. The order may be nil.
// They have no births unless it dates IDs, since a record with any says that its group does.
func (o *Order) Ceilings() (c witness.Ceilings) {
	if o == nil || o.Horizon == (writeid.Span{}) {
		return c
	}
	c.Counter = uint64(max(o.HorizonDate().UnixMicro(), 0))
	if o.DatedIDs {
		c.Born.Add(o.Horizon)
	}
	return c
}
