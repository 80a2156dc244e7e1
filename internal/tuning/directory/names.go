package directory

import (
	"slices"
	"time"

	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/tuning/timers"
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
//
// A check makes a new connection, as a client must. A process can dial out from behind a closed port,
// and its heartbeats pass where large packets are lost, so its old links show nothing.
type Names [roster.MaxSlots]nameCheck

type nameCheck struct {
	of       roster.Process
	reach    Reach
	askedAt  time.Duration
	answered bool // there has been a result for this process
	silent   bool // the name gave no answer the last time
	suspect  bool // the next check should come soon
	passed   int  // checks in a row at which the name led to the process
	reached  bool // the last one found it at either address
	// failingSince and failedAt are when the first and the last ended of the checks in a row that found it at neither, or zero.
	failingSince, failedAt time.Duration
	port                   clientPort
}

// A follower whose name has passed steadyAfter checks is checked steadyFactor times less often. Those are half of an idle fleet's DNS queries.
const steadyAfter, steadyFactor = 6, 4

// Check calls check if p's name is due for that. A name that is in doubt is checked sooner.
func (n *Names) Check(clock *timers.Clock, p roster.Process, leads bool, check func(roster.Process)) {
	c, period := &n[p.Slot], clock.Timing.NameCheck
	if c.suspect {
		period /= 20
	} else if c.reach != ByName {
		period /= 5
	} else if c.passed >= steadyAfter && !leads {
		period *= steadyFactor
	}
	if c.of != p {
		*c = nameCheck{of: p}
	} else if clock.Now < c.askedAt+period {
		return
	}
	c.askedAt, c.suspect = clock.Now, false
	check(p)
}

// End records what a check found at p's name and at its bound address. It
// returns p's reach before and after, which are both ByName if the check is out of date.
func (n *Names) End(clock *timers.Clock, p roster.Process, atName, atBound roster.Presence) (before, after Reach) {
	c := &n[p.Slot]
	if c.of != p {
		return ByName, ByName
	}
	before, wasSilent := c.reach, c.silent
	atName = n.weighClientPort(clock.Now, p.Slot, atName)
	c.reached = atName == roster.Alive || atBound == roster.Alive
	c.answered, c.silent = true, atName == roster.Unknown
	c.passed++
	if atName != roster.Alive {
		c.passed = 0
	}
	if c.reached {
		c.failingSince, c.failedAt = 0, 0
	} else {
		c.fail(clock)
	}
	switch {
	case c.silent && !wasSilent:
		c.suspect = true // one lost packet is no reason to move the clients
	case atName == roster.Alive:
		c.reach = ByName
	case atBound == roster.Alive:
		c.reach = ByAddress
	case atName == roster.Gone, c.failedAt-c.failingSince >= clock.Timing.NameCheck/2:
		c.reach = Unreachable
	case c.reach != Unreachable:
		c.suspect = true // a busy machine can miss a few
	}
	return before, c.reach
}

// fail counts a failure. One from long ago, when this process last had reason to check, shows nothing.
func (c *nameCheck) fail(clock *timers.Clock) {
	if c.failedAt == 0 || clock.Now-c.failedAt > 2*clock.Timing.NameCheck {
		c.failingSince = clock.Now
	}
	c.failedAt = clock.Now
}

// suspect has a name checked again soon if another process has spoken under it.
func (n *Names) suspect(speaker roster.Process) {
	for i := range n {
		n[i].suspect = n[i].suspect || speaker.SharesName(n[i].of)
	}
}

// Recheck has a slot checked again soon. It is not Reached until then.
func (n *Names) Recheck(slot int) { n[slot].suspect, n[slot].reached = true, false }

// Reached reports whether the last check of a slot found its process.
func (n *Names) Reached(slot int) bool { return n[slot].reached }

// Silent reports whether a slot's name gave no answer to the last check. The fault may then be the checker's own.
func (n *Names) Silent(slot int) bool { return n[slot].silent }

// Checked reports whether a check of a slot's latest process has ended.
func (n *Names) Checked(slot int) bool { return n[slot].answered }

// HasChecked is Checked for one process.
func (n *Names) HasChecked(p roster.Process) bool {
	return n[p.Slot].of.Boot == p.Boot && n.Checked(p.Slot)
}

// Reach returns how clients can get to p, as far as the checks show.
func (n *Names) Reach(p roster.Process) Reach {
	if c := &n[p.Slot]; c.of.Boot == p.Boot {
		return c.reach
	}
	return ByName
}

// Reaches holds what each follower last said of its leader. A leader cannot
// check its own name, which its own machine may resolve differently from all others.
type Reaches [roster.MaxSlots]struct {
	Reach Reach
	Until time.Duration
}

// Reach returns the second worst of the current reports, since one slot alone is not believed.
func (rs *Reaches) Reach(now time.Duration) Reach {
	var said [roster.MaxSlots]Reach
	for slot, report := range rs {
		if now < report.Until {
			said[slot] = report.Reach
		}
	}
	slices.Sort(said[:])
	return said[roster.MaxSlots-2]
}
