package voter

import (
	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/roster"
)

// Followers must store whatever their leader accepts. So a voter whose memory limit is too low for
// max_store_mib tells the other four how large a store it can hold, and whichever leads keeps to the least.

// A storeLimit is the size of store that an incarnation has said that it can hold.
type storeLimit struct {
	who   roster.Incarnation
	bytes int64
}

// announceStoreLimit repeats itself, since the message may be lost, and the others may restart.
func (m *member) announceStoreLimit() {
	if m.cfg.StoreLimit == 0 || !m.hasRoster() || !m.nextLimitNotice.Over() {
		return
	}
	m.nextLimitNotice = m.clock.NextLimitNotice()
	for slot := range m.Roster.Slots() {
		if slot != m.me.Slot {
			m.sendTo(m.Roster.VoterOf(slot), &message.Hello{StoreLimit: m.cfg.StoreLimit})
		}
	}
}

// LeastStoreLimit returns the least of its own limit and those that the other seated voters have announced.
// A voter that is down still counts, since it must hold the store when it returns.
func (v *Voter) LeastStoreLimit(own int64) int64 {
	if m := v.member(); m != nil {
		for _, l := range m.storeLimits[:] {
			if l.bytes > 0 && m.Roster.VoterOf(l.who.Slot) == l.who {
				own = min(own, l.bytes)
			}
		}
	}
	return own
}
