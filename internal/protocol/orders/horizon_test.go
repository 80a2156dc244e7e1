package orders

import (
	"testing"
	"time"

	"example.com/muster/internal/store/writeid"
)

func TestAnOrdersCeilingsCoverItsDateAndBeginNoDating(t *testing.T) {
	date := time.Unix(1_800_000_000, 0)
	birth := writeid.BirthAt(date)
	for _, dated := range []bool{false, true} {
		c := (&Order{DatedIDs: dated, Horizon: writeid.UpTo(birth.Add(writeid.MaxLead))}).Ceilings()
		if c.Born.Spans().Has(birth) != dated || c.Counter != uint64(date.UnixMicro()) {
			t.Errorf("with DatedIDs %v they are %+v", dated, c)
		}
	}
}
