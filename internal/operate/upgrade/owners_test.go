package upgrade

import (
	"fmt"
	"strings"
	"testing"

	"example.com/muster/internal/store/keyspace"
)

func TestEachHashSlotNeedsExactlyOneOwner(t *testing.T) {
	at := func(group int, epoch uint32) []keyspace.Range {
		return []keyspace.Range{{Last: 9, Group: group, Epoch: epoch}}
	}
	type holding = keyspace.Holding
	sending := holding{Moved: at(1, 1), Moves: []keyspace.Move{{Target: 1, HashSlots: at(1, 1)}}}
	for name, c := range map[string]struct {
		groups   [3]holding
		finished []keyspace.Range
		want     string
	}{
		"nothing has moved":                       {want: "<nil>"},
		"a source has yet to freeze":              {groups: [3]holding{{Moves: sending.Moves}}, want: "<nil>"},
		"a parcel has yet to arrive":              {groups: [3]holding{sending}, want: "<nil>"},
		"a parcel has yet to be dropped":          {groups: [3]holding{sending, {Moved: at(1, 1)}}, want: "<nil>"},
		"its hash slots have already moved on":    {groups: [3]holding{sending, {Moved: at(2, 2)}, {Moved: at(2, 2)}}, want: "<nil>"},
		"the source has been rolled back":         {groups: [3]holding{1: {Moved: at(1, 1)}}, want: "groups 0 and 1 both"},
		"the target has been rolled back":         {groups: [3]holding{{Moved: at(1, 1)}}, want: "no group has hash slot 0: group 1 should"},
		"both have, and a third group knows":      {groups: [3]holding{2: {Moved: at(1, 1)}}, want: "as it was before"},
		"both have, to the middle of a past move": {groups: [3]holding{sending}, finished: at(1, 1), want: "as it was before"},
	} {
		o := &owners{holdings: map[int]*holding{}, finished: keyspace.Even(3).With(c.finished...)}
		for group := range c.groups {
			o.holdings[group] = &c.groups[group]
		}
		if err := o.check(); !strings.Contains(fmt.Sprint(err), c.want) {
			t.Errorf("if %s: %v", name, err)
		}
	}
}
