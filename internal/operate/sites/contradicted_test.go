package sites

import (
	"errors"
	"testing"

	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/rescue"
	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/store/keyspace"
)

func TestATakeOverLeavesAGroupStoppedIfAVoterRemembersMore(t *testing.T) {
	for contradicted, want := range map[bool]error{false: nil, true: couldLose(0)} {
		survey := &orders.Plan{Records: new(orders.RecordTerms), Contradicted: contradicted}
		for slot := range 3 {
			survey.Slots[slot].Condition = evidence.Current
		}
		part := &rescue.GroupPlan{Finding: rescue.Finding{Group: new(admin.Group), Survey: survey}, Lossy: true, Ownership: new(keyspace.Ownership)}
		part.Log = new(keyspace.Holding)
		if err := (&TakeOver{Forgets: true, Doubted: []int{0}}).checkGroup(part); !errors.Is(err, want) {
			t.Errorf("[take-over] it gave %v, want %v", err, want)
		}
	}
}
