package voter

import (
	"slices"
	"time"

	"example.com/muster/internal/roster"
)

// Clients are sent to the leader by name, since that is what their firewalls
// and certificates expect. But a name can lead to a copy of the leader, or to
// where it ran before it moved. So every process checks the name of the leader
// that it redirects to, and falls back on the bound address.
//
// A leader cannot check its own name, which its own machine may resolve
// differently from all others. It goes by what two followers report. If they
// find no way to it at all, it hands over to a voter that clients can reach.
//
// Nothing here bears on safety.

// A Reach says how clients can get to a process.
type Reach int

const (
	ByName    Reach = iota // or there is no evidence against that
	ByAddress              // only its bound address leads to it
	Unreachable
)

// A nameCheck is the latest check of the addresses of one slot's process.
type nameCheck struct {
	of      roster.Process
	reach   Reach
	askedAt time.Duration
	// answered is set once there has been a result for this process.
	answered bool
	// silent is set if the name gave no answer the last time.
	silent bool
	// suspect brings the next check forward.
	suspect bool
}

// A reachReport is what a follower last said of its leader.
type reachReport struct {
	reach Reach
	until time.Duration
}

// checkNames checks the leader's name, or on the leader those of the other
// voters. It sets no timer, since heartbeats and rulings wake the process.
func (v *Voter) checkNames() {
	if v.now < v.nextNameCheck {
		return
	}
	v.nextNameCheck = v.now + v.timing.Heartbeat/2
	if n := v.node; n != nil && n.lead != nil {
		for slot := range n.roster.Seats {
			v.checkName(n.roster.Seats[slot].Voter.Process)
		}
	} else if leader, ok := v.leaderHint(); ok {
		v.checkName(leader)
	}
}

func (v *Voter) checkName(p roster.Process) {
	c, period := &v.names[p.Slot], v.timing.Settle
	if c.suspect {
		period = v.timing.Silent
	} else if c.reach != ByName {
		period = v.timing.Refused
	}
	if c.of != p {
		*c = nameCheck{of: p}
	} else if v.now < c.askedAt+period {
		return
	}
	c.askedAt, c.suspect = v.now, false
	if p.Boot != v.self.Boot {
		v.out.Locate = append(v.out.Locate, p)
	}
}

// suspectName has a name checked again soon if another process has spoken under it.
func (v *Voter) suspectName(speaker roster.Process) {
	for i := range v.names {
		if c := &v.names[i]; speaker.SharesName(c.of) {
			c.suspect = true
		}
	}
}

// Located reports on a process in Effects.Locate: what was found at its name
// and, unless it was found there, at its bound address.
func (v *Voter) Located(now time.Duration, p roster.Process, atName, atBound roster.Presence) {
	v.now = now
	c := &v.names[p.Slot]
	if c.of != p {
		return
	}
	was, wasSilent := c.reach, c.silent
	c.answered, c.silent = true, atName == roster.Unknown
	switch {
	case c.silent && !wasSilent:
		c.suspect = true // one lost packet is no reason to move the clients
	case atName == roster.Alive:
		c.reach = ByName
	case atBound == roster.Alive:
		c.reach = ByAddress
	case atName == roster.Gone:
		c.reach = Unreachable
	}
	if c.reach == ByAddress && was != ByAddress {
		v.log.Warn("a voter's name does not lead to it; clients will be sent to its bound address",
			"name", p.Addr, "address", p.DirectAddr())
	}
	if n := v.node; n != nil && n.lead == nil && (c.reach != ByName || was != ByName) {
		if leader, ok := n.leaderProcess(); ok && leader == p {
			n.sendTo(roster.FromRaftID(n.me.Era, n.leader), &Hello{Reach: c.reach})
		}
	}
}

func (n *node) hearReach(follower roster.Incarnation, reach Reach) {
	if n.lead != nil {
		n.lead.reports[follower.Slot] = reachReport{reach, n.now + n.timing.Settle}
	}
}

// reachOf returns how clients can get to p, as far as this process knows.
func (v *Voter) reachOf(p roster.Process) Reach {
	if n := v.node; n != nil && n.lead != nil && p.Boot == v.self.Boot {
		var said [roster.Slots]Reach
		for slot, report := range n.lead.reports {
			if v.now < report.until {
				said[slot] = report.reach
			}
		}
		slices.Sort(said[:])
		return said[roster.Slots-2] // the second worst: one slot's word is not enough
	}
	if c := &v.names[p.Slot]; c.of.Boot == p.Boot {
		return c.reach
	}
	return ByName
}

// ClientAddr returns the address to give to clients that want p.
func (v *Voter) ClientAddr(p roster.Process) string {
	if v.reachOf(p) == ByAddress || p.SharesName(v.self) {
		return p.DirectAddr()
	}
	return p.Addr
}

// redirect returns the address to which this process sends its clients, if any.
// A refused process sends them nowhere, unless it has taken a voter's name.
func (v *Voter) redirect() (string, bool) {
	leader, ok := v.leaderHint()
	if c := &v.claimant; !ok || c.refusal != "" && !c.namesake {
		return "", false
	}
	addr := v.ClientAddr(leader)
	return addr, addr != v.self.Addr || leader.Boot == v.self.Boot
}

// isNamesake reports whether a claimant may be getting a voter's clients. One
// that has simply been started in a dead voter's place is no namesake.
func (n *node) isNamesake(claimant roster.Process) bool {
	for _, seat := range n.roster.Seats {
		if h := seat.Voter; claimant.SharesName(h.Process) {
			c := n.contact(n.roster.Incarnation(h))
			alive := h.Boot == n.self.Boot || !c.hungUp && n.now-c.heardAt < idleSilences*n.timing.Election
			return alive || !claimant.Displaces(h.Process)
		}
	}
	return false
}

// makeWayForClients hands leadership over if clients cannot get to this
// process. It returns the healthy voters without those that they cannot get to.
func (n *node) makeWayForClients(healthy []roster.Incarnation) []roster.Incarnation {
	reachable := slices.DeleteFunc(healthy, func(i roster.Incarnation) bool {
		p := n.roster.Seats[i.Slot].Voter.Process
		return n.reachOf(p) == Unreachable
	})
	if n.reachOf(n.self) == Unreachable {
		if i := slices.IndexFunc(reachable, func(i roster.Incarnation) bool { return n.names[i.Slot].answered }); i >= 0 {
			n.handOver(reachable[i])
		}
	}
	return reachable
}
