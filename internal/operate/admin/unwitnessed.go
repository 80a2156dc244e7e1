package admin

import (
	"strings"

	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/witness"
)

// AwaitedWitnesses names those whose records the group uses, as in "w0,w1", if its leader gets no receipts. Otherwise it is empty.
func (g *Group) AwaitedWitnesses() string {
	if leader := g.Leader(); leader == nil || leader.Status.State != voter.NoQuorum {
		return ""
	}
	var names []string
	for _, record := range g.Roster.Records {
		if g.Roster.Uses(record) {
			names = append(names, GroupName(witness.Group(record.Witness)))
		}
	}
	return strings.Join(names, ",")
}
