package routes

import (
	"cmp"
	"crypto/ed25519"
	"time"

	"example.com/muster/internal/store/keyspace"
)

// rereadGap is the least time between two calls of Config.Reread.
const rereadGap = time.Second

// A Layout is what the fleet's files say of its groups. The list of groups only grows.
type Layout struct {
	Defaults  []Route             // by group: the addresses in fleet.toml and the preferred leader
	GroupKeys []ed25519.PublicKey // by group
	GroupKey  ed25519.PrivateKey  // signs this group's route
	Key       []byte              // the fleet-wide secret that signs datagrams
	// Retired counts the groups at the end of the list whose voters no longer run.
	Retired int
	// FirstGroups is the fleet's first group count. It defaults to the length of the list.
	FirstGroups int
}

// voters counts those that gossip. They are numbered slots*group + slot.
func (l *Layout) voters() int { return slots * (len(l.Defaults) - l.Retired) }

// mapAfter returns the map with this layout and all that old has learned. old may be nil.
func (l *Layout) mapAfter(old *Map) *Map {
	m := NewMap(l.Defaults)
	m.Keyspace, m.retired = keyspace.Even(cmp.Or(l.FirstGroups, len(l.Defaults))), l.Retired
	if old != nil {
		m.Version, m.Keyspace = old.Version+1, old.Keyspace
		for group, r := range old.listed {
			if r.Stamp != (Stamp{}) {
				m.listed[group] = r
			}
		}
	}
	m.Keyspace = m.Keyspace.WithGroups(len(l.Defaults))
	return m
}

// adopt takes up a layout that lists at least the groups of the last one. What was
// said of a new group before now was skipped, and repair will bring it.
//
// It forgets the routes of groups whose keys have been replaced, since nobody else would accept
// them, and a thief may have made them. Their voters tell them again.
func (n *node) adopt(l Layout) {
	for group, old := range n.GroupKeys {
		if n.current != nil && !old.Equal(l.GroupKeys[group]) {
			n.sums[group%buckets] ^= checksum(group, n.current.listed[group])
			n.editable().listed[group] = new(Route)
			delete(n.news, group)
		}
	}
	n.Layout, n.current, n.shared = l, l.mapAfter(n.current), false
	n.neighbours = neighboursOf(slots*n.Group+n.Slot, n.voters())
}
