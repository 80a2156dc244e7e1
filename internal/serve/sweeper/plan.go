package sweeper

import (
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// panelSize is how many groups a sweeper watches, and keeps a connection to.
	panelSize = 16
	// In a larger fleet one of them is replaced this often, so that each has its turn.
	rotateEvery = 10 * time.Second

	// A sweep pays once one reservation in unusedShare is unused, and if it takes
	// new connections, once each of those would free unusedPerDial.
	unusedShare, unusedPerDial = 4, 128
	// Any other sweep is followed by a rest, of so much for each reservation that was in use and each connection.
	restPerCheck, restPerDial = 50 * time.Microsecond, time.Second
	// The shortest rest lets a sweep of a small store free many at once.
	shortestRest = 2 * grace
)

// A panel is the groups that a sweeper watches, oldest first. Keys are hashed, so they are a fair sample.
type panel struct {
	groups  []int
	rotated time.Time
}

// update fills the panel, given how many reservations are for each group's sessions. A group is
// drawn in proportion to those, so one that has most of them, as hash tags allow, is soon watched.
func (p *panel) update(reserved []int, now time.Time) {
	for {
		outside, total := slices.Clone(reserved), 0
		p.groups = slices.DeleteFunc(p.groups, func(group int) bool { return group >= len(reserved) })
		for _, group := range p.groups {
			outside[group] = 0
		}
		for _, n := range outside {
			total += n
		}
		if total == 0 {
			return
		}
		if len(p.groups) == panelSize {
			leaving := slices.IndexFunc(p.groups, func(group int) bool { return reserved[group] == 0 })
			if leaving < 0 && now.Sub(p.rotated) < rotateEvery {
				return
			}
			leaving = max(leaving, 0)
			p.groups = slices.Delete(p.groups, leaving, leaving+1)
		}
		group := 0
		for draw := rand.N(total); draw >= outside[group]; group++ {
			draw -= outside[group]
		}
		p.groups, p.rotated = append(p.groups, group), now
	}
}

// A survey is what the panel has said.
type survey struct {
	reserved, unused int
	untidy           []int // the groups that have any unused
	partial          bool  // some reservations are for groups beyond the panel
}

// An extent is how much to sweep.
type extent int

const (
	nothing extent = iota
	untidyGroups
	allGroups
)

// A planner decides when to sweep.
type planner struct {
	unused    int // in the last survey
	since     time.Time
	restUntil time.Time
}

// choose sweeps at once if that pays, and otherwise after each rest. Only a sweep that takes many connections for few
// reservations also waits until their number has stopped changing, so that a fleet which falls quiet is left with none.
func (p *planner) choose(s survey, now time.Time) (_ extent, pays bool) {
	if s.unused != p.unused {
		p.unused, p.since = s.unused, now
	}
	many := s.unused > 0 && s.unused*unusedShare >= s.reserved
	worthDials, settled := !s.partial || s.unused >= unusedPerDial*panelSize, now.Sub(p.since) >= grace
	switch {
	case many && worthDials:
		return allGroups, true
	case s.unused == 0 || now.Before(p.restUntil) || !worthDials && !settled:
		return nothing, false
	case many || s.partial && worthDials:
		return allGroups, false
	}
	return untidyGroups, false
}

// stride returns how many reservations to have one group revoke at once, given how many were unused of some. Other clients'
// writes wait behind those, so they are few while the sweeper keeps up. The further it falls behind, the more it takes.
func stride(unused, of int) int {
	const fewest, doublings = 128, 6
	behind := float64(unused)/float64(max(of, 1)) - 1.0/unusedShare
	return fewest << min(max(int(2*doublings*behind), 0), doublings)
}

// rest follows a sweep that did not pay.
func (p *planner) rest(inUse, dials int, now time.Time) {
	p.restUntil = now.Add(max(time.Duration(inUse)*restPerCheck, shortestRest) + time.Duration(dials)*restPerDial)
}
