package frontend

import (
	"bytes"
	"slices"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/serve/frontend/resp"
	"example.com/muster/internal/serve/routes"
)

// Redirects mend most mistakes in a routing map. They do not tell a scan of a group that the map lacks, nor lead
// away from a master that does not serve. So a voter gives stock clients no map while it has reason to doubt its own:
//
//   - It starts with the fleet's first map. Until the groups that own hash slots are those that run, requests wait.
//   - A leader that is cut off from its group never hears of its successor. It closes the connections that it has refused, too.
//   - Nor does a follower that is cut off with it. That gives no map at all, since new programs can ask the leader.
//
// But that leader may have no successor, and then new programs need it to reach the other groups. So it is not cut off while another group answers it.
// If none does, it sends clients away in short spells: one at first, and another whenever it refuses one after a rest.
//
// The Go client always gets the map. It checks its listings with anchors, and finds leaders by itself.

const (
	// mapSettles is for how long a voter must have had a leader before it believes that a group owns nothing.
	mapSettles = 2 * time.Second
	// maxMapWait bounds how long a request for the map holds up its connection, and mapWaitStep how late it goes on.
	maxMapWait, mapWaitStep = mapSettles + time.Second, 10 * time.Millisecond
	// cutOffAfter is longer than an election takes.
	cutOffAfter = 2 * time.Second
	// awaySpell covers node-redis's first five attempts to connect again, and awayRest its longest wait between two.
	awaySpell, awayRest = 2 * time.Second, 3 * time.Second

	// redis-py 4 tries the next voter only if it finds that word again, after cutting off the first.
	askAnother   = ": ask one that does not say CLUSTERDOWN"
	mapIsUnknown = resp.Failure("CLUSTERDOWN this voter has yet to hear which groups own the hash slots" + askAnother)
	isCutOff     = resp.Failure("CLUSTERDOWN this voter hears from too few of its group, and cannot say who leads it" + askAnother)
)

// mapTrust is what a voter knows about the worth of its map.
type mapTrust struct {
	known   bool   // it has heard who owns the hash slots
	version uint64 // of the map that was last found lacking
	// ledUntil is when its map will have settled, and cutOffAt when it will count as cut off. Each is zero while it does not apply.
	ledUntil, cutOffAt time.Duration
	cutOff             bool
	withOldLeader      bool          // it hears the voter that its map calls the leader, which does not lead
	awaitedUntil       time.Duration // the end of the last request's wait
	awayUntil          time.Duration // the end of the last spell of sending clients away
	refused            bool          // it has refused a stock client in this turn
	hasLed             bool
	redirectedTo       int // the last slot to which it has sent a client for want of a leader
}

// reviewMap returns when to call it again, which is no later than wake.
func (s *Service) reviewMap(now, wake time.Duration) time.Duration {
	t, m := &s.mapTrust, s.cfg.Routes()
	leads, leader := s.cfg.Backend.Leads(), m.Route(s.cfg.Group).Leader
	t.hasLed = t.hasLed || leads
	if !t.known {
		settled := hasLasted(&t.ledUntil, leads || s.hears(leader), now, mapSettles)
		t.known, t.version = settled || t.version != m.Version && m.OwnersAreThoseThatRun(), m.Version
		if now <= t.awaitedUntil {
			wake = min(wake, now+mapWaitStep)
		}
	}
	t.withOldLeader = s.cfg.HasLeader != nil && !s.cfg.HasLeader() && s.hears(leader)
	t.cutOff = hasLasted(&t.cutOffAt, (leader == s.cfg.Slot || t.withOldLeader) && s.hearsNoMajority(), now, cutOffAfter)
	if t.cutOffAt != 0 && !t.cutOff {
		wake = min(wake, t.cutOffAt)
	}
	if t.cutOffAt != 0 && s.cfg.InTouch != nil {
		t.cutOff, wake = !s.cfg.InTouch() && t.cutOff, min(wake, now+routes.TouchGap)
	}
	if !t.cutOff {
		t.awayUntil = 0
	} else if t.awayUntil == 0 || t.refused && now >= t.awayUntil+awayRest {
		t.awayUntil = now + awaySpell
	}
	t.refused = false
	return wake
}

func (s *Service) sendsClientsAway() bool {
	t := &s.visit().mapTrust
	return t.cutOff && (t.withOldLeader || s.cfg.Backend.Now() < t.awayUntil)
}

// redirectIfCutOff is for phpredis, which gives no name, and leaves a voter that answers only for a redirect. Any voter across
// the cut knows the successor. With no other group to ask, the silent voters are more likely to be down.
func (c *Conn) redirectIfCutOff(r *voter.Refusal) *voter.Refusal {
	s, t := c.service, &c.service.visit().mapTrust
	if r.Kind != voter.Down || !t.hasLed || !s.sendsClientsAway() || c.library.named || c.isGoClient() || len(s.cfg.Routes().Owners()) == 1 {
		return r
	}
	members := s.cfg.Routes().Route(s.cfg.Group).Members
	for range members {
		t.redirectedTo = (t.redirectedTo + 1) % len(members)
		if slot := t.redirectedTo; slot != s.cfg.Slot && members[slot] != "" && !s.hears(slot) {
			return &voter.Refusal{Kind: voter.Moved, Leader: members[slot]}
		}
	}
	return r
}

func (c *Conn) isGoClient() bool { return c.order.unordered || c.library.readsLayout }

// hasLasted reports whether a condition has held for so long. It keeps in until when that will be.
func hasLasted(until *time.Duration, holds bool, now, long time.Duration) bool {
	if !holds {
		*until = 0
	} else if *until == 0 {
		*until = now + long
	}
	return holds && now >= *until
}

func (s *Service) hears(slot int) bool {
	return slot != s.cfg.Slot && s.cfg.Hears != nil && s.cfg.Hears(slot)
}

func (s *Service) hearsNoMajority() bool {
	together := 1
	for slot := range fleet.Slots {
		if s.hears(slot) {
			together++
		}
	}
	return s.cfg.Hears != nil && together <= fleet.Slots/2
}

// mapRefusal returns why c gets no map now, if it gets none.
func (c *Conn) mapRefusal() resp.Failure {
	switch s := c.service; {
	case c.isGoClient():
	case s.sendsClientsAway():
		return isCutOff
	case !s.visit().mapTrust.known:
		return mapIsUnknown
	}
	return ""
}

// waitsForMap reports whether a command asks for the map, and must be read again later.
func (c *Conn) waitsForMap(cmd *command, call *resp.Call) bool {
	s := c.service
	if cmd.Name != "CLUSTER" || c.isGoClient() || s.visit().mapTrust.known ||
		!slices.ContainsFunc([]string{"SLOTS", "SHARDS", "NODES"}, func(form string) bool { return bytes.EqualFold(call.Args[0], []byte(form)) }) {
		return false
	}
	if c.wait.forMapUntil == 0 {
		c.wait.forMapUntil = s.cfg.Backend.Now() + maxMapWait
		s.visit().mapTrust.awaitedUntil = c.wait.forMapUntil
	}
	return c.awaitsMap()
}

func (c *Conn) awaitsMap() bool {
	return c.wait.forMapUntil != 0 && c.service.cfg.Backend.Now() < c.wait.forMapUntil && !c.service.visit().mapTrust.known
}
