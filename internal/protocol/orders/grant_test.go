package orders

import (
	"testing"

	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/witness"
)

// RetiredAt is not signed, and an earlier release's command leaves it out, so the bar must do by itself.
func TestAGrantFromBeforeTheLastShrinkIsRefused(t *testing.T) {
	set := &evidence.RecordSet{RetiredBy: keyspace.Bar{Serial: 2, From: 1}}
	for serial, isAdmitted := range map[uint32]bool{1: false, 3: true} {
		o := &Order{Kind: Recover, Grant: &Grant{}}
		o.Grant.Holdings.Bar = keyspace.Bar{Serial: serial, From: 2}
		if err := o.admitsHoldings(set, witness.Position{}); (err == nil) != isAdmitted {
			t.Errorf("[late-grant] with bar %d it gets %v", serial, err)
		}
	}
}
