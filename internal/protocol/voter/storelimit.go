package voter

import (
	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/session"
	"example.com/muster/internal/store/witness"
)

// Followers must store whatever their leader accepts. So a voter whose memory limit is too low for
// max_store_mib tells the other four how large a store it can hold, and whichever leads keeps to the least.
// The leader records that in the roster, for those that start while the voter is down.
//
// A voter cannot know its share of a limit that it has in common with others. So it also says when that is nearly used up.

// A storeLimit is the size of store that an incarnation has said that it can hold.
type storeLimit struct {
	who   roster.Incarnation
	bytes int64
}

// An occasion is a member's leader, and the version of its own seat.
type occasion struct{ leaderID, seatVersion uint64 }

// announceStoreLimit repeats itself, since the message may be lost, and the others may restart.
// It does so at once for a new leader, and at each step of its own handoff, so that its limit is known before it is seated.
func (m *member) announceStoreLimit() {
	if m.cfg.StoreLimit == 0 || !m.hasRoster() {
		return
	}
	now := occasion{m.leaderID, m.Roster.Seats[m.me.Slot].Version}
	if now == m.lastLimitNotice && !m.nextLimitNotice.Over() {
		return
	}
	m.lastLimitNotice, m.nextLimitNotice = now, m.clock.NextLimitNotice()
	m.storeLimits[m.me.Slot] = storeLimit{m.me, m.cfg.StoreLimit}
	m.tellOtherVoters(message.Hello{StoreLimit: m.cfg.StoreLimit})
}

func (m *member) tellOtherVoters(h message.Hello) {
	for slot := range m.Roster.Slots() {
		if slot != m.me.Slot {
			m.sendTo(m.Roster.VoterOf(slot), new(h))
		}
	}
}

func (n *node) noteStoreLimit(l storeLimit) {
	switch n.Roster.Judge(l.who) {
	case roster.Seated:
		n.storeLimits[l.who.Slot] = l
	case roster.Learning:
		n.learnerLimits[l.who.Slot] = l
	}
}

// announcedLimit returns what a slot's voter has announced, or 0.
func (n *node) announcedLimit(slot int) int64 {
	for _, l := range [...]storeLimit{n.storeLimits[slot], n.learnerLimits[slot]} {
		if l.bytes > 0 && n.Roster.VoterOf(slot) == l.who {
			return l.bytes
		}
	}
	return 0
}

// unrecordedStoreLimits returns those that have been announced, and that the roster lacks. A witness stores no session.
func (l *leader) unrecordedStoreLimits() (limits roster.BySlot[int64]) {
	if l.Roster.Level < session.EighthLevel || witness.Is(l.cfg.Group) {
		return limits
	}
	for slot := range l.Roster.Slots() {
		if bytes := l.announcedLimit(slot); bytes != l.Roster.Seats[slot].Voter.StoreLimit {
			limits[slot] = bytes
		}
	}
	return limits
}

// LeastStoreLimit returns the least of its own limit and those that the other seated voters have announced.
// A voter that is down still counts, since it must hold the store when it returns.
func (v *Voter) LeastStoreLimit(own int64) int64 {
	if m := v.member(); m != nil {
		for slot := range m.storeLimits {
			if bytes := max(m.announcedLimit(slot), m.Roster.Seats[slot].Voter.StoreLimit); bytes > 0 {
				own = min(own, bytes)
			}
		}
	}
	return own
}

// SetCrowded tells it whether the processes of its cgroup have nearly used up their memory.
func (v *Voter) SetCrowded(crowded bool) { v.crowded = crowded }

// announceCrowding is repeated for as long as that lasts. Its effect soon lapses, or a voter's death would keep its group full.
func (m *member) announceCrowding() {
	if m.crowded && m.Roster.Level >= session.EighthLevel && !witness.Is(m.cfg.Group) && m.nextCrowdingNotice.Over() {
		m.nextCrowdingNotice = m.clock.NextLimitNotice()
		m.tellOtherVoters(message.Hello{Crowded: true})
	}
}

// PeerIsCrowded reports whether another seated voter has lately said that its cgroup is nearly full.
func (v *Voter) PeerIsCrowded() bool {
	m := v.member()
	return m != nil && !m.peerCrowded.Over()
}
