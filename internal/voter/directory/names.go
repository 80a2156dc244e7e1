package directory

import (
	"slices"
	"time"

	"example.com/muster/internal/roster"
)

// A Reach says how clients can get to a process.
type Reach int

const (
	ByName    Reach = iota // or there is no evidence against that
	ByAddress              // only its bound address leads to it
	Unreachable
)

// Names holds the latest check of each slot's name.
//
// Clients are sent to the leader by name, since that is what their firewalls
// and certificates expect. But a name can lead to a copy of the leader, or to
// where it ran before it moved. So every process checks the name of the leader
// that it redirects to, and falls back on the bound address.
type Names [roster.Slots]nameCheck

type nameCheck struct {
	of       roster.Process
	reach    Reach
	askedAt  time.Duration
	answered bool // there has been a result for this process
	silent   bool // the name gave no answer the last time
	suspect  bool // the next check should come soon
}

// Periods are the times between checks of a name that leads to its process, of
// one that does not, and of one that there is new reason to doubt.
type Periods struct{ Good, Bad, Suspect time.Duration }

// Begin reports whether a check of p's name is due, and if so records that it has begun.
func (n *Names) Begin(now time.Duration, p roster.Process, periods Periods) bool {
	c, period := &n[p.Slot], periods.Good
	if c.suspect {
		period = periods.Suspect
	} else if c.reach != ByName {
		period = periods.Bad
	}
	if c.of != p {
		*c = nameCheck{of: p}
	} else if now < c.askedAt+period {
		return false
	}
	c.askedAt, c.suspect = now, false
	return true
}

// End records what a check found at p's name and at its bound address. It
// returns p's reach before and after, which are both ByName if the check is out of date.
func (n *Names) End(p roster.Process, atName, atBound roster.Presence) (before, after Reach) {
	c := &n[p.Slot]
	if c.of != p {
		return ByName, ByName
	}
	before, wasSilent := c.reach, c.silent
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
	return before, c.reach
}

// suspect has a name checked again soon if another process has spoken under it.
func (n *Names) suspect(speaker roster.Process) {
	for i := range n {
		n[i].suspect = n[i].suspect || speaker.SharesName(n[i].of)
	}
}

// Checked reports whether a check of a slot's latest process has ended.
func (n *Names) Checked(slot int) bool { return n[slot].answered }

// Reach returns how clients can get to p, as far as the checks show.
func (n *Names) Reach(p roster.Process) Reach {
	if c := &n[p.Slot]; c.of.Boot == p.Boot {
		return c.reach
	}
	return ByName
}

// ReachReports holds what each follower last said of its leader. A leader cannot
// check its own name, which its own machine may resolve differently from all others.
type ReachReports [roster.Slots]struct {
	Reach Reach
	Until time.Duration
}

// Reach returns the second worst of the current reports, since one slot alone is not believed.
func (rs *ReachReports) Reach(now time.Duration) Reach {
	var said [roster.Slots]Reach
	for slot, report := range rs {
		if now < report.Until {
			said[slot] = report.Reach
		}
	}
	slices.Sort(said[:])
	return said[roster.Slots-2]
}
