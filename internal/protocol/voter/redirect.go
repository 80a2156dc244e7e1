package voter

import (
	"time"

	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/tuning/directory"
)

// checkNames checks the leader's name, or on the leader those of the other voters
// (see [directory.Names]).
func (v *Voter) checkNames() {
	if !v.nextNameCheck.Over() {
		return
	}
	v.nextNameCheck = v.clock.NextNameReview()
	locate := func(p roster.Process) {
		if p.Boot != v.self.Boot && !p.IsAbsent() {
			v.out.Locate = append(v.out.Locate, p)
		}
	}
	checksAll := v.leader() != nil
	if leader, ok := v.role.leaderHint(); ok && !checksAll {
		v.known.Names.Check(v.clock, leader, true, locate)
		checksAll = v.known.Names.FoundClosed(leader.Slot)
	}
	if m := v.member(); m != nil && checksAll {
		for slot := range m.Roster.Seats.All() {
			v.known.Names.Check(v.clock, m.Roster.Seats[slot].Voter.Process, false, locate)
		}
	}
}

// Located reports on a process in Effects.Locate: what was found at its name
// and, unless it was found there, at its bound address.
func (v *Voter) Located(now time.Duration, p roster.Process, atName, atBound roster.Presence) {
	v.clock.Now = now
	before, after := v.known.Names.End(v.clock, p, atName, atBound)
	if after == directory.ByAddress && before != directory.ByAddress {
		v.log.Warn("a voter's name does not lead to it; clients will be sent to its bound address",
			"name", p.Addr, "address", p.DirectAddr())
	}
	if m := v.member(); m != nil && m.leader == nil && (after != directory.ByName || before != directory.ByName) {
		if leader, ok := m.leaderHint(); ok && leader == p {
			m.sendTo(m.incarnation(m.leaderID), &message.Hello{Reach: after})
		}
	}
}

// HasCheckedName reports whether ClientAddr rests on a check of p's name.
func (v *Voter) HasCheckedName(p roster.Process) bool { return v.known.Names.HasChecked(p) }

// ClientAddr returns the address to give to clients that want p.
func (v *Voter) ClientAddr(p roster.Process) string {
	reach := v.known.Names.Reach(p)
	if l := v.leader(); l != nil && p.Boot == v.self.Boot {
		reach = l.succession.OwnReach()
	}
	if reach == directory.ByAddress || p.SharesName(v.self) {
		return p.DirectAddr()
	}
	return p.Addr
}

// redirect returns the address to which this process sends its clients, if any.
// A refused process sends them nowhere, unless it has taken a voter's name.
func (v *Voter) redirect() (string, bool) {
	leader, ok := v.role.leaderHint()
	if c := v.claimant(); !ok || c != nil && c.refusal != "" && !c.namesake {
		return "", false
	}
	addr := v.ClientAddr(leader)
	return addr, addr != v.self.Addr || leader.Boot == v.self.Boot
}

// Unseen returns, by slot, the bound client addresses of the silent processes that a latched voter fears may be a quorum.
// If they are one, and their names have passed to others, a client has no other way to them.
func (v *Voter) Unseen() (addrs [roster.MaxSlots]string) {
	for _, p := range v.coordinator.finding.unseen {
		if v.coordinator.latched() && p.DirectAddr() != p.Addr {
			addrs[p.Slot] = p.DirectAddr()
		}
	}
	return addrs
}

// shutsClientsOut goes by the followers' word for the leader itself.
func (l *leader) shutsClientsOut(o roster.Occupant) bool {
	return l.known.Names.ShutsClientsOut(o.Process) || o.Boot == l.self.Boot && l.succession.OwnReach() == directory.Unreachable
}

// hasLeader reports whether this member leads, or has lately heard from a leader.
func (m *member) hasLeader() bool { return m.leader != nil || m.election.HeardLeader() }
